package io.surety.operators.keyed.aggregate;

import io.surety.operators.expression.Numbers;
import java.math.BigDecimal;
import java.util.Arrays;

/** SUM and AVG of DOUBLEs. The sum is exact, so that the result does not depend on the order of changes. */
final class DoubleSums implements Aggregator {
    /** A reference, and a BigDecimal of some sixty digits. */
    private static final int BYTES_PER_GROUP = 124;

    private final boolean mean;
    private final Counts counts = new Counts();
    private BigDecimal[] sums = {};

    DoubleSums(boolean mean) {
        this.mean = mean;
    }

    @Override
    public void grow(int groupLimit) {
        counts.grow(groupLimit);
        int before = sums.length;
        sums = Arrays.copyOf(sums, groupLimit);
        Arrays.fill(sums, before, groupLimit, BigDecimal.ZERO);
    }

    @Override
    public void add(int group, long value, long copies) {
        counts.add(group, value, copies);
        sums[group] =
                sums[group].add(new BigDecimal(Double.longBitsToDouble(value)).multiply(BigDecimal.valueOf(copies)));
    }

    @Override
    public boolean isEmpty(int group) {
        return counts.isEmpty(group);
    }

    @Override
    public boolean overflows(int group) {
        return !mean && !Double.isFinite(sums[group].doubleValue());
    }

    @Override
    public long finish(int group) {
        return Numbers.bits(mean ? Numbers.quotient(sums[group], counts.finish(group)) : sums[group].doubleValue());
    }

    @Override
    public int bytesPerGroup() {
        return counts.bytesPerGroup() + BYTES_PER_GROUP;
    }
}
