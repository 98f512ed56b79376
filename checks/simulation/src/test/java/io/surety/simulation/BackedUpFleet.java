package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.Applied;
import io.surety.api.FileSizes;
import io.surety.api.Gateway;
import io.surety.api.KeptBatches;
import io.surety.api.ResultQuery;
import io.surety.platform.sim.SimulatedMachine;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.HashRange;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Routing;
import io.surety.protocol.StreamRoute;
import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import io.surety.storage.SegmentLimits;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import tools.jackson.databind.JsonNode;

/** Homes that send to one cluster after another, and know what a restored one must and may hold. */
final class BackedUpFleet {
    static final int WINDOW_SECONDS = 8;
    static final int HOMES = 40;

    /** The task `each` shows which readings a cluster has, and `sums` needs counts, globals and rows. */
    private static final String MANIFEST =
            """
            streams:
              readings: {columns: {ts: TIMESTAMP, home: BIGINT, load: BIGINT}, time: ts, key: [home], lateness: 3s, remember: 10s%s}
            tasks:
              each:
                sql: SELECT home, SUM(load) FROM TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND) GROUP BY window_end, home
                contract: {ceiling: 4s}
                retain: RETAIN
              sums:
                sql: >
                  WITH homes AS (SELECT window_end, home, SUM(load) AS total FROM WINDOW GROUP BY window_end, home),
                  fleet AS (SELECT window_end, MEDIAN(load) AS middle FROM WINDOW GROUP BY window_end)
                  SELECT home, total - middle FROM homes JOIN fleet USING (window_end)
                contract: {ceiling: 4s}
                retain: RETAIN
            """.replace("WINDOW", "HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '8' SECOND)");

    private record Sent(long slide, long home) {
        long load() {
            return new SplittableRandom(slide * 1_000 + home).nextLong(1_000_000);
        }
    }

    final Simulation simulation;
    SimulatedCluster cluster;
    String retain = "1h";
    List<Long> homes = LongStream.range(0, HOMES).boxed().toList();
    boolean sending;

    /** The node that readings are sent to, or -1 for any. */
    int contact = -1;

    private final Set<Sent> acknowledged = new HashSet<>();
    private Set<Sent> promised = Set.of();
    private StreamRoute route;
    private long first;
    private long stoppedAt;

    BackedUpFleet(long seed, int nodes) {
        cluster = new SimulatedCluster(seed, nodes, new FileSizes(1 << 20, 100_000, new SegmentLimits(1_000, 8, 0)));
        simulation = cluster.simulation();
    }

    CompletableFuture<Applied> startApplying(String moreOfStream) {
        return cluster.gateway(0)
                .apply(
                        ManifestCompiler.compile(
                                MANIFEST.formatted(moreOfStream).replace("RETAIN", retain),
                                new Manifest(List.of(), List.of())),
                        false);
    }

    /** A tenth of the homes send in each tenth of a second. */
    void start(String moreOfStream) {
        simulation.await(startApplying(moreOfStream));
        route = simulation.await(cluster.gateway(0).route("readings"));
        first = now() + 1;
        sending = true;
        sendInTurn();
        run(12);
    }

    /** Replays a second after another as fast as it can, for as long as it is sending. */
    void startReplay(String moreOfStream) {
        simulation.await(startApplying(", clock: manual" + moreOfStream));
        first = 1_000_001;
        simulation.await(cluster.gateway(0).advanceClock("readings", (first - 1) * 1000));
        route = simulation.await(cluster.gateway(0).route("readings"));
        replayFrom(first);
    }

    void replayFrom(long slide) {
        sending = true;
        var _ = send(slide, homes)
                .thenCompose(_ -> cluster.gateway(0).advanceClock("readings", slide * 1000))
                .thenRun(() -> simulation.schedule(0, () -> {
                    if (sending) {
                        replayFrom(slide + 1);
                    }
                }));
    }

    /** Notes that a backup begins now. */
    void promise() {
        promised = Set.copyOf(acknowledged);
    }

    /** Gives up what was acknowledged since the backup began. */
    void moveTo(SimulatedCluster restored) {
        cluster = restored;
        acknowledged.retainAll(promised);
    }

    /** Stops sending, and kills every node. */
    void stop() {
        sending = false;
        stoppedAt = now();
        IntStream.range(0, cluster.size())
                .mapToObj(cluster::machine)
                .filter(SimulatedMachine::isUp)
                .forEach(SimulatedMachine::kill);
    }

    long stoppedAt() {
        return stoppedAt;
    }

