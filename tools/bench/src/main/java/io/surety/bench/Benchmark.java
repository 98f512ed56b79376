package io.surety.bench;

import io.surety.bench.check.Findings;
import io.surety.bench.cluster.LocalCluster;
import io.surety.bench.cluster.StageMeter;
import io.surety.client.ClusterApi;
import io.surety.workload.Delivery;
import io.surety.workload.Silence;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/** One run of a scenario: fill, time, then check. */
public final class Benchmark {
    private interface Lap {
        void end() throws IOException, InterruptedException;
    }

    /** After going live, for the change of clock and of subscribers to pass. */
    public static final int SETTLE_SECONDS = 10;
    /** A trace under a manual clock ends this long before the present, so that the wall never holds it back. */
    private static final int PAST_SECONDS = 600;

    /** For a new cluster to take the manifest before the load arrives. */
    private static final int APPLY_SECONDS = 5;

    private final Settings settings;
    private final ClusterApi api;
    private final Site site;
    private final Ordeal ordeal;
    private final Consumer<String> progress;
    private final int latenessSeconds;
    private final int settleSeconds;
    /** The nodes whose stages are timed. */
    private final List<Long> profiled;

    private final Report report = new Report();

    private Benchmark(
            Settings settings,
            ClusterApi api,
            Site site,
            Ordeal ordeal,
            boolean stages,
            int settleSeconds,
            Consumer<String> progress) {
        this.settleSeconds = settleSeconds;
        profiled = stages ? site.localCluster().orElseThrow().pids() : List.of();
        this.settings = settings;
        this.api = api;
        this.site = site;
        this.ordeal = ordeal;
        this.progress = progress;
        latenessSeconds = settings.voltline().latenessSeconds();
    }

    public static Report run(Settings settings, Site site, Consumer<String> progress)
            throws IOException, InterruptedException {
        return run(settings, site, false, SETTLE_SECONDS, progress);
    }

    /**
     * With {@code stages}, it also reports where the nodes' CPU goes.
     *
     * @param settleSeconds from going live to the timing
     */
    public static Report run(Settings settings, Site site, boolean stages, int settleSeconds, Consumer<String> progress)
            throws IOException, InterruptedException {
        return run(settings, site, new Faults(settings, progress), stages, settleSeconds, progress);
    }

    /** The same, with other faults than pauses and kills. */
    public static Report run(
            Settings settings, Site site, Ordeal ordeal, boolean stages, int settleSeconds, Consumer<String> progress)
            throws IOException, InterruptedException {
        boolean nodesChange = settings.faults() > 0 || settings.scenario() == Scenario.RESIZE;
        if (stages
                && (nodesChange
                        || settings.scenario() == Scenario.RAMP
                        || site.localCluster().isEmpty())) {
            throw new IllegalArgumentException(
                    "stages need nodes that the benchmark has started, and that all stay up");
        }
        if (nodesChange && site.localCluster().isEmpty()) {
            throw new IllegalArgumentException(
                    "faults and resize need a cluster that the benchmark has started itself");
        }
        return settings.scenario() == Scenario.RAMP
                ? Ramp.run(settings, site, progress)
                : new Benchmark(settings, site.api(), site, ordeal, stages, settleSeconds, progress).run();
    }

    private Report run() throws IOException, InterruptedException {
        describe();
        StageMeter.prepare(profiled);
        boolean live = settings.scenario().live();
        long fillSeconds = settings.fillSeconds();
        long backSeconds = fillSeconds + (live ? latenessSeconds : settings.seconds() + PAST_SECONDS);
        long start = Session.nowSecond() + (timesArrival() ? APPLY_SECONDS : -backSeconds);
        try (Session session = new Session(api, settings, start, progress)) {
            long lastEnd = live ? timeLive(session) : timeFlatOut(session, start + fillSeconds);
            site.localCluster().ifPresent(cluster -> report.put("disk_mb", cluster.diskBytes() / 1e6, 0));
            report.put("refused", session.tally().refusedInAll());
            report.put("refused_on_time", session.tally().refusedOnTime());
            report.put("refused_offered_on_time", session.tally().refusedOfferedOnTime());
            progress.accept("in all, " + session.tally() + "; not yet checked: " + report);
            site.close();
            Findings findings = session.check(lastEnd);
            findings.examples().forEach(example -> progress.accept("WRONG: " + example));
            report.put(
                    "results_checked",
                    (lastEnd + 1 - session.firstEnd()) * session.records().size());
            report.put("homes_checked", Math.ceilDiv(settings.homes(), settings.homeStep()));
            report.put("wrong", findings.wrong());
        }
        return report;
    }

    /** Whether the first results count, when the whole load has come at once onto a new cluster. */
    private boolean timesArrival() {
        return settings.scenario() == Scenario.EVENTS && settings.fillSeconds() == 0;
    }

