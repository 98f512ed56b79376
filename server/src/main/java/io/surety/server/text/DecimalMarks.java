package io.surety.server.text;

import io.surety.protocol.StreamSchema;
import io.surety.server.text.TextOptions.DecimalMark;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Which mark one text's decimals have. A number such as 1.500 is settled by all the others, or in a pipe by those so far.
 */
final class DecimalMarks {
    private static final String TWO_WAYS = Chunk.TWO_WAYS
            + ", with a decimal mark or a mark between thousands: use the option decimal-comma or decimal-point";
    private static final Pattern POINTS_GROUP = Pattern.compile("[+-]?[1-9]\\d{0,2}(\\.\\d{3}){1,6}(,\\d*)?");
    private static final Pattern COMMAS_GROUP = Pattern.compile("[+-]?[1-9]\\d{0,2}(,\\d{3}){1,6}(\\.\\d*)?");

    private final DecimalMark stated;
    private final StreamSchema schema;
    /** For each column, whether it has a number with no mark. */
    private boolean[] hasWhole;

    private @Nullable Text unsurveyed;
    /** The mark that needs no second look, or 0. */
    private char plain;

    private boolean eitherMark;
    private boolean semicolons;
    // Whether some number has that mark where it cannot stand between thousands.
    private boolean showsPoint;
    private boolean showsComma;
    private boolean hasComma;

    /** @param whole null if the text cannot be read ahead */
    DecimalMarks(DecimalMark stated, @Nullable Text whole, StreamSchema schema) {
        this.stated = stated;
        this.schema = schema;
        unsurveyed = whole;
        hasWhole = new boolean[schema.columns().size()];
        plain = stated == DecimalMark.COMMA ? ',' : '.';
    }

    /** Unless a mark is stated, a comma may be one too where commas do not separate fields. */
    void separatedBy(char separator) {
        if (separator != ',' && stated == DecimalMark.UNSTATED) {
            eitherMark = true;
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
        } else if (!eitherMark) {
            return mark == ','
                    ? "has a comma: if that is the decimal mark, use the option decimal-comma"
                    : "has a point, but the option decimal-comma is set";
        }
        hasComma |= mark == ',';
        if (!mayGroup) {
            showsPoint |= mark == '.';
            showsComma |= mark == ',';
            return null;
        } else if (unsurveyed != null) {
            survey(unsurveyed);
        }
        // A program that writes three decimals gives them to every number. Semicolons come from where points group.
        boolean threeDecimals = !semicolons && !hasComma && !hasWhole[column];
        boolean decimal = mark == ',' ? showsComma && !showsPoint : !showsComma && (showsPoint || threeDecimals);
        return decimal ? null : TWO_WAYS;
    }

    private void survey(Text text) {
        unsurveyed = null;
        DecimalMarks all = new DecimalMarks(stated, null, schema);
        boolean onlyPoints = !text.mayHaveComma();
        // A table's file may have no times.
        OptionalLong anyTime = schema.ofTable() ? OptionalLong.of(0) : OptionalLong.empty();
        text.survey(
                new RowBuilder(schema, text.options(), 0, all, null).stamping(anyTime),
                () -> onlyPoints && all.showsPoint);
        hasWhole = all.hasWhole;
        hasComma |= all.hasComma;
        showsPoint |= all.showsPoint;
        showsComma |= all.showsComma;
        plain = showsPoint && !hasComma ? '.' : 0;
    }
}
