package io.surety.bench.shard;

import io.surety.bench.ClusterTime;
import io.surety.bench.Site;
import io.surety.bench.Subscriber;
import io.surety.bench.WallClock;
import io.surety.bench.check.AnswerCheck;
import io.surety.bench.check.Findings;
import io.surety.bench.check.Task;
import io.surety.bench.check.TaskRecord;
import io.surety.bench.cluster.UsageMeter;
import io.surety.bench.feed.Feeder;
import io.surety.bench.feed.Gateways;
import io.surety.bench.feed.Ledger;
import io.surety.bench.feed.Sink;
import io.surety.bench.feed.Tally;
import io.surety.client.ClusterApi;
import io.surety.client.Results;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.workload.Schedule;
import io.surety.workload.Trace;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;

/** One shard's part in a run: it sends the homes of one range of the key hash, and follows and checks their rows. */
public final class ShardRun {
    private static final int PROGRESS_EVERY_SECONDS = 10;
    private static final int GRACE_SECONDS = 40;
    /** Checking takes cores, which the shard may share with a node that is still being timed. */
    private static final int QUIET_SECONDS = 3;

    /** Each reading of a node's metrics is also a call to the controller. */
    private static final Duration METER_INTERVAL = Duration.ofSeconds(5);

    private final Plan plan;
    private final int shard;
    private final ClusterApi api;
    private final List<String> meteredUrls;
    private final Consumer<String> progress;
    private final Trace trace;
    private final Ledger ledger;
    private final Tally tally = new Tally(Plan.LATENESS_SECONDS * 1000L);
    private final Findings findings = new Findings();
    private final List<TaskRecord> records = new ArrayList<>();
    private final List<Subscriber> subscribers = new ArrayList<>();
    private final List<ShardRecord.Second> seconds = new ArrayList<>();
    private final Map<Long, Long> ackDelaysMs = new TreeMap<>();
    private UsageMeter.Usage usage = new UsageMeter.Usage(0, 0);
    private long saved;

    /** Takes every node's URL, in the same order at all shards. */
    public ShardRun(Plan plan, int shard, ClusterApi cluster, Consumer<String> progress) {
        this.plan = plan;
        this.shard = shard;
        this.progress = progress;
        trace = plan.trace(shard);
        ledger = new Ledger(trace, plan.plugsSent(trace));
        List<String> urls = new ArrayList<>(cluster.urls());
        // Each shard turns first to nodes of its own, and meters those.
        int first = Math.ceilDiv(urls.size() * shard, plan.shards());
        int owned = Math.ceilDiv(urls.size() * (shard + 1), plan.shards()) - first;
        Collections.rotate(urls, -first);
        api = cluster.at(urls).withPatience(Site.PATIENCE);
        meteredUrls = List.copyOf(urls.subList(0, owned));
    }

    public ShardRecord run(int connections) throws IOException, InterruptedException {
        try (ClusterTime time = new ClusterTime(api)) {
            progress.accept(time.toString());
            return record(send(connections), time);
        }
    }

    /** Returns why it did not finish, if it did not. */
    private List<String> send(int connections) throws IOException, InterruptedException {
        if (shard == 0) {
            requireBefore(plan.firstEnd() - 1, "shard 0 began");
            var _ = Site.requireUnused(api, plan.voltline());
            api.apply(plan.manifest(), false);
            requireBefore(plan.firstEnd() - 1, "the manifest was applied");
        }
        List<String> problems = new ArrayList<>();
        Schedule schedule =
                new Schedule(trace, plan.profile().delivery(), plan.batchPlugs(), plan.startSecond(), plan.endSecond());
        try (Sink sink = awaitStream();
                UsageMeter meter = new UsageMeter(api, meteredUrls, METER_INTERVAL);
                Feeder feeder = new Feeder(trace, schedule, sink, List.of(ledger, tally))) {
            plan.tasks(shard)
                    .forEach(task ->
                            records.add(new TaskRecord(task, trace, plan.firstEnd(), plan.homeStep(), findings)));
            progress.accept(trace.plugCount() + " plugs are ready, " + (plan.startSecond() - nowSecond()) + " s early");
            feeder.limitPlugs(plan.plugsSent(trace));
            feeder.start();
            WallClock.sleepUntil(plan.startSecond() - 1);
            records.forEach(record -> subscribe(record, connections));
            WallClock.sleepUntil(plan.startSecond());
            usage = meter.latest();
            try {
                watch(feeder, meter);
            } catch (IOException e) {
                problems.add("it did not finish: " + e.getMessage());
            }
        } finally {
            subscribers.forEach(Subscriber::close);
        }
        return problems;
    }

    private Sink awaitStream() throws IOException, InterruptedException {
        while (true) {
            try {
                return Gateways.open(api, plan.gateways() / plan.shards(), plan.gateways());
            } catch (SuretyException e) {
                if (e.code() != ErrorCode.NOT_FOUND && !e.code().retryable()) {
                    throw e;
                }
                requireBefore(plan.startSecond(), "shard 0's stream was still missing (" + e.getMessage() + ")");
                Thread.sleep(2000);
            }
        }
    }

