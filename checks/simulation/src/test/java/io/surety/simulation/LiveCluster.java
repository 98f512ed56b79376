package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ClusterStatus;
import io.surety.api.FileSizes;
import io.surety.api.NodeSettings;
import io.surety.api.Redundancy;
import io.surety.api.ResultQuery;
import io.surety.api.Subscription;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.Verdicts;
import io.surety.query.manifest.Manifest;
import io.surety.reference.Reading;
import io.surety.reference.StreamModel;
import io.surety.reference.Window;
import io.surety.sql.ManifestCompiler;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** A cluster under steady live traffic, whose results are held against the truth that their labels claim. */
final class LiveCluster {
    private static final int WINDOW_SECONDS = 30;
    private static final int HOMES = 60;
    private static final String STREAM = """
            streams:
              readings:
                columns: {ts: TIMESTAMP, home: BIGINT, plug: BIGINT, load: BIGINT}
                time: ts
                key: [home, plug]
                lateness: 3s
                %s
            tasks:
            """;
    private static final String OUTLIERS =
            ("WITH plugs AS (SELECT window_end, home, plug, MEDIAN(load) AS m FROM HOP GROUP BY window_end, home, plug), "
                            + "fleet AS (SELECT window_end, MEDIAN(load) AS fleet FROM HOP GROUP BY window_end) "
                            + "SELECT home, COUNT(*) FILTER (WHERE m > fleet) AS above, COUNT(*) AS plugs FROM plugs JOIN fleet USING (window_end) GROUP BY window_end, home")
                    .replace("HOP", "HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '30' SECOND)");

    final SimulatedCluster cluster;
    final Simulation simulation;
    /** The node that clients talk to. */
    int contact;

    /** How much all loads grow each second. */
    long risePerSecond;

    /** One more line of the stream's definition. */
    String streamField = "";

    /** While this is set, readings gather. They are then sent newest first. */
    boolean silent;

    /** A partition whose homes send nothing at all, or -1. */
    int deadPartition = -1;

    int plugsPerHome = 2;

    private final Deque<Runnable> backlog = new ArrayDeque<>();
    private final List<Reading> saved = new ArrayList<>();
    private final StreamModel model = new StreamModel(3_000);
    private final Set<ClusterStatus.Decision> decisions = new LinkedHashSet<>();
    private List<ClusterStatus.StreamStatus> streams = List.of();
    private long from;
    private int refused;
    private long leastLoad;

    LiveCluster(long seed, int nodes) {
        this(seed, nodes, NodeSettings.FAN_IN);
    }

    LiveCluster(long seed, int nodes, int fanIn) {
        this(new SimulatedCluster(seed, nodes, FileSizes.DEFAULT, NodeSettings.FAN_OUT, fanIn));
    }

    LiveCluster(long seed, int nodes, Redundancy redundancy) {
        this(new SimulatedCluster(seed, nodes, redundancy));
    }

    LiveCluster(SimulatedCluster cluster) {
        this.cluster = cluster;
        simulation = cluster.simulation();
    }

    /** Each task is given as its name and the rest of its contract. */
    static Manifest manifest(String streamField, String... tasks) {
        StringBuilder manifest = new StringBuilder(STREAM.formatted(streamField));
        for (String task : tasks) {
            String[] words = task.split(" ", 2);
            manifest.append("  %s:\n    sql: %s\n    contract: {quality: exact, ceiling: 4s, %s}\n"
                    .formatted(words[0], OUTLIERS, words[1]));
        }
        return ManifestCompiler.compile(manifest.toString(), new Manifest(List.of(), List.of()));
    }

    void apply(String... tasks) {
        simulation.await(cluster.gateway(contact).apply(manifest(streamField, tasks), false));
    }

    void start(String... tasks) {
        begin(tasks);
        run(15);
    }

    /** Returns as the first readings are sent. */
    void begin(String... tasks) {
        apply(tasks);
        StreamRoute route = simulation.await(cluster.gateway(contact).route("readings"));
        simulation.runFor(1_200 - simulation.nowMs() % 1000);
        sendEverySecond(route);
        from = simulation.nowMs() / 1000 + 2;
    }

