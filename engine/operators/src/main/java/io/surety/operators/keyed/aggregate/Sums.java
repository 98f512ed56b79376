package io.surety.operators.keyed.aggregate;

import io.surety.operators.expression.Numbers;
import io.surety.protocol.ColumnType;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;

/** SUM and AVG of exact numbers, in 128 bits, so that a sum which overflows is exact again once its cause has expired. */
final class Sums implements Aggregator, Restorable {
    private final boolean mean;
    private final int scale;
    private final ColumnType result;
    private final Counts counts = new Counts();
    // A sum is wrapped + wraps * 2^64.
    private long[] wrapped = new long[0];
    private long[] wraps = new long[0];

    Sums(boolean mean, int scale, ColumnType result) {
        this.mean = mean;
        this.scale = scale;
        this.result = result;
    }

    @Override
    public void grow(int groupLimit) {
        counts.grow(groupLimit);
        wrapped = Arrays.copyOf(wrapped, groupLimit);
        wraps = Arrays.copyOf(wraps, groupLimit);
    }

    @Override
    public void add(long slide, GroupedValues readings) {
        counts.add(slide, readings);
        int[] groups = readings.groups();
        long[] values = readings.values();
        for (int i = 0; i < readings.size(); i++) {
            addWrapping(groups[i], values[i]);
        }
    }

    @Override
    public void remove(long slide, GroupedValues readings) {
        counts.remove(slide, readings);
        int[] groups = readings.groups();
        long[] values = readings.values();
        for (int i = 0; i < readings.size(); i++) {
            long before = wrapped[groups[i]];
            long after = before - values[i];
            wrapped[groups[i]] = after;
            if (((before ^ values[i]) & (before ^ after)) < 0) {
                wraps[groups[i]] += before < 0 ? -1 : 1;
            }
        }
    }

    @Override
    public boolean isEmpty(int group) {
        return counts.isEmpty(group);
    }

    @Override
    public void add(int group, long value, long copies) {
        counts.add(group, value, copies);
        addProduct(group, value, copies);
    }

    @Override
    public long part(int group, int index) {
        return index == 0 ? counts.finish(group) : index == 1 ? wrapped[group] : wraps[group];
    }

    @Override
    public void merge(int group, long[] parts, int sign) {
        counts.merge(group, parts, sign);
        addProduct(group, parts[1], sign);
        wraps[group] += sign * parts[2];
    }

    @Override
    public boolean overflows(int group) {
        return wraps[group] != 0 && !Numbers.isDouble(result);
    }

    @Override
    public BigInteger wideSum(int group) {
        return BigInteger.valueOf(wraps[group]).shiftLeft(Long.SIZE).add(BigInteger.valueOf(wrapped[group]));
    }

    @Override
    public boolean addWide(int group, BigInteger value, int sign) {
        long low = value.longValue();
        long high =
                value.subtract(BigInteger.valueOf(low)).shiftRight(Long.SIZE).longValue();
        merge(group, new long[] {1, low, high}, sign);
        return true;
    }

    @Override
    public long finish(int group) {
        if (!Numbers.isDouble(result)) {
            return wrapped[group];
        }
        long divisor = mean ? counts.finish(group) : 1;
        if (wraps[group] == 0) {
            return Numbers.bits(Numbers.quotient(wrapped[group], scale, divisor));
        }
        return Numbers.bits(Numbers.quotient(new BigDecimal(wideSum(group), scale), divisor));
    }

    @Override
    public int bytesPerGroup() {
        return counts.bytesPerGroup() + 2 * Long.BYTES;
    }

    @Override
    public void write(ByteWriter out) {
        counts.write(out);
        PackedLongs.write(out, wrapped, 0, wrapped.length);
        PackedLongs.write(out, wraps, 0, wraps.length);
    }

    @Override
    public void restore(ByteReader in) {
        counts.restore(in);
        PackedLongs.read(in, wrapped, 0, wrapped.length);
        PackedLongs.read(in, wraps, 0, wraps.length);
    }

    /** Leaves the count as it is. */
    void addProduct(int group, long value, long copies) {
        long low = value * copies;
        wraps[group] += Math.multiplyHigh(value, copies) - (low >> 63);
        addWrapping(group, low);
    }

    private void addWrapping(int group, long value) {
        long before = wrapped[group];
        long after = before + value;
        wrapped[group] = after;
        if (((before ^ after) & (value ^ after)) < 0) {
            wraps[group] += before < 0 ? -1 : 1;
        }
    }
}
