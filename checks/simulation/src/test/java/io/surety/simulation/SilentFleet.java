package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ClusterStatus;
import io.surety.api.FileSizes;
import io.surety.api.ResultQuery;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.query.manifest.Manifest;
import io.surety.reference.Reading;
import io.surety.reference.StreamModel;
import io.surety.sql.ManifestCompiler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.IntSupplier;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Homes that report every second to a stream with {@code keys: silent}, unless they are told to fall silent. It keeps what was saved. */
final class SilentFleet {
    static final int HOMES = 60;
    static final int PLUGS = 2;
    static final int FLEET_SECONDS = 600;

    private static final String MANIFEST = """
            streams:
              readings:
                columns: {ts: TIMESTAMP, home: BIGINT, plug: BIGINT, load: BIGINT}
                time: ts
                key: [home, plug]
                lateness: 3s
                outage: {below: 0.95, lateness: $holds, keys: $keys}
                max_rate: 200
                partitions: $partitions
            tasks:
              outliers:
                sql: |
                  WITH plugs AS (SELECT window_end, home, plug, MEDIAN(load) AS m FROM $rows GROUP BY window_end, home, plug),
                  fleet AS (SELECT window_end, MEDIAN(load) AS fleet_median FROM $fleet GROUP BY window_end)
                  SELECT home, COUNT(*) FILTER (WHERE m > fleet_median) AS above, COUNT(*) AS plugs
                  FROM plugs JOIN fleet USING (window_end) GROUP BY window_end, home
                contract: {ceiling: 4s, fallback: {rank_error: 0.45, min_coverage: 0.6}}
              plugs:
                sql: SELECT home, plug, SUM(load) AS total, MAX(load) AS top, MEDIAN(load) AS m FROM $rows GROUP BY window_end, home, plug
                contract: {ceiling: 4s, fallback: {min_coverage: 0.6}}
              exact:
                sql: SELECT home, plug, SUM(load) AS total, MAX(load) AS top, MEDIAN(load) AS m FROM $rows GROUP BY window_end, home, plug
                contract: {ceiling: 4s}
            """;

    final SimulatedCluster cluster;
    final Simulation simulation;
    final StreamModel truth = new StreamModel(3_000);
    final List<Reading> refused = new ArrayList<>();
    final Set<Long> everSilent = new HashSet<>();
    String keys = "silent";
    int firstPartitions = 3;
    int rowSeconds = 100;
    int slideSeconds = 1;
    int holdSeconds = 900;
    LongPredicate silent = _ -> false;

    /** Where in its second each reading lies. */
    IntSupplier offsetMs = () -> 0;

    /** How long after a second's start its readings are sent. */
    int sendsAtMs = 500;

    /** Null for each node in turn. */
    @Nullable
    Integer sendsTo;

    private final Random random;
    private final List<Reading> backlog = new ArrayList<>();
    private StreamRoute route;
    private long second;
    private int sends;

    SilentFleet(long seed) {
        this(seed, 3);
    }

    SilentFleet(long seed, int nodes) {
        cluster = new SimulatedCluster(seed, nodes, new FileSizes(100_000, 20_000, FileSizes.DEFAULT.feeds()));
        simulation = cluster.simulation();
        random = new Random(seed);
    }

    /** Runs for half a minute, and ends a few seconds before a slide at which the feeds have every row. */
    void start() {
        simulation.runFor(Math.floorMod(260_500 - simulation.nowMs(), 300_000));
        apply(firstPartitions, "");
        route = simulation.await(cluster.gateway(0).route("readings"));
        run(30);
    }

    void apply(int partitions, String moreTasks) {
        String text = (MANIFEST + moreTasks)
                .replace("$hold", String.valueOf(holdSeconds))
                .replace("$partitions", String.valueOf(partitions))
                .replace("$keys", keys)
                .replace("$rows", hop(rowSeconds))
                .replace("$fleet", hop(FLEET_SECONDS));
        simulation.await(cluster.gateway(0)
                .apply(ManifestCompiler.compile(text, new Manifest(List.of(), List.of())), false));
    }

    void run(int seconds) {
        for (int step = 0; step < seconds; step++) {
            second = second == 0 ? simulation.nowMs() / 1000 : second + 1;
            List<Reading> live = new ArrayList<>();
            for (int key = 0; key < HOMES * PLUGS; key++) {
                (silent.test(key / PLUGS) ? backlog : live)
                        .add(Reading.of(
                                key / PLUGS, key % PLUGS, second * 1000 + offsetMs.getAsInt(), random.nextInt(1_000)));
            }
            LongStream.range(0, HOMES).filter(silent).forEach(everSilent::add);
            send(live);
            simulation.runFor(Math.max(0, (second + 1) * 1000 + sendsAtMs - simulation.nowMs()));
        }
    }

    /** The slide that the next readings are in. */
    long nextSlide() {
        return second + 2;
    }

    /** Sends some homes' backlog, in no order. */
    void drain(LongPredicate homes) {
        List<Reading> sent = new ArrayList<>(backlog);
        sent.removeIf(reading -> !homes.test((Long) reading.key().getFirst()));
        backlog.removeAll(new HashSet<>(sent));
        Collections.shuffle(sent, random);
        send(sent);
    }

    /** Goes on until each has a verdict. */
    void send(List<Reading> readings) {
        ReadingBatch batch = new ReadingBatch(route.schema(), readings.size());
        for (Reading reading : readings) {
            int row = batch.addRow();
            batch.longs(0)[row] = reading.timeMs();
            batch.longs(1)[row] = (Long) reading.key().get(0);
            batch.longs(2)[row] = (Long) reading.key().get(1);
            batch.longs(3)[row] = reading.value();
        }
        route.split(batch).forEach(part -> send(part, readings));
    }

    ClusterStatus.@Nullable Held held() {
        return cluster.status(0).streams().stream()
                .filter(stream -> stream.name().equals("readings"))
                .findFirst()
                .orElseThrow()
                .held();
    }

    int controller() {
        return cluster.indexOf(Objects.requireNonNull(cluster.status(0).controller()));
    }

    /** Up to the last that is past its ceiling. Every node must give the same. */
    List<JsonNode> results(String task, ResultQuery.Rows rows) {
        ResultQuery query = new ResultQuery(0L, second - 4, rows, Long.MAX_VALUE, 1, List.of(), false);
        List<JsonNode> results = Results.read(cluster, 0, task, query);
        for (int node = 1; node < cluster.size(); node++) {
            assertThat(Results.read(cluster, node, task, query)).isEqualTo(results);
        }
        return results;
    }

    private void send(ReadingBatch.Part part, List<Reading> readings) {
        int node = sendsTo == null ? sends++ % cluster.size() : sendsTo;
        CompletableFuture<Verdicts> reply = cluster.gateway(node)
                .ingest(route.id(), part.partition(), part.readings().encode());
        simulation.schedule(700, () -> {
            if (reply.state() != Future.State.SUCCESS) {
                send(part, readings);
                return;
            }
            for (int row = 0; row < part.sourceRows().length; row++) {
                Verdict verdict = reply.join().of(row);
                Reading reading = readings.get(part.sourceRows()[row]);
                if (verdict == Verdict.SAVED || verdict == Verdict.DUPLICATE) {
                    truth.save(reading);
                } else {
                    refused.add(reading);
                }
            }
        });
    }

    private String hop(int seconds) {
        return "HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '%d' SECOND, INTERVAL '%d' SECOND)"
                .formatted(slideSeconds, seconds);
    }
}
