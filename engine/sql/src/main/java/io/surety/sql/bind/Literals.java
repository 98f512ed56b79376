package io.surety.sql.bind;

import io.surety.protocol.ColumnType;
import io.surety.query.plan.Expression.Literal;
import java.math.BigDecimal;
import java.util.regex.Pattern;
import org.apache.calcite.sql.SqlIntervalLiteral;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlUnknownLiteral;
import org.apache.calcite.sql.type.SqlTypeFamily;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.util.TimestampString;

/** Reads SQL's constants. */
final class Literals {
    /** A bare NULL, which takes the type of whatever it meets. */
    static final Literal NULL = Literal.ofNull(ColumnType.BOOLEAN);

    private static final Pattern FINER_THAN_MS = Pattern.compile("\\.[0-9]{3}0*[1-9]");

    /** Calcite holds weeks as an int of days, and lets that wrap round. */
    private static final Pattern TOO_MANY_WEEKS = Pattern.compile("[1-9][0-9]{8}");

    private Literals() {}

    static Literal of(SqlLiteral literal) {
        if (literal.getValue() == null) {
            return NULL;
        }
        if (literal instanceof SqlNumericLiteral number) {
            BigDecimal value = number.getValueAs(BigDecimal.class);
            if (number.isExact()) {
                Literal exact = Terms.exact(value, Math.max(0, value.scale()));
                return number instanceof TrailingPoints.WholeDecimal
                        ? new Literal(exact.number(), null, Terms.decimal(0))
                        : exact;
            }
            return Literal.of(Double.doubleToLongBits(value.doubleValue() + 0.0), ColumnType.DOUBLE);
        }
        if (literal instanceof SqlUnknownLiteral unknown && unknown.tag.equals("TIMESTAMP")) {
            return of(unknown.resolve(SqlTypeName.TIMESTAMP));
        }
        return switch (literal.getTypeName()) {
            case BOOLEAN -> Literal.of(literal.booleanValue() ? 1 : 0, ColumnType.BOOLEAN);
            case CHAR -> new Literal(null, literal.getValueAs(String.class), ColumnType.VARCHAR);
            case TIMESTAMP -> {
                TimestampString time = literal.getValueAs(TimestampString.class);
                checkWholeMs(literal, time.toString());
                yield Literal.of(time.getMillisSinceEpoch(), ColumnType.TIMESTAMP);
            }
            default ->
                throw new Refusal(
                        literal instanceof SqlIntervalLiteral
                                ? "an interval can only be added to or subtracted from a timestamp"
                                : "this type of constant is not supported");
        };
    }

    static long intervalMs(SqlNode node) {
        if (!(node instanceof SqlIntervalLiteral interval)) {
            throw new Refusal(node, "a constant such as INTERVAL '5' MINUTE is needed here");
        }
        if (interval.getTypeName().getFamily() != SqlTypeFamily.INTERVAL_DAY_TIME) {
            throw new Refusal(
                    node,
                    "months and years have no fixed length; use days, or TUMBLE(..., INTERVAL '1' MONTH, 'Europe/Berlin')");
        }
        SqlIntervalLiteral.IntervalValue value = interval.getValueAs(SqlIntervalLiteral.IntervalValue.class);
        checkWholeMs(node, value.getIntervalLiteral());
        if (value.getIntervalQualifier().isWeek()
                && TOO_MANY_WEEKS.matcher(value.getIntervalLiteral()).find()) {
            throw new Refusal(node, node + " is too long");
        }
        try {
            return interval.getValueAs(Long.class);
        } catch (RuntimeException malformed) {
            // The validator does not look inside the arguments of HOP and TUMBLE.
            throw new Refusal(node, node + " is not a valid interval");
        }
    }

    /** Calcite drops finer digits, which could turn a comparison. */
    private static void checkWholeMs(SqlNode node, String text) {
        if (FINER_THAN_MS.matcher(text).find()) {
            throw new Refusal(node, "times are whole milliseconds, and '" + text + "' is finer");
        }
    }

    static int wholeNumber(SqlNode node, int max) {
        if (node instanceof SqlNumericLiteral number && number.isInteger()) {
            BigDecimal value = number.getValueAs(BigDecimal.class);
            if (value.signum() >= 0 && value.compareTo(BigDecimal.valueOf(max)) <= 0) {
                return value.intValueExact();
            }
        }
        throw new Refusal(node, "a whole number from 0 to " + max + " is needed here");
    }
}
