package io.surety.operators.keyed.group;

import io.surety.operators.expression.Vector;
import io.surety.operators.stage.Rows;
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
        int size = tile.size();
        int entering = 0;
        for (int i = 0; i < size; i++) {
            int id = ids[i];
            long before = readingsOfId[id];
            readingsOfId[id] = before + delta;
            if (before == 0) {
                groups[entering++] = id;
            } else if (before + delta == 0) {
                numbers.hold(groupOfId[id], -1);
            }
        }
        if (entering > 0) {
            int[] found = numbers.numbersOf(columns.keysOf(groups, entering));
            for (int i = 0; i < entering; i++) {
                groupOfId[groups[i]] = found[i];
                numbers.hold(found[i], 1);
            }
        }
        for (int i = 0; i < size; i++) {
            groups[i] = groupOfId[ids[i]];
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
    public Rows keysOf(int[] some, int count) {
        return numbers.keysOf(some, count);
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
