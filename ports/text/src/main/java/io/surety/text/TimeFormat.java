package io.surety.text;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.text.Format;
import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A way to write a date and time: ISO 8601, or a user's pattern. Thread-safe. */
final class TimeFormat {
    static final TimeFormat ISO = new TimeFormat(
            new DateTimeFormatterBuilder()
                    .parseCaseInsensitive()
                    .appendPattern("[uuuu-MM-dd[['T'][' ']HH:mm[:ss]]][uuuuMMdd'T'HHmm[ss]][' ']")
                    .parseLenient()
                    .optionalStart()
                    .appendOffset("+HH", "Z"),
            null);

    /** Stands between the start and the end of a period. */
    static final String TO = " to ";

    private static final Pattern QUOTED = Pattern.compile("'[^']*'");
    /** Letters that other languages' patterns use as the user meant, and Java does not. */
    private static final List<Map.Entry<Pattern, String>> SLIPS = List.of(
            Map.entry(Pattern.compile("^[^w]*Y[^w]*$"), "YYYY should be yyyy"),
            Map.entry(Pattern.compile("D.*M|M.*D"), "DD should be dd"),
            Map.entry(Pattern.compile("^[^aB]*[hK][^aB]*$"), "hh should be HH, or needs an a for AM and PM"),
            Map.entry(Pattern.compile("^[^MLDw]*d[^MLDw]*$"), "the month should be MM"),
            Map.entry(Pattern.compile("[Hh]:M"), "the minutes should be mm"),
            Map.entry(Pattern.compile("^[^s]*S[^s]*$"), "the seconds should be ss"));

    private static final ZonedDateTime SAMPLE = ZonedDateTime.of(2027, 11, 23, 17, 45, 56, 0, ZoneId.of("Asia/Tokyo"));
    private static final int LAST_YEAR = 1_000_000;

    private final DateTimeFormatter formatter;
    // As a Format, it fails without an exception. It is strict, and so refuses 31 February.
    private final Format strict;
    private final boolean iso;
    private final String mismatch;

    private TimeFormat(DateTimeFormatterBuilder builder, @Nullable String pattern) {
        formatter = builder.toFormatter(Locale.ENGLISH);
        strict = formatter.withResolverStyle(ResolverStyle.STRICT).toFormat();
        iso = pattern == null;
        mismatch = iso
                ? "is not a valid ISO 8601 date and time: for another form, use the option time-format"
                : "is not a valid date and time in the format " + pattern;
    }

    /** Refuses a pattern that could read no time, so that the rows are not blamed one by one. */
    static TimeFormat of(String pattern) {
        String letters = QUOTED.matcher(pattern).replaceAll("");
        List<String> slips = SLIPS.stream()
                .filter(slip -> slip.getKey().matcher(letters).find())
                .map(Map.Entry::getValue)
                .toList();
        if (pattern.contains("%") || !slips.isEmpty()) {
            throw badPattern(pattern, pattern.contains("%") ? "it takes no % signs" : String.join("; ", slips));
        }
        if (pattern.replace("'", "").contains(TO)) {
            throw badPattern(pattern, "for a period, give the pattern of its start alone");
        }
        try {
            DateTimeFormatterBuilder builder =
                    new DateTimeFormatterBuilder().parseCaseInsensitive().appendPattern(pattern);
            if (letters.contains("y")) {
                // Strict resolving needs an era to accept yyyy.
                builder.parseDefaulting(ChronoField.ERA, 1);
            }
            if (letters.matches(".*[HhKk].*") && !letters.contains("m")) {
                builder.parseDefaulting(ChronoField.MINUTE_OF_HOUR, 0);
            }
            TimeFormat format = new TimeFormat(builder, pattern);
            TemporalAccessor sample = format.parse(format.formatter.format(SAMPLE));
            if (sample == null || format.localTime(sample) == null) {
                throw badPattern(pattern, "it does not give a whole date and time");
            }
            return format;
        } catch (IllegalArgumentException | DateTimeException e) {
            throw badPattern(pattern, String.valueOf(e.getMessage()));
        }
    }

    boolean isIso() {
        return iso;
    }

    /** Why a text that it cannot parse is refused. */
    String mismatch() {
        return mismatch;
    }

    @Nullable
    TemporalAccessor parse(String written) {
        String text = iso ? written.replace(" UTC", "Z") : written;
        ParsePosition position = new ParsePosition(0);
        Object parsed = strict.parseObject(text, position);
        if (position.getIndex() < text.length()) {
            return null;
        }
        return parsed == null ? parseEndOfDay(text) : (TemporalAccessor) parsed;
    }

    /** False for a text that surely cannot be parsed, as when its day and month are swapped. */
    boolean hasFieldsInRange(String text) {
        TemporalAccessor fields = formatter.parseUnresolved(text, new ParsePosition(0));
        return fields != null
                && isWithin(fields, ChronoField.MONTH_OF_YEAR, 12)
                && isWithin(fields, ChronoField.DAY_OF_MONTH, 31)
                && isWithin(fields, ChronoField.CLOCK_HOUR_OF_AMPM, 12);
    }

    private static boolean isWithin(TemporalAccessor fields, ChronoField field, int most) {
        return !fields.isSupported(field) || (fields.getLong(field) >= 1 && fields.getLong(field) <= most);
    }

    /** A date alone is the start of that day. Null if some part is missing. */
    @Nullable
    LocalDateTime localTime(TemporalAccessor parsed) {
        LocalDate date = parsed.query(TemporalQueries.localDate());
        LocalTime time = parsed.query(TemporalQueries.localTime());
        if (date == null || Math.abs(date.getYear()) > LAST_YEAR) {
            return null;
        } else if (time != null) {
            return date.atTime(time);
        }
        boolean partOfTime = parsed.isSupported(ChronoField.HOUR_OF_DAY)
                || parsed.isSupported(ChronoField.HOUR_OF_AMPM)
                || parsed.isSupported(ChronoField.MINUTE_OF_HOUR);
        return partOfTime ? null : date.atStartOfDay();
    }

    /** Only smart resolving reads 24:00. It would also move 30 February to the 28th, so the day is checked. */
    private @Nullable TemporalAccessor parseEndOfDay(String text) {
        TemporalAccessor fields = formatter.parseUnresolved(text, new ParsePosition(0));
        if (fields == null
                || !fields.isSupported(ChronoField.HOUR_OF_DAY)
                || !fields.isSupported(ChronoField.DAY_OF_MONTH)
                || fields.getLong(ChronoField.HOUR_OF_DAY) != 24) {
            return null;
        }
        TemporalAccessor parsed = (TemporalAccessor) formatter.toFormat().parseObject(text, new ParsePosition(0));
        LocalDateTime next = parsed == null ? null : localTime(parsed);
        return next != null && next.minusDays(1).getDayOfMonth() == fields.getLong(ChronoField.DAY_OF_MONTH)
                ? parsed
                : null;
    }

    private static SuretyException badPattern(String pattern, String cause) {
        return new SuretyException(
                ErrorCode.BAD_REQUEST,
                "time-format " + Excerpts.quoted(pattern) + ": " + cause + ". An example is 'dd/MM/yyyy HH:mm:ss'");
    }
}
