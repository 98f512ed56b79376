package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.cluster.api.FileSizes;
import io.surety.cluster.api.ResultQuery;
import io.surety.platform.sim.SimulatedDisk;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import io.surety.storage.SegmentLimits;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** Nodes go back to backups that do not fit together, and must still give the results of the readings that they hold. */
class RestoreTest {
    private static final long START = 1_800_000_000;
    private static final int HOMES = 20;
    private static final int WINDOW_SECONDS = 10;
    private static final String MANIFEST =
            """
            streams:
              readings:
                columns: {ts: TIMESTAMP, home: BIGINT, load: BIGINT}
                time: ts
                key: [home]
                lateness: 1s
                clock: manual
            tasks:
              total:
                sql: SELECT SUM(load) AS s FROM WINDOWS GROUP BY window_end
                contract: {ceiling: 30s}
              homes:
                sql: SELECT SUM(load) AS s, home FROM WINDOWS GROUP BY window_end, home
                contract: {ceiling: 30s}
            """.replace("WINDOWS", "HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '10' SECOND)");

    private SimulatedCluster cluster;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void feedsThatWereCopiedAfterTheLogsAreNotBelieved(long seed) {
        start(seed, 3);
        send(0, 5, 1);
        List<SimulatedDisk.Copy> early = backUp();
        // Long enough for checkpoints to be taken.
        cluster.simulation().runFor(20_000);
        send(5, 15, 1_000);
        List<SimulatedDisk.Copy> late = backUp();
        restartAll(node -> cluster.machine(node).disk().restore(early.get(node).with("feeds/", late.get(node))));
        cluster.awaitServing();

        send(5, 8, 1);
        // The checkpoints would now be behind, and so be used.
        restartAll(_ -> {});
        cluster.awaitServing();
        send(8, 20, 1);
        assertEveryNodeCountsLoadsOfOne(20);
    }

    @Test
    void norAreTheyWhereASnapshotSkipsThem() {
        start(new SimulatedCluster(1, 3, new FileSizes(4 << 10, 1 << 10, SegmentLimits.DEFAULT)));
        send(0, 5, 1);
        List<SimulatedDisk.Copy> early = backUp();
        send(5, 15, 1_000);
        SimulatedDisk.Copy late = backUp().getFirst();
        restartAll(node -> cluster.machine(node).disk().restore(early.get(node)));
        cluster.awaitServing();
        // As if this node had lagged from its start, until the others had cut their logs.
        cluster.machine(0).kill();
        SimulatedDisk.Copy lagging = backUp().getFirst();
        cluster.simulation().runFor(2_000);
        send(5, 15, 1);
        cluster.simulation().runFor(20_000);
        restore(0, lagging.with("feeds/blocks", late).with("feeds/globals", late));

        send(15, 20, 1);
        assertEveryNodeCountsLoadsOfOne(20);
    }

    @Test
    @ExpectedToFail("going back uses Raft's terms again, so the entries of two histories pass for equal")
    void aBackupOfAHistoryThatWasGivenUpIsRefilled() {
        start(1, 3);
        restore(0, giveUpAHistory().getFirst());

        send(17, 20, 1);
        assertEveryNodeCountsLoadsOfOne(20);
    }

    /** As when the machines come back from a power cut with their volumes not mounted. */
    @Test
    void intactDisksAreKeptAfterTheirNodesHaveOnceBootedWithoutThem() {
        start(1, 6);
        send(0, 5, 1);
        cluster.simulation().runFor(5_000);
        List<SimulatedDisk.Copy> intact = backUp();
        restartAll(node -> {
            if (node >= 3) {
                cluster.machine(node).disk().wipe();
            }
        });
        cluster.simulation().runFor(30_000);
        IntStream.range(3, 6).forEach(node -> cluster.machine(node).kill());
        cluster.simulation().runFor(2_000);
        for (int node = 3; node < 6; node++) {
            cluster.machine(node).disk().restore(intact.get(node));
            cluster.restart(node);
        }
        cluster.awaitServing();

        send(5, 12, 1);
        assertEveryNodeCountsLoadsOfOne(12);
    }

    /** Takes all nodes back to an earlier backup, runs to second 17, and returns the later backup. */
    private List<SimulatedDisk.Copy> giveUpAHistory() {
        send(0, 5, 1);
        List<SimulatedDisk.Copy> kept = backUp();
        send(5, 15, 1_000);
        List<SimulatedDisk.Copy> givenUp = backUp();
        restartAll(node -> cluster.machine(node).disk().restore(kept.get(node)));
        cluster.awaitServing();
        send(5, 17, 1);
        return givenUp;
    }

    private void restore(int node, SimulatedDisk.Copy copy) {
        if (cluster.machine(node).isUp()) {
            cluster.machine(node).kill();
        }
        cluster.machine(node).disk().restore(copy);
        cluster.restart(node);
        cluster.awaitServing();
    }

