package io.surety.operators.keyed;

import io.surety.operators.Slice;
import io.surety.operators.expression.Readings;
import io.surety.operators.expression.Vector;
import io.surety.operators.keyed.aggregate.GroupedValues;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Measure;
import io.surety.query.plan.WindowAggregation;
import io.surety.storage.block.BlockSource;
import io.surety.storage.block.Tiles;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Evaluates a window's measures over a tile of readings. Where groups are null, each key is its own. */
final class Measuring {
    private static final int WORK_PER_EXPRESSION = 4;
    private static final int WORK_PER_VALUE_GROUP = 32;
    private static final Vector NO_VALUES = Vector.of(new long[0], 0);

    private final WindowAggregation plan;
    private final BlockSource blocks;

    Measuring(WindowAggregation plan, BlockSource blocks) {
        this.plan = plan;
        this.blocks = blocks;
    }

    static int[] orKeys(int @Nullable [] groups, Tiles tile) {
        return groups == null ? tile.keyIds() : groups;
    }

    Vector evaluate(Measure measure, Tiles tile, Slice slice) {
        boolean unfiltered = measure.filter() == null && plan.where() == null;
        if (unfiltered && measure.value() == null) {
            return NO_VALUES;
        }
        if (!unfiltered || !(measure.value() instanceof Expression.Input)) {
            slice.spend((long) WORK_PER_EXPRESSION * tile.size());
        }
        return new Readings(blocks.schema(), tile, blocks.keys()).measure(measure, plan.where());
    }

    List<Vector> valueGroups(Tiles tile, Slice slice) {
        List<Vector> values = new ArrayList<>();
        for (Expression value : plan.valueGroups()) {
            values.add(evaluate(new Measure(value, null), tile, slice));
            slice.spend((long) WORK_PER_VALUE_GROUP * tile.size());
        }
        return values;
    }

    /** A measure's readings, if each key is its own group and they are simply a column of the tile. Then none can fail. */
    @Nullable
    GroupedValues plain(Measure measure, Tiles tile, int @Nullable [] groups) {
        int column = groups == null && plan.where() == null ? Readings.plainColumnOf(measure, blocks.schema()) : -1;
        return column < 0 ? null : GroupedValues.ofColumn(tile, column);
    }

    GroupedValues read(Measure measure, Tiles tile, int @Nullable [] groups, Slice slice) {
        GroupedValues plain = plain(measure, tile, groups);
        return plain == null ? select(tile, groups, evaluate(measure, tile, slice)) : plain;
    }

    /** Leaves out the readings that have no value. */
    GroupedValues select(Tiles tile, int @Nullable [] groupsOrNull, Vector values) {
        if (groupsOrNull == null && values.allValues() && !values.isText()) {
            return GroupedValues.ofWholeTile(tile, values.numbers());
        }
        int size = tile.size();
        int[] groups = orKeys(groupsOrNull, tile);
        if (values.isText()) {
            int[] rows = IntStream.range(0, size).filter(values::hasValue).toArray();
            return GroupedValues.ofTexts(
                    rows.length,
                    Arrays.stream(rows).map(row -> groups[row]).toArray(),
                    Arrays.stream(rows).mapToObj(row -> values.texts()[row]).toArray(String[]::new));
        }
        if (values.allValues()) {
            return new GroupedValues(size, groups, values.numbers());
        }
        int[] keptGroups = new int[size];
        long[] keptValues = new long[size];
        int kept = 0;
        for (int i = 0; i < size; i++) {
            keptGroups[kept] = groups[i];
            keptValues[kept] = values.numbers()[i];
            kept += values.hasValue(i) ? 1 : 0;
        }
        return new GroupedValues(kept, keptGroups, keptValues);
    }
}