    private void subscribe(TaskRecord record, int connections) {
        // Joining rows is work for a node, so each task is followed at another, from the middle of the shard's own.
        List<String> urls = new ArrayList<>(api.urls());
        Collections.rotate(urls, -(meteredUrls.size() / 2 + subscribers.size()));
        Results.Builder request =
                Results.of(urls, api.credentials(), record.task().name()).from(plan.firstEnd());
        if (connections > 0) {
            request.connections(connections);
        }
        if (record.task().shape() == Task.Shape.OUTLIERS && plan.shards() > 1) {
            request.share(shard, plan.shards());
        }
        subscribers.add(
                new Subscriber(record.task(), request, plan.firstEnd(), Results.RowMode.CHANGES, record::add).start());
    }

    /** Notes each second, until every verdict and result is in. */
    private void watch(Feeder feeder, UsageMeter meter) throws IOException, InterruptedException {
        for (long second = plan.startSecond() + 1; ; second++) {
            WallClock.sleepUntil(second);
            noteSecond(second, meter.latest());
            long newest = Long.MAX_VALUE;
            for (Subscriber subscriber : subscribers) {
                newest = Math.min(newest, subscriber.newest());
            }
            String state = tally + "; results are " + Math.max(0, second - Plan.LATENESS_SECONDS - 1 - newest)
                    + " s behind; the slowest recent batch took "
                    + seconds.getLast().ackMaxMs() + " ms";
            if (feeder.finished() && newest >= plan.lastEnd()) {
                return;
            } else if (second > plan.endSecond() + GRACE_SECONDS) {
                throw new IOException(GRACE_SECONDS + " s after the end, " + state);
            } else if (seconds.size() % PROGRESS_EVERY_SECONDS == 0) {
                progress.accept("at " + seconds.size() + " s, " + state);
            }
        }
    }

    private void noteSecond(long end, UsageMeter.Usage usageNow) {
        Histogram delaysMs = tally.takeDelaysMs();
        if (end >= plan.firstTimedEnd()) {
            delaysMs.recordedValues()
                    .forEach(step ->
                            ackDelaysMs.merge(step.getValueIteratedTo(), step.getCountAtValueIteratedTo(), Long::sum));
        }
        long savedNow = tally.saved();
        seconds.add(new ShardRecord.Second(
                savedNow - saved, delaysMs.getMaxValue(), usageNow.cpuSeconds() - usage.cpuSeconds()));
        saved = savedNow;
        usage = usageNow;
    }

    private ShardRecord record(List<String> problems, ClusterTime time) throws InterruptedException {
        boolean finished = problems.isEmpty();
        if (finished) {
            WallClock.sleepUntil(plan.endSecond() + QUIET_SECONDS);
            new AnswerCheck(ledger, records, plan.firstEnd(), plan.lastEnd(), findings).checkRows(plan.windowSeconds());
        }
        problems.addAll(findings.examples());
        ShardRecord.Outcome outcome = new ShardRecord.Outcome(
                finished,
                tally.refused().values().stream().reduce(0L, Long::sum),
                tally.refusedOnTime(),
                tally.refusedOfferedOnTime(),
                meteredUrls.size(),
                usage.residentBytes(),
                finished ? Math.ceilDiv(trace.homeCount(), plan.homeStep()) : 0,
                findings.wrong(),
                problems);
        List<ShardRecord.Followed> followed = IntStream.range(0, subscribers.size())
                .mapToObj(index -> followed(records.get(index), subscribers.get(index), time))
                .toList();
        Map<Long, Long> savedAtMs = tally.savedAtMs();
        savedAtMs.replaceAll((second, atMs) -> atMs + time.leadMicrosAt(second) / 1000);
        return new ShardRecord(
                ShardRecord.VERSION,
                plan,
                shard,
                seconds,
                followed,
                ledger.refusals(),
                ackDelaysMs,
                savedAtMs,
                outcome);
    }

    private ShardRecord.Followed followed(TaskRecord record, Subscriber subscriber, ClusterTime time) {
        List<Long> ends = LongStream.rangeClosed(plan.firstEnd(), Math.min(plan.lastEnd(), subscriber.newestReceived()))
                .boxed()
                .toList();
        long dueSeconds = record.task().exact() ? Plan.LATENESS_SECONDS : 0;
        return new ShardRecord.Followed(
                record.task(),
                ends.stream().map(record::answer).toList(),
                ends.stream()
                        .map(end -> subscriber
                                        .delay(
                                                end,
                                                (end + dueSeconds) * 1000
                                                        - Math.round(time.leadMicrosAt(end + dueSeconds) / 1e3))
                                        .toNanos()
                                / 1000)
                        .toList());
    }

    private static void requireBefore(long second, String event) throws IOException {
        if (nowSecond() >= second) {
            throw new IOException(event + " too close to the start; give a later one");
        }
    }

    private static long nowSecond() {
        return System.currentTimeMillis() / 1000;
    }
}
