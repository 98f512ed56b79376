package io.surety.operators.keyed.group;

import io.surety.operators.expression.Vector;
import io.surety.operators.stage.Row;
import io.surety.storage.HeapSize;
import io.surety.storage.block.Tiles;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.List;
import java.util.function.IntPredicate;

/** Groups by key columns and by values of the reading, which takes a lookup for each reading. */
final class ValueGrouping implements Grouping {
    private final KeyColumns columns;
    private final GroupNumbers numbers;
    private int[] groups = new int[0];

    ValueGrouping(KeyColumns columns, int valueCount) {
        this.columns = columns;
        numbers = new GroupNumbers(columns.count() + valueCount);
    }

    @Override
    public int[] groupsOf(Tiles tile, List<Vector> values, int delta) {
        groups = IntArrays.grow(groups, tile.size(), 0);
        int[] ids = tile.keyIds();
        for (int i = 0; i < tile.size(); i++) {
            Row key = columns.newRow(ids[i], columns.count() + values.size());
            for (int part = 0; part < values.size(); part++) {
                // A value that failed is grouped with the nulls. The window counts it, and marks that group's row.
                if (values.get(part).hasValue(i)) {
                    key.set(columns.count() + part, values.get(part), i);
                } else {
                    key.setNull(columns.count() + part);
                }
            }
            groups[i] = numbers.numberOf(key);
            numbers.hold(groups[i], delta);
        }
        return groups;
    }

    @Override
    public void toGroups(int[] ids, int count) {
        throw new IllegalStateException("a key has many groups where values are grouped by");
    }

    @Override
    public int groupLimit() {
        return numbers.limit();
    }

    @Override
    public Row newRow(int group, int width) {
        return numbers.newRow(group, width);
    }

    @Override
    public void copyFrom(Grouping other) {
        numbers.copyFrom(((ValueGrouping) other).numbers);
    }

    @Override
    public long heapBytes() {
        return numbers.heapBytes() + HeapSize.of(groups);
    }

    @Override
    public void reclaim(IntPredicate kept) {
        numbers.reclaim(kept);
    }
}
