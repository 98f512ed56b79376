package io.surety.operators.expression;

import io.surety.protocol.ColumnType;
import io.surety.protocol.StreamSchema;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Expression.Input;
import io.surety.query.plan.Measure;
import io.surety.storage.block.Block;
import io.surety.storage.block.KeyTable;
import io.surety.storage.block.Tiles;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Evaluates expressions over a block. A plain column that is not a key costs nothing: it is the block's own array. */
public final class Readings {
    private final StreamSchema schema;
    private final KeyTable keys;
    private final int size;
    private final Supplier<int[]> keyIds;
    private final IntFunction<long[]> values;

    public Readings(StreamSchema schema, Block block, KeyTable keys) {
        this(schema, keys, block.size(), block::keyIds, block::column);
    }

    public Readings(StreamSchema schema, Tiles tile, KeyTable keys) {
        this(schema, keys, tile.size(), tile::keyIds, tile::values);
    }

    private Readings(StreamSchema schema, KeyTable keys, int size, Supplier<int[]> keyIds, IntFunction<long[]> values) {
        this.schema = schema;
        this.keys = keys;
        this.size = size;
        this.keyIds = keyIds;
        this.values = values;
    }

    public Vector evaluate(Expression expression) {
        return new Evaluator(size, this::column).evaluate(expression);
    }

    /**
     * Each reading's measure: a value if it counts, a null if it is left out, or a failure. A measure with no value
     * gives 0.
     *
     * @param where readings that it does not pass are left out, and cannot fail in the measure
     */
    public Vector measure(Measure measure, @Nullable Expression where) {
        Expression value = measure.value() == null ? Expression.Literal.of(0, ColumnType.BIGINT) : measure.value();
        return evaluate(Expression.when(where, Expression.when(measure.filter(), value)));
    }

    private Vector column(Input input) {
        int keyPosition = schema.keyColumns().indexOf(input.index());
        if (keyPosition < 0) {
            return Vector.of(values.apply(input.index()), size);
        }
        Vector column = Vector.allocate(input.type(), size);
        int[] ids = keyIds.get();
        for (int row = 0; row < column.size(); row++) {
            if (column.isText()) {
                column.texts()[row] = keys.stringPart(ids[row], keyPosition);
            } else {
                column.numbers()[row] = keys.longPart(ids[row], keyPosition);
            }
        }
        return column;
    }
}
