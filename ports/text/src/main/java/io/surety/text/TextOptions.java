package io.surety.text;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How to read text that does not say so itself. The first four apply to CSV alone.
 *
 * @param charset of a file with no byte-order mark
 * @param columns names for the fields of a file with no header; empty if it has one
 * @param separator null to tell it from the first line; a space stands for any number of spaces
 * @param skipLines lines above the header
 * @param timeFormat a {@link java.time.format.DateTimeFormatter} pattern, in place of ISO 8601 and epoch numbers
 * @param timeZone in place of the stream's
 * @param repeatedHour null if the user has not said
 * @param constants text for the columns that the rows lack
 * @param autoSequence whether the sequence column is the line number or, if higher, the next number, which is the same whenever the file is loaded
 * @param keepText whether chunks keep each row's text, to report refused rows with
 * @param doubtfulHour null if the user has not said
 * @param quotes null if the user has not said
 * @param guarded whether a CSV may be Surety's own, whose {@link FormulaGuard}s are taken off
 */
public record TextOptions(
        Charset charset,
        List<String> columns,
        @Nullable Character separator,
        int skipLines,
        DecimalMark decimalMark,
        @Nullable String timeFormat,
        @Nullable ZoneId timeZone,
        @Nullable RepeatedHour repeatedHour,
        Map<String, String> constants,
        boolean autoSequence,
        boolean keepText,
        @Nullable DoubtfulHour doubtfulHour,
        @Nullable Quotes quotes,
        boolean guarded) {
    public static final TextOptions DEFAULTS = new TextOptions(
            StandardCharsets.UTF_8, List.of(), null, 0, DecimalMark.UNSTATED, null, null, null, Map.of(), false, false);

    /** For a text that is taken as it is. */
    public TextOptions(
            Charset charset,
            List<String> columns,
            @Nullable Character separator,
            int skipLines,
            DecimalMark decimalMark,
            @Nullable String timeFormat,
            @Nullable ZoneId timeZone,
            @Nullable RepeatedHour repeatedHour,
            Map<String, String> constants,
            boolean autoSequence,
            boolean keepText,
            @Nullable DoubtfulHour doubtfulHour,
            @Nullable Quotes quotes) {
        this(
                charset,
                columns,
                separator,
                skipLines,
                decimalMark,
                timeFormat,
                timeZone,
                repeatedHour,
                constants,
                autoSequence,
                keepText,
                doubtfulHour,
                quotes,
                false);
    }

    /** Leaves doubtful hours and quotes unsettled. */
    public TextOptions(
            Charset charset,
            List<String> columns,
            @Nullable Character separator,
            int skipLines,
            DecimalMark decimalMark,
            @Nullable String timeFormat,
            @Nullable ZoneId timeZone,
            @Nullable RepeatedHour repeatedHour,
            Map<String, String> constants,
            boolean autoSequence,
            boolean keepText) {
        this(
                charset,
                columns,
                separator,
                skipLines,
                decimalMark,
                timeFormat,
                timeZone,
                repeatedHour,
                constants,
                autoSequence,
                keepText,
                null,
                null,
                false);
    }

    boolean placesRepeatedTimes() {
        return repeatedHour != RepeatedHour.REFUSE && (repeatedHour != null || doubtfulHour != null);
    }

    /** What stands between a number's whole part and its fraction. */
    public enum DecimalMark {
        UNSTATED,
        POINT,
        COMMA;

        public static DecimalMark of(boolean point, boolean comma) {
            if (point && comma) {
                throw bad("give decimal-point or decimal-comma, not both");
            }
            return point ? POINT : comma ? COMMA : UNSTATED;
        }
    }

    /** The order of each key's rows, which tells apart the two hours that share local times when the clocks go back. */
    public enum RepeatedHour {
        OLDEST_FIRST,
        NEWEST_FIRST,
        REFUSE;

        public static @Nullable RepeatedHour named(@Nullable String name) {
            return choice("repeated-hour", values(), name);
        }
    }

    /** Which of those two hours a row is in, if the order does not show it. */
    public enum DoubtfulHour {
        FIRST,
        SECOND,
        REFUSE;

        public static @Nullable DoubtfulHour named(@Nullable String name) {
            return choice("doubtful-hour", values(), name);
        }
    }

    /** What lines inside quotes are, if they could be read as readings. */
    public enum Quotes {
        TEXT,
        ROWS;

        public static @Nullable Quotes named(@Nullable String name) {
            return choice("quotes", values(), name);
        }
    }

    private static <E extends Enum<E>> @Nullable E choice(String option, E[] choices, @Nullable String name) {
        if (name == null) {
            return null;
        }
        List<String> names = Arrays.stream(choices)
                .map(each -> each.name().toLowerCase(Locale.ROOT).replace('_', '-'))
                .toList();
        if (!names.contains(name)) {
            throw bad(option + " must be " + String.join(", ", names.subList(0, names.size() - 1)) + " or "
                    + names.getLast() + ", not '" + name + "'");
        }
        return choices[names.indexOf(name)];
    }

    /** The separator that a person means by one character or its name. */
    public static @Nullable Character separator(@Nullable String name) {
        return switch (name) {
            case null -> null;
            case "tab", "\\t" -> '\t';
            case "space" -> ' ';
            case "semicolon" -> ';';
            default -> {
                if (name.length() != 1 || "\"\r\n".contains(name)) {
                    throw bad("separator must be one character, or tab, space or semicolon, not '" + name + "'");
                }
                yield name.charAt(0);
            }
        };
    }

    private static SuretyException bad(String detail) {
        return new SuretyException(ErrorCode.BAD_REQUEST, detail);
    }
}
