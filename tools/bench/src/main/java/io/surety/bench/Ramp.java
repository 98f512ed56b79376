package io.surety.bench;

import io.surety.bench.check.AnswerCheck;
import io.surety.bench.check.Findings;
import io.surety.bench.check.Task;
import io.surety.bench.check.TaskRecord;
import io.surety.bench.cluster.LocalCluster;
import io.surety.bench.feed.Feeder;
import io.surety.bench.feed.Ledger;
import io.surety.bench.feed.NativeSink;
import io.surety.bench.feed.Sink;
import io.surety.bench.feed.Tally;
import io.surety.client.ClusterApi;
import io.surety.client.Results;
import io.surety.workload.Delivery;
import io.surety.workload.Schedule;
import io.surety.workload.Trace;
import io.surety.workload.TraceSpec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Raises the load on three tasks until the middle one is on its fallback, holds it there, adds nodes,
 * and waits until all are exact and on time again. The first nodes share one core and the new ones share up to six more, so
 * that a small machine can play both parts.
 */
final class Ramp {
    private static final int FIRST_CORES = 1;
    private static final int MAX_ADDED_CORES = 6;

    private static final int LATENESS_SECONDS = 5;
    private static final int STEPS = 80;
    private static final int FIRST_STEP = 2;
    private static final int SECONDS_PER_STEP = 5;
    /** Leaves the controller time to act, so that the load ends near the least that needs the fallback. */
    private static final int SECONDS_PER_LATE_STEP = 20;

    /** Past the first full window. */
    private static final int WARM_UP_SECONDS = 15;

    private static final int RECOVERED_SECONDS = 45;
    private static final int PATIENCE_SECONDS = 300;
    private static final double FALLBACK_ERROR = 0.05;
    private static final double MIN_COVERAGE = 0.75;
    private static final String MANIFEST = """
            streams:
              readings:
                columns: {ts: TIMESTAMP, home: BIGINT, plug: BIGINT, load: 'DECIMAL(9,3)'}
                time: ts
                key: [home, plug]
                lateness: 5s
            tasks:
              strict: {sql: CHEAP, contract: {quality: exact, ceiling: 6s, priority: 2}}
              tolerant: {sql: COSTLY, contract: {quality: exact, ceiling: 6s, priority: 1, fallback: {rank_error: %s, min_coverage: %s}}}
              background: {sql: COSTLY, contract: {quality: exact, ceiling: 6s, priority: 0}}
            """.formatted(FALLBACK_ERROR, MIN_COVERAGE);
    /** Voltline's outliers. Its comparison can be written so that every plug's median is really kept, which costs more than ingest. */
    private static final String SQL = """
            WITH plugs AS (SELECT window_end, home, plug, MEDIAN(load) AS plug_median FROM HOP GROUP BY window_end, home, plug),
            fleet AS (SELECT window_end, MEDIAN(load) AS fleet_median FROM HOP GROUP BY window_end)
            SELECT home, COUNT(*) FILTER (WHERE ABOVE) AS above, COUNT(*) AS plugs,
            CAST(COUNT(*) FILTER (WHERE ABOVE) AS DOUBLE) / COUNT(*) AS share
            FROM plugs JOIN fleet USING (window_end) GROUP BY window_end, home
            """;

    private final Settings settings;
    private final ClusterApi api;
    private final Consumer<String> progress;
    private final long startSecond = Session.nowSecond() + 5;
    private final NavigableMap<Long, Integer> plugsFrom = new ConcurrentSkipListMap<>(Map.of(Long.MIN_VALUE, 0));
    private final Timeline timeline = new Timeline(startSecond, LATENESS_SECONDS, this::plugsAt);
    private final List<Subscriber> subscribers = new ArrayList<>();
    private final List<TaskRecord> records = new ArrayList<>();
    private final Findings findings = new Findings();
    private long addedAtSecond;

    private Ramp(Settings settings, ClusterApi api, Consumer<String> progress) {
        this.settings = settings;
        this.api = api;
        this.progress = progress;
    }