    ClusterStatus status() {
        ClusterStatus status = cluster.status(contact);
        decisions.addAll(status.decisions());
        streams = status.streams();
        return status;
    }

    /** Every action so far that starts with some words. */
    List<String> actions(String start) {
        return decisions.stream()
                .map(ClusterStatus.Decision::action)
                .filter(action -> action.startsWith(start))
                .toList();
    }

    long firstAtMs(String action) {
        return decisions.stream()
                .filter(decision -> decision.action().equals(action))
                .findFirst()
                .orElseThrow()
                .atMs();
    }

    /** The result that {@link #checkedLabels} begins with. */
    long firstChecked() {
        return from;
    }

    List<List<String>> placements() {
        ClusterStatus.StreamStatus stream = status().streams().getFirst();
        return Stream.concat(
                        stream.partitions().stream().map(ClusterStatus.PartitionStatus::replicas),
                        stream.valueRanges().stream().map(ClusterStatus.RangeStatus::replicas))
                .toList();
    }

    List<ClusterStatus.PartitionStatus> partitions() {
        return status().streams().getFirst().partitions();
    }

    void runUntilItCanLose(int nodes, int seconds) {
        runUntil("it could lose " + nodes, seconds, () -> status().canLose() == nodes);
    }

    String stateOf(int node) {
        return status().nodes().stream()
                .filter(known -> known.id().equals(cluster.id(node)))
                .findFirst()
                .orElseThrow()
                .state();
    }

    void run(int seconds) {
        for (int second = 0; second < seconds; second++) {
            simulation.runFor(1_000);
            simulation.requireNoHalt();
            status();
        }
    }

    void runUntil(String goal, int seconds, BooleanSupplier reached) {
        for (int second = 0; !reached.getAsBoolean(); second++) {
            assertThat(second)
                    .as(() -> "seed " + simulation.seed() + ": seconds until " + goal + ", after " + decisions
                            + " with " + status())
                    .isLessThan(seconds);
            run(1);
        }
    }

    /** Keeps some node but the contact paused, 2 s at a time, and returns how long after its close each result arrived. */
    List<Long> delaysMsUnderPauses(String task, int pauses) {
        return delaysMs(task, () -> {
            for (int pause = 0; pause < pauses; pause++) {
                cluster.machine((contact + 1 + simulation.random().nextInt(cluster.size() - 1)) % cluster.size())
                        .pause(2_000);
                simulation.runFor(2_000 + simulation.random().nextInt(100));
                simulation.requireNoHalt();
            }
        });
    }

    /** How long after its close each result arrived, while something went on. */
    List<Long> delaysMs(String task, Runnable meanwhile) {
        List<Long> delaysMs = new ArrayList<>();
        long first = simulation.nowMs() / 1000 - 2;
        Subscription subscription = simulation.await(cluster.gateway(contact)
                .subscribe(
                        task,
                        new ResultQuery(first, null, ResultQuery.Rows.CHANGES, Long.MAX_VALUE, 1, List.of(), false)));
        follow(subscription, () -> delaysMs.add(simulation.nowMs() - (first + delaysMs.size() + 3) * 1000));
        meanwhile.run();
        run(2);
        subscription.close();
        return delaysMs;
    }

    private void follow(Subscription subscription, Runnable onLine) {
        var _ = subscription.next().thenAccept(lines -> {
            new String(lines, StandardCharsets.UTF_8).lines().forEach(_ -> onLine.run());
            simulation.schedule(0, () -> follow(subscription, onLine));
        });
    }

    /** Leaves the results of the slides that have closed so far unchecked. */
    void forgetClosedSlides() {
        from = simulation.nowMs() / 1000 - 2;
    }

    void runPastTheOverload() {
        runUntil("the overload ends", 120, () -> !actions("ended the overload").isEmpty());
        run(10);
    }

    int refused() {
        return refused;
    }

    /** Checks all of a task's results but the newest few, and returns each one's label. */
    List<String> checkedLabels(String task) {
        return results(task, from, simulation.nowMs() / 1000 - 5).stream()
                .map(this::checkedLabel)
                .toList();
    }

