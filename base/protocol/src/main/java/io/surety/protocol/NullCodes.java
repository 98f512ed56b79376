package io.surety.protocol;

/**
 * How a stream's column that may be null is sent and stored: 0 for null, and one less for each value that is not positive. So
 * whatever lacks the column reads as zeros, which take no room. See journal/decisions/appended-columns.md.
 */
public final class NullCodes {
    /** What stands for null among such a column's values, and so cannot be one. */
    public static final long NULL = Long.MIN_VALUE;

    private NullCodes() {}

    public static long codeOf(long value) {
        return value == NULL ? 0 : value - (value > 0 ? 0 : 1);
    }

    public static long valueOf(long code) {
        return code == 0 ? NULL : code + (code > 0 ? 0 : 1);
    }
}
