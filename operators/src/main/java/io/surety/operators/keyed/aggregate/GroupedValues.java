package io.surety.operators.keyed.aggregate;

import io.surety.storage.block.Block;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;

/** The readings of one slide that count for an aggregate. The arrays are borrowed, and may be longer than the size. */
public final class GroupedValues {
    private final int size;
    private final int[] groups;
    private final Supplier<long[]> values;
    private final IntToLongFunction valueByRow;
    private final boolean sorted;
    private String[] texts = {};

    public GroupedValues(int size, int[] groups, long[] values, boolean sorted) {
        this(size, groups, () -> values, row -> values[row], sorted);
    }

    private GroupedValues(
            int size, int[] groups, Supplier<long[]> values, IntToLongFunction valueByRow, boolean sorted) {
        this.size = size;
        this.groups = groups;
        this.values = values;
        this.valueByRow = valueByRow;
        this.sorted = sorted;
    }

    /** All of the column that a block is sorted by. Only the values that are asked for are decoded. */
    public static GroupedValues ofSortColumn(Block block, int column, int[] groups) {
        return new GroupedValues(block.size(), groups, block.column(column), false);
    }

    public static GroupedValues ofTexts(int size, int[] groups, String[] texts) {
        GroupedValues readings = new GroupedValues(size, groups, new long[0], false);
        readings.texts = texts;
        return readings;
    }

    public int size() {
        return size;
    }

    /** Each reading's group. */
    public int[] groups() {
        return groups;
    }

    public long[] values() {
        return values.get();
    }

    /** Cheaper than {@link #values} where few are needed. */
    public long valueAt(int row) {
        return valueByRow.applyAsLong(row);
    }

    /** In place of the value, where that is text. */
    public String textAt(int row) {
        return texts[row];
    }

    /** Whether the values ascend. */
    public boolean sorted() {
        return sorted;
    }

    /** The position of the first value above {@code bound}, among sorted readings. */
    public int firstAbove(long bound) {
        if (size == 0 || valueAt(0) > bound) {
            return 0;
        }
        // Steps are powers of two, since a block knows the values at round rows without decoding.
        int last = 0;
        for (int step = Integer.highestOneBit(size); step > 0; step >>= 1) {
            if (last + step < size && valueAt(last + step) <= bound) {
                last += step;
            }
        }
        return last + 1;
    }
}
