package io.surety.operators.keyed.aggregate;

import io.surety.operators.Slice;
import io.surety.operators.expression.Numbers;
import io.surety.operators.keyed.ordered.GroupValues;
import io.surety.operators.keyed.ordered.QuantileBands;
import io.surety.protocol.ColumnType;
import io.surety.query.plan.Quantile;

/** A quantile of rows. They leave in any order, so every group's values are in a tree. */
final class Ranks implements Aggregator {
    private static final int BAND = 8;

    private final GroupValues values = new GroupValues(0);
    private final Slice endless = new Slice(Long.MAX_VALUE);
    private final QuantileBands bands;
    private final ColumnType type;

    Ranks(Quantile quantile, ColumnType type) {
        this.bands = new QuantileBands(quantile, values, BAND);
        this.type = type;
    }

    @Override
    public void grow(int groupLimit) {
        values.grow(groupLimit);
        bands.grow(groupLimit);
    }

    @Override
    public void add(int group, long value, long copies) {
        if (copies == 0) {
            return;
        }
        if (isEmpty(group)) {
            values.moveToTree(group, endless);
        }
        long sortable = Numbers.sortable(value, type);
        values.change(group, sortable, copies, endless);
        bands.add(group, sortable, copies);
        if (isEmpty(group)) {
            values.emptied(group, endless);
        }
    }

    @Override
    public boolean isEmpty(int group) {
        return values.total(group) == 0;
    }

    @Override
    public long finish(int group) {
        var _ = bands.update(group, endless);
        return Numbers.sortable(bands.answer(group), type);
    }

    @Override
    public int bytesPerGroup() {
        return GroupValues.bytesPerGroup(0) + QuantileBands.bytesPerGroup(BAND);
    }

    @Override
    public long growingBytes() {
        return values.growingBytes();
    }
}
