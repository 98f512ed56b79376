package io.surety.bench;

import io.surety.bench.check.AnswerCheck;
import io.surety.bench.check.Findings;
import io.surety.bench.check.Task;
import io.surety.bench.check.TaskRecord;
import io.surety.bench.feed.Feeder;
import io.surety.bench.feed.HttpSink;
import io.surety.bench.feed.Ledger;
import io.surety.bench.feed.NativeSink;
import io.surety.bench.feed.Sink;
import io.surety.bench.feed.Tally;
import io.surety.bench.mqtt.MqttSink;
import io.surety.client.ClusterApi;
import io.surety.client.Results;
import io.surety.workload.PlugStream;
import io.surety.workload.Schedule;
import io.surety.workload.Silence;
import io.surety.workload.Trace;
import io.surety.workload.TraceSpec;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Voltline's job on a cluster: a trace going in, under a manual clock at first, and every result being recorded. */
public final class Session implements AutoCloseable {
    /** How far something is from done, in seconds of event time. */
    private interface Distance {
        long seconds() throws IOException;
    }

    private static final Duration POLL = Duration.ofMillis(10);
    private static final long PROGRESS_EVERY_MS = 10_000;
    private static final long STALL_MS = 120_000;

    /** Cold nodes fall behind a fleet of millions while they learn its keys. */
    private static final long COLD_MS = 90_000;

    private static final long CAUGHT_UP_SECONDS = 3;

    private final ClusterApi api;
    private final Settings settings;
    private final Voltline voltline;
    private final Consumer<String> progress;
    private final long startSecond;
    private final long firstEnd;
    private final Findings findings = new Findings();
    private final List<TaskRecord> records = new ArrayList<>();
    private final List<Subscriber> subscribers = new ArrayList<>();
    private final Ledger ledger;
    private final Tally tally;
    private final Sink sink;
    private final Feeder feeder;

    /** Applies the manifest and subscribes. Nothing is sent until {@link #feed}. */
    public Session(ClusterApi api, Settings settings, long startSecond, Consumer<String> progress)
            throws IOException, InterruptedException {
        this.api = api;
        this.settings = settings;
        this.progress = progress;
        this.startSecond = startSecond;
        voltline = settings.voltline();
        firstEnd = startSecond - voltline.latenessSeconds() + 1;
        Trace fleet = Trace.of(
                new TraceSpec(settings.seed(), settings.profile(), settings.homes(), settings.plugs(), startSecond));
        Trace trace = settings.sendsByHome() ? fleet.byHome() : fleet;
        api.apply(manifest("manual"), false);
        ledger = new Ledger(trace);
        tally = new Tally(voltline.latenessSeconds() * 1000L);
        sink = switch (settings.protocol()) {
            case NATIVE -> new NativeSink(api);
            case HANDLES -> new NativeSink(api, trace.plugCount());
            case HTTP -> new HttpSink(api);
            case MQTT, MQTT_JSON -> new MqttSink(api, trace, settings.protocol().payload());
        };
        Schedule schedule =
                new Schedule(trace, settings.delivery(), settings.batchPlugs(), startSecond, Long.MAX_VALUE);
        feeder = new Feeder(trace, schedule, sink, List.of(ledger, tally));
        for (Task task : voltline.tasks()) {
            records.add(new TaskRecord(task, trace, firstEnd, settings.homeStep(), findings));
            // Asking from too early also checks where the task starts.
            subscribe(task, firstEnd - 10, firstEnd, Results.RowMode.CHANGES, records.getLast()::add);
        }
    }

    /** Starts the clock and sends in the background, up to a second, or the present if that comes first. */
    public void feed(long untilSecond) throws IOException, InterruptedException {
        feeder.holdAt(untilSecond == Long.MAX_VALUE ? Long.MAX_VALUE : untilSecond * 1000);
        feeder.start(nowMs -> api.advanceClock(PlugStream.NAME, nowMs));
    }

    /** Waits until the feed and the results have reached the present, then moves the stream to the wall clock. */
    public void goLive() throws IOException, InterruptedException {
        await("the present", COLD_MS, () -> nowSecond() - voltline.latenessSeconds() - newest() - CAUGHT_UP_SECONDS);
        feeder.releaseClock();
        api.apply(manifest("wall"), false);
        if (sink instanceof MqttSink homes) {
            homes.goLive();
        }
    }

    /** Returns how many milliseconds passed until the last home was connected again. */
    long reconnectHomes() {
        long startedNs = System.nanoTime();
        ((MqttSink) sink).reconnectAll();
        return Duration.ofNanos(System.nanoTime() - startedNs).toMillis();
    }