    private void describe() {
        report.put("scenario", settings.scenario());
        report.put("profile", settings.profile());
        report.put("text_keys", settings.textKeys());
        report.put("seed", settings.seed());
        report.put("nodes", api.urls().size());
        report.put("plugs", settings.plugs());
        report.put("homes", settings.homes());
        report.put("window_s", settings.windowSeconds());
        report.put("protocol", settings.protocol());
        report.put("tls", api.credentials().tls().isPresent());
        report.put("rows", settings.rows());
        report.put("faults", settings.faults());
        progress.accept(report.toString());
    }

    /** Returns the last window_end that was timed. */
    private long timeLive(Session session) throws IOException, InterruptedException {
        Phases phases = new Phases();
        if (timesArrival()) {
            phases.begin("arrival");
        }
        WallClock.sleepUntil(session.startSecond());
        session.feed(Long.MAX_VALUE);
        session.goLive();
        session.subscribeAsSet();
        long from = aligned(session, Session.nowSecond() + Math.max(SETTLE_SECONDS, settleSeconds));
        Silence silence = settings.scenario() == Scenario.SILENCE ? new Silence(from, settings.seconds()) : null;
        if (silence != null) {
            session.add(silence);
        }
        progress.accept("live; timing starts in " + (from - Session.nowSecond()) + " s");
        session.awaitResults(from - latenessSeconds - 1);
        WallClock.sleepUntil(from);
        Lap stages = timeStages(session);
        try (Stopwatch stopwatch = new Stopwatch(api, session.tally())) {
            if (settings.faults() > 0) {
                LocalCluster cluster = site.localCluster().orElseThrow();
                if (silence != null) {
                    WallClock.sleepUntil(from + silence.seconds() / 2);
                }
                ordeal.inflict(cluster, session, phases, report);
            }
            if (settings.scenario() == Scenario.RECONNECT) {
                report.put("reconnect_ms", session.reconnectHomes());
            }
            if (settings.scenario() == Scenario.RESIZE) {
                new Resizing(site.localCluster().orElseThrow(), api, progress).run(report);
            }
            if (settings.scenario().measuresSkew()) {
                SkewMeter skew = new SkewMeter(api);
                skew.watch(from, settings.seconds(), progress);
                skew.addTo(report);
            }
            if (silence != null) {
                WallClock.sleepUntil(silence.drainedSecond());
                session.awaitResults(silence.drainedSecond() + SETTLE_SECONDS);
                WallClock.sleepUntil(Session.nowSecond() + Math.max(SETTLE_SECONDS, settleSeconds));
            }
            long until = aligned(
                    session,
                    Math.max(
                            from + settings.seconds(),
                            Session.nowSecond() + (settings.scenario().measuresSkew() ? 0 : 1)));
            long lastEnd = until - latenessSeconds;
            // The load goes on until the last timed result is in.
            session.awaitResults(lastEnd);
            // The nodes that it meters are not those of a resized cluster.
            if (settings.scenario() != Scenario.RESIZE) {
                stopwatch.addRates(report);
            }
            stages.end();
            session.finish(lastEnd);
            stopwatch.addAcknowledgements(report);
            long firstEnd = timesArrival() ? session.startSecond() + 1 : from - latenessSeconds + 1;
            ResultFigures figures = new ResultFigures(session, firstEnd, lastEnd);
            figures.addDelays(latenessSeconds * 1000L, phases, report);
            figures.addLabels(report);
            if (silence != null) {
                figures.addSilence(silence, latenessSeconds * 1000L, report, progress);
            }
            figures.slowest(latenessSeconds * 1000L).forEach(progress);
            return lastEnd;
        }
    }

    private long timeFlatOut(Session session, long from) throws IOException, InterruptedException {
        session.feed(from);
        session.awaitResults(from - latenessSeconds);
        session.subscribeAsSet();
        long lastEnd = from + settings.seconds();
        progress.accept("timing starts");
        Lap stages = timeStages(session);
        try (Stopwatch stopwatch = new Stopwatch(api, session.tally())) {
            session.finish(lastEnd);
            stopwatch.addRates(report);
            stages.end();
            stopwatch.addAcknowledgements(report);
        }
        new ResultFigures(session, from + 1, lastEnd).addLabels(report);
        return lastEnd;
    }

    private Lap timeStages(Session session) throws IOException, InterruptedException {
        if (profiled.isEmpty()) {
            return () -> {};
        }
        StageMeter meter = new StageMeter(profiled);
        long savedBefore = session.tally().saved();
        return () -> {
            double readings = (double) (session.tally().saved() - savedBefore) * profiled.size();
            StageFigures figures = new StageFigures(meter.stop(), readings);
            figures.addTo(report);
            figures.dearestMethods().forEach(progress);
        };
    }

    /** With outages or skew, only whole cycles are timed. */
    private long aligned(Session session, long second) {
        int shortest = settings.scenario().measuresSkew() ? SkewMeter.STAY_SECONDS : 1;
        int cycle = settings.delivery() == Delivery.OUTAGE ? Delivery.OUTAGE_CYCLE_SECONDS : shortest;
        return second + Math.floorMod(session.startSecond() - second, cycle);
    }
}
