package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.cluster.api.FileSizes;
import io.surety.cluster.api.ResultQuery;
import io.surety.platform.sim.SimulatedDisk;
import io.surety.platform.sim.SimulatedNetwork;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import io.surety.storage.SegmentLimits;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norAreTheyWhereASnapshotSkipsThem(boolean comparisonIsLost) {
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
        if (comparisonIsLost) {
            isolateAtTheFirstReadOfBlocks(0);
        }
        restore(0, lagging.with("feeds/blocks", late).with("feeds/globals", late));

        send(15, 20, 1);
        assertEveryNodeCountsLoadsOfOne(20);
    }

    @ParameterizedTest
    @CsvSource({"3, 0", "5, 0", "5, 4"})
    void aBackupOfAHistoryThatWasGivenUpIsRefilled(int nodes, int node) {
        start(1, nodes);
        restore(node, giveUpAHistory().get(node));

        send(17, 20, 1);
        assertEveryNodeCountsLoadsOfOne(20);
    }

    @Test
    void twoSuchBackupsDoNotOutvoteTheThirdNode() {
        start(1, 3);
        List<SimulatedDisk.Copy> givenUp = giveUpAHistory();
        restartAll(node -> {
            if (node > 0) {
                cluster.machine(node).disk().restore(givenUp.get(node));
            }
        });

        assertWaitsUntilEmptied(1, 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 4})
    void itIsRefusedWhileTheOthersWaitForIt(int node) {
        start(1, 5);
        SimulatedDisk.Copy givenUp = giveUpAHistory().get(node);
        restartAll(each -> {
            if (each == node) {
                cluster.machine(node).disk().restore(givenUp);
            }
        });

        assertWaitsUntilEmptied(node);
    }

    @Test
    void whatWasSetAsideCanBeGoneBackTo() {
        start(1, 3);
        List<SimulatedDisk.Copy> givenUp = giveUpAHistory();
        IntStream.range(0, 3).forEach(node -> restore(node, givenUp.get(node)));

        restartAll(node -> {
            SimulatedDisk disk = cluster.machine(node).disk();
            String identity = disk.paths().stream()
                    .filter(path -> path.startsWith("set-aside/") && path.endsWith("/identity"))
                    .findFirst()
                    .orElseThrow();
            disk.restore(disk.copy().only(identity.replace("identity", "")));
        });
        cluster.awaitServing();

        assertThat(sums(0, "total", 15).getLast()).isEqualTo(1_000L * HOMES * WINDOW_SECONDS);
    }

    @Test
    void anOldCopyOfTheSameHistoryIsNotSetAside() {
        start(1, 3);
        send(0, 5, 1);
        SimulatedDisk.Copy old = backUp().getFirst();
        restartAll(_ -> {});
        cluster.awaitServing();
        send(5, 8, 1);
        restore(0, old);

        assertThat(cluster.machine(0).disk().paths()).noneMatch(path -> path.startsWith("set-aside"));
        assertEveryNodeCountsLoadsOfOne(8);
    }

    /** In the history that was given up, it had replaced a control node, which had been removed. */
    @Test
    void aNodeThatJoinedAfterTheBackupComesBackEmpty() {
        start(1, 3);
        send(0, 5, 1);
        List<SimulatedDisk.Copy> kept = backUp();
        cluster.machine(2).kill();
        int added = cluster.addNode();
        send(5, 15, 1_000);
        cluster.simulation().await(cluster.gateway(0).removeNode(cluster.id(2)));
        cluster.simulation().runFor(60_000);
        List.of(0, 1, added).forEach(node -> cluster.machine(node).kill());
        IntStream.range(0, 3).forEach(node -> cluster.machine(node).disk().restore(kept.get(node)));
        IntStream.range(0, 3).forEach(cluster::restart);
        cluster.awaitServing();
        send(5, 17, 1);

        cluster.restart(added);
        cluster.awaitServing();

        send(17, 20, 1);
        assertEveryNodeCountsLoadsOfOne(20);
        assertThat(cluster.status(added).nodes())
                .hasSize(4)
                .allMatch(node -> node.state().equals("up"));
    }

    /** The operator may go forward to the later backup after all, one node at a time. */
    @Test
    void itIsTakenOnceAllNodesHaveIt() {
        start(1, 3);
        List<SimulatedDisk.Copy> givenUp = giveUpAHistory();
        restartAll(node -> {
            if (node == 0) {
                cluster.machine(node).disk().restore(givenUp.get(node));
            }
        });
        cluster.simulation().runFor(5_000);
        List.of(1, 2).forEach(node -> cluster.machine(node).kill());
        List.of(1, 2).forEach(node -> cluster.machine(node).disk().restore(givenUp.get(node)));
        List.of(1, 2).forEach(cluster::restart);
        cluster.awaitServing();

        assertThat(sums(0, "total", 15).getLast()).isEqualTo(1_000L * HOMES * WINDOW_SECONDS);
    }

    /** It holds no partition, so nothing waits for it, and the safe mark passes the backup while it is down. */
    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5})
    void aRangeOwnerThatWasCopiedLaterAndStartsLateDropsItsLaterCounts(int owner) {
        start(new SimulatedCluster(1, 6), MANIFEST.replace("clock: manual", "clock: manual\n    partitions: 1"));
        assertThat(cluster.status(0)
                        .streams()
                        .getFirst()
                        .partitions()
                        .getFirst()
                        .replicas())
                .doesNotContain(cluster.id(owner));
        send(0, 5, 1);
        List<SimulatedDisk.Copy> early = backUp();
        send(5, 15, 1_000);
        SimulatedDisk.Copy late = backUp().get(owner);
        restartAll(node -> cluster.machine(node).disk().restore(early.get(node)));
        cluster.machine(owner).kill();
        cluster.awaitServing();
        send(5, 15, 1);
        restore(owner, late);

        send(15, 20, 1);
        assertEveryNodeCountsLoadsOfOne(20);
    }

    private void isolateAtTheFirstReadOfBlocks(int node) {
        SimulatedNetwork network = cluster.simulation().network();
        network.eavesdrop((_, message) -> {
            if (new String(message, StandardCharsets.ISO_8859_1).contains("feed.read\0")) {
                network.eavesdrop((_, _) -> {});
                network.isolate(cluster.machine(node).address());
                cluster.simulation().schedule(3_000, network::healAll);
            }
        });
    }

    private void assertWaitsUntilEmptied(int... nodes) {
        cluster.simulation().runFor(20_000);
        for (int node : nodes) {
            assertThat(cluster.status(node).reasons()).anyMatch(reason -> reason.contains("has gone back to"));
        }
        for (int node : nodes) {
            cluster.machine(node).kill();
            cluster.machine(node).disk().wipe();
            cluster.restart(node);
        }
        cluster.awaitServing();
        send(17, 20, 1);
        assertEveryNodeCountsLoadsOfOne(20);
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

    /** As when machines come back from a power cut with their volumes not mounted. With 0 slides, no mark has moved. */
    @ParameterizedTest
    @CsvSource({"3, 5", "3, 0", "0, 5"})
    void intactDisksAreKeptAfterTheirNodesHaveOnceBootedWithoutThem(int firstEmpty, int closed) {
        start(1, 6);
        send(0, closed, 1);
        save(closed + 1, 1);
        cluster.simulation().runFor(5_000);
        List<SimulatedDisk.Copy> intact = backUp();
        List<Integer> empty = List.of(firstEmpty, firstEmpty + 1, firstEmpty + 2);
        restartAll(node -> {
            if (empty.contains(node)) {
                cluster.machine(node).disk().wipe();
            }
        });
        cluster.simulation().runFor(30_000);
        for (int node : empty) {
            assertThat(cluster.status(node).reasons()).anyMatch(reason -> reason.contains("its log, which none of"));
        }
        empty.forEach(node -> cluster.machine(node).kill());
        cluster.simulation().runFor(2_000);
        for (int node : empty) {
            cluster.machine(node).disk().restore(intact.get(node));
            cluster.restart(node);
        }
        cluster.awaitServing();

        send(closed + 1, 12, 1);
        assertEveryNodeCountsLoadsOfOne(12);
    }

    /** Its ranges would keep the counts of readings that its rows no longer have. */
    @Test
    void aPartitionWhoseCopiesAreAllOlderThanItsCountsWaitsForTheLatest() {
        start(1, 6);
        send(0, 5, 1);
        List<SimulatedDisk.Copy> early = backUp();
        send(5, 10, 1);
        List<SimulatedDisk.Copy> late = backUp();
        restartAll(node -> cluster.machine(node).disk().restore((node < 3 ? late : early).get(node)));
        cluster.simulation().runFor(30_000);
        assertThat(allReasons())
                .anyMatch(reason -> reason.contains("has lost the readings after slide " + (START + 5)));

        restartAll(node -> {
            if (node >= 3) {
                cluster.machine(node).disk().restore(late.get(node));
            }
        });
        cluster.awaitServing();

        send(10, 12, 1);
        assertEveryNodeCountsLoadsOfOne(12);
    }

    @Test
    void tasksGoOnOnceAddedAgainWhereCopiesOfDifferentAgesLeaveAHole() {
        start(1, 5);
        send(0, 5, 1);
        List<SimulatedDisk.Copy> early = backUp();
        send(5, 10, 1);
        SimulatedDisk.Copy late = backUp().getFirst();
        restartAll(node -> cluster.machine(node).disk().restore(node == 0 ? late : early.get(node)));
        cluster.simulation().runFor(30_000);
        assertThat(allReasons())
                .anyMatch(reason -> reason.matches(".* is on no disk.* delete all the stream's tasks.*"))
                .noneMatch(reason -> reason.contains("from a peer"));

        deleteTasks();
        declare(MANIFEST);
        cluster.awaitServing();

        send(10, 25, 1);
        List<Long> totals = sums(0, "total", 25);
        assertThat(totals.getLast()).isEqualTo(HOMES * WINDOW_SECONDS);
        assertEveryNodeGives(totals);
    }

    @Test
    void nodesServeOnceTheStreamIsAddedAgainWhereNoCopyCaughtWhatASnapshotNames() {
        start(new SimulatedCluster(1, 3, new FileSizes(4 << 10, 1 << 10, SegmentLimits.DEFAULT)));
        send(0, 5, 1);
        List<SimulatedDisk.Copy> early = backUp();
        send(5, 15, 1);
        cluster.simulation().runFor(20_000);
        List<SimulatedDisk.Copy> late = backUp();
        restartAll(node -> cluster.machine(node).disk().restore(late.get(node).with("feeds/", early.get(node))));
        cluster.simulation().runFor(30_000);
        assertThat(allReasons())
                .anyMatch(reason -> reason.matches(".* is on no disk.* delete the stream and its tasks.*"))
                .noneMatch(reason -> reason.contains("from a peer"));

        deleteTasks();
        cluster.simulation().await(cluster.gateway(0).deleteStream("readings"));
        start(cluster);
        cluster.awaitServing();

        send(0, 5, 1);
        assertEveryNodeCountsLoadsOfOne(5);
    }

    private List<String> allReasons() {
        return IntStream.range(0, cluster.size())
                .boxed()
                .flatMap(node -> cluster.status(node).reasons().stream())
                .toList();
    }

    private void deleteTasks() {
        List.of("total", "homes")
                .forEach(task -> cluster.simulation().await(cluster.gateway(0).deleteTask(task)));
    }

    private void declare(String text) {
        Manifest manifest = ManifestCompiler.compile(text, new Manifest(List.of(), List.of()));
        cluster.simulation().await(cluster.gateway(0).apply(manifest, false));
    }

    private void start(long seed, int nodes) {
        start(new SimulatedCluster(seed, nodes));
    }

    private void start(SimulatedCluster formed) {
        start(formed, MANIFEST);
    }

    private void start(SimulatedCluster formed, String manifest) {
        cluster = formed;
        declare(manifest);
        closeThrough(0);
        cluster.simulation().runFor(3_000);
    }

    /** Gives every home a load in each of the seconds (after, through], and closes them. */
    private void send(int after, int through, long load) {
        for (int second = after + 1; second <= through; second++) {
            save(second, load);
            closeThrough(second);
        }
        // Time for the marks to follow.
        cluster.simulation().runFor(5_000);
        cluster.simulation().requireNoHalt();
    }

    private void save(int second, long load) {
        StreamRoute route = cluster.simulation().await(cluster.gateway(1).route("readings"));
        for (int home = 0; home < HOMES; home++) {
            ReadingBatch batch = new ReadingBatch(route.schema(), 1);
            int row = batch.addRow();
            batch.longs(0)[row] = (START + second) * 1000 - 500;
            batch.longs(1)[row] = home;
            batch.longs(2)[row] = load;
            int partition = route.split(batch).getFirst().partition();
            var verdicts = cluster.simulation().await(cluster.gateway(1).ingest(route.id(), partition, batch.encode()));
            assertThat(verdicts.of(0).refused()).isFalse();
        }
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
