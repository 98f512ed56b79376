package io.surety.bench.shard;

import io.surety.bench.LabelCounts;
import io.surety.bench.Report;
import io.surety.bench.check.Task;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import org.HdrHistogram.Histogram;

/** The figures of a run of seconds, over all shards. A result has arrived once its last share has. */
final class Span {
    private final List<ShardRecord> shards;
    private final Plan plan;
    private final long fromEnd;
    private final long lastEnd;
    private final Histogram exactMicros = new Histogram(3);
    private final Histogram earlyMicros = new Histogram(3);
    private final Histogram shareMicros = new Histogram(3);
    private final LabelCounts labels = new LabelCounts();
    private int missing;

    Span(List<ShardRecord> shards, long fromEnd, long lastEnd) {
        this.shards = shards;
        this.fromEnd = fromEnd;
        this.lastEnd = lastEnd;
        plan = shards.getFirst().plan();
        for (Task task : plan.tasks(0)) {
            List<ShardRecord.Followed> shares = shards.stream()
                    .flatMap(shard -> shard.tasks().stream())
                    .filter(followed -> followed.task().equals(task))
                    .toList();
            for (long end = fromEnd; end <= lastEnd; end++) {
                addResult(task, shares, Math.toIntExact(end - plan.firstEnd()));
            }
        }
    }

    /** A line of the timeline. */
    String summary() {
        Report line = new Report();
        line.put("to_s", lastEnd - plan.startSecond());
        line.put("saved_per_s", perSecond(ShardRecord.Second::saved), 0);
        line.put("server_cores", perSecond(ShardRecord.Second::serverCpuSeconds), 2);
        line.put("ack_max_ms", each(ShardRecord.Second::ackMaxMs).max().orElse(0), 0);
        line.put("result_p50_ms", exactMicros.getValueAtPercentile(50) / 1e3, 0);
        line.put("result_max_ms", exactMicros.getMaxValue() / 1e3, 0);
        line.put("not_exact", labels.notExact());
        line.put("missing", missing);
        return line.toString();
    }

    void addTo(Report report) {
        double saved = perSecond(ShardRecord.Second::saved);
        double cores = perSecond(ShardRecord.Second::serverCpuSeconds);
        report.put("saved_per_s", saved, 0);
        report.put("saved_per_cpu_s", saved / cores, 0);
        report.put("server_cores", cores, 2);
        report.put("result_p50_ms", exactMicros.getValueAtPercentile(50) / 1e3, 1);
        report.put("result_p99_ms", exactMicros.getValueAtPercentile(99) / 1e3, 1);
        report.put("result_max_ms", exactMicros.getMaxValue() / 1e3, 1);
        report.put("share_p50_ms", shareMicros.getValueAtPercentile(50) / 1e3, 1);
        report.put("share_p99_ms", shareMicros.getValueAtPercentile(99) / 1e3, 1);
        report.put("now_p99_ms", earlyMicros.getValueAtPercentile(99) / 1e3, 1);
        report.put("missing", missing);
        labels.addFigures(report);
    }

    private void addResult(Task task, List<ShardRecord.Followed> shares, int index) {
        if (shares.stream().anyMatch(share -> index >= share.answers().size())) {
            missing++;
            return;
        }
        long slowestMicros = 0;
        for (ShardRecord.Followed share : shares) {
            long micros = share.delaysMicros().get(index);
            slowestMicros = Math.max(slowestMicros, micros);
            if (task.exact()) {
                shareMicros.recordValue(micros);
            }
        }
        (task.exact() ? exactMicros : earlyMicros).recordValue(slowestMicros);
        labels.add(task, shares.getFirst().answers().get(index).label());
    }

    private double perSecond(ToDoubleFunction<ShardRecord.Second> figure) {
        return each(figure).sum() / (lastEnd + 1 - fromEnd);
    }

    private DoubleStream each(ToDoubleFunction<ShardRecord.Second> figure) {
        return shards.stream()
                .flatMap(shard -> shard.seconds().stream()
                        .skip(fromEnd - 1 - plan.startSecond())
                        .limit(lastEnd + 1 - fromEnd))
                .mapToDouble(figure);
    }
}
