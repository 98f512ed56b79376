package io.surety.operators.keyed.aggregate;

import io.surety.operators.expression.Numbers;
import io.surety.protocol.ColumnType;
import io.surety.query.plan.Quantile;
import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import it.unimi.dsi.fastutil.longs.LongBidirectionalIterator;
import java.util.ArrayList;
import java.util.List;

/** A quantile of rows. It counts each value, and walks from the last answer to the next, which is seldom far. */
final class Ranks implements Aggregator {
    private static final int BYTES_PER_GROUP = 200;
    private static final int BYTES_PER_VALUE = 40;

    private static final class Group {
        final Long2LongAVLTreeMap copiesOfValue = new Long2LongAVLTreeMap();
        long count;
        long cursor;
        long atMostCursor;
    }

    private final Quantile quantile;
    private final ColumnType type;
    private final List<Group> groups = new ArrayList<>();
    private long values;

    Ranks(Quantile quantile, ColumnType type) {
        this.quantile = quantile;
        this.type = type;
    }

    @Override
    public void grow(int groupLimit) {
        while (groups.size() < groupLimit) {
            groups.add(new Group());
        }
    }

    @Override
    public void add(int group, long value, long copies) {
        Group state = groups.get(group);
        long sortable = Numbers.sortable(value, type);
        long before = state.copiesOfValue.addTo(sortable, copies);
        values += before == 0 ? 1 : 0;
        if (before == -copies) {
            state.copiesOfValue.remove(sortable);
            values--;
        }
        state.count += copies;
        state.atMostCursor += sortable <= state.cursor ? copies : 0;
    }

    @Override
    public boolean isEmpty(int group) {
        return groups.get(group).count == 0;
    }

    @Override
    public long finish(int group) {
        Group state = groups.get(group);
        long rank = quantile.rank(state.count);
        LongBidirectionalIterator walk = state.copiesOfValue.keySet().iterator(state.cursor);
        while (state.atMostCursor >= rank) {
            state.atMostCursor -= state.copiesOfValue.get(walk.previousLong());
        }
        while (state.atMostCursor < rank) {
            state.cursor = walk.nextLong();
            state.atMostCursor += state.copiesOfValue.get(state.cursor);
        }
        return Numbers.sortable(state.cursor, type);
    }

    @Override
    public int bytesPerGroup() {
        return BYTES_PER_GROUP;
    }

    @Override
    public long growingBytes() {
        return BYTES_PER_VALUE * values;
    }
}
