package io.surety.text;

import io.surety.protocol.StreamSchema;
import io.surety.text.TextOptions.RepeatedHour;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.time.zone.ZoneOffsetTransition;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads times as epoch milliseconds. Finer digits are dropped, so that a reading stays in its own second. */
final class Times {
    private static final String NO_TIME =
            Numbers.NOT_A_NUMBER + ", and not an ISO 8601 time: use the option time-format";
    private static final int MAX_CACHED = 4096;
    private static final int MAX_CHARS = 100;

    /** What a text means. If the clocks show it twice, this is the first time, and the second is {@code repeatMs} later. */
    private record Meaning(
            long timeMs, long repeatMs, @Nullable String problem) {
        Meaning(LocalDateTime local, ZoneOffset offset, long repeatMs) {
            this(local.toInstant(offset).toEpochMilli(), repeatMs, null);
        }

        Meaning(String problem) {
            this(0, 0, problem);
        }
    }

    private final Numbers numbers;
    private final int unitScale;
    private final @Nullable RepeatedHour repeatedHour;
    private final boolean placed;
    private final TimeFormat format;
    private final @Nullable ZoneId zone;
    // java.time takes longer than a whole row may, and many readings share each minute.
    private final Map<String, Meaning> cache = new HashMap<>();
    private final char[] wholeMinute = new char[MAX_CHARS];
    // Neighbouring rows often have one time.
    private final char[] lastText = new char[MAX_CHARS];
    private int lastLength;
    private long lastMs;
    private @Nullable String lastProblem;
    private long repeatMs;

    Times(StreamSchema schema, TextOptions options, Numbers numbers, boolean hasPlacer) {
        this.numbers = numbers;
        unitScale = (int) Math.round(Math.log10((double) schema.timeUnitNanos() / 1_000_000));
        repeatedHour = options.repeatedHour();
        placed = hasPlacer || options.placesRepeatedTimes();
        format = options.timeFormat() == null ? TimeFormat.ISO : TimeFormat.of(options.timeFormat());
        zone = options.timeZone() != null || schema.timeZone() == null
                ? options.timeZone()
                : ZoneId.of(schema.timeZone());
    }

    /** The next text may have another decimal mark. */
    void restart() {
        lastLength = 0;
    }

    /** Sets {@code timesMs[row]} and returns null, or returns why the text cannot be read. */
    @Nullable
    String parse(char[] text, int from, int to, long[] timesMs, int row) {
        if (!Arrays.equals(text, from, to, lastText, 0, lastLength)) {
            String problem = parseNew(text, from, to, timesMs, row);
            lastProblem = problem == null ? null : parsePeriod(text, from, to, timesMs, row, problem);
            lastMs = timesMs[row];
            lastLength = to - from > MAX_CHARS ? 0 : to - from;
            System.arraycopy(text, from, lastText, 0, lastLength);
        }
        timesMs[row] = lastMs;
        return lastProblem;
    }

    /** See {@link Numbers#parsePlain}. */
    boolean parsePlain(char[] text, int from, int to, long digits, int markAt, long[] timesMs, int row) {
        if (!format.isIso() || !numbers.parsePlain(text, from, to, digits, markAt, unitScale, timesMs, row)) {
            return false;
        }
        lastLength = 0;
        repeatMs = 0;
        return true;
    }

    /** A period, as utilities' exports give it, stands for its start. */
    private @Nullable String parsePeriod(char[] text, int from, int to, long[] timesMs, int row, String otherwise) {
        String period = to - from > MAX_CHARS ? "" : new String(text, from, to - from);
        int at = period.indexOf(TimeFormat.TO);
        if (at <= 0 || period.endsWith(TimeFormat.TO)) {
            return otherwise;
        }
        // The end may be a time that the clocks skip or repeat.
        String ofEnd = parseNew(text, from + at + TimeFormat.TO.length(), to, timesMs, row);
        return NO_TIME.equals(ofEnd) || format.mismatch().equals(ofEnd)
                ? ofEnd
                : parseNew(text, from, from + at, timesMs, row);
    }

    private @Nullable String parseNew(char[] text, int from, int to, long[] timesMs, int row) {
        repeatMs = 0;
        if (to - from > MAX_CHARS) {
            return "is too long for a time";
        } else if (!format.isIso()) {
            return lookUp(new String(text, from, to - from), 0, timesMs, row);
        } else if (to - from >= 10 && (text[from + 4] == '-' || text[from + 8] == 'T')) {
            // The extended form has a dash after its year, and the basic form a T after its day.
            return parseIso(text, from, to, timesMs, row);
        }
        String problem = numbers.parse(text, from, to, unitScale, RoundingMode.FLOOR, timesMs, row);
        return problem == null ? null : explain(problem);
    }

    /** How long after the time just read the clocks show it again; 0 if they do not. */
    long repeatMs() {
        return repeatMs;
    }

