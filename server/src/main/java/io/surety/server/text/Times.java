package io.surety.server.text;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads times as epoch milliseconds. Finer digits are dropped, so that a reading stays in its own second. */
final class Times {
    private static final DateTimeFormatter ISO = new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .appendPattern("[uuuu-MM-dd['T'][' ']HH:mm[:ss]][uuuuMMdd'T'HHmm[ss]][' ']")
            .parseLenient()
            .optionalStart()
            .appendOffset("+HH", "Z")
            .toFormatter(Locale.ROOT)
            .withResolverStyle(ResolverStyle.STRICT);
    private static final int MAX_CACHED = 4096;
    private static final int MAX_CHARS = 100;

    private final Numbers numbers;
    private final int unitScale;
    private final @Nullable String pattern;
    private final DateTimeFormatter formatter;
    private final @Nullable ZoneId zone;
    // java.time takes longer than a whole row may, and many readings share each second.
    private final Map<String, Long> cache = new HashMap<>();
    private final char[] wholeSecond = new char[MAX_CHARS];

    Times(StreamSchema schema, TextOptions options, Numbers numbers) {
        this.numbers = numbers;
        unitScale = (int) Math.round(Math.log10((double) schema.timeUnitNanos() / 1_000_000));
        pattern = options.timeFormat();
        formatter = pattern == null ? ISO : compile(pattern);
        zone = options.timeZone() != null || schema.timeZone() == null
                ? options.timeZone()
                : ZoneId.of(schema.timeZone());
    }

    long parse(char[] text, int from, int to) throws BadValueException {
        if (to - from > MAX_CHARS) {
            throw new BadValueException("is too long for a time");
        }
        if (pattern != null) {
            return lookUp(new String(text, from, to - from));
        }
        // The extended form has a dash after its year, and the basic form a T after its day.
        if (to - from > 10 && (text[from + 4] == '-' || text[from + 8] == 'T')) {
            return parseIso(text, from, to);
        }
        try {
            return numbers.parse(text, from, to, unitScale, RoundingMode.FLOOR);
        } catch (BadValueException e) {
            throw new BadValueException(e.getMessage()
                    + ", and not an ISO 8601 time: check the stream's time_unit, or use the option time-format");
        }
    }

    private long parseIso(char[] text, int from, int to) throws BadValueException {
        int pointAt = from + (text[from + 4] == '-' ? "0000-00-00T00:00:00".length() : "00000000T000000".length());
        if (pointAt + 1 >= to || (text[pointAt] != '.' && text[pointAt] != ',') || !isDigit(text[pointAt + 1])) {
            return lookUp(new String(text, from, to - from));
        }
        int milliseconds = 0;
        int at = pointAt + 1;
        for (int weight = 100; at < to && isDigit(text[at]); weight /= 10) {
            milliseconds += weight * (text[at++] - '0');
        }
        System.arraycopy(text, from, wholeSecond, 0, pointAt - from);
        System.arraycopy(text, at, wholeSecond, pointAt - from, to - at);
        return lookUp(new String(wholeSecond, 0, pointAt - from + to - at)) + milliseconds;
    }

    private long lookUp(String text) throws BadValueException {
        Long time = cache.get(text);
        if (time == null) {
            if (cache.size() == MAX_CACHED) {
                cache.clear();
            }
            time = resolve(text);
            cache.put(text, time);
        }
        return time;
    }

    private long resolve(String text) throws BadValueException {
        try {
            TemporalAccessor parsed = formatter.parse(pattern == null ? text.replace(" UTC", "Z") : text);
            LocalDateTime local = LocalDateTime.from(parsed);
            ZoneOffset offset = parsed.query(TemporalQueries.offset());
            ZoneId named = parsed.query(TemporalQueries.zoneId());
            return local.toInstant(offset != null ? offset : offsetOf(local, named != null ? named : zone))
                    .toEpochMilli();
        } catch (DateTimeException | ArithmeticException e) {
            throw new BadValueException(
                    pattern == null
                            ? "is not a valid ISO 8601 date and time: for another form, use the option time-format"
                            : "is not a valid date and time in the format " + pattern);
        }
    }

    private static ZoneOffset offsetOf(LocalDateTime local, @Nullable ZoneId zone) throws BadValueException {
        if (zone == null) {
            throw new BadValueException(
                    "has no offset: add one, give the stream a time_zone, or use the option time-zone");
        }
        List<ZoneOffset> offsets = zone.getRules().getValidOffsets(local);
        if (offsets.size() != 1) {
            throw new BadValueException((offsets.isEmpty() ? "does not exist in " : "occurs twice in ") + zone
                    + ", whose clocks change then: give its offset");
        }
        return offsets.getFirst();
    }

    private static boolean isDigit(char character) {
        return character >= '0' && character <= '9';
    }

    private static DateTimeFormatter compile(String pattern) {
        try {
            // Strict resolving refuses 31 February, and needs an era to accept the usual yyyy.
            return new DateTimeFormatterBuilder()
                    .parseCaseInsensitive()
                    .appendPattern(pattern)
                    .parseDefaulting(ChronoField.ERA, 1)
                    .toFormatter(Locale.ENGLISH)
                    .withResolverStyle(ResolverStyle.STRICT);
        } catch (IllegalArgumentException e) {
            throw new SuretyException(ErrorCode.BAD_REQUEST, "time-format '" + pattern + "': " + e.getMessage());
        }
    }
}
