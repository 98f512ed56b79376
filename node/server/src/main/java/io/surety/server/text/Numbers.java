package io.surety.server.text;

import io.surety.server.text.TextOptions.DecimalMark;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Reads decimal text as a scaled integer, exactly. {@link BigDecimal} defines the result; plain numbers skip it. */
final class Numbers {
    static final int MAX_DIGITS = 19;
    static final String NOT_A_NUMBER = "is not a number";
    static final String EXPONENT = "may have lost digits to its exponent: write it out";

    private static final String OUT_OF_RANGE = "is out of range";
    private static final String TWO_WAYS = Chunk.TWO_WAYS
            + ", with a decimal mark or a mark between thousands: use the option decimal-comma or decimal-point";
    private static final int MAX_CHARS = 1000;
    private static final Pattern ANY_FORM = Pattern.compile("[+-]?(\\d++[.,]?\\d*+|[.,]\\d++)([eE][+-]?\\d{1,9})?");
    private static final Pattern THOUSANDS = Pattern.compile("[+-]?[1-9]\\d{0,2}[.,]\\d{3}");
    private static final long[] POWERS_OF_TEN =
            LongStream.iterate(1, power -> 10 * power).limit(MAX_DIGITS).toArray();

    private final DecimalMark stated;
    /** The mark that needs no second look, or 0 if either could group thousands. */
    private char plainMark;

    private boolean eitherMark;
    private boolean sawComma;

    // What the last scan found.
    private long digits;
    private int markAt;

    Numbers(DecimalMark stated) {
        this.stated = stated;
        restart();
    }

    void restart() {
        plainMark = stated == DecimalMark.COMMA ? ',' : '.';
        eitherMark = false;
        sawComma = false;
    }

    static long powerOfTen(int exponent) {
        return POWERS_OF_TEN[exponent];
    }

    /** Unless a mark is stated, takes a comma for one too, as it can be where commas do not separate fields. */
    void allowCommas(boolean pointsMayGroup) {
        eitherMark = stated == DecimalMark.UNSTATED;
        plainMark = eitherMark && pointsMayGroup ? 0 : plainMark;
    }

    /**
     * Sets {@code values[row]} to the number in text[from, to), which is not empty, times ten to the scale.
     *
     * @param rounding HALF_UP, FLOOR, or UNNECESSARY for an identifier, which must be whole and written out
     * @return null, or why it cannot be read
     */
    @Nullable
    String parse(char[] text, int from, int to, int scale, RoundingMode rounding, long[] values, int row) {
        int stop = scan(text, from, to, '.');
        if (stop < to && markAt < 0 && text[stop] == ',') {
            stop = scan(text, from, to, ',');
        }
        if (stop < to && "+eE.,".indexOf(text[stop]) < 0) {
            return NOT_A_NUMBER;
        } else if (stop < to || !store(text[from] == '-', from, to, scale, rounding, values, row)) {
            return parseAnyForm(new String(text, from, to - from), scale, rounding, values, row);
        } else if (markAt < 0 || text[markAt] == plainMark) {
            return null;
        }
        return checkMark(text[markAt], to - markAt == 4 && isGrouped(new String(text, from, to - from)));
    }

    /** As {@link #parse}, for as much of the text as is a plain number. Returns where that ends, or -1 if there is none. */
    int parseAt(char[] text, int from, int scale, RoundingMode rounding, long[] values, int row) {
        int to = scan(text, from, text.length, plainMark == 0 ? -1 : plainMark);
        return store(text[from] == '-', from, to, scale, rounding, values, row) ? to : -1;
    }

    /** Sums up digits, past a sign and one mark, and returns where they stop. */
    private int scan(char[] text, int from, int to, int mark) {
        long sum = 0;
        int found = -1;
        int at = text[from] == '-' ? from + 1 : from;
        for (; at < to; at++) {
            char digit = (char) (text[at] - '0');
            if (digit <= 9) {
                sum = 10 * sum + digit;
            } else if (found < 0 && text[at] == mark) {
                found = at;
            } else {
                break;
            }
        }
        digits = sum;
        markAt = found;
        return at;
    }

    /** Scales what was scanned, unless that needs more than a long. */
    private boolean store(
            boolean negative, int from, int to, int scale, RoundingMode rounding, long[] values, int row) {
        int count = to - from - (negative ? 1 : 0) - (markAt < 0 ? 0 : 1);
        int shift = markAt < 0 ? scale : scale - (to - markAt - 1);
        // Nineteen digits cannot wrap past zero, so a negative sum shows every overflow.
        if (count == 0
                || count > MAX_DIGITS
                || digits < 0
                || (shift > 0 && count + shift >= MAX_DIGITS)
                || (shift < 0 && (shift <= -MAX_DIGITS || !roundsPlainly(negative, rounding)))) {
            return false;
        }
        long size = shift >= 0 ? digits * POWERS_OF_TEN[shift] : divide(digits, POWERS_OF_TEN[-shift], rounding);
        values[row] = negative ? -size : size;
        return true;
    }

    private static boolean roundsPlainly(boolean negative, RoundingMode rounding) {
        return rounding == RoundingMode.HALF_UP || (rounding == RoundingMode.FLOOR && !negative);
    }

    private static long divide(long digits, long divisor, RoundingMode rounding) {
        return digits / divisor + (rounding == RoundingMode.HALF_UP && digits % divisor >= divisor / 2 ? 1 : 0);
    }

    private static boolean isGrouped(String text) {
        return THOUSANDS.matcher(text).matches();
    }

    private @Nullable String checkMark(char mark, boolean mayGroup) {
        if (mark == plainMark) {
            return null;
        } else if (eitherMark) {
            // Whoever writes decimal commas may write points between thousands, and whoever writes 1.5 does not.
            sawComma |= mark == ',';
            plainMark = sawComma || mayGroup ? 0 : '.';
            return mayGroup ? TWO_WAYS : null;
        }
        return mark == ','
                ? "has a comma: if that is the decimal mark, use the option decimal-comma"
                : "has a point, but the option decimal-comma is set";
    }

    private @Nullable String parseAnyForm(String text, int scale, RoundingMode rounding, long[] values, int row) {
        if (text.length() > MAX_CHARS) {
            return "is too long for a number";
        }
        boolean comma = text.indexOf(',') >= 0;
        boolean point = text.indexOf('.') >= 0;
        if (!ANY_FORM.matcher(text).matches()) {
            return comma && point ? "has a comma and a point: save it with no mark between thousands" : NOT_A_NUMBER;
        }
        String wrongMark = comma || point ? checkMark(comma ? ',' : '.', isGrouped(text)) : null;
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
