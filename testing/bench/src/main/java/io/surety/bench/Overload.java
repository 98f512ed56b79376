package io.surety.bench;

import io.surety.bench.cluster.LocalCluster;
import io.surety.bench.feed.Senders;
import io.surety.client.ClusterApi;
import io.surety.client.Results;
import io.surety.workload.PlugStream;
import java.io.IOException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Finds how much the nodes can save on two cores between them, and then offers them three and ten times that, beside a small stream
 * whose task has a higher priority. It checks that each stream's results count exactly what was saved.
 */
public final class Overload {
    private static final int CORES = 2;
    private static final int LATENESS_SECONDS = 5;
    private static final int WARM_UP_SECONDS = 30;
    private static final int PATIENCE_SECONDS = 120;
    private static final int QUIET_RATE = 1000;
    private static final int HOME_ROWS = 7;

    /** Of capacity, while senders get back to the present. */
    private static final double LIGHT_LOAD = 0.2;

    private static final String STREAM = """
            {columns: {ts: TIMESTAMP, home: BIGINT, plug: BIGINT, load: 'DECIMAL(9,3)'}, time: ts, key: [home, plug], lateness: 5s""";
    private static final String MANIFEST = """
            streams:
              readings: STREAM%s}
              quiet: STREAM, partitions: 1}
            tasks:
              readings: {sql: "SQL(TABLE readings, HOPS", contract: {quality: exact, ceiling: 6s}}
              quiet: {sql: "SQL(TABLE quiet, HOPS", contract: {quality: exact, ceiling: 6s, priority: 10}}
            """.replace("STREAM", STREAM)
            .replace("SQL", "SELECT MEDIAN(load) AS median FROM HOP")
            .replace("HOPS", "DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '60' SECOND) GROUP BY window_end");

    /** What a stream's results say, up to a window_end. */
    private record Counted(long readings, long delayed) {}

    private final Settings settings;
    private final ClusterApi api;
    private final Consumer<String> progress;
    private final Senders busy;
    private final Senders quiet;
    private final Report report = new Report();

    private Overload(Settings settings, ClusterApi api, Senders busy, Senders quiet, Consumer<String> progress) {
        this.settings = settings;
        this.api = api;
        this.busy = busy;
        this.quiet = quiet;
        this.progress = progress;
    }

    /**
     * Runs it on a cluster that the benchmark has started.
     *
     * @param senders null for the protocol's usual number
     * @param outage whether the busy stream waits for its backlog
     */
    public static Report run(
            Settings settings, @Nullable Integer senders, boolean outage, Site site, Consumer<String> progress)
            throws IOException, InterruptedException {
        LocalCluster cluster = site.localCluster()
                .orElseThrow(() ->
                        new IllegalArgumentException("overload needs a cluster that the benchmark has started itself"));
        cluster.confineTo(CORES);
        cluster.runOn(Runtime.getRuntime().availableProcessors());
        site.api().apply(MANIFEST.formatted(outage ? ", outage: {below: 0.95, lateness: 15m}" : ""), false);
        int count = senders != null
                ? senders
                : switch (settings.protocol()) {
                    case NATIVE -> 32;
                    case HTTP -> 2000;
                    case MQTT -> 12_000;
                };
        int rows = settings.protocol() == Settings.Protocol.MQTT ? HOME_ROWS : settings.batchPlugs();
        try (Senders busy = new Senders(PlugStream.NAME, count, settings.plugs(), rows, settings.seed());
                Senders quiet = new Senders("quiet", 4, QUIET_RATE, QUIET_RATE / 4, settings.seed())) {
            Overload overload = new Overload(settings, site.api(), busy, quiet, progress);
            overload.report.put("scenario", settings.scenario());
            overload.report.put("protocol", settings.protocol());
            overload.report.put("senders", count);
            overload.report.put("outage", outage);
            return overload.measure(cluster);
        }
    }

