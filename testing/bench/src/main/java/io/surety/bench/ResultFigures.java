package io.surety.bench;

import io.surety.bench.check.TaskRecord;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.LongStream;

/** The delays and labels of the results that were timed. Figures named now_ are of the task that may answer early. */
record ResultFigures(Session session, long fromEnd, long lastEnd) {
    private static final int SLOWEST_SHOWN = 12;

    void addDelays(long latenessMs, Faults faults, Report report) {
        Delays exactMicros = new Delays();
        Delays earlyMicros = new Delays();
        Map<Faults.Phase, Long> worstMicros = new EnumMap<>(Faults.Phase.class);
        for (Subscriber subscriber : session.subscribers()) {
            for (long end = fromEnd; end <= lastEnd; end++) {
                long closeMs = end * 1000 + latenessMs;
                if (subscriber.task().exact()) {
                    long micros = micros(subscriber.delay(end, closeMs));
                    exactMicros.add(micros);
                    faults.phaseAt(closeMs).ifPresent(phase -> worstMicros.merge(phase, micros, Math::max));
                } else {
                    earlyMicros.add(micros(subscriber.delay(end, end * 1000)));
                }
            }
        }
        exactMicros.addTo(report, "result");
        worstMicros.forEach(
                (phase, micros) -> report.put(phase.name().toLowerCase(Locale.ROOT) + "_max_ms", micros / 1e3, 1));
        report.put("now_p99_ms", earlyMicros.percentile(99), 1);
    }

    /** A line for each of the slides that were slowest to reach a subscriber, to look up in the nodes' logs. */
    List<String> slowest(long latenessMs) {
        record Delay(String task, Instant close, Duration delay) {}
        return session.subscribers().stream()
                .filter(subscriber -> subscriber.task().exact())
                .flatMap(subscriber -> LongStream.rangeClosed(fromEnd, lastEnd)
                        .mapToObj(end -> new Delay(
                                subscriber.task().name(),
                                Instant.ofEpochMilli(end * 1000 + latenessMs),
                                subscriber.delay(end, end * 1000 + latenessMs))))
                .sorted(Comparator.comparing(Delay::delay).reversed())
                .limit(SLOWEST_SHOWN)
                .map(slow -> "slow: " + slow.task() + " took " + slow.delay().toMillis() + " ms from the close at "
                        + slow.close())
                .toList();
    }

    void addLabels(Report report) {
        LabelCounts labels = new LabelCounts();
        for (TaskRecord record : session.records()) {
            for (long end = fromEnd; end <= lastEnd; end++) {
                labels.add(record.task(), record.answer(end).label());
            }
        }
        labels.addFigures(report);
    }

    private static long micros(Duration delay) {
        return delay.toNanos() / 1000;
    }
}
