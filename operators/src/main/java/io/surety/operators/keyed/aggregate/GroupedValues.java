package io.surety.operators.keyed.aggregate;

/**
 * The readings of one slide that count for an aggregate. The arrays are borrowed, and may be longer than {@code size}.
 *
 * @param groups each reading's group
 * @param sorted whether the values ascend
 */
public record GroupedValues(int size, int[] groups, long[] values, boolean sorted) {
    /** The position of the first value above {@code bound}, among sorted readings. */
    public int firstAbove(long bound) {
        int from = 0;
        int to = size;
        while (from < to) {
            int middle = (from + to) >>> 1;
            if (values[middle] <= bound) {
                from = middle + 1;
            } else {
                to = middle;
            }
        }
        return from;
    }
}
