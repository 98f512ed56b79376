package io.surety.reference;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A stream that keeps every reading in memory and judges each as the specification says. It has no rate limit. */
public final class StreamModel {
    /** The verdicts that depend only on the clock and on what is saved. */
    public enum Verdict {
        SAVED,
        DUPLICATE,
        CONFLICT,
        LATE,
        FUTURE
    }

    private record Identity(List<?> key, long timeMs, long sequence) {
        Identity(Reading reading) {
            this(reading.key(), reading.timeMs(), reading.sequence());
        }
    }

    private final NavigableMap<Long, Map<Identity, Reading>> savedBySecond = new TreeMap<>();
    private final long latenessMs;
    private final long aheadMs;
    private final long rememberMs;

    /** With the defaults for ahead and remember. */
    public StreamModel(long latenessMs) {
        this(latenessMs, 10_000, 600_000);
    }

    public StreamModel(long latenessMs, long aheadMs, long rememberMs) {
        this.latenessMs = latenessMs;
        this.aheadMs = aheadMs;
        this.rememberMs = rememberMs;
    }

    /** Judges a reading that arrives when the stream's clock shows {@code clockMs}, and saves it if it should be. */
    public Verdict offer(Reading reading, long clockMs) {
        long closesMs = (reading.second() + 1) * 1000 + latenessMs;
        if (reading.timeMs() > clockMs + aheadMs) {
            return Verdict.FUTURE;
        }
        boolean known = savedBySecond.getOrDefault(reading.second(), Map.of()).containsKey(new Identity(reading));
        if (clockMs >= closesMs + (known ? rememberMs : 0)) {
            return Verdict.LATE;
        }
        return save(reading);
    }

    /** Saves a reading whatever the clock shows, unless its identity is taken. */
    public Verdict save(Reading reading) {
        Reading first = savedBySecond
                .computeIfAbsent(reading.second(), _ -> new LinkedHashMap<>())
                .putIfAbsent(new Identity(reading), reading);
        if (first == null) {
            return Verdict.SAVED;
        }
        return first.equals(reading) ? Verdict.DUPLICATE : Verdict.CONFLICT;
    }

    /** The saved readings with windowEnd - seconds <= time < windowEnd. */
    public Window window(long windowEnd, long seconds) {
        return new Window(savedBySecond.subMap(windowEnd - seconds, windowEnd).values().stream()
                .flatMap(second -> second.values().stream())
                .toList());
    }
}
