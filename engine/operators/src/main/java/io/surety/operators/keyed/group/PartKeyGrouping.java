package io.surety.operators.keyed.group;

import io.surety.operators.expression.Vector;
import io.surety.operators.stage.Row;
import io.surety.storage.HeapSize;
import io.surety.storage.block.Tiles;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;
import java.util.function.IntPredicate;

/** Groups by some key columns. An id's group is looked up whenever the id enters the window, since ids are recycled. */
final class PartKeyGrouping implements Grouping {
    private final KeyColumns columns;
    private final GroupNumbers numbers;
    private int[] groupOfId = new int[0];
    private long[] readingsOfId = new long[0];
    private int[] groups = new int[0];

    PartKeyGrouping(KeyColumns columns) {
        this.columns = columns;
        numbers = new GroupNumbers(columns.count());
    }

    @Override
    public int[] groupsOf(Tiles tile, List<Vector> values, int delta) {
        groupOfId = IntArrays.grow(groupOfId, columns.idLimit());
        readingsOfId = LongArrays.grow(readingsOfId, columns.idLimit());
        groups = IntArrays.grow(groups, tile.size(), 0);
        int[] ids = tile.keyIds();
        for (int i = 0, size = tile.size(); i < size; i++) {
            int id = ids[i];
            long before = readingsOfId[id];
            readingsOfId[id] = before + delta;
            if (before == 0) {
                groupOfId[id] = numbers.numberOf(columns.newRow(id, columns.count()));
                numbers.hold(groupOfId[id], 1);
            } else if (before + delta == 0) {
                numbers.hold(groupOfId[id], -1);
            }
            groups[i] = groupOfId[id];
        }
        return groups;
    }

    @Override
    public void toGroups(int[] ids, int count) {
        for (int i = 0; i < count; i++) {
            ids[i] = groupOfId[ids[i]];
        }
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
    public void copyFrom(Grouping source) {
        PartKeyGrouping other = (PartKeyGrouping) source;
        numbers.copyFrom(other.numbers);
        groupOfId = other.groupOfId.clone();
        readingsOfId = other.readingsOfId.clone();
    }

    @Override
    public long heapBytes() {
        return numbers.heapBytes() + HeapSize.of(groupOfId) + HeapSize.of(readingsOfId) + HeapSize.of(groups);
    }

    @Override
    public void reclaim(IntPredicate kept) {
        numbers.reclaim(kept);
    }
}