    void add(Silence silence) {
        feeder.add(silence);
    }

    /** Adds the further subscribers, and has all ask for rows as the settings say. */
    void subscribeAsSet() throws IOException {
        long from = newest() + 1;
        subscribers.forEach(subscriber -> subscriber.askFor(settings.rows()));
        for (int copy = 1; copy < settings.subscribers(); copy++) {
            voltline.tasks().forEach(task -> subscribe(task, from, from, settings.rows(), _ -> {}));
        }
    }

    /** Waits until every subscriber has the result for a window_end. */
    public void awaitResults(long windowEnd) throws IOException, InterruptedException {
        await("the result for " + windowEnd, () -> windowEnd - newest());
    }

    /** Waits until results come within a second of their close. */
    public void awaitCaughtUp() throws IOException, InterruptedException {
        await("the present", COLD_MS, () -> nowSecond() - voltline.latenessSeconds() - newest());
    }

    /** Sends no second from {@code lastEnd} on that it has not begun, and waits for all verdicts and that result. */
    public void finish(long lastEnd) throws IOException, InterruptedException {
        feeder.endAt(lastEnd);
        feeder.holdAt(Long.MAX_VALUE);
        awaitResults(lastEnd);
        await("the last verdicts", () -> feeder.finished() ? 0 : 1);
        close();
    }

    /** Checks every result up to the one that it finished with. The cluster is no longer needed. */
    public Findings check(long lastEnd) {
        AnswerCheck check = new AnswerCheck(ledger, records, firstEnd, lastEnd, findings);
        progress.accept("checking the global medians and counts");
        check.checkGlobals();
        progress.accept("checking the rows of " + (settings.homeStep() == 1 ? "every home" : "a sample of the homes"));
        check.checkRows(settings.windowSeconds());
        return findings;
    }

    public Tally tally() {
        return tally;
    }

    /** The newest window_end that every subscriber has. Throws if sending or a subscription has failed. */
    public long newest() throws IOException {
        var _ = feeder.finished();
        long newest = Long.MAX_VALUE;
        for (Subscriber subscriber : subscribers) {
            newest = Math.min(newest, subscriber.newest());
        }
        return newest;
    }

    long startSecond() {
        return startSecond;
    }

    long firstEnd() {
        return firstEnd;
    }

    List<TaskRecord> records() {
        return records;
    }

    List<Subscriber> subscribers() {
        return subscribers;
    }

    @Override
    public void close() {
        feeder.close();
        sink.close();
        subscribers.forEach(Subscriber::close);
    }

    static long nowSecond() {
        return System.currentTimeMillis() / 1000;
    }

    private String manifest(String clock) {
        return settings.protocol()
                .payload()
                .declaredIn(voltline.manifest(clock, settings.profile(), settings.textKeys()));
    }

    private void subscribe(Task task, long from, long first, Results.RowMode rows, Consumer<Results.Line> consumer) {
        Results.Builder request =
                Results.of(api.urls(), api.credentials(), task.name()).from(from);
        if (settings.connections() > 0) {
            request.connections(settings.connections());
        }
        subscribers.add(new Subscriber(task, request, first, rows, consumer).start());
    }

    private void await(String goal, Distance distance) throws IOException, InterruptedException {
        await(goal, 0, distance);
    }

    /** @param recedesMs for how long the goal may first move away */
    private void await(String goal, long recedesMs, Distance distance) throws IOException, InterruptedException {
        long recedesUntilMs = System.currentTimeMillis() + recedesMs;
        long nearest = Long.MAX_VALUE;
        long nearerAtMs = System.currentTimeMillis();
        long shownAtMs = nearerAtMs;
        long savedThen = tally.saved();
        for (long left = distance.seconds(); left > 0; left = distance.seconds()) {
            long nowMs = System.currentTimeMillis();
            if (left < nearest || nowMs < recedesUntilMs) {
                nearest = left;
                nearerAtMs = nowMs;
            } else if (nowMs - nearerAtMs > STALL_MS) {
                throw new IOException(
                        "came no nearer to " + goal + " in " + STALL_MS / 1000 + " s; the status is " + api.view());
            }
            if (nowMs - shownAtMs >= PROGRESS_EVERY_MS) {
                progress.accept(left + " s of results to go until " + goal + "; saving "
                        + (tally.saved() - savedThen) * 1000 / (nowMs - shownAtMs) + " readings/s");
                shownAtMs = nowMs;
                savedThen = tally.saved();
            }
            Thread.sleep(POLL);
        }
    }
}