    static Report run(Settings settings, Site site, Consumer<String> progress)
            throws IOException, InterruptedException {
        LocalCluster cluster = site.localCluster()
                .orElseThrow(() ->
                        new IllegalArgumentException("ramp needs a cluster that the benchmark has started itself"));
        cluster.confineTo(FIRST_CORES);
        // Three cold JVMs that compile on one core are overloaded by that alone.
        cluster.runOn(Runtime.getRuntime().availableProcessors());
        return new Ramp(settings, site.api(), progress).run(site, cluster);
    }

    private Report run(Site site, LocalCluster cluster) throws IOException, InterruptedException {
        progress.accept("seed=" + settings.seed());
        String hop = "HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '" + settings.windowSeconds()
                + "' SECOND(9))";
        String sql = JsonMapper.shared().writeValueAsString(SQL.replace("HOP", hop));
        api.apply(
                MANIFEST.replace("CHEAP", sql.replace("ABOVE", "plug_median > fleet_median"))
                        .replace("COSTLY", sql.replace("ABOVE", "plug_median - fleet_median > 0")),
                false);
        Trace trace = Trace.of(new TraceSpec(
                        settings.seed(), settings.profile(), settings.homes(), settings.plugs(), startSecond))
                .byHome();
        Ledger ledger = new Ledger(trace, this::plugsAt);
        Tally tally = new Tally(LATENESS_SECONDS * 1000L);
        Schedule schedule = new Schedule(trace, Delivery.PROMPT, settings.batchPlugs(), startSecond, Long.MAX_VALUE);
        long lastEnd;
        try (Sink sink = new NativeSink(api);
                Feeder feeder = new Feeder(trace, schedule, sink, List.of(ledger, tally))) {
            subscribe(trace);
            plugsFrom.put(startSecond, plugsOfStep(FIRST_STEP));
            feeder.limitPlugs(this::plugsAt);
            feeder.start();
            drive(cluster);
            lastEnd = Session.nowSecond();
            feeder.endAt(lastEnd);
            for (int second = 0; !feeder.finished() || newest() < lastEnd; second++) {
                waitASecond(second, "the last results");
            }
        } finally {
            subscribers.forEach(Subscriber::close);
        }
        site.close();
        return check(ledger, tally, lastEnd);
    }

    private void subscribe(Trace trace) {
        for (String name : List.of("strict", "tolerant", "background")) {
            boolean tolerant = name.equals("tolerant");
            Task task = new Task(
                    name,
                    Task.Shape.OUTLIERS,
                    settings.windowSeconds(),
                    0,
                    tolerant ? FALLBACK_ERROR : 0,
                    tolerant ? MIN_COVERAGE : 1);
            TaskRecord record = new TaskRecord(task, trace, startSecond + 1, settings.homeStep(), findings);
            Results.Builder request =
                    Results.of(api.urls(), api.credentials(), name).from(startSecond + 1);
            Consumer<Results.Line> consumer = timeline.follow(name).andThen(record::add);
            records.add(record);
            subscribers.add(new Subscriber(task, request, startSecond + 1, Results.RowMode.CHANGES, consumer).start());
        }
    }

    private void drive(LocalCluster cluster) throws IOException, InterruptedException {
        pass(settings.windowSeconds() + WARM_UP_SECONDS);
        cluster.runOn(FIRST_CORES);
        awaitCalm(1, timeline::overloaded);
        timeline.note(System.currentTimeMillis(), Timeline.RISE, "the benchmark", progress);
        rise();
        int added = api.urls().size();
        timeline.note(System.currentTimeMillis(), "started " + added + " more nodes", "the benchmark", progress);
        addedAtSecond = Session.nowSecond();
        cluster.addNodes(
                added,
                FIRST_CORES,
                Math.min(MAX_ADDED_CORES, Runtime.getRuntime().availableProcessors() - FIRST_CORES));
        // The added cores may be too few for all three replicas of the costly tasks, which exact results do not need.
        awaitCalm(RECOVERED_SECONDS, timeline::onFallback);
    }