    private static String explain(String problem) {
        if (problem.equals(Numbers.NOT_A_NUMBER)) {
            return NO_TIME;
        }
        return problem.equals(Numbers.EXPONENT)
                ? problem
                : problem + ", and not an ISO 8601 time: check the stream's time_unit, or use the option time-format";
    }

    /** Takes the seconds and their fraction out, so that the rest is the same for a whole minute. */
    private @Nullable String parseIso(char[] text, int from, int to, long[] timesMs, int row) {
        boolean extended = text[from + 4] == '-';
        int hourAt = from + (extended ? "0000-00-00T" : "00000000T").length();
        int secondsAt = hourAt + (extended ? "00:00:" : "0000").length();
        int at = secondsAt + 2;
        if (at > to
                || (extended ? text[secondsAt - 1] != ':' || text[hourAt + 2] != ':' : !isDigit(text[secondsAt - 1]))
                || !isDigit(text[secondsAt])
                || text[secondsAt] > '5'
                || !isDigit(text[secondsAt + 1])) {
            return lookUp(new String(text, from, to - from), 0, timesMs, row);
        }
        int extraMs = 10_000 * (text[secondsAt] - '0') + 1000 * (text[secondsAt + 1] - '0');
        if (at + 1 < to && (text[at] == '.' || text[at] == ',') && isDigit(text[at + 1])) {
            at++;
            for (int weight = 100; at < to && isDigit(text[at]); weight /= 10) {
                extraMs += weight * (text[at++] - '0');
            }
        }
        if (extraMs > 0 && text[hourAt] == '2' && text[hourAt + 1] == '4') {
            return format.mismatch();
        }
        int kept = secondsAt - from;
        System.arraycopy(text, from, wholeMinute, 0, kept);
        wholeMinute[kept++] = '0';
        wholeMinute[kept++] = '0';
        System.arraycopy(text, at, wholeMinute, kept, to - at);
        return lookUp(new String(wholeMinute, 0, kept + to - at), extraMs, timesMs, row);
    }

    private @Nullable String lookUp(String text, int extraMs, long[] timesMs, int row) {
        Meaning meaning = cache.get(text);
        if (meaning == null) {
            if (cache.size() == MAX_CACHED) {
                cache.clear();
            }
            try {
                meaning = resolve(text);
            } catch (DateTimeException _) {
                // java.time checks some fields, such as the offset, only when it is asked for them.
                meaning = new Meaning(format.mismatch());
            }
            cache.put(text, meaning);
        }
        timesMs[row] = meaning.timeMs + extraMs;
        repeatMs = meaning.repeatMs;
        return meaning.problem;
    }

    private Meaning resolve(String text) {
        // A field out of range costs java.time an exception, and a file has many if it has one.
        TemporalAccessor parsed = lastProblem != null && !format.hasFieldsInRange(text) ? null : format.parse(text);
        LocalDateTime local = parsed == null ? null : format.localTime(parsed);
        if (parsed == null || local == null) {
            return new Meaning(format.mismatch());
        }
        ZoneOffset offset = parsed.query(TemporalQueries.offset());
        ZoneId named = parsed.query(TemporalQueries.zoneId());
        boolean wholeDay = parsed.query(TemporalQueries.localTime()) == null;
        if (offset != null && wholeDay && format.isIso() && isDigit(text.charAt(text.length() - 1))) {
            return new Meaning(
                    Chunk.TWO_WAYS + ", as a date with a time or with an offset: use the option time-format");
        } else if (offset != null) {
            return new Meaning(local, offset, 0);
        } else if (named == null || ZoneNames.isId(named, text)) {
            return inZone(local, named == null ? zone : named, wholeDay);
        }
        Set<ZoneOffset> offsets = ZoneNames.offsetsNamedIn(text, local, zone);
        return switch (offsets.size()) {
            case 0 -> new Meaning("has a zone name that no zone used at that date: give its offset");
            case 1 -> new Meaning(local, offsets.iterator().next(), 0);
            default ->
                new Meaning("has a zone name that more than one zone uses, so it " + Chunk.TWO_WAYS
                        + ": say which with the option time-zone");
        };
    }

    private Meaning inZone(LocalDateTime local, @Nullable ZoneId zone, boolean wholeDay) {
        if (zone == null) {
            return new Meaning("has no offset: add one, give the stream a time_zone, or use the option time-zone");
        }
        ZoneOffsetTransition change = zone.getRules().getTransition(local);
        if (change == null || wholeDay) {
            return new Meaning(local, zone.getRules().getOffset(local), 0);
        } else if (change.isGap()) {
            return new Meaning("does not exist in " + zone + ", whose clocks change then: give its offset");
        } else if (!placed) {
            return new Meaning("occurs twice in " + zone + ", whose clocks go back then"
                    + (repeatedHour == null ? ", so it " + Chunk.TWO_WAYS + ": use the option repeated-hour" : ""));
        }
        return new Meaning(
                local, change.getOffsetBefore(), -change.getDuration().toMillis());
    }

    private static boolean isDigit(char character) {
        return character >= '0' && character <= '9';
    }
}
