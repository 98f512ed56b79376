package io.surety.cli.ingest;

import io.surety.protocol.StreamSchema;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides where a manual clock goes as readings pass. It is never put past the newest reading, so one that is within the
 * stream's lateness of that is on time.
 */
public final class Replay {
    private static final int READINGS_THAT_START = 100;

    private final StreamSchema schema;
    private final long maxGapMs;
    private @Nullable Long clockMs;
    private @Nullable Long newestMs;
    private long pastGap;
    private long moves;

    /** Takes the stream's clock, or null if it has not started. */
    public Replay(StreamSchema schema, @Nullable Long clockMs, Duration maxGap) {
        this.schema = schema;
        this.clockMs = clockMs;
        this.maxGapMs = maxGap.toMillis();
    }

    /**
     * Where to start the clock for these first readings, or null if it needs no start. That is at the first of them, unless
     * it lies over the longest gap ahead of most that follow it.
     */
    @Nullable
    Long start(long[] timesMs, int count) {
        if (clockMs != null || count == 0) {
            return null;
        }
        long[] first = Arrays.copyOf(timesMs, Math.min(count, READINGS_THAT_START));
        long medianMs = Arrays.stream(first).sorted().toArray()[(first.length - 1) / 2];
        clockMs = Arrays.stream(first)
                .filter(timeMs -> timeMs <= medianMs + maxGapMs)
                .findFirst()
                .orElseThrow();
        return clockMs;
    }

    /** Whether the clock must move to this reading's time before it is sent. */
    boolean movesClock(long timeMs) {
        long nowMs = Objects.requireNonNull(clockMs);
        // A clock cannot be put back, so one mistyped year must not make every later reading late.
        if (timeMs > Math.max(nowMs, Objects.requireNonNullElse(newestMs, nowMs)) + maxGapMs) {
            pastGap++;
            return false;
        }
        newestMs = newestMs == null ? timeMs : Math.max(newestMs, timeMs);
        if (timeMs <= nowMs + schema.aheadMs()) {
            return false;
        }
        clockMs = timeMs;
        moves++;
        return true;
    }

    /** Moves the clock until the newest reading's second closes, so that the last results are made. */
    public void closeLastSecond(Destination destination) throws InterruptedException {
        if (newestMs != null && clockMs != null && schema.closedThrough(clockMs) < StreamSchema.slideOf(newestMs)) {
            clockMs = StreamSchema.slideOf(newestMs) * 1000 + schema.latenessMs();
            destination.advanceClock(clockMs);
        }
    }

    /** How often a reading has moved the clock. */
    public long moves() {
        return moves;
    }

    /** How many readings lay so far ahead that the clock did not follow them. */
    public long pastGap() {
        return pastGap;
    }
}
