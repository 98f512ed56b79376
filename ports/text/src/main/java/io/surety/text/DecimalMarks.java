package io.surety.text;

import io.surety.protocol.StreamSchema;
import io.surety.text.TextOptions.DecimalMark;
import java.util.BitSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Which mark one text's decimals have. A number such as 1.500 is settled by all the others, or in a pipe by those so far.
 */
final class DecimalMarks {
    static final String TWO_WAYS = Chunk.TWO_WAYS
            + ", with a decimal mark or a mark between thousands: use the option decimal-comma or decimal-point";
    private static final String HAS_COMMA = "has a comma: if that is the decimal mark, use the option decimal-comma";
    private static final Pattern POINTS_GROUP = Pattern.compile("[+-]?[1-9]\\d{0,2}(\\.\\d{3}){1,6}(,\\d*)?");
    private static final Pattern COMMAS_GROUP = Pattern.compile("[+-]?[1-9]\\d{0,2}(,\\d{3}){1,6}(\\.\\d*)?");
    private static final Pattern EITHER = Pattern.compile("[+−-]?[1-9]\\d{0,2}[.,]\\d{3}");

    private final DecimalMark stated;
    private final StreamSchema schema;
    /** For each column, whether it has a number with no mark. */
    private final boolean[] hasWhole;
    /** For each column, whether it has a mark where that cannot stand between thousands. */
    private final boolean[] showsMark;

    /** Null once it has been read to its end. */
    private @Nullable Text unsurveyed;

    private @Nullable Boolean onlyPoints;
    /** The mark that needs no second look, or 0. */
    private char plain;

    private boolean eitherMark;
    private boolean semicolons;
    private boolean commas;
    private @Nullable Boolean hasQuotes;
    // Whether some number has that mark where it cannot stand between thousands.
    private boolean showsPoint;
    private boolean showsComma;
    private boolean hasComma;
    /** Times and keys are often written as text, in no locale, so they can only cast doubt. */
    private boolean valueShowsMark;

    /** For a pipe, two bits for each column: whether a point, and a comma, was taken for its decimal mark. */
    private @Nullable BitSet assumed;

    private long assumptions;

    /** @param whole null if the text cannot be read ahead */
    DecimalMarks(DecimalMark stated, @Nullable Text whole, StreamSchema schema) {
        this.stated = stated;
        this.schema = schema;
        unsurveyed = whole;
        hasWhole = new boolean[schema.columns().size()];
        showsMark = new boolean[hasWhole.length];
        plain = stated == DecimalMark.COMMA ? ',' : '.';
    }

    /** Unless a mark is stated, a comma may be one too. Where commas separate fields, it only casts doubt on points. */
    void separatedBy(char separator) {
        if (stated == DecimalMark.UNSTATED) {
            commas = separator == ',';
            eitherMark = !commas;
            semicolons = separator == ';';
            plain = 0;
        }
    }

    boolean isPlain(char mark) {
        return mark == plain;
    }

    /** Once the decimal mark is stated, the other may stand between thousands. */
    String ungrouped(String number) {
        return switch (stated) {
            case COMMA -> POINTS_GROUP.matcher(number).matches() ? number.replace(".", "") : number;
            case POINT -> COMMAS_GROUP.matcher(number).matches() ? number.replace(",", "") : number;
            case UNSTATED -> number;
        };
    }

    /** Whether only other numbers could show what its mark means. */
    boolean needsContext(String number) {
        return stated == DecimalMark.UNSTATED && EITHER.matcher(number).matches();
    }

    /** Saves a search of the text. */
    void noteQuotes(boolean any) {
        hasQuotes = any;
    }

    void noteUnreadable(String number) {
        showsComma |= number.indexOf(',') >= 0 && POINTS_GROUP.matcher(number).matches();
    }

    void noteWhole(int column) {
        hasWhole[column] = true;
    }