    List<KeptBatches.Batch> kept() {
        KeptBatches kept = cluster.gateway(0).kept();
        long newestMs = simulation.await(kept.newestMs());
        List<KeptBatches.Batch> all = new ArrayList<>(simulation.await(kept.read(0, newestMs)));
        while (all.getLast().keptAtMs() < newestMs) {
            all.addAll(simulation.await(kept.read(all.getLast().keptAtMs(), newestMs)));
        }
        return all;
    }

    long first() {
        return first;
    }

    long now() {
        return simulation.nowMs() / 1000;
    }

    void run(int seconds) {
        simulation.runFor(seconds * 1000L);
        simulation.requireNoHalt();
    }

    List<JsonNode> results(String task, long from, long until) {
        int node = IntStream.range(0, cluster.size())
                .filter(each -> cluster.machine(each).isUp())
                .findFirst()
                .orElseThrow();
        List<JsonNode> results = Results.read(cluster, node, task, Homes.query(from, until, ResultQuery.Rows.ALL));
        assertThat(results).hasSize((int) (until - from + 1));
        return results;
    }

    /** Every acknowledged reading counts, and every result is true of the readings that do. */
    void check(long from, long until) {
        Set<Sent> counted = new HashSet<>();
        for (JsonNode result : results("each", from, until)) {
            rowsOf(result).forEach((home, load) -> {
                Sent reading = new Sent(result.get("window_end").asLong(), home);
                assertThat(load).isEqualTo(reading.load());
                counted.add(reading);
            });
        }
        List<Sent> due = acknowledged.stream()
                .filter(sent -> from <= sent.slide && sent.slide <= until)
                .toList();
        assertThat(due).isNotEmpty().allMatch(counted::contains);
        for (JsonNode result : results("sums", from + WINDOW_SECONDS, until)) {
            long end = result.get("window_end").asLong();
            List<Sent> window = counted.stream()
                    .filter(sent -> end - WINDOW_SECONDS < sent.slide && sent.slide <= end)
                    .toList();
            long[] loads = window.stream().mapToLong(Sent::load).sorted().toArray();
            Map<Long, Long> rows = window.stream()
                    .collect(Collectors.groupingBy(Sent::home, TreeMap::new, Collectors.summingLong(Sent::load)));
            rows.replaceAll((_, total) -> total - loads[(loads.length - 1) / 2]);
            assertThat(rowsOf(result)).as("window_end " + end).isEqualTo(rows);
        }
    }

    static Map<Long, Long> rowsOf(JsonNode result) {
        return result.get("rows")
                .valueStream()
                .collect(Collectors.toMap(
                        row -> row.get(0).asLong(), row -> row.get(1).asLong()));
    }

    /** From now on it sends by a route that the cluster never had. */
    void routeAsIfThereWere(int partitions) {
        route = StreamRoute.even(
                route.id(),
                route.schema(),
                Collections.nCopies(partitions, route.nodes().getFirst()),
                route.nodes());
    }

    List<Long> homesOf(int partition, int count) {
        HashRange keys = route.partitions().get(partition).keys();
        return LongStream.range(0, 1_000)
                .filter(home -> keys.contains(Routing.hashOf(home)))
                .limit(count)
                .boxed()
                .toList();
    }

    /** It sends once, whatever comes of that. */
    CompletableFuture<Void> send(long slide, List<Long> senders) {
        ReadingBatch batch = new ReadingBatch(route.schema(), senders.size());
        for (long home : senders) {
            int row = batch.addRow();
            batch.longs(0)[row] = slide * 1000 - 1000;
            batch.longs(1)[row] = home;
            batch.longs(2)[row] = new Sent(slide, home).load();
        }
        Gateway node = cluster.gateway(contact < 0 ? simulation.random().nextInt(cluster.size()) : contact);
        return CompletableFuture.allOf(route.split(batch).stream()
                .map(part -> node.ingest(
                                route.id(), part.partition(), part.readings().encode())
                        .thenAccept(verdicts -> IntStream.range(0, verdicts.rows())
                                .filter(row -> !verdicts.of(row).refused())
                                .forEach(row -> acknowledged.add(
                                        new Sent(slide, part.readings().longs(1)[row])))))
                .toArray(CompletableFuture<?>[]::new));
    }

    private void sendInTurn() {
        long tenth = simulation.nowMs() / 100 % 10;
        if (sending) {
            var _ = send(
                    now() + 1, homes.stream().filter(home -> home % 10 == tenth).toList());
        }
        simulation.schedule(150 - simulation.nowMs() % 100, this::sendInTurn);
    }
}
