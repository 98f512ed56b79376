package io.surety.bench.shard;

import io.surety.bench.Report;
import io.surety.bench.check.Answer;
import io.surety.bench.check.Answers;
import io.surety.bench.check.Findings;
import io.surety.bench.check.GlobalCheck;
import io.surety.bench.check.Task;
import io.surety.bench.feed.Ledger;
import io.surety.workload.Trace;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** Joins the records of all of a run's shards into its figures, and checks what no shard can check alone. */
public final class Merge {
    private static final int TIMELINE_STEP_SECONDS = 10;
    private static final int PROBLEMS_SHOWN = 20;

    private record Series(Task task, long firstEnd, List<Answer> answers) implements Answers {
        @Override
        public Answer answer(long windowEnd) {
            return answers.get(Math.toIntExact(windowEnd - firstEnd));
        }
    }

    private final List<ShardRecord> shards;
    private final Plan plan;
    private final Report report = new Report();

    public Merge(List<ShardRecord> records) {
        shards = records.stream()
                .sorted(Comparator.comparingInt(ShardRecord::shard))
                .toList();
        plan = shards.getFirst().plan();
        for (ShardRecord record : shards) {
            if (!record.plan().equals(plan)) {
                throw new IllegalArgumentException(
                        "the records are of different runs: " + plan + " and " + record.plan());
            }
        }
        List<Integer> given = shards.stream().map(ShardRecord::shard).toList();
        List<Integer> missing = IntStream.range(0, plan.shards())
                .boxed()
                .filter(shard -> !given.contains(shard))
                .toList();
        if (!missing.isEmpty() || given.size() != plan.shards()) {
            throw new IllegalArgumentException("give each of the " + plan.shards() + " shards' records once; there are "
                    + given.size() + ", and these are missing: " + missing);
        }
    }

    /** If a shard did not finish, it is not known what was saved, and the report has no count of wrong results. */
    public Report report(Consumer<String> progress) {
        for (long end = plan.startSecond() + 1; end <= plan.lastEnd(); end += TIMELINE_STEP_SECONDS) {
            long lastEnd = Math.min(plan.lastEnd(), end + TIMELINE_STEP_SECONDS - 1);
            progress.accept(new Span(shards, end, lastEnd).summary());
        }
        describe();
        new Span(shards, plan.firstTimedEnd(), plan.lastEnd()).addTo(report);
        addAcknowledgements();
        report.put("resident_mb", sum(ShardRecord.Outcome::residentBytes) / 1e6, 0);
        report.put("refused", sum(ShardRecord.Outcome::refused), 0);
        report.put("refused_on_time", sum(ShardRecord.Outcome::refusedOnTime), 0);
        report.put("refused_offered_on_time", sum(ShardRecord.Outcome::refusedOfferedOnTime), 0);
        shards.stream()
                .flatMap(shard -> shard.outcome().problems().stream()
                        .map(problem -> "WRONG: shard " + shard.shard() + ": " + problem))
                .limit(PROBLEMS_SHOWN)
                .forEach(progress);
        double unfinished = sum(outcome -> outcome.finished() ? 0 : 1);
        if (unfinished > 0) {
            report.put("unfinished_shards", unfinished, 0);
        } else {
            progress.accept("not yet checked: " + report);
            check(progress);
        }
        return report;
    }

    private void describe() {
        report.put("profile", plan.profile());
        report.put("seed", plan.seed());
        report.put("nodes", sum(ShardRecord.Outcome::meteredNodes), 0);
        report.put("shards", plan.shards());
        report.put("gateways", plan.gateways());
        report.put("plugs", plan.plugs());
        report.put("homes", plan.homes());
        report.put("window_s", plan.windowSeconds());
        report.put("day_s", plan.daySeconds());
        report.put("timed_s", plan.timedSeconds());
    }

    private void addAcknowledgements() {
        Histogram delaysMs = new Histogram(3);
        shards.forEach(shard -> shard.ackDelaysMs().forEach(delaysMs::recordValueWithCount));
        report.put("ack_p50_ms", delaysMs.getValueAtPercentile(50));
        report.put("ack_p99_ms", delaysMs.getValueAtPercentile(99));
        report.put("ack_max_ms", delaysMs.getMaxValue());
    }

    private void check(Consumer<String> progress) {
        List<Ledger> ledgers = shards.parallelStream()
                .map(shard -> {
                    Trace trace = plan.trace(shard.shard());
                    return new Ledger(trace, plan.plugsSent(trace)).withRefusals(shard.refusals());
                })
                .toList();
        List<Series> told = shards.stream()
                .flatMap(shard -> shard.tasks().stream())
                .map(followed -> new Series(followed.task(), plan.firstEnd(), followed.answers()))
                .distinct()
                .toList();
        Findings findings = new Findings();
        new GlobalCheck(new JoinedLoads(ledgers), plan.firstEnd(), plan.lastEnd(), findings).check(told);
        findings.examples().forEach(example -> progress.accept("WRONG: " + example));
        report.put(
                "results_checked",
                (plan.lastEnd() + 1 - plan.firstEnd()) * plan.tasks(0).size());
        report.put("homes_checked", sum(ShardRecord.Outcome::homesChecked), 0);
        report.put("wrong", findings.wrong() + sum(ShardRecord.Outcome::wrong), 0);
    }

    private double sum(ToDoubleFunction<ShardRecord.Outcome> figure) {
        return shards.stream().map(ShardRecord::outcome).mapToDouble(figure).sum();
    }
}
