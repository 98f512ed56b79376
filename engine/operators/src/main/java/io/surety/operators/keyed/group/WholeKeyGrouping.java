package io.surety.operators.keyed.group;

import io.surety.operators.expression.Vector;
import io.surety.operators.stage.Rows;
import io.surety.storage.block.Tiles;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Groups by every key column, so a key's id is its group. Nothing is cached by id, so ids may be recycled. */
record WholeKeyGrouping(KeyColumns columns) implements Grouping {
    @Override
    public int @Nullable [] groupsOf(Tiles tile, List<Vector> values, int delta) {
        return null;
    }

    @Override
    public void toGroups(int[] ids, int count) {}

    @Override
    public int groupLimit() {
        return columns.idLimit();
    }

    @Override
    public Rows keysOf(int[] some, int count) {
        return columns.keysOf(some, count);
    }

    @Override
    public long heapBytes() {
        return 0;
    }

    @Override
    public boolean isStable() {
        return true;
    }
}
