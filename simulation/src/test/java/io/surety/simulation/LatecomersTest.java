package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.Verdict;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The last devices to come back from a lost node are too few to make their second short. The lateness is 3 s. */
class LatecomersTest {
    private final LiveCluster live = new LiveCluster(1, 3);
    private StreamRoute route;
    private long slide;

    @BeforeEach
    void start() {
        live.streamField = "outage: {below: 0.95, lateness: 15m}";
        live.start("a priority: 0");
        route = live.simulation.await(live.cluster.gateway(0).route("readings"));
        slide = live.simulation.nowMs() / 1000 + 1;
    }

    @Test
    void aSecondWaitsWhileTheLastOfACrowdKeepComingAndThenCloses() {
        comeBack(2_000, 20);
        comeBack(2_500, 20);
        // Each has backed off for longer than the one before.
        for (long ageMs : new long[] {5_000, 10_000, 20_000}) {
            comeBack(ageMs, 1);
            assertThat(verdictAt(ageMs)).isEqualTo(Verdict.SAVED);
        }
        assertThat(verdictAt(34_000)).isEqualTo(Verdict.LATE);
    }

    @Test
    void theWaitOutlastsAPauseOfTheNodeThatTheyCameTo() {
        comeBack(2_500, 40);
        runUntil(2_900);
        live.cluster.machine(1).pause(10_000);

        for (long ageMs = 5_000; ageMs < 5_010; ageMs++) {
            assertThat(verdictAt(ageMs)).isEqualTo(Verdict.SAVED);
        }
    }

    @Test
    void neitherAFewDevicesNorACrowdThatIsSoonBackDelayAResult() {
        assertThat(live.delaysMs("a", () -> {
                    comeBack(1_400, 10_000);
                    comeBack(2_500, 31);
                    live.run(3);
                }))
                .hasSizeGreaterThan(6)
                .allMatch(delayMs -> delayMs < 300);
    }

    private void comeBack(long ageMs, int devices) {
        runUntil(ageMs);
        live.simulation.await(live.cluster.gateway(1).devicesCameBack(route.id(), slide, devices));
    }

    /** Of a reading in the slide, from a home of its own. */
    private Verdict verdictAt(long ageMs) {
        runUntil(ageMs);
        ReadingBatch batch = new ReadingBatch(route.schema(), 1);
        int row = batch.addRow();
        batch.longs(0)[row] = slide * 1000 - 1;
        batch.longs(1)[row] = ageMs;
        int partition = route.split(batch).getFirst().partition();
        return live.simulation
                .await(live.cluster.gateway(0).ingest(route.id(), partition, batch.encode()))
                .of(row);
    }

    private void runUntil(long ageMs) {
        live.simulation.runFor(Math.max(0, slide * 1000 + ageMs - live.simulation.nowMs()));
    }
}
