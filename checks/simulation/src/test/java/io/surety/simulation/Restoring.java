package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ResultQuery;
import io.surety.platform.sim.SimulatedDisk;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import tools.jackson.databind.JsonNode;

/** A cluster with two tasks, whose nodes are backed up and restored. */
abstract class Restoring {
    static final long START = 1_800_000_000;
    static final int HOMES = 20;
    static final int WINDOW_SECONDS = 10;
    static final String MANIFEST =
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

    SimulatedCluster cluster;

    static String withPartitions(int partitions) {
        return MANIFEST.replace("clock: manual", "clock: manual\n    partitions: " + partitions);
    }

    static String withoutTasks(String manifest) {
        return manifest.substring(0, manifest.indexOf("tasks:"));
    }

    void restore(int node, SimulatedDisk.Copy copy) {
        stop(node);
        cluster.machine(node).disk().restore(copy);
        cluster.restart(node);
        cluster.awaitServing();
    }

    void stop(int... nodes) {
        IntStream.of(nodes).forEach(node -> cluster.machine(node).kill());
    }

    /** Stops every node, and starts them all, some on their copies. */
    void restartAllWith(List<SimulatedDisk.Copy> copies, int... restored) {
        restartAll(node -> {
            if (IntStream.of(restored).anyMatch(each -> each == node)) {
                cluster.machine(node).disk().restore(copies.get(node));
            }
        });
    }

    void restoreAll(List<SimulatedDisk.Copy> copies) {
        restartAll(node -> cluster.machine(node).disk().restore(copies.get(node)));
    }

    /** Stops every node, and starts them all, some without their disks. */
    void restartAllWithEmpty(int... emptied) {
        restartAllWith(emptyDisks(), emptied);
    }

    List<SimulatedDisk.Copy> emptyDisks() {
        return backUp().stream().map(copy -> copy.only("nothing/")).toList();
    }

    /** Stops some nodes together, and starts them on their copies, while the others run. */
    void restartOn(List<SimulatedDisk.Copy> copies, int... nodes) {
        stop(nodes);
        IntStream.of(nodes).forEach(node -> cluster.machine(node).disk().restore(copies.get(node)));
        IntStream.of(nodes).forEach(cluster::restart);
    }

    /** Backs up after second 5, and runs on to second 15 with loads that a wrong result would show. */
    List<SimulatedDisk.Copy> backUpAndRunOn() {
        send(0, 5, 1);
        List<SimulatedDisk.Copy> early = backUp();
        send(5, 15, 1_000);
        return early;
    }

    /** Takes all nodes back to an earlier backup, runs to second 17, and returns the later backup. */
    List<SimulatedDisk.Copy> giveUpAHistory() {
        List<SimulatedDisk.Copy> kept = backUpAndRunOn();
        List<SimulatedDisk.Copy> givenUp = backUp();
        restoreAll(kept);
        cluster.awaitServing();
        send(5, 17, 1);
        return givenUp;
    }

    /** Goes back to a backup after second 5, runs to second 8, and returns the first node's disk from 200 ms after that backup. */
    SimulatedDisk.Copy giveUpOneSecond() {
        send(0, 5, 1);
        List<SimulatedDisk.Copy> kept = backUp();
        save(6, 1_000);
        closeThrough(6);
        cluster.simulation().runFor(200);
        SimulatedDisk.Copy givenUp = backUp().getFirst();
        restoreAll(kept);
        cluster.awaitServing();
        send(5, 8, 1);
        return givenUp;
    }

    /** Goes back to three nodes' backup, from a history in which a fourth has replaced the third. That stays down. */
    void goBackToBeforeANodeWasReplaced() {
        send(0, 5, 1);
        List<SimulatedDisk.Copy> kept = backUp();
        stop(2);
        int added = cluster.addNode();
        send(5, 15, 1_000);
        cluster.simulation().await(cluster.gateway(0).removeNode(cluster.id(2)));
        cluster.simulation().runFor(60_000);
        stop(added);
        restartOn(kept, 0, 1, 2);
    }

    List<String> allReasons() {
        cluster.simulation().requireNoHalt();
        return IntStream.range(0, cluster.size())
                .filter(node -> cluster.machine(node).isUp())
                .boxed()
                .flatMap(node -> cluster.status(node).reasons().stream())
                .toList();
    }