    private Report measure(LocalCluster cluster) throws IOException, InterruptedException {
        connect(busy);
        connect(quiet);
        quiet.offer(QUIET_RATE);
        stage("warm-up", Senders.FLAT_OUT, WARM_UP_SECONDS);
        busy.offer(0);
        await("the warm-up to drain", busy::answered);
        cluster.runOn(CORES);
        long firstTimed = Session.nowSecond();
        double capacity = stage("flat out", Senders.FLAT_OUT, settings.seconds());
        report.put("capacity_per_s", capacity, 0);
        report.put("saved_at_3x", stage("3 times", 3 * capacity, settings.seconds()) / capacity, 2);
        busy.offer(LIGHT_LOAD * capacity);
        report.put("caught_up_s", await("the senders to catch up", () -> busy.behindBy(1000) == 0));
        report.put("saved_at_10x", stage("10 times", 10 * capacity, settings.seconds()) / capacity, 2);
        long lastTimed = Session.nowSecond() - LATENESS_SECONDS - 1;
        busy.offer(0);
        quiet.offer(0);
        await("the last verdicts", () -> busy.answered() && quiet.answered());
        long lastEnd = Session.nowSecond() + 1;
        // The rest of the backlog will never be sent, so no second should wait for it.
        api.apply(MANIFEST.formatted(""), false);
        Counted ofBusy = count(PlugStream.NAME, firstTimed, lastTimed, lastEnd);
        Counted ofQuiet = count("quiet", firstTimed, lastTimed, lastEnd);
        report.put("refused", busy.refused());
        report.put("delayed", ofBusy.delayed);
        report.put("quiet_refused", quiet.refused());
        report.put("quiet_delayed", ofQuiet.delayed);
        report.put("quiet_ack_max_ms", quiet.slowestMs());
        report.put("wrong", Math.abs(ofBusy.readings - busy.saved()) + Math.abs(ofQuiet.readings - quiet.saved()));
        return report;
    }

    private void connect(Senders senders) throws IOException, InterruptedException {
        switch (settings.protocol()) {
            case NATIVE -> senders.overNative(api);
            case HTTP -> senders.overHttp(api);
            case MQTT -> senders.overMqtt(api);
        }
    }

    /** Returns the readings saved a second after the first third, by when a backlog has outgrown the lateness. */
    private double stage(String name, double rate, int seconds) throws IOException, InterruptedException {
        busy.offer(rate);
        pass(name, seconds / 3);
        long savedBefore = busy.saved();
        long startedNs = System.nanoTime();
        pass(name, seconds - seconds / 3);
        return (busy.saved() - savedBefore) * 1e9 / (System.nanoTime() - startedNs);
    }

    private void pass(String name, int seconds) throws IOException, InterruptedException {
        for (int second = 0; second < seconds; second++) {
            long saved = busy.saved();
            long refused = busy.refused();
            Thread.sleep(1000);
            progress.accept(name + ": saved " + (busy.saved() - saved) + ", refused " + (busy.refused() - refused)
                    + "; " + busy.behindBy(LATENESS_SECONDS * 1000L) + " senders are behind by more than the lateness");
        }
    }

    private int await(String goal, BooleanSupplier reached) throws IOException, InterruptedException {
        int seconds = 0;
        for (; !reached.getAsBoolean(); seconds++) {
            if (seconds == PATIENCE_SECONDS) {
                throw new IOException("waited " + seconds + " s for " + goal + "; the status is " + api.view());
            }
            pass("waiting for " + goal, 1);
        }
        return seconds;
    }

    private Counted count(String task, long firstTimed, long lastTimed, long lastEnd) throws InterruptedException {
        long readings = 0;
        long delayed = 0;
        try (Results results =
                Results.of(api.urls(), api.credentials(), task).from(0).open()) {
            for (long end = 0; end < lastEnd; ) {
                Results.Line line = results.next().orElseThrow();
                JsonNode result = JsonMapper.shared().readTree(line.json());
                end = line.windowEnd();
                readings += result.required("slide_readings").asLong();
                boolean timed = end >= firstTimed && end <= lastTimed;
                delayed += timed && result.requiredAt("/quality/delayed").asBoolean() ? 1 : 0;
            }
        }
        return new Counted(readings, delayed);
    }
}