    /**
     * Null if the mark is a decimal one, or else why the number cannot be read.
     *
     * @param mayGroup whether it stands where a mark between thousands could
     */
    @Nullable
    String check(char mark, boolean mayGroup, int column) {
        if (mark == plain) {
            return null;
        } else if (commas) {
            return checkAmongCommas(mark, mayGroup, column);
        } else if (!eitherMark) {
            return mark == ',' ? HAS_COMMA : "has a point, but the option decimal-comma is set";
        }
        hasComma |= mark == ',';
        if (!mayGroup) {
            showsPoint |= mark == '.';
            showsComma |= mark == ',';
            if (!showsMark[column]) {
                showsMark[column] = true;
                valueShowsMark |= schema.valueColumns().contains(column);
            }
            return null;
        } else if (unsurveyed != null) {
            survey(unsurveyed, column);
        }
        return assume(mark, column) ? null : TWO_WAYS;
    }

    private boolean assume(char mark, int column) {
        boolean decimal = isDecimal(mark, column);
        if (decimal && assumed != null) {
            assumed.set(2 * column + (mark == ',' ? 1 : 0));
            assumptions++;
        }
        return decimal;
    }

    /** What all the numbers so far say of a mark that stands where one between thousands could. */
    private boolean isDecimal(char mark, int column) {
        if (commas) {
            return !showsComma || showsMark[column];
        }
        // Semicolons come from where points group.
        boolean likely = valueShowsMark || (!semicolons && !hasComma);
        // Each column has its own format, and one with three decimals gives them to every number.
        boolean decimal = showsMark[column] || (likely && !hasWhole[column]);
        boolean showsOther = mark == ',' ? showsPoint : showsComma;
        return decimal && !showsOther;
    }

    /** Has it note which marks it takes for decimal ones, since a pipe's later numbers may say otherwise. */
    DecimalMarks ofPipe() {
        assumed = new BitSet();
        return this;
    }

    /** How many of a pipe's numbers have been read by such an assumption. */
    long assumptions() {
        return assumptions;
    }

    boolean isContradicted() {
        for (int bit = -1; assumed != null && (bit = assumed.nextSetBit(bit + 1)) >= 0; ) {
            if (!isDecimal(bit % 2 == 0 ? '.' : ',', bit / 2)) {
                return true;
            }
        }
        return false;
    }

    /** A point is the decimal mark, unless quoted numbers show a comma to be, and nothing in its column shows otherwise. */
    private @Nullable String checkAmongCommas(char mark, boolean mayGroup, int column) {
        if (hasQuotes == null) {
            hasQuotes = unsurveyed == null || unsurveyed.mayHave('"');
        }
        plain = hasQuotes ? plain : '.';
        showsComma |= mark == ',' && !mayGroup;
        showsMark[column] |= mark == '.' && !mayGroup;
        if (hasQuotes && !showsMark[column] && unsurveyed != null) {
            survey(unsurveyed, column);
        }
        if (mark == '.') {
            return !mayGroup || assume(mark, column) ? null : TWO_WAYS;
        }
        return !isDecimal('.', column)
                ? HAS_COMMA + "; without that or decimal-point, the text " + Chunk.TWO_WAYS
                : HAS_COMMA;
    }

    /** Reads as far as could change what this column's marks mean. */
    private void survey(Text text, int column) {
        if (onlyPoints == null) {
            onlyPoints = commas || !text.mayHave(',');
        }
        boolean mayStop = onlyPoints;
        if (mayStop && showsMark[column]) {
            return;
        }
        DecimalMarks all = new DecimalMarks(stated, null, schema);
        // A table's file may have no times.
        text.survey(
                new RowBuilder(schema, text.options(), 0, all, null).takingUndated(schema.ofTable()),
                () -> mayStop && all.showsMark[column]);
        unsurveyed = mayStop && all.showsMark[column] ? text : null;
        for (int each = 0; each < hasWhole.length; each++) {
            hasWhole[each] |= all.hasWhole[each];
            showsMark[each] |= all.showsMark[each];
        }
        valueShowsMark |= all.valueShowsMark;
        hasComma |= all.hasComma;
        showsPoint |= all.showsPoint;
        showsComma |= all.showsComma;
    }
}