    @Test
    @ExpectedToFail("nodes wait for ever to copy counts and rows that are on no disk")
    void tasksGoOnWhereCopiesOfDifferentAgesLeaveAHole() {
        start(1, 5);
        send(0, 5, 1);
        List<SimulatedDisk.Copy> early = backUp();
        send(5, 10, 1);
        SimulatedDisk.Copy late = backUp().getFirst();
        restartAll(node -> cluster.machine(node).disk().restore(node == 0 ? late : early.get(node)));
        cluster.awaitServing();

        send(10, 25, 1);
        List<Long> totals = sums(0, "total", 25);
        assertThat(totals.getLast()).isEqualTo(HOMES * WINDOW_SECONDS);
        assertEveryNodeGives(totals);
    }

    @Test
    @ExpectedToFail("nodes wait for ever to copy slides that are on no disk")
    void nodesServeAgainWhereNoCopyCaughtWhatASnapshotNames() {
        start(new SimulatedCluster(1, 3, new FileSizes(4 << 10, 1 << 10, SegmentLimits.DEFAULT)));
        send(0, 5, 1);
        List<SimulatedDisk.Copy> early = backUp();
        send(5, 15, 1);
        cluster.simulation().runFor(20_000);
        List<SimulatedDisk.Copy> late = backUp();
        restartAll(node -> cluster.machine(node).disk().restore(late.get(node).with("feeds/", early.get(node))));
        cluster.simulation().runFor(30_000);

        assertThat(cluster.status(0).reasons()).isEmpty();
    }

    private void start(long seed, int nodes) {
        start(new SimulatedCluster(seed, nodes));
    }

    private void start(SimulatedCluster formed) {
        cluster = formed;
        Manifest manifest = ManifestCompiler.compile(MANIFEST, new Manifest(List.of(), List.of()));
        cluster.simulation().await(cluster.gateway(0).apply(manifest, false));
        closeThrough(0);
        cluster.simulation().runFor(3_000);
    }

    /** Gives every home a load in each of the seconds (after, through], and closes them. */
    private void send(int after, int through, long load) {
        StreamRoute route = cluster.simulation().await(cluster.gateway(1).route("readings"));
        for (int second = after + 1; second <= through; second++) {
            for (int home = 0; home < HOMES; home++) {
                ReadingBatch batch = new ReadingBatch(route.schema(), 1);
                int row = batch.addRow();
                batch.longs(0)[row] = (START + second) * 1000 - 500;
                batch.longs(1)[row] = home;
                batch.longs(2)[row] = load;
                int partition = route.split(batch).getFirst().partition();
                var verdicts =
                        cluster.simulation().await(cluster.gateway(1).ingest(route.id(), partition, batch.encode()));
                assertThat(verdicts.of(0).refused()).isFalse();
            }
            closeThrough(second);
        }
        // Time for the marks to follow.
        cluster.simulation().runFor(5_000);
        cluster.simulation().requireNoHalt();
    }

    private void closeThrough(int second) {
        cluster.simulation().await(cluster.gateway(1).advanceClock("readings", (START + second + 1) * 1000));
    }

    private List<SimulatedDisk.Copy> backUp() {
        return IntStream.range(0, cluster.size())
                .mapToObj(node -> cluster.machine(node).disk().copy())
                .toList();
    }

    private void restartAll(IntConsumer meanwhile) {
        IntStream.range(0, cluster.size()).forEach(node -> cluster.machine(node).kill());
        IntStream.range(0, cluster.size()).forEach(meanwhile);
        IntStream.range(0, cluster.size()).forEach(cluster::restart);
    }

    private void assertEveryNodeCountsLoadsOfOne(int through) {
        assertEveryNodeGives(LongStream.rangeClosed(1, through)
                .mapToObj(second -> HOMES * Math.min(second, WINDOW_SECONDS))
                .toList());
    }

    private void assertEveryNodeGives(List<Long> totals) {
        for (int node = 0; node < cluster.size(); node++) {
            for (String task : List.of("total", "homes")) {
                assertThat(sums(node, task, totals.size()))
                        .as("%s at %s", task, cluster.id(node))
                        .isEqualTo(totals);
            }
        }
    }

    private List<Long> sums(int node, String task, int through) {
        ResultQuery query =
                new ResultQuery(START + 1, START + through, ResultQuery.Rows.ALL, Long.MAX_VALUE, 1, List.of(), false);
        return Results.read(cluster, node, task, query).stream()
                .map(RestoreTest::sumOfRows)
                .toList();
    }

    private static long sumOfRows(JsonNode result) {
        return result.get("rows")
                .valueStream()
                .mapToLong(row -> row.get(0).asLong())
                .sum();
    }
}
