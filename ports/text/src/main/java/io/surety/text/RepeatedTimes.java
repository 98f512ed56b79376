package io.surety.text;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.text.TextOptions.DoubtfulHour;
import io.surety.text.TextOptions.RepeatedHour;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Places local times that occur twice. At the first of them it reads all the texts, to find each key's {@link Passage}s. */
final class RepeatedTimes {
    /** Of a key with its trail, or of a passage. */
    private static final int ENTRY_BYTES = 300;

    private static final long MAX_ENTRIES = Runtime.getRuntime().maxMemory() / 8 / ENTRY_BYTES;
    private static final int ROW_BITS = 40;

    /** Sees each of one text's readings. */
    interface Placer {
        /**
         * A reading whose time occurs twice has the earlier, and gets the later if that is meant.
         *
         * @param row its number among the text's rows
         * @param hourMs how far apart the two are; 0 if its time occurs once
         * @return null, or why it is invalid
         */
        @Nullable
        String place(ReadingBatch batch, int reading, long row, long hourMs);
    }

    private final StreamSchema schema;
    private final List<Text> texts;
    private final Supplier<OptionalLong> wallClockMs;
    private final Map<List<Object>, Trail> trails = new HashMap<>();
    private boolean surveyed;
    private long passages;

    RepeatedTimes(StreamSchema schema, List<Text> texts, Supplier<OptionalLong> wallClockMs) {
        this.schema = schema;
        this.texts = texts;
        this.wallClockMs = wallClockMs;
    }

    Placer placerOf(int text) {
        return (batch, reading, row, hourMs) ->
                hourMs == 0 ? null : place(texts.get(text), batch, reading, inSeries(text, row), hourMs);
    }

    private static long inSeries(int text, long row) {
        return (long) text << ROW_BITS | row;
    }

    private @Nullable String place(Text text, ReadingBatch batch, int reading, long row, long hourMs) {
        long[] timesMs = batch.longs(schema.timeColumn());
        TextOptions options = text.options();
        Passage passage = isOrdered(text) ? passageOf(batch.keyOf(reading), row) : null;
        DoubtfulHour hour = options.doubtfulHour();
        if (passage != null && passage.doubt() == null) {
            boolean oldestFirst = options.repeatedHour() == RepeatedHour.OLDEST_FIRST;
            hour = passage.isAfterTurn(row) == oldestFirst ? DoubtfulHour.SECOND : DoubtfulHour.FIRST;
        } else if (hour == null || hour == DoubtfulHour.REFUSE) {
            if (passage == null || passage.isBrief()) {
                hour = presentHour(passage == null ? timesMs[reading] : passage.newestMs(), hourMs, hour);
            }
        }
        if (hour == DoubtfulHour.FIRST || hour == DoubtfulHour.SECOND) {
            timesMs[reading] += hour == DoubtfulHour.SECOND ? hourMs : 0;
            return null;
        }
        return "is in an hour that occurs twice, and "
                + (passage == null ? "a pipe cannot be read ahead as a file can" : passage.doubt())
                + (hour == null ? ", so it " + Chunk.TWO_WAYS + ": use the option doubtful-hour" : "");
    }

    /** The hour in which a row has just been made, if only one of its times is on time. */
    private @Nullable DoubtfulHour presentHour(long earlierMs, long hourMs, @Nullable DoubtfulHour otherwise) {
        OptionalLong clockMs = wallClockMs.get();
        if (clockMs.isEmpty()) {
            return otherwise;
        }
        long nowMs = clockMs.getAsLong();
        boolean first = isOnTime(earlierMs, nowMs);
        if (first == isOnTime(earlierMs + hourMs, nowMs)
                || Math.abs(earlierMs + (first ? 0 : hourMs) - nowMs) >= hourMs / 2) {
            return otherwise;
        }
        return first ? DoubtfulHour.FIRST : DoubtfulHour.SECOND;
    }

    private boolean isOnTime(long timeMs, long nowMs) {
        return StreamSchema.slideOf(timeMs) > schema.closedThrough(nowMs) && timeMs <= nowMs + schema.aheadMs();
    }

    private static boolean isOrdered(Text text) {
        return !text.live() && text.options().repeatedHour() != null;
    }

    private @Nullable Passage passageOf(List<Object> key, long row) {
        if (!surveyed) {
            surveyed = true;
            for (int text = 0; text < texts.size(); text++) {
                survey(text);
            }
            boolean anyStrayed = trails.values().stream().anyMatch(Trail::hasStrayed);
            trails.values().forEach(trail -> trail.finish(anyStrayed));
        }
        Trail trail = trails.get(key);
        return trail == null ? null : trail.passageOf(row);
    }

    private void survey(int index) {
        Text text = texts.get(index);
        if (!isOrdered(text)) {
            return;
        }
        TextOptions options = text.options();
        int direction = options.repeatedHour() == RepeatedHour.NEWEST_FIRST ? -1 : 1;
        Placer follower = (batch, reading, row, hourMs) -> {
            Trail trail = trails.computeIfAbsent(
                    batch.keyOf(reading), _ -> new Trail(direction, schema.sequenceColumn() >= 0));
            long timeMs = batch.longs(schema.timeColumn())[reading];
            passages += trail.add(index, inSeries(index, row), timeMs, hourMs) ? 1 : 0;
            return null;
        };
        DecimalMarks marks = new DecimalMarks(options.decimalMark(), text, schema);
        text.survey(new RowBuilder(schema, options, 0, marks, follower), this::isFull);
        requireRoomFor(trails.size(), trails.size() + passages);
    }

    static void requireRoomFor(int keys, long entries) {
        if (entries > MAX_ENTRIES) {
            throw new SuretyException(
                    ErrorCode.TOO_LARGE,
                    "the option repeated-hour cannot follow over " + keys
                            + " keys in this heap: send fewer keys at a time, or give the times offsets");
        }
    }

    private boolean isFull() {
        return trails.size() + passages > MAX_ENTRIES;
    }
}
