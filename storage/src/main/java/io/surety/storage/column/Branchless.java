package io.surety.storage.column;

/** Comparisons that give 1 or 0. The compiler may turn a plain one into a branch, which random values would mispredict. */
public final class Branchless {
    private Branchless() {}

    static long isLess(long left, long right) {
        long difference = left - right;
        return (difference ^ ((left ^ right) & (difference ^ left))) >>> 63;
    }

    public static int isWithin(long value, long low, long high) {
        return 1 ^ (int) (isLess(value, low) | isLess(high, value));
    }
}
