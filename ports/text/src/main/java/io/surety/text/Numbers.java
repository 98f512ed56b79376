package io.surety.text;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Reads one column's decimal text as a scaled integer, exactly. {@link BigDecimal} defines the result; plain numbers skip it. */
final class Numbers {
    static final int MAX_DIGITS = 19;
    static final String NOT_A_NUMBER = "is not a number";
    static final String EXPONENT = "may have lost digits to its exponent: write it out";

    private static final String OUT_OF_RANGE = "is out of range";
    /** Some locales write it for a hyphen. */
    private static final char MINUS_SIGN = '−';

    private static final int MAX_CHARS = 1000;
    private static final Pattern ANY_FORM = Pattern.compile("[+-]?(\\d++[.,]?\\d*+|[.,]\\d++)([eE][+-]?\\d{1,9})?");
    private static final long[] POWERS_OF_TEN =
            LongStream.iterate(1, power -> 10 * power).limit(MAX_DIGITS).toArray();

    private final int column;
    private DecimalMarks marks;
    // What the marks need not be asked or told again.
    private char plainMark;
    private boolean wholeNoted;

    Numbers(DecimalMarks marks, int column) {
        this.marks = marks;
        this.column = column;
    }

    void restart(DecimalMarks ofNextText) {
        marks = ofNextText;
        plainMark = 0;
        wholeNoted = false;
    }

    static long powerOfTen(int exponent) {
        return POWERS_OF_TEN[exponent];
    }

    /**
     * Sets {@code values[row]} to the number in text[from, to), which is not empty, times ten to the scale.
     *
     * @param rounding HALF_UP, FLOOR, or UNNECESSARY for an identifier, which must be whole and written out
     * @return null, or why it cannot be read
     */
    @Nullable
    String parse(char[] text, int from, int to, int scale, RoundingMode rounding, long[] values, int row) {
        long digits = 0;
        int markAt = -1;
        boolean negative = text[from] == '-';
        int start = negative ? from + 1 : from;
        for (int at = start; at < to; at++) {
            char digit = (char) (text[at] - '0');
            if (digit <= 9) {
                digits = 10 * digits + digit;
            } else if (markAt < 0 && (text[at] == '.' || text[at] == ',')) {
                markAt = at;
            } else {
                return !isOfAnyForm(text[at])
                        ? NOT_A_NUMBER
                        : parseAnyForm(text, from, to, scale, rounding, values, row);
            }
        }
        int count = markAt < 0 ? to - start : to - start - 1;
        int shift = markAt < 0 ? scale : scale - (to - markAt - 1);
        if (!fits(digits, count, shift)
                || (shift < 0 && (shift <= -MAX_DIGITS || !roundsPlainly(negative, rounding)))) {
            return parseAnyForm(text, from, to, scale, rounding, values, row);
        }
        long size = shift >= 0 ? digits * POWERS_OF_TEN[shift] : divide(digits, POWERS_OF_TEN[-shift], rounding);
        values[row] = negative ? -size : size;
        if (markAt < 0 ? wholeNoted : text[markAt] == plainMark) {
            return null;
        }
        return isDecimal(text, start, markAt, to) ? null : parseAnyForm(text, from, to, scale, rounding, values, row);
    }

    /**
     * Takes a number whose digits have been added up, if it needs no rounding and its mark, or lack of one, raises no question.
     *
     * @param markAt or -1
     */
    boolean parsePlain(char[] text, int from, int to, long digits, int markAt, int scale, long[] values, int row) {
        boolean negative = text[from] == '-';
        int count = to - from - (negative ? 1 : 0) - (markAt < 0 ? 0 : 1);
        int shift = markAt < 0 ? scale : scale - (to - markAt - 1);
        if (shift < 0 || !fits(digits, count, shift) || !(markAt < 0 ? wholeNoted : text[markAt] == plainMark)) {
            return false;
        }
        values[row] = (negative ? -digits : digits) * POWERS_OF_TEN[shift];
        return true;
    }

