package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.platform.sim.SimulatedDisk;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.Verdict;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A leader that is behind what its tasks have counted has lost nothing, if those seconds only wait to be recalled from disk. */
class FinalSecondsTest extends Restoring {
    private static final int SECONDS = 600;
    private static final int FLEET = 2_000;

    @Test
    void itRecallsThemAndServes() {
        start(new SimulatedCluster(1, 6), withPartitions(2).replace("lateness: 1s", "lateness: 1s\n    ahead: 1h"));
        restartAll(node -> cluster.machine(node).setHeapBytes(24 << 20));
        cluster.awaitServing();
        for (int second = 1; second <= SECONDS; second++) {
            saveRandomLoads(second);
        }
        closeThrough(SECONDS);
        List<SimulatedDisk.Copy> spilled = backUp();
        cluster.simulation().runFor(60_000);
        assertThat(sums(0, "total", SECONDS)).hasSize(SECONDS);

        restartAllWith(spilled, 3, 4, 5);
        cluster.simulation().runFor(60_000);
        assertThat(allReasons()).noneMatch(reason -> reason.contains("its tasks have counted"));
        saveRandomLoads(SECONDS + 1);
    }

    private void saveRandomLoads(int second) {
        StreamRoute route = cluster.simulation().await(cluster.gateway(1).route("readings"));
        ReadingBatch batch = new ReadingBatch(route.schema(), FLEET);
        for (int home = 0; home < FLEET; home++) {
            int row = batch.addRow();
            batch.longs(0)[row] = (START + second) * 1000 - 500;
            batch.longs(1)[row] = home;
            batch.longs(2)[row] = cluster.simulation().random().nextLong(1L << 44);
        }
        for (ReadingBatch.Part part : route.split(batch)) {
            var verdicts = cluster.simulation()
                    .await(cluster.gateway(1)
                            .ingest(
                                    route.id(),
                                    part.partition(),
                                    part.readings().encode()));
            assertThat(verdicts.count(Verdict.SAVED)).isEqualTo(part.readings().size());
        }
    }
}