    void assertNothingIsSetAside() {
        assertThat(nodesThatHaveSetAside()).isEmpty();
    }

    List<Integer> nodesThatHaveSetAside() {
        return IntStream.range(0, cluster.size())
                .filter(node ->
                        cluster.machine(node).disk().paths().stream().anyMatch(path -> path.startsWith("set-aside")))
                .boxed()
                .toList();
    }

    /** Each takes no part, and says what the conflict is and how to end it. */
    void assertRefuse(String conflict, int... nodes) {
        for (int node : nodes) {
            assertThat(cluster.status(node).serving()).isFalse();
            assertThat(cluster.status(node).reasons())
                    .anyMatch(reason ->
                            reason.contains(conflict) && reason.contains("start each on its latest directory"));
        }
    }

    void deleteTasks() {
        List.of("total", "homes")
                .forEach(task -> cluster.simulation().await(cluster.gateway(0).deleteTask(task)));
    }

    void declare(String text) {
        Manifest manifest = ManifestCompiler.compile(text, new Manifest(List.of(), List.of()));
        cluster.simulation().await(cluster.gateway(0).apply(manifest, false));
    }

    void start(long seed, int nodes) {
        start(new SimulatedCluster(seed, nodes));
    }

    void start(SimulatedCluster formed) {
        start(formed, MANIFEST);
    }

    void start(SimulatedCluster formed, String manifest) {
        cluster = formed;
        declare(manifest);
        closeThrough(0);
        cluster.simulation().runFor(3_000);
    }

    /** Gives every home a load in each of the seconds (after, through], and closes them. */
    void send(int after, int through, long load) {
        for (int second = after + 1; second <= through; second++) {
            save(second, load);
            closeThrough(second);
        }
        // Time for the marks to follow.
        cluster.simulation().runFor(5_000);
        cluster.simulation().requireNoHalt();
    }

    void save(int second, long load) {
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

    void closeThrough(int second) {
        cluster.simulation().await(cluster.gateway(1).advanceClock("readings", (START + second + 1) * 1000));
    }

    List<SimulatedDisk.Copy> backUp() {
        return IntStream.range(0, cluster.size())
                .mapToObj(node -> cluster.machine(node).disk().copy())
                .toList();
    }

    void restartAll(IntConsumer meanwhile) {
        IntStream.range(0, cluster.size()).forEach(node -> cluster.machine(node).kill());
        IntStream.range(0, cluster.size()).forEach(meanwhile);
        IntStream.range(0, cluster.size()).forEach(cluster::restart);
    }

    /** A status that says what the cluster waits for will do as well as right results. */
    void assertWaitsOrCountsTheFirst(int seconds) {
        cluster.simulation().runFor(30_000);
        if (allReasons().isEmpty()) {
            send(seconds, seconds + 1, 1);
            assertEveryNodeCountsLoadsOfOne(seconds + 1);
        }
    }

    void assertEveryNodeCountsLoadsOfOne(int through) {
        assertEveryNodeGives(LongStream.rangeClosed(1, through)
                .mapToObj(second -> HOMES * Math.min(second, WINDOW_SECONDS))
                .toList());
    }

    void assertEveryNodeGives(List<Long> totals) {
        for (int node : IntStream.range(0, cluster.size())
                .filter(each -> cluster.machine(each).isUp())
                .toArray()) {
            for (String task : List.of("total", "homes")) {
                assertThat(sums(node, task, totals.size()))
                        .as("%s at %s", task, cluster.id(node))
                        .isEqualTo(totals);
            }
        }
    }

    List<Long> sums(int node, String task, int through) {
        ResultQuery query =
                new ResultQuery(START + 1, START + through, ResultQuery.Rows.ALL, Long.MAX_VALUE, 1, List.of(), false);
        return Results.read(cluster, node, task, query).stream()
                .map(Restoring::sumOfRows)
                .toList();
    }

    static long sumOfRows(JsonNode result) {
        return result.get("rows")
                .valueStream()
                .mapToLong(row -> row.get(0).asLong())
                .sum();
    }
}