    /** Nineteen digits cannot wrap past zero, so a negative sum shows every overflow. */
    private static boolean fits(long digits, int count, int shift) {
        return count > 0 && count <= MAX_DIGITS && digits >= 0 && (shift <= 0 || count + shift < MAX_DIGITS);
    }

    private boolean isDecimal(char[] text, int start, int markAt, int to) {
        if (markAt < 0) {
            marks.noteWhole(column);
            wholeNoted = true;
            return true;
        }
        plainMark = marks.isPlain(text[markAt]) ? text[markAt] : plainMark;
        return marks.check(text[markAt], mayGroup(text, start, markAt, to), column) == null;
    }

    private static boolean isOfAnyForm(char character) {
        return "+eE.,".indexOf(character) >= 0 || character == MINUS_SIGN;
    }

    /** Whether the one mark among the digits of text[start, to) stands where a mark between thousands could. */
    private static boolean mayGroup(char[] text, int start, int markAt, int to) {
        return to - markAt == 4 && markAt > start && markAt - start <= 3 && text[start] != '0';
    }

    private static boolean roundsPlainly(boolean negative, RoundingMode rounding) {
        return rounding == RoundingMode.HALF_UP || (rounding == RoundingMode.FLOOR && !negative);
    }

    private static long divide(long digits, long divisor, RoundingMode rounding) {
        return digits / divisor + (rounding == RoundingMode.HALF_UP && digits % divisor >= divisor / 2 ? 1 : 0);
    }

    private @Nullable String checkMark(String text) {
        int markAt = Math.max(text.indexOf(','), text.indexOf('.'));
        if (markAt < 0) {
            marks.noteWhole(column);
            return null;
        }
        int start = text.startsWith("+") || text.startsWith("-") ? 1 : 0;
        boolean exponent = text.indexOf('e') >= 0 || text.indexOf('E') >= 0;
        return marks.check(
                text.charAt(markAt), !exponent && mayGroup(text.toCharArray(), start, markAt, text.length()), column);
    }

    private @Nullable String parseAnyForm(
            char[] field, int from, int to, int scale, RoundingMode rounding, long[] values, int row) {
        if (to - from > MAX_CHARS) {
            return "is too long for a number";
        }
        String text = marks.ungrouped(new String(field, from, to - from).replace(MINUS_SIGN, '-'));
        boolean comma = text.indexOf(',') >= 0;
        boolean point = text.indexOf('.') >= 0;
        if (!ANY_FORM.matcher(text).matches()) {
            marks.noteUnreadable(text);
            return comma && point
                    ? "has a comma and a point: if one stands between thousands, use the option decimal-comma or decimal-point"
                    : NOT_A_NUMBER;
        }
        String wrongMark = checkMark(text);
        if (wrongMark != null) {
            return wrongMark;
        }
        BigDecimal number = new BigDecimal(text.replace(',', '.'));
        // Spreadsheets and printf round to a few digits, and sign the exponent. Java's 1.8E9 is exact, which does for a
        // time.
        if (number.scale() < 0
                && (rounding == RoundingMode.UNNECESSARY
                        || (rounding == RoundingMode.FLOOR && text.lastIndexOf('+') > 0))) {
            return EXPONENT;
        }
        // Rescaling takes time in proportion to the exponent, so absurd ones are settled first.
        long wholeDigits = (long) number.precision() - number.scale() + scale;
        if (number.signum() != 0 && wholeDigits > MAX_DIGITS) {
            return OUT_OF_RANGE;
        }
        BigDecimal scaled = number.signum() == 0 || wholeDigits < 0
                ? BigDecimal.valueOf(number.signum(), 2)
                : number.scaleByPowerOfTen(scale);
        if (rounding == RoundingMode.UNNECESSARY && scaled.stripTrailingZeros().scale() > 0) {
            return "is not a whole number";
        }
        BigInteger whole = scaled.setScale(0, rounding).toBigInteger();
        values[row] = whole.longValue();
        return whole.bitLength() < Long.SIZE ? null : OUT_OF_RANGE;
    }
}
