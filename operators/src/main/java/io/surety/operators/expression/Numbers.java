package io.surety.operators.expression;

import io.surety.protocol.ColumnType;
import java.math.BigDecimal;
import java.util.stream.LongStream;

/** Conversions of numbers that are held in a long. */
public final class Numbers {
    private static final long[] POWERS_OF_TEN =
            LongStream.iterate(1, power -> power * 10).limit(19).toArray();
    private static final long LARGEST_EXACT_DOUBLE = 1L << 53;

    private Numbers() {}

    public static boolean isDouble(ColumnType type) {
        return type.kind() == ColumnType.Kind.DOUBLE;
    }

    /** The form in which a DOUBLE is held. Negative zero becomes zero, so that equal numbers have equal bits. */
    public static long bits(double value) {
        return Double.doubleToRawLongBits(value + 0.0);
    }

    /** Maps a number to a long that sorts as the number does. It is its own inverse. */
    public static long sortable(long number, ColumnType type) {
        return isDouble(type) ? number ^ ((number >> 63) >>> 1) : number;
    }

    static long powerOfTen(int exponent) {
        return POWERS_OF_TEN[exponent];
    }

    /** The nearest double to an exact number. */
    static double toDouble(long unscaled, int scale) {
        return unscaled > -LARGEST_EXACT_DOUBLE && unscaled < LARGEST_EXACT_DOUBLE
                ? unscaled / (double) powerOfTen(scale)
                : BigDecimal.valueOf(unscaled, scale).doubleValue();
    }

    /** Whether a product fits 64 bits. */
    static boolean productFits(long left, long right) {
        return Math.multiplyHigh(left, right) == (left * right) >> 63;
    }
}