    /** Until the fallback has lasted. Code gets faster as it is compiled, so a shortage can pass. */
    private void rise() throws IOException, InterruptedException {
        int step = FIRST_STEP;
        int sinceStep = 0;
        for (int held = 0; held < settings.seconds(); held = timeline.onFallback() ? held + 1 : 0) {
            boolean keepsUp = timeline.keptUp("tolerant", Session.nowSecond() - LATENESS_SECONDS - 2);
            if (!timeline.onFallback() && ++sinceStep >= (keepsUp ? SECONDS_PER_STEP : SECONDS_PER_LATE_STEP)) {
                if (++step > STEPS) {
                    throw new IOException("the cluster carried all " + settings.plugs() + " plugs; raise --plugs");
                }
                plugsFrom.put(Session.nowSecond() + 2, plugsOfStep(step));
                sinceStep = 0;
            }
            pass(1);
        }
    }

    private void awaitCalm(int seconds, BooleanSupplier unsettled) throws IOException, InterruptedException {
        for (int second = 0, calm = 0; calm < seconds; second++) {
            waitASecond(second, "the end of the overload");
            calm = unsettled.getAsBoolean() || secondsBehind() > 0 ? 0 : calm + 1;
        }
    }

    private void pass(int seconds) throws IOException, InterruptedException {
        for (int second = 0; second < seconds; second++) {
            waitASecond(0, "");
        }
    }

    private void waitASecond(int waited, String goal) throws IOException, InterruptedException {
        if (waited > PATIENCE_SECONDS) {
            throw new IOException("waited " + PATIENCE_SECONDS + " s for " + goal + "; the status is " + api.view());
        }
        WallClock.sleepUntil(Session.nowSecond() + 1);
        for (JsonNode decision : JsonMapper.shared().readTree(api.view()).path("decisions")) {
            timeline.note(
                    decision.required("at_ms").asLong(),
                    decision.required("action").asString(),
                    decision.required("cause").asString(),
                    progress);
        }
        if (Session.nowSecond() % 5 == 0) {
            progress.accept(timeline.describe(Session.nowSecond() - LATENESS_SECONDS - 2));
        }
    }

    private Report check(Ledger ledger, Tally tally, long lastEnd) throws IOException {
        progress.accept("checking every label, global median and row");
        AnswerCheck check = new AnswerCheck(ledger, records, startSecond + 1, lastEnd, findings);
        check.checkGlobals();
        check.checkRows(settings.windowSeconds());
        findings.examples().forEach(example -> progress.accept("WRONG: " + example));
        Report report = new Report();
        report.put("scenario", settings.scenario());
        report.put("seed", settings.seed());
        report.put("window_s", settings.windowSeconds());
        report.put("peak_plugs", plugsAt(lastEnd));
        report.put("seconds", lastEnd - startSecond);
        timeline.addFigures(addedAtSecond, lastEnd, report);
        report.put("overload_ended", !timeline.overloaded());
        report.put("refused", tally.refusedInAll());
        report.put("wrong", findings.wrong());
        report.setPlot(new RampPlot(timeline, lastEnd).svg());
        return report;
    }

    /** How many results of the slowest task are more than a second past their ceiling, and still to come. */
    private long secondsBehind() throws IOException {
        return Session.nowSecond() - LATENESS_SECONDS - 2 - newest();
    }

    private long newest() throws IOException {
        long newest = Long.MAX_VALUE;
        for (Subscriber subscriber : subscribers) {
            newest = Math.min(newest, subscriber.newest());
        }
        return newest;
    }

    /** In whole parcels, since a parcel is sent or not. */
    private int plugsOfStep(int step) {
        long parcels = Math.ceilDiv((long) settings.plugs() * step / STEPS, settings.batchPlugs());
        return (int) Math.min(settings.plugs(), parcels * settings.batchPlugs());
    }

    private int plugsAt(long second) {
        return Objects.requireNonNull(plugsFrom.floorEntry(second)).getValue();
    }
}
