package io.surety.operators.keyed.group;

import io.surety.operators.expression.Vector;
import io.surety.operators.stage.Rows;
import io.surety.storage.block.Tiles;
import java.util.List;
import java.util.function.IntPredicate;

/** Groups by key columns and by values of the reading, which takes a lookup for each reading. */
final class ValueGrouping implements Grouping {
    private final KeyColumns columns;
    private final GroupNumbers numbers;

    ValueGrouping(KeyColumns columns, int valueCount) {
        this.columns = columns;
        numbers = new GroupNumbers(columns.count() + valueCount);
    }

    @Override
    public int[] groupsOf(Tiles tile, List<Vector> values, int delta) {
        Rows ofValues = Rows.byColumn(tile.size(), values.size(), part -> withoutFailures(values.get(part)));
        int[] groups =
                numbers.numbersOf(columns.keysOf(tile.keyIds(), tile.size()).beside(ofValues));
        for (int group : groups) {
            numbers.hold(group, delta);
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
    public Rows keysOf(int[] some, int count) {
        return numbers.keysOf(some, count);
    }

    @Override
    public void copyFrom(Grouping other) {
        numbers.copyFrom(((ValueGrouping) other).numbers);
    }

    @Override
    public long heapBytes() {
        return numbers.heapBytes();
    }

    @Override
    public void reclaim(IntPredicate kept) {
        numbers.reclaim(kept);
    }

    /** A value that failed is grouped with the nulls. The window counts it, and marks that group's row. */
    private static Vector withoutFailures(Vector values) {
        if (!values.hasFailure()) {
            return values;
        }
        Vector sound = Vector.of(new long[values.size()], values.size());
        for (int i = 0; i < values.size(); i++) {
            if (values.hasValue(i)) {
                sound.set(i, Vector.VALUE, values.numberAt(i), values.textAt(i));
            } else {
                sound.setNull(i);
            }
        }
        return sound;
    }
}
