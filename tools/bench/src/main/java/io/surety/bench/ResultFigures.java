package io.surety.bench;

import io.surety.bench.check.Answer;
import io.surety.bench.check.TaskRecord;
import io.surety.workload.Silence;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;

/** The delays and labels of the results that were timed. Figures named now_ are of the task that may answer early. */
record ResultFigures(Session session, long fromEnd, long lastEnd) {
    private static final int SLOWEST_SHOWN = 12;

    void addDelays(long latenessMs, Phases phases, Report report) {
        Histogram exactMicros = new Histogram(3);
        Histogram earlyMicros = new Histogram(3);
        Map<String, Long> worstMicros = new LinkedHashMap<>();
        for (Subscriber subscriber : session.subscribers()) {
            for (long end = fromEnd; end <= lastEnd; end++) {
                long closeMs = end * 1000 + latenessMs;
                if (subscriber.task().exact()) {
                    long micros = micros(subscriber.delay(end, closeMs));
                    exactMicros.recordValue(micros);
                    phases.at(closeMs).ifPresent(phase -> worstMicros.merge(phase, micros, Math::max));
                } else {
                    earlyMicros.recordValue(micros(subscriber.delay(end, end * 1000)));
                }
            }
        }
        report.put("result_p50_ms", exactMicros.getValueAtPercentile(50) / 1e3, 1);
        report.put("result_p99_ms", exactMicros.getValueAtPercentile(99) / 1e3, 1);
        report.put("result_max_ms", exactMicros.getMaxValue() / 1e3, 1);
        worstMicros.forEach((phase, micros) -> report.put(phase + "_max_ms", micros / 1e3, 1));
        report.put("now_p99_ms", earlyMicros.getValueAtPercentile(99) / 1e3, 1);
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

    /** Of the task that may withhold rows. */
    void addSilence(Silence silence, long latenessMs, Report report, Consumer<String> progress) {
        TaskRecord record = session.records().stream()
                .filter(each -> each.task().minCoverage() < 1)
                .findFirst()
                .orElseThrow();
        Subscriber subscriber = session.subscribers().stream()
                .filter(each -> each.task().equals(record.task()))
                .findFirst()
                .orElseThrow();
        Histogram delaysMs = new Histogram(3);
        List<Answer.Label> labels = new ArrayList<>();
        long lastFlawed = fromEnd;
        for (long end = fromEnd; end <= lastEnd; end++) {
            Answer.Label label = record.answer(end).label();
            long delayMs = subscriber.delay(end, end * 1000 + latenessMs).toMillis();
            labels.add(label);
            delaysMs.recordValue(delayMs);
            if (label.delayed()) {
                progress.accept("late: " + (end - silence.fromSecond()) + " s into the silence, rows took " + delayMs
                        + " ms with a coverage of " + label.coverage());
            }
            for (TaskRecord each : session.records()) {
                Answer.Label other = each.answer(end).label();
                lastFlawed = each.task().exact() && (other.delayed() || !other.exact()) ? end : lastFlawed;
            }
        }
        report.put("silence_p50_ms", delaysMs.getValueAtPercentile(50));
        report.put("silence_max_ms", delaysMs.getMaxValue());
        report.put(
                "silence_delayed", labels.stream().filter(Answer.Label::delayed).count());
        report.put(
                "silence_incomplete",
                labels.stream().filter(label -> !label.complete()).count());
        report.put(
                "silence_coverage",
                labels.stream().mapToDouble(Answer.Label::coverage).min().orElseThrow(),
                3);
        report.put(
                "silence_rank_error",
                labels.stream().mapToDouble(Answer.Label::rankError).max().orElseThrow(),
                5);
        report.put("silence_fallback", record.task().fallbackRankError(), 5);
        report.put("exact_after_drain_s", lastFlawed + 1 + latenessMs / 1000 - silence.drainedSecond());
    }

    private static long micros(Duration delay) {
        return delay.toNanos() / 1000;
    }
}