    List<JsonNode> results(String task, long first, long last) {
        List<JsonNode> results = Results.read(
                cluster,
                contact,
                task,
                new ResultQuery(first, last, ResultQuery.Rows.ALL, Long.MAX_VALUE, 1, List.of(), false));
        assertThat(results).hasSize((int) (last - first + 1));
        return results;
    }

    private String checkedLabel(JsonNode result) {
        Window window = model.window(result.get("window_end").asLong(), WINDOW_SECONDS);
        JsonNode quality = result.get("quality");
        long fleet = result.at("/globals/fleet").asLong();
        assertThat(result.at("/globals/fleet").isNull()).isEqualTo(window.count() == 0);
        assertThat(window.count() == 0 ? 0 : window.rankError(0.5, fleet))
                .as("seed %d: %s", simulation.seed(), result)
                .isLessThanOrEqualTo(quality.get("rank_error").asDouble());
        Map<Object, Window.OutlierRow> rows = new HashMap<>();
        result.get("rows")
                .forEach(row -> rows.put(
                        row.get(0).asLong(),
                        new Window.OutlierRow(row.get(1).asLong(), row.get(2).asLong())));
        assertThat(window.outliers(fleet)).containsAllEntriesOf(rows);
        if (quality.get("complete").asBoolean()) {
            assertThat(rows).isEqualTo(window.outliers(fleet));
        }
        // Where readings were refused, a home may have no row at all.
        if (refused == 0) {
            Results.checkCoverage(result, HOMES, streams.getFirst());
        }

        return quality.get("level").asString()
                + (quality.get("degraded").asBoolean() ? " degraded" : "")
                + (quality.get("delayed").asBoolean() ? " delayed" : "")
                + (quality.path("cause").asString("").startsWith("overload") ? " by overload" : "")
                + (quality.path("cause").asString("").startsWith("outage") ? " by outage" : "");
    }

    private void sendEverySecond(StreamRoute route) {
        leastLoad += risePerSecond;
        Map<Integer, List<Reading>> byPartition = new TreeMap<>();
        for (long home = 0; home < HOMES; home++) {
            for (long plug = 0; plug < plugsPerHome; plug++) {
                Reading reading = Reading.of(
                        home,
                        plug,
                        simulation.nowMs(),
                        leastLoad + simulation.random().nextLong(1_000_000));
                byPartition
                        .computeIfAbsent(
                                route.split(batchOf(route, List.of(reading)))
                                        .getFirst()
                                        .partition(),
                                _ -> new ArrayList<>())
                        .add(reading);
            }
        }
        byPartition.remove(deadPartition);
        backlog.add(() -> byPartition.forEach((partition, readings) -> send(route, partition, readings)));
        while (!silent && !backlog.isEmpty()) {
            backlog.removeLast().run();
        }
        simulation.schedule(1_000, () -> sendEverySecond(route));
    }

    /** Sends again some of the readings that a stream of one partition has saved, of any age. */
    CompletableFuture<Verdicts> resendSome(StreamRoute route) {
        List<Reading> some = simulation
                .random()
                .ints(20, 0, saved.size())
                .mapToObj(saved::get)
                .toList();
        return cluster.gateway(contact)
                .ingest(route.id(), 0, batchOf(route, some).encode());
    }

    private static ReadingBatch batchOf(StreamRoute route, List<Reading> readings) {
        ReadingBatch batch = new ReadingBatch(route.schema(), readings.size());
        for (Reading reading : readings) {
            int row = batch.addRow();
            long[] cells = {
                reading.timeMs(),
                (Long) reading.key().get(0),
                (Long) reading.key().get(1),
                reading.value()
            };
            IntStream.range(0, cells.length).forEach(column -> batch.longs(column)[row] = cells[column]);
        }
        return batch;
    }

    private void send(StreamRoute route, int partition, List<Reading> readings) {
        var _ = cluster.gateway(contact)
                .ingest(route.id(), partition, batchOf(route, readings).encode())
                .whenComplete((verdicts, failure) -> simulation.schedule(50, () -> {
                    if (failure != null) {
                        send(route, partition, readings);
                        return;
                    }
                    for (int row = 0; row < readings.size(); row++) {
                        if (verdicts.of(row).refused()) {
                            refused++;
                        } else {
                            model.save(readings.get(row));
                            saved.add(readings.get(row));
                        }
                    }
                }));
    }
}
