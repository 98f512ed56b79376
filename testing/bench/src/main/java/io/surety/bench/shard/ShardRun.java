package io.surety.bench.shard;

import io.surety.bench.Site;
import io.surety.bench.Subscriber;
import io.surety.bench.WallClock;
import io.surety.bench.check.AnswerCheck;
import io.surety.bench.check.Findings;
import io.surety.bench.check.GlobalCheck;
import io.surety.bench.check.Task;
import io.surety.bench.check.TaskRecord;
import io.surety.bench.cluster.UsageMeter;
import io.surety.bench.feed.Feeder;
import io.surety.bench.feed.Ledger;
import io.surety.bench.feed.NativeSink;
import io.surety.bench.feed.Sink;
import io.surety.bench.feed.Tally;
import io.surety.client.ClusterApi;
import io.surety.client.Results;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.reference.Standing;
import io.surety.workload.PlugStream;
import io.surety.workload.Schedule;
import io.surety.workload.Trace;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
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

    /** So that all shards together ask for the time about this often each second, at most. */
    private static final int CLOCK_READINGS_A_SECOND = 500;

    private static final int LEAST_CLOCK_INTERVAL_MS = 200;

    private final Plan plan;
    private final int shard;
    private final ClusterApi api;
    private final List<String> meteredUrls;
    private final Consumer<String> progress;
    private final ClockMeter clock;
    private final History history;
    private final Trace trace;
    private final Ledger ledger;
    private final Tally tally = new Tally(Plan.LATENESS_SECONDS * 1000L);
    private final Findings findings = new Findings();
    private final List<TaskRecord> records = new ArrayList<>();
    private final List<Subscriber> subscribers = new ArrayList<>();

    /** By task, the clock's offset as each result arrived. */
    private final List<LongArrayList> offsetsMicros = new ArrayList<>();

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
        history = new History(plan, shard, api, progress);
        clock = new ClockMeter(
                urls,
                url -> StreamClock.read(api.at(List.of(url)).withPatience(Duration.ZERO), PlugStream.NAME)
                        .nowMs(),
                () -> ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()));
    }

    public ShardRecord run(int connections) throws IOException, InterruptedException {
        if (shard == 0) {
            applyManifest();
        }
        List<String> problems = new ArrayList<>();
        Schedule schedule =
                new Schedule(trace, plan.profile().delivery(), plan.batchPlugs(), plan.startSecond(), plan.endSecond());
        try (clock;
                Sink sink = awaitStream();
                UsageMeter meter = new UsageMeter(api, meteredUrls, METER_INTERVAL);
                Feeder feeder = new Feeder(trace, schedule, sink, List.of(ledger, tally))) {
            plan.voltline()
                    .tasks()
                    .forEach(task -> records.add(new TaskRecord(task, trace, plan.firstEnd(), findings)));
            progress.accept(trace.plugCount() + " plugs are ready, " + (plan.liveSecond() - nowSecond()) + " s early");
            feeder.limitPlugs(plan.plugsSent(trace));
            if (plan.historySeconds() > 0) {
                records.forEach(record -> subscribe(record, connections));
                history.send(feeder, this::newest);
                progress.accept("live, " + (plan.liveSecond() - nowSecond()) + " s early");
            } else {
                feeder.start();
                WallClock.sleepUntil(plan.startSecond() - 1);
                records.forEach(record -> subscribe(record, connections));
            }
            clock.start(Duration.ofMillis(
                    Math.max(LEAST_CLOCK_INTERVAL_MS, 1000 * plan.shards() / CLOCK_READINGS_A_SECOND)));
            WallClock.sleepUntil(plan.liveSecond());
            usage = meter.latest();
            saved = tally.saved();
            var _ = tally.takeDelaysMs();
            try {
                watch(feeder, meter);
            } catch (IOException e) {
                problems.add("it did not finish: " + e.getMessage());
            }
        } finally {
            subscribers.forEach(Subscriber::close);
        }
        return record(problems);
    }

    private void applyManifest() throws IOException, InterruptedException {
        long bySecond = plan.firstEnd() + plan.historySeconds() - 1;
        requireBefore(bySecond, "shard 0 began");
        var _ = Site.requireUnused(api, plan.voltline());
        if (plan.historySeconds() > 0) {
            history.prepare();
        } else {
            api.apply(plan.voltline().manifest("wall", plan.profile()), false);
        }
        requireBefore(bySecond, "the manifest was applied");
    }

    private long newest() throws IOException {
        long newest = Long.MAX_VALUE;
        for (Subscriber subscriber : subscribers) {
            newest = Math.min(newest, subscriber.newest());
        }
        return newest;
    }

    private Sink awaitStream() throws IOException, InterruptedException {
        while (true) {
            try {
                return new NativeSink(api);
            } catch (SuretyException e) {
                if (e.code() != ErrorCode.NOT_FOUND && !e.code().retryable()) {
                    throw e;
                }
                requireBefore(plan.liveSecond(), "shard 0's stream was still missing (" + e.getMessage() + ")");
                Thread.sleep(2000);
            }
        }
    }

    private void subscribe(TaskRecord record, int connections) {
        // Joining rows is work for a node, so each task is followed at another, from the middle of the shard's own.
        List<String> urls = new ArrayList<>(api.urls());
        Collections.rotate(urls, -(meteredUrls.size() / 2 + subscribers.size()));
        Results.Builder request = Results.of(
                        urls, api.credentials(), record.task().name())
                .from(plan.firstEnd())
                .connections(connections);
        if (record.task().shape() == Task.Shape.OUTLIERS && plan.shards() > 1) {
            request.share(shard, plan.shards());
        }
        LongArrayList offsets = new LongArrayList();
        offsetsMicros.add(offsets);
        Consumer<Results.Line> consumer = line -> {
            offsets.add(clock.offsetMicros());
            record.add(line);
        };
        subscribers.add(
                new Subscriber(record.task(), request, plan.firstEnd(), Results.RowMode.CHANGES, consumer).start());
    }

    /** Notes each second, until every verdict and result is in. */
    private void watch(Feeder feeder, UsageMeter meter) throws IOException, InterruptedException {
        for (long second = plan.liveSecond() + 1; ; second++) {
            WallClock.sleepUntil(second);
            noteSecond(second, meter.latest());
            long newest = newest();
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
                savedNow - saved,
                delaysMs.getMaxValue(),
                usageNow.cpuSeconds() - usage.cpuSeconds(),
                (double) clock.offsetMicros() / 1e3,
                (double) clock.spreadMicros() / 1e3));
        saved = savedNow;
        usage = usageNow;
    }

    private ShardRecord record(List<String> problems) throws InterruptedException {
        boolean finished = problems.isEmpty();
        List<Standing> standings = List.of();
        if (finished) {
            WallClock.sleepUntil(plan.endSecond() + QUIET_SECONDS);
            progress.accept("checking");
            standings = new GlobalCheck(records, plan.firstEnd(), plan.lastEnd()).standingsIn(ledger);
            new AnswerCheck(ledger, records, plan.firstEnd(), plan.lastEnd(), findings)
                    .checkRows(plan.windowSeconds(), plan.homeStep());
        }
        problems.addAll(findings.examples());
        ShardRecord.Outcome outcome = new ShardRecord.Outcome(
                finished,
                tally.refused().values().stream().reduce(0L, Long::sum),
                tally.refusedOnTime(),
                usage.residentBytes(),
                finished ? Math.ceilDiv(trace.homeCount(), plan.homeStep()) : 0,
                findings.wrong(),
                problems);
        List<ShardRecord.Followed> followed = IntStream.range(0, subscribers.size())
                .mapToObj(index -> followed(records.get(index), subscribers.get(index), offsetsMicros.get(index)))
                .toList();
        return new ShardRecord(ShardRecord.VERSION, plan, shard, seconds, followed, standings, ackDelaysMs, outcome);
    }

    private ShardRecord.Followed followed(TaskRecord record, Subscriber subscriber, LongArrayList offsets) {
        List<Long> ends = LongStream.rangeClosed(plan.firstEnd(), Math.min(plan.lastEnd(), subscriber.newestReceived()))
                .boxed()
                .toList();
        long dueSeconds = record.task().exact() ? Plan.LATENESS_SECONDS : 0;
        return new ShardRecord.Followed(
                record.task(),
                ends.stream().map(record::answer).toList(),
                ends.stream()
                        .map(end ->
                                subscriber.delay(end, (end + dueSeconds) * 1000).toNanos() / 1000
                                        + offsets.getLong(Math.toIntExact(end - plan.firstEnd())))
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
