package io.surety.operators.expression;

import io.surety.protocol.ColumnType;
import java.math.BigDecimal;
import java.math.BigInteger;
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
        return quotient(unscaled, scale, 1);
    }

    /** The nearest double to an exact number over a divisor that is not 0. Converting first would round twice. */
    public static double quotient(long unscaled, int scale, long divisor) {
        double whole = (double) divisor * (double) powerOfTen(scale);
        return unscaled > -LARGEST_EXACT_DOUBLE
                        && unscaled < LARGEST_EXACT_DOUBLE
                        && Math.abs(whole) < (double) LARGEST_EXACT_DOUBLE
                ? unscaled / whole
                : quotient(BigDecimal.valueOf(unscaled, scale), divisor);
    }

    /** The same for a dividend of any size, whose scale is not negative. */
    public static double quotient(BigDecimal dividend, long divisor) {
        BigInteger above = dividend.unscaledValue().abs();
        BigInteger below = BigInteger.TEN
                .pow(dividend.scale())
                .multiply(BigInteger.valueOf(divisor).abs());
        // With bits to spare, of which the last says whether anything was left over, one rounding is the right one.
        int shift = Long.SIZE + below.bitLength() - above.bitLength();
        BigInteger[] division =
                above.shiftLeft(Math.max(0, shift)).divideAndRemainder(below.shiftLeft(Math.max(0, -shift)));
        BigInteger bits = division[1].signum() == 0 ? division[0] : division[0].setBit(0);
        return dividend.signum() * Long.signum(divisor) * Math.scalb(bits.doubleValue(), -shift);
    }

    /** Whether a product fits 64 bits. */
    static boolean productFits(long left, long right) {
        return Math.multiplyHigh(left, right) == (left * right) >> 63;
    }
}
