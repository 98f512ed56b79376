package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.FileSizes;
import io.surety.api.Gateway;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.Verdict;
import io.surety.sql.ManifestCompiler;
import io.surety.storage.SegmentLimits;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One key's readings of one second travel in pieces. With -Dbatches=150 and 8 GB of heap, they would fit in no message. */
class HugeSecondTest {
    private static final long T = 1_700_000_000;
    private static final int VALUES = 29;
    private static final int BATCHES = Integer.getInteger("batches", 25);
    private static final int BATCH_ROWS = 2_000;
    private static final String STREAM = """
            streams:
              readings:
                columns: {ts: TIMESTAMP, home: BIGINT, n: BIGINT, %s}
                time: ts
                key: [home]
                sequence: n
                lateness: 1s
                clock: manual
                partitions: %d
            """;

    private final SimulatedCluster cluster =
            new SimulatedCluster(1, 3, new FileSizes(100_000, 2_000, SegmentLimits.DEFAULT));
    private final Simulation simulation = cluster.simulation();

    @Test
    void isCopiedToAPeerAndImportedByAChild() {
        for (int node = 0; node < 3; node++) {
            cluster.machine(node).kill();
            cluster.machine(node).setHeapBytes(64L << 30);
            cluster.restart(node);
        }
        cluster.awaitServing();
        apply(6);
        Gateway gateway = cluster.gateway(0);
        simulation.await(gateway.advanceClock("readings", T * 1000));
        cluster.machine(2).kill();
        sendAll(Verdict.SAVED);
        simulation.await(gateway.advanceClock("readings", (T + 5) * 1000));
        // More log brings on a snapshot that is past the block.
        sendAll(Verdict.DUPLICATE);
        simulation.runFor(12_000);

        cluster.restart(2);
        cluster.awaitServing();
        assertThat(cluster.machine(2).disk().usedBytes())
                .isGreaterThan((long) BATCHES * BATCH_ROWS * VALUES * Long.BYTES);

        apply(12);
        for (int second = 0;
                simulation.await(gateway.route("readings")).partitions().size() < 12;
                second++) {
            assertThat(second).as("seconds until the split").isLessThan(60);
            simulation.runFor(1_000);
            simulation.await(gateway.advanceClock("readings", (T + 6 + second) * 1000));
        }
        cluster.awaitServing();
        sendAll(Verdict.DUPLICATE);
    }

    private void apply(int partitions) {
        String values = IntStream.range(0, VALUES)
                .mapToObj(index -> "v" + index + ": BIGINT")
                .collect(Collectors.joining(", "));
        Gateway gateway = cluster.gateway(0);
        simulation.await(gateway.apply(
                ManifestCompiler.compile(STREAM.formatted(values, partitions), simulation.await(gateway.manifest())),
                false));
    }

    private void sendAll(Verdict expected) {
        simulation.runFor(1_000);
        StreamRoute route = simulation.await(cluster.gateway(0).route("readings"));
        SplittableRandom random = new SplittableRandom(1);
        for (int number = 0; number < BATCHES; number++) {
            ReadingBatch batch = new ReadingBatch(route.schema(), BATCH_ROWS);
            while (batch.size() < BATCH_ROWS) {
                int row = batch.addRow();
                batch.longs(0)[row] = T * 1000;
                batch.longs(2)[row] = (long) number * BATCH_ROWS + row;
                for (int value = 0; value < VALUES; value++) {
                    batch.longs(3 + value)[row] = random.nextLong();
                }
            }
            int partition = route.split(batch).getFirst().partition();
            assertThat(simulation
                            .await(cluster.gateway(0).ingest(route.id(), partition, batch.encode()))
                            .count(expected))
                    .isEqualTo(BATCH_ROWS);
        }
    }
}
