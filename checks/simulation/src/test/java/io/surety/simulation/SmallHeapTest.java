package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.api.Gateway;
import io.surety.api.ResultQuery;
import io.surety.platform.HeapBudget;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdict;
import io.surety.query.manifest.Contract;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.StreamDefinition;
import io.surety.query.manifest.TaskDefinition;
import io.surety.sql.ManifestCompiler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A live task runs on nodes with little heap, while a second stream, with a manual clock, asks for too much of it. */
class SmallHeapTest {
    private static final long START = 1_700_000_000;
    private static final String HOUR = "HOP(TABLE meters, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '1' HOUR)";

    private final LiveCluster live = new LiveCluster(3, 3);

    @BeforeEach
    void start() {
        restartAllWithHeap(64 << 20);
        live.start("outliers priority: 0");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "SELECT meter, region, MEDIAN(load) a, MEDIAN(load + 1) b, MEDIAN(load + 2) c, MEDIAN(load + 3) d"
                        + " FROM %s GROUP BY window_end, meter, region | 12000 | 12",
                "SELECT region, MEDIAN(load) AS m FROM %s GROUP BY window_end, region | 20 | 36"
            })
    void aTaskThatOutgrowsTheHeapWaitsForALargerOneWhileOthersCarryOn(String sql, int rows, int seconds) {
        createMeters("");
        addTask("medians", sql);
        for (int second = 0; second < seconds; second++) {
            advanceTo(second);
            assertThat(send(second, 12_000, row -> row)).isEqualTo(12_000);
        }
        advanceTo(seconds + 8);
        live.run(20);
        assertOnlyItWaits("medians");

        restartAllWithHeap(1L << 30);
        assertThat(results("medians", 1, seconds))
                .hasSize(seconds)
                .allMatch(result -> result.get("rows").size() == rows);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT meter, region, $ FROM %s GROUP BY window_end, meter, region",
                "SELECT $ FROM %s GROUP BY window_end"
            })
    void aQueryThatOutgrowsTheHeapEndsWithAnErrorWhileEveryNodeServes(String sql) {
        createMeters("retain: 1d");
        for (int second = 0; second < 36; second++) {
            advanceTo(second);
            assertThat(send(second, 12_000, row -> row)).isEqualTo(12_000);
        }
        advanceTo(50);
        live.run(5);
        String medians = IntStream.rangeClosed(1, 16)
                .mapToObj(factor -> "MEDIAN(load * " + factor + ")")
                .collect(Collectors.joining(", "));
        Gateway gateway = live.cluster.gateway(0);
        var ticket = live.simulation.await(gateway.ticket());
        var task = ManifestCompiler.compileQuery(
                sql.formatted(HOUR).replace("$", medians), live.simulation.await(gateway.manifest()), ticket.id());
        CompletableFuture<byte[]> line = live.simulation
                .await(gateway.query(task, START + 36, START + 36, ticket))
                .next();

        for (int look = 0; look < 120 && !line.isDone(); look++) {
            live.simulation.runFor(250);
            assertThat(live.cluster.status(look % 3).reasons()).noneMatch(reason -> reason.contains("heap"));
        }

        assertThat(line).isCompletedExceptionally();
        assertThat(line.exceptionNow()).hasMessageContaining("the query needs more heap");
        assertThat(live.checkedLabels("outliers")).containsOnly("exact");
    }

    /** Its columns are computed after the LIMIT, so only the merge holds them. */
    @Test
    void aMergeThatOutgrowsTheHeapIsNamedInTheStatus() {
        createMeters("");
        String columns = IntStream.range(0, 60)
                .mapToObj(step -> "SUM(load) + " + step + " AS c" + step)
                .collect(Collectors.joining(", "));
        addTask(
                "wide",
                "SELECT meter, " + columns + " FROM %s GROUP BY window_end, meter ORDER BY SUM(load) LIMIT 1000000");
        for (int second = 0; second < 4; second++) {
            long first = second * 12_000L;
            advanceTo(second);
            assertThat(send(second, 12_000, row -> first + row)).isEqualTo(12_000);
        }
        advanceTo(20);
        live.run(20);

        assertOnlyItWaits("wide");
        assertThat(live.status().reasons()).allMatch(reason -> reason.startsWith("the merged rows of wide"));
    }

    /** A tree of 80 seconds is on the edge: it can just fit at one node, which then carries the median on. */
    @ParameterizedTest
    @ValueSource(ints = {80, 110})
    void aMedianOfTooManyDistinctValuesWaitsWhileASumOfTheSameWindowCarriesOn(int seconds) {
        restartAllWithHeap(48 << 20);
        createMeters("ahead: 30s");
        addTask("median", "SELECT MEDIAN(load) AS m FROM %s GROUP BY window_end");
        addTask("total", "SELECT COUNT(load) AS n FROM %s GROUP BY window_end");
        for (int second = 0; second < seconds + 17; second++) {
            // 28 seconds are open, which is more of the budget than ingest is sure of from the start.
            advanceTo(Math.max(0, second - 26));
            assertThat(send(second, 13_000, row -> row)).isEqualTo(13_000);
            live.simulation.runFor(250);
            assertThat(lagOf("total")).isLessThanOrEqualTo(1);
        }
        assertOnlyItWaits("median");
        live.run(20);
        assertOnlyItWaits("median");
        assertThat(results("total", 69, 69).getFirst().at("/rows/0/0").asLong()).isEqualTo(897_000);

        restartAll(_ -> 48 << 20);
        live.simulation.runFor(10_000);
        live.forgetClosedSlides();
        live.run(20);
        assertThat(live.status().reasons()).anyMatch(reason -> reason.contains("median need more heap"));
        assertThat(live.checkedLabels("outliers")).containsOnly("exact");

        restartAllWithHeap(1L << 30);
        assertThat(results("median", 1, 69)).hasSize(69);
    }

    @Test
    void aStoppedTaskStartsAgainWhenAnotherIsDeleted() {
        createMeters("");
        String sql = "SELECT region, MEDIAN(load) AS m FROM %s GROUP BY window_end, region";
        addTask("cheap", sql);
        addTask("dear", sql, 1);
        for (int second = 0; second < 36; second++) {
            advanceTo(second);
            assertThat(send(second, 6_000, row -> row)).isEqualTo(6_000);
        }
        advanceTo(44);
        live.run(10);
        assertOnlyItWaits("cheap");
        assertThat(results("dear", 1, 43)).hasSize(43);

        live.simulation.await(gateway().deleteTask("dear"));
        live.run(10);
        assertThat(live.status().reasons()).isEmpty();
        assertThat(results("cheap", 1, 43)).hasSize(43);
    }

    @Test
    void aStoppedTaskStartsAgainWhenNodesAreAdded() {
        createMeters("");
        addTask("medians", "SELECT region, MEDIAN(load) AS m FROM %s GROUP BY window_end, region");
        for (int second = 0; second < 36; second++) {
            advanceTo(second);
            assertThat(send(second, 12_000, row -> row)).isEqualTo(12_000);
        }
        advanceTo(44);
        live.run(20);
        assertOnlyItWaits("medians");

        IntStream.range(0, 6).forEach(_ -> live.cluster.addNode());
        live.runUntil(
                "the task goes on", 240, () -> live.status().tasks().stream().allMatch(task -> task.lagSeconds() <= 1));
        assertThat(results("medians", 1, 36)).hasSize(36);
    }

    @Test
    void idleStreamsTakeNothingFromABusyOne() {
        restartAllWithHeap(128 << 20);
        createMeters("");
        for (int stream = 0; stream < 6; stream++) {
            apply(
                    "streams: {idle%d: {columns: {ts: TIMESTAMP, k: BIGINT, v: BIGINT}, time: ts, key: [k], lateness: 1s}}"
                            .formatted(stream));
        }
        advanceTo(0);
        assertThat(send(0, 100_000, row -> row)).isEqualTo(100_000);
    }

    @Test
    void keysThatNothingNeedsMakeRoomForNewOnes() {
        createMeters("remember: 10s");
        addTask(
                "recent",
                "SELECT region, COUNT(*) AS n FROM " + HOUR.replace("'1' HOUR", "'10' SECOND")
                        + " GROUP BY window_end, region");
        for (long second = 0; second < 1_500; second += 100) {
            long first = second * 1_000;
            advanceTo(second);
            live.run(6);
            assertThat(send(second, 10_000, row -> first + row)).isEqualTo(10_000);
        }
        assertThat(results("recent", 1_301, 1_301).getFirst().get("rows"))
                .hasSize(20)
                .allMatch(row -> row.get(1).asLong() == 500);
    }

    @Test
    void aSplitLeavesAsMuchRoomForNewKeysAsThereWas() {
        createMeters("partitions: 4");
        addTask("total", "SELECT region, COUNT(*) AS n FROM %s GROUP BY window_end, region");
        for (int second = 0; second < 5; second++) {
            long first = second * 9_000L;
            advanceTo(second * 3L);
            assertThat(send(second * 3L, 9_000, row -> first + row)).isEqualTo(9_000);
        }
        advanceTo(20);
        createMeters("partitions: 8");
        live.runUntil("the split", 60, () -> live.actions("split").size() == 4);
        advanceTo(40);
        live.run(10);

        assertThat(send(40, 9_000, row -> 100_000 + row)).isEqualTo(9_000);
    }

    @Test
    void aFloodIsRefusedBeforeTheReplicaWithTheLeastHeapIsFull() {
        createMeters("partitions: 1");
        advanceTo(0);
        String last = live.status().streams().stream()
                .filter(stream -> stream.name().equals("meters"))
                .flatMap(stream -> stream.partitions().getFirst().replicas().stream())
                .toList()
                .getLast();
        restartAll(node -> live.cluster.id(node).equals(last) ? 32 << 20 : 1L << 30);
        live.cluster.awaitServing();
        live.forgetClosedSlides();

        floodUntilRefused();
        live.run(10);
        for (int node = 0; node < 3; node++) {
            HeapBudget heap = live.cluster.gateway(node).heap();
            assertThat(heap.usedBytes()).isLessThan(heap.limitBytes());
        }
        assertThat(live.checkedLabels("outliers")).containsOnly("exact");
        assertThat(live.refused()).isZero();
    }

    @Test
    void aSmallStreamIsSavedThoughAnotherHoldsAllTheRoom() {
        createMeters("");
        advanceTo(0);
        floodUntilRefused();
        restartAllWithHeap(48 << 20);
        live.run(10);

        int refusedDuringRestart = live.refused();
        // Closes and shrinking caches give a little room back, which is taken here as the flood would take it.
        long leastRoom = Long.MAX_VALUE;
        for (int look = 0; look < 400; look++) {
            for (int node = 0; node < 3; node++) {
                HeapBudget heap = live.cluster.gateway(node).heap();
                heap.charge(HeapBudget.Use.READINGS, heap.room(HeapBudget.Use.READINGS));
            }
            live.simulation.runFor(50);
            leastRoom = Math.min(leastRoom, live.cluster.gateway(0).heap().room(HeapBudget.Use.READINGS));
        }
        assertThat(leastRoom).as("less than one live batch needs").isLessThan(200);
        assertThat(live.refused()).isEqualTo(refusedDuringRestart);
    }

    /** Once a subscription has been granted, the status of its reply is 200. */
    @Test
    void aSubscriptionThatDoesNotFitIsRefusedBeforeItsReplyBegins() {
        restartAllWithHeap(1L << 30);
        createMeters("");
        addTask("sums", "SELECT meter, region, SUM(load) AS s FROM %s GROUP BY window_end, meter, region");
        advanceTo(0);
        assertThat(send(0, 100_000, row -> row)).isEqualTo(100_000);
        advanceTo(5);
        live.run(5);
        int small = addNodeWithHeap(16 << 20);
        ResultQuery query = Homes.query(START + 2, START + 2, ResultQuery.Rows.ALL);
        assertThatThrownBy(() -> Results.read(live.cluster, small, "sums", query))
                .isInstanceOfSatisfying(
                        SuretyException.class,
                        refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.OVERLOADED));

        assertThatThrownBy(
                        () -> live.simulation.await(live.cluster.gateway(small).subscribe("sums", query)),
                        "subscribing")
                .isInstanceOfSatisfying(
                        SuretyException.class,
                        refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.OVERLOADED));
    }

    @Test
    void aSmallNodeIsLeftNoValueRangeThatOnlyTheOthersCanHold() {
        restartAllWithHeap(1L << 30);
        int small = addNodeWithHeap(24 << 20);
        createMeters("");
        addTask("median", "SELECT MEDIAN(load) AS m FROM %s GROUP BY window_end");
        for (int second = 0; second < 200; second++) {
            advanceTo(second);
            assertThat(send(second, 6_000, row -> row)).isEqualTo(6_000);
            live.simulation.runFor(250);
        }
        live.run(60);

        assertThat(live.cluster.status(small).reasons()).noneMatch(reason -> reason.contains("median need more heap"));
    }

    @Test
    void aNewcomerWithAsMuchHeapTakesPartitionsOfASteadyStream() {
        sendSteadilyWhileANodeJoins(1L << 30);
        assertThat(live.status().streams())
                .filteredOn(stream -> stream.name().equals("meters"))
                .flatMap(stream -> stream.partitions())
                .anyMatch(partition -> partition.replicas().contains(live.cluster.id(3)));
    }

    @Test
    void aNewcomerWithLittleHeapDoesNotThrottleASteadyStream() {
        sendSteadilyWhileANodeJoins(24 << 20);
    }

    @Test
    void norDoesADrainOntoIt() {
        sendSteadilyWhileANodeJoins(24 << 20, "n3");
    }

    @Test
    void aPartitionWhoseOpenSecondsOutweighTheNewcomersHeapSpillsToMoveThere() {
        restartAllWithHeap(1L << 30);
        createMeters("partitions: 1");
        // Long enough for the log to be cut, so that it must move as a snapshot.
        for (int second = 0; second < 30; second++) {
            advanceTo(Math.max(0, second - 9));
            assertThat(send(second, 40_000, row -> row % 997)).isEqualTo(40_000);
            live.run(1);
        }
        var _ = addNodeWithHeap(24 << 20);
        live.simulation.await(gateway().drainNode("n3", true));

        live.runUntil(
                "the drain",
                120,
                () -> live.status().streams().stream()
                        .flatMap(stream -> stream.partitions().stream())
                        .noneMatch(partition -> partition.replicas().contains("n3")));
    }

    @Test
    void aDrainIsRefusedUntilItsKeysFitTheOtherNodes() {
        restartAllWithHeap(1L << 30);
        createMeters("partitions: 6");
        advanceTo(0);
        assertThat(send(0, 100_000, row -> row)).isEqualTo(100_000);
        var _ = addNodeWithHeap(24 << 20);
        live.run(5);

        assertThatThrownBy(() -> live.simulation.await(gateway().drainNode("n3", true)))
                .hasMessageContaining("MiB of keys")
                .isInstanceOfSatisfying(
                        SuretyException.class,
                        refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.CONFLICT));
        live.run(1);
        assertThat(live.actions("began to drain")).isEmpty();

        var _ = addNodeWithHeap(1L << 30);
        live.simulation.await(gateway().drainNode("n3", true));
        live.run(1);
        assertThat(live.actions("began to drain")).hasSize(1);
    }

    /** The stream has few keys, and ten seconds of readings open. */
    private void sendSteadilyWhileANodeJoins(long heapBytes, String... drained) {
        restartAllWithHeap(1L << 30);
        createMeters("partitions: 6");
        for (int second = 0; second < 80; second++) {
            if (second == 20) {
                var _ = addNodeWithHeap(heapBytes);
                List.of(drained).forEach(node -> live.simulation.await(gateway().drainNode(node, true)));
            }
            advanceTo(Math.max(0, second - 9));
            assertThat(send(second, 20_000, row -> row % 997)).isEqualTo(20_000);
            live.run(1);
        }
    }

    private int addNodeWithHeap(long bytes) {
        int node = live.cluster.addNode();
        live.cluster.awaitServing();
        live.cluster.machine(node).kill();
        live.cluster.machine(node).setHeapBytes(bytes);
        live.cluster.restart(node);
        live.cluster.awaitServing();
        return node;
    }

    private void floodUntilRefused() {
        assertThatThrownBy(() -> {
                    for (int batch = 0; batch < 1_000; batch++) {
                        long first = batch / 10 * 5_000L;
                        send(batch % 10, 5_000, row -> first + row);
                        live.simulation.runFor(100);
                    }
                })
                .hasStackTraceContaining("give the nodes more memory");
    }

    private void assertOnlyItWaits(String task) {
        assertThat(live.status().reasons()).anyMatch(reason -> reason.contains(task + " need more heap"));
        assertThat(lagOf(task)).isGreaterThan(5);
        assertOthersCarryOn();
    }

    private double lagOf(String task) {
        return live.status().tasks().stream()
                .filter(status -> status.name().equals(task))
                .findFirst()
                .orElseThrow()
                .lagSeconds();
    }

    private void assertOthersCarryOn() {
        assertThat(live.checkedLabels("outliers")).containsOnly("exact");
        assertThat(live.refused()).isZero();
    }

    private void createMeters(String field) {
        apply("""
                streams:
                  meters:
                    columns: {ts: TIMESTAMP, meter: BIGINT, region: BIGINT, load: BIGINT}
                    time: ts
                    key: [meter, region]
                    lateness: 1s
                    clock: manual
                    %s
                """.formatted(field));
    }

    private void addTask(String name, String sql) {
        addTask(name, sql, 0);
    }

    /** With no shuffle, as earlier releases stored it. A median by region then takes far more heap, and merges rows. */
    private void addTask(String name, String sql, int priority) {
        StreamDefinition meters = live.simulation.await(gateway().manifest()).streams().stream()
                .filter(stream -> stream.name().equals("meters"))
                .findFirst()
                .orElseThrow();
        String query = sql.formatted(HOUR);
        TaskDefinition task = new TaskDefinition(
                name,
                query,
                new Contract(0, 4_000, null, priority),
                3_600_000,
                meters.name(),
                ManifestCompiler.replan(query, meters).plan());
        live.simulation.await(gateway().apply(new Manifest(List.of(), List.of(task)), false));
    }

    private void apply(String manifest) {
        live.simulation.await(gateway()
                .apply(
                        ManifestCompiler.compile(
                                manifest, live.simulation.await(gateway().manifest())),
                        false));
    }

    private void advanceTo(long second) {
        live.simulation.await(gateway().advanceClock("meters", (START + second) * 1000));
    }

    /** Sends readings whose loads are all distinct, and returns how many were saved. */
    private int send(long second, int count, IntToLongFunction meterOfRow) {
        StreamRoute route = live.simulation.await(gateway().route("meters"));
        ReadingBatch batch = new ReadingBatch(route.schema(), count);
        for (int index = 0; index < count; index++) {
            int row = batch.addRow();
            batch.longs(0)[row] = (START + second) * 1000 + row % 1000;
            batch.longs(1)[row] = meterOfRow.applyAsLong(row);
            batch.longs(2)[row] = batch.longs(1)[row] % 20;
            batch.longs(3)[row] = live.simulation.random().nextLong(1L << 48);
        }
        int saved = 0;
        for (ReadingBatch.Part part : route.split(batch)) {
            saved += live.simulation
                    .await(gateway()
                            .ingest(
                                    route.id(),
                                    part.partition(),
                                    part.readings().encode()))
                    .count(Verdict.SAVED);
        }
        return saved;
    }

    private List<JsonNode> results(String task, long first, long last) {
        return Results.read(
                live.cluster,
                0,
                task,
                new ResultQuery(
                        START + first, START + last, ResultQuery.Rows.ALL, Long.MAX_VALUE, 1, List.of(), false));
    }

    private Gateway gateway() {
        return live.cluster.gateway(0);
    }

    private void restartAllWithHeap(long bytes) {
        restartAll(_ -> bytes);
        live.cluster.awaitServing();
    }

    private void restartAll(IntToLongFunction heapBytesOfNode) {
        // Between two live sends. One that died with its node would never learn its verdicts, and nor would the model.
        live.simulation.runFor(Math.floorMod(900 - live.simulation.nowMs(), 1000));
        for (int node = 0; node < live.cluster.size(); node++) {
            live.cluster.machine(node).kill();
            live.cluster.machine(node).setHeapBytes(heapBytesOfNode.applyAsLong(node));
            live.cluster.restart(node);
        }
    }
}
