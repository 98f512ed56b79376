package io.surety.server.text;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.stream.LongStream;

/** Reads decimal text as a scaled integer, exactly. {@link BigDecimal} defines the result; plain numbers skip it. */
final class Numbers {
    static final int MAX_DIGITS = 19;

    private static final int MAX_CHARS = 1000;
    private static final long[] POWERS_OF_TEN =
            LongStream.iterate(1, power -> 10 * power).limit(MAX_DIGITS).toArray();

    private final char point;

    Numbers(boolean decimalComma) {
        point = decimalComma ? ',' : '.';
    }

    static long powerOfTen(int exponent) {
        return POWERS_OF_TEN[exponent];
    }

    /**
     * The number in text[from, to), which is not empty, times ten to the scale.
     *
     * @param rounding HALF_UP, FLOOR, or UNNECESSARY for an identifier, which must be whole and written out
     */
    long parse(char[] text, int from, int to, int scale, RoundingMode rounding) throws BadValueException {
        long digits = 0;
        int pointAt = -1;
        boolean negative = text[from] == '-';
        int start = negative ? from + 1 : from;
        for (int at = start; at < to; at++) {
            char digit = (char) (text[at] - '0');
            if (digit <= 9) {
                digits = 10 * digits + digit;
            } else if (text[at] == point && pointAt < 0) {
                pointAt = at;
            } else {
                return parseAnyForm(text, from, to, scale, rounding);
            }
        }
        int count = pointAt < 0 ? to - start : to - start - 1;
        int shift = pointAt < 0 ? scale : scale - (to - pointAt - 1);
        // Nineteen digits cannot wrap past zero, so a negative sum shows every overflow.
        if (count == 0
                || count > MAX_DIGITS
                || digits < 0
                || (shift > 0 && count + shift >= MAX_DIGITS)
                || (shift < 0 && (negative || shift <= -MAX_DIGITS || rounding == RoundingMode.UNNECESSARY))) {
            return parseAnyForm(text, from, to, scale, rounding);
        }
        if (shift >= 0) {
            return (negative ? -digits : digits) * POWERS_OF_TEN[shift];
        }
        long divisor = POWERS_OF_TEN[-shift];
        return digits / divisor + (rounding == RoundingMode.HALF_UP && digits % divisor >= divisor / 2 ? 1 : 0);
    }

    private long parseAnyForm(char[] text, int from, int to, int scale, RoundingMode rounding)
            throws BadValueException {
        BigDecimal number = toBigDecimal(new String(text, from, to - from));
        if (rounding == RoundingMode.UNNECESSARY && number.scale() < 0) {
            throw new BadValueException("may have lost digits to its exponent: write it out");
        }
        // Rescaling takes time in proportion to the exponent, so absurd ones are settled first.
        long wholeDigits = (long) number.precision() - number.scale() + scale;
        if (number.signum() != 0 && wholeDigits > MAX_DIGITS) {
            throw new BadValueException("is out of range");
        }
        BigDecimal scaled = number.signum() == 0 || wholeDigits < 0
                ? BigDecimal.valueOf(number.signum(), 2)
                : number.scaleByPowerOfTen(scale);
        if (rounding == RoundingMode.UNNECESSARY && scaled.stripTrailingZeros().scale() > 0) {
            throw new BadValueException("is not a whole number");
        }
        try {
            return scaled.setScale(0, rounding).longValueExact();
        } catch (ArithmeticException e) {
            throw new BadValueException("is out of range");
        }
    }

    private BigDecimal toBigDecimal(String text) throws BadValueException {
        if (text.length() > MAX_CHARS) {
            throw new BadValueException("is too long for a number");
        }
        if (point == '.' && text.indexOf(',') >= 0) {
            throw new BadValueException("has a comma: if that is the decimal mark, use the option decimal-comma");
        }
        if (point == ',' && text.indexOf('.') >= 0) {
            throw new BadValueException("has a point, but the option decimal-comma is set");
        }
        try {
            return new BigDecimal(text.replace(point, '.'));
        } catch (NumberFormatException e) {
            throw new BadValueException("is not a number");
        }
    }
}
