package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.surety.api.Gateway;
import io.surety.api.ResultQuery;
import io.surety.platform.HeapBudget;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.Verdict;
import io.surety.sql.ManifestCompiler;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A backfill of wide rows that do not compress, on nodes whose heaps hold only a few seconds of it. */
@Execution(ExecutionMode.SAME_THREAD) // Each case keeps about 400 MB on its simulated disks.
class FullHeapTest {
    private static final long START = 1_700_000_000;
    private static final long HEAP_BYTES = 48 << 20;
    private static final int METERS = 6_000;
    private static final int VALUES = 13;
    private static final int BATCH_ROWS = 1_000;
    private static final int FULL_SECONDS = 10;
    private static final int THIN_STEPS = 20;
    private static final int LAST_SECOND = (THIN_STEPS + 2) * BATCH_ROWS;

    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);
    private final Simulation simulation = cluster.simulation();

    @Test
    void theBlocksOfClosedSecondsLeaveTheRoomToOpenOnes() {
        start(2);
        for (int second = 0; second < 30; second++) {
            closeBefore(Math.max(0, second - 2));
            send(second, METERS);
        }
        closeBefore(30);
        simulation.runFor(1_000);

        HeapBudget heap = gateway().heap();
        assertThat(heap.usedBytes(HeapBudget.Use.READINGS)).isLessThan(heap.limitBytes() / 8);
    }

    @Test
    void smallSecondsAfterLargeOnesAreRefusedInTime() {
        start(2);
        fill();

        HeapBudget heap = gateway().heap();
        assertThat(heap.usedBytes(HeapBudget.Use.READINGS)).isLessThan(heap.mostForIngest());
    }

    @Test
    void aSplitStaysWithinABudgetThatOpenSecondsHaveFilled() {
        start(2);
        fill();
        apply(12);

        runWithinBudgets(() -> partitions() == 12);
        assertCountsOnceClosed();
    }

    @Test
    void idlePartitionsDoNotShrinkTheStepsOfASplit() {
        FullHeapTest crowded = new FullHeapTest();

        assertThat(crowded.splitMsBeside(40)).isLessThan(splitMsBeside(1) * 5 / 4);
    }

    private long splitMsBeside(int idlePartitions) {
        start(2);
        applyManifest("""
                streams:
                  idle: {columns: {ts: TIMESTAMP, k: BIGINT}, time: ts, key: [k], lateness: 1s, partitions: %d}
                """.formatted(idlePartitions));
        for (int second = 0; second < 40; second++) {
            closeBefore(second);
            send(second, 2 * BATCH_ROWS);
        }
        IntStream.range(0, 3).forEach(node -> cluster.machine(node).disk().slowForces(20, 20));
        long startMs = simulation.elapsedMs();
        apply(4);
        while (partitions() < 4 && simulation.elapsedMs() - startMs < 60_000) {
            simulation.runFor(100);
        }
        assertThat(partitions()).isEqualTo(4);
        return simulation.elapsedMs() - startMs;
    }

    @Test
    void aPartitionMovesToASmallerNodeOnlyOnceItsOpenSecondsFit() {
        start(6);
        fill();
        int small = cluster.addNode();
        cluster.awaitServing();
        restart(small, HEAP_BYTES / 3);
        cluster.awaitServing();
        simulation.await(gateway().drainNode(cluster.id(2), true));

        long untilMs = simulation.elapsedMs() + 60_000;
        runWithinBudgets(() -> simulation.elapsedMs() > untilMs);
        assertThat(cluster.status(0).streams().getFirst().partitions())
                .anyMatch(partition -> partition.replicas().contains(cluster.id(2)));

        assertCountsOnceClosed();
        runWithinBudgets(() -> cluster.status(0).streams().getFirst().partitions().stream()
                .noneMatch(partition -> partition.replicas().contains(cluster.id(2))));
    }

    private void start(int partitions) {
        IntStream.range(0, 3).forEach(node -> restart(node, HEAP_BYTES));
        cluster.awaitServing();
        apply(partitions);
        closeBefore(0);
    }

    private void restart(int node, long heapBytes) {
        cluster.machine(node).kill();
        cluster.machine(node).setHeapBytes(heapBytes);
        cluster.restart(node);
    }

    /** Sends some full seconds, most of which close, smaller ones that spill, and ones too thin for that until they are refused. */
    private void fill() {
        for (int second = 0; second < FULL_SECONDS; second++) {
            closeBefore(Math.max(0, second - 2));
            send(second, METERS);
        }
        IntStream.range(FULL_SECONDS, 80).forEach(second -> send(second, BATCH_ROWS));
        // Any refusal may be for heap that the logs hold only for a moment, so even the last planned step may be saved.
        Throwable refusal = null;
        for (int step = 1; step < THIN_STEPS || (refusal == null && step < LAST_SECOND / BATCH_ROWS); step++) {
            int first = step * BATCH_ROWS;
            refusal = catchThrowable(() -> send(meter -> first + meter, BATCH_ROWS));
            simulation.runFor(2_000);
        }
        assertThat(refusal).hasStackTraceContaining("give the nodes more memory");
    }

    private void runWithinBudgets(BooleanSupplier done) {
        BooleanSupplier checked = () -> {
            for (int node = 0; node < cluster.size(); node++) {
                HeapBudget heap = cluster.gateway(node).heap();
                if (heap.usedBytes() > heap.limitBytes()) {
                    throw new AssertionError(cluster.id(node) + " holds " + heap.usedBytes() + " bytes");
                }
            }
            return false;
        };
        for (int second = 0; !done.getAsBoolean(); second++) {
            assertThat(second).as("seconds waited").isLessThan(180);
            var _ = simulation.runUntil(checked, 1_000);
        }
    }

    private void assertCountsOnceClosed() {
        closeBefore(LAST_SECOND);
        ResultQuery query = Homes.query(START + 1, START + FULL_SECONDS, ResultQuery.Rows.ALL);
        assertThat(Results.read(cluster, 0, "count", query))
                .extracting(result -> result.at("/rows/0/0").asInt())
                .isEqualTo(IntStream.rangeClosed(1, FULL_SECONDS)
                        .mapToObj(seconds -> seconds * METERS)
                        .toList());
    }

    private int partitions() {
        return simulation.await(gateway().route("meters")).partitions().size();
    }

    private void apply(int partitions) {
        String values = IntStream.range(0, VALUES)
                .mapToObj(column -> "v" + column + ": BIGINT")
                .collect(Collectors.joining(", "));
        String manifest = """
                streams:
                  meters:
                    columns: {ts: TIMESTAMP, meter: BIGINT, %s}
                    time: ts
                    key: [meter]
                    lateness: 1s
                    ahead: 1d
                    clock: manual
                    partitions: %d
                tasks:
                  count:
                    sql: >
                      SELECT COUNT(*) AS n FROM HOP(TABLE meters, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '1' HOUR)
                      GROUP BY window_end
                    contract: {ceiling: 4s}
                """.formatted(values, partitions);
        applyManifest(manifest);
    }

    private void applyManifest(String manifest) {
        simulation.await(gateway()
                .apply(
                        ManifestCompiler.compile(
                                manifest, simulation.await(gateway().manifest())),
                        false));
    }

    private void closeBefore(int second) {
        simulation.await(gateway().advanceClock("meters", (START + second + 1) * 1000));
    }

    private void send(int second, int meters) {
        send(_ -> second, meters);
    }

    private void send(IntUnaryOperator secondOfMeter, int meters) {
        StreamRoute route = simulation.await(gateway().route("meters"));
        for (int first = 0; first < meters; first += BATCH_ROWS) {
            ReadingBatch batch = new ReadingBatch(route.schema(), BATCH_ROWS);
            for (int meter = first; meter < first + BATCH_ROWS; meter++) {
                int row = batch.addRow();
                batch.longs(0)[row] = (START + secondOfMeter.applyAsInt(meter)) * 1000;
                batch.longs(1)[row] = meter;
                for (int value = 0; value < VALUES; value++) {
                    batch.longs(2 + value)[row] = simulation.random().nextLong();
                }
            }
            for (ReadingBatch.Part part : route.split(batch)) {
                assertThat(simulation
                                .await(gateway()
                                        .ingest(
                                                route.id(),
                                                part.partition(),
                                                part.readings().encode()))
                                .count(Verdict.SAVED))
                        .isEqualTo(part.readings().size());
            }
            simulation.runFor(50);
        }
    }

    private Gateway gateway() {
        return cluster.gateway(0);
    }
}
