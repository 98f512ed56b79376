package io.surety.operators.expression;

import io.surety.protocol.ColumnType;
import io.surety.protocol.StreamSchema;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Expression.Input;
import io.surety.query.plan.Measure;
import io.surety.query.plan.Operator;
import io.surety.storage.block.KeyTable;
import io.surety.storage.block.Tiles;
import org.jspecify.annotations.Nullable;

/** Evaluates expressions over a tile. A plain column that is not a key costs nothing: it is the tile's own array. */
public final class Readings {
    private final StreamSchema schema;
    private final KeyTable keys;
    private final Tiles tile;

    public Readings(StreamSchema schema, Tiles tile, KeyTable keys) {
        this.schema = schema;
        this.tile = tile;
        this.keys = keys;
    }

    /** The block's column that a measure is, or -1. */
    public static int plainColumnOf(Measure measure, StreamSchema schema) {
        return measure.filter() == null
                        && measure.value() instanceof Input input
                        && input.index() < schema.requiredColumns()
                        && !schema.keyColumns().contains(input.index())
                ? input.index()
                : -1;
    }

    public Vector evaluate(Expression expression) {
        return new Evaluator(tile.size(), input -> column(known(input, expression))).evaluate(expression);
    }

    /** A partition may lack only a column that was appended. Any other would pass for zeros. */
    private Input known(Input input, Expression whole) {
        if (input.index() >= schema.columns().size()
                && !whole.contains(Expression.Call.of(Operator.DECODE, input.type(), input)::equals)) {
            throw new IllegalArgumentException("a block has no column " + input.index());
        }
        return input;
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
            return Vector.of(tile.values(input.index()), tile.size());
        }
        Vector column = Vector.allocate(input.type(), tile.size());
        int[] ids = tile.keyIds();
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
