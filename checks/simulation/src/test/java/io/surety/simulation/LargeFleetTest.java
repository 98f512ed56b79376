package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.Gateway;
import io.surety.platform.HeapBudget;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.Verdict;
import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The main job for ten million plugs on nodes with 4 GiB of heap, with both the plugs and the budget scaled down. */
class LargeFleetTest {
    private static final int SCALE = 25;
    private static final int PLUGS = 10_000_000 / SCALE;
    private static final int BATCH_ROWS = 50_000;
    private static final long START = 1_700_000_000;

    private final SimulatedCluster cluster = new LiveCluster(1, 3).cluster;
    private final Simulation simulation = cluster.simulation();

    @Test
    void everyReadingIsSavedAndEveryTaskRuns() throws IOException {
        for (int node = 0; node < cluster.size(); node++) {
            cluster.machine(node).kill();
            // A small heap's budget is half of it.
            cluster.machine(node).setHeapBytes(2 * new HeapBudget(4L << 30).limitBytes() / SCALE);
            cluster.restart(node);
        }
        cluster.awaitServing();
        Gateway gateway = cluster.gateway(0);
        String manifest = Files.readString(Path.of("../../examples/voltline.yaml"))
                .replace("clock: wall", "clock: manual\n    partitions: 6");
        simulation.await(gateway.apply(ManifestCompiler.compile(manifest, new Manifest(List.of(), List.of())), false));

        for (long second = START; second < START + 20; second++) {
            simulation.await(gateway.advanceClock("readings", second * 1000));
            StreamRoute route = simulation.await(gateway.route("readings"));
            for (int plug = 0; plug < PLUGS; plug += BATCH_ROWS) {
                for (ReadingBatch.Part part : route.split(batchOf(route, second, plug))) {
                    var verdicts = simulation.await(gateway.ingest(
                            route.id(), part.partition(), part.readings().encode()));
                    assertThat(verdicts.count(Verdict.SAVED))
                            .isEqualTo(part.readings().size());
                }
                simulation.runFor(100);
            }
        }
        simulation.runFor(3_000);

        assertThat(cluster.status(0).reasons()).noneMatch(reason -> reason.contains("heap"));
        assertThat(cluster.status(0).tasks()).isNotEmpty().allMatch(task -> task.lagSeconds() <= 6);
    }

    private ReadingBatch batchOf(StreamRoute route, long second, int firstPlug) {
        ReadingBatch batch = new ReadingBatch(route.schema(), BATCH_ROWS);
        while (batch.size() < BATCH_ROWS) {
            int row = batch.addRow();
            long plug = (long) firstPlug + row;
            batch.longs(0)[row] = second * 1000;
            batch.longs(1)[row] = plug * 3 / 20;
            batch.longs(2)[row] = plug;
            batch.longs(3)[row] = simulation.random().nextLong(1 << 15);
        }
        return batch;
    }
}
