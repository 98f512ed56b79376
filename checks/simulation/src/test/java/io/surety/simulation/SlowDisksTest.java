package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A result needs three commits in a row: the close, the globals and the header. Each is to wait for one force. */
class SlowDisksTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void everyDiskTakes60Ms(long seed) {
        LiveCluster live = start(seed);
        IntStream.range(0, 3).forEach(node -> live.cluster.machine(node).disk().slowForces(60, 60));

        assertDelaysWithin(live, 250);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void oneTakes100MsWhileAnotherNodeIsDown(long seed) {
        LiveCluster live = start(seed);
        live.cluster.machine(1).disk().slowForces(100, 100);
        live.run(3);
        live.cluster.machine(2).kill();
        live.run(2);

        assertDelaysWithin(live, 400);
    }

    private static LiveCluster start(long seed) {
        LiveCluster live = new LiveCluster(seed, 3);
        live.start("a priority: 0", "b priority: 0");
        return live;
    }

    private static void assertDelaysWithin(LiveCluster live, long mostMs) {
        List<Long> delaysMs = live.delaysMs("a", () -> live.run(15));

        assertThat(delaysMs).hasSizeGreaterThan(15).allMatch(delayMs -> delayMs <= mostMs);
        assertThat(live.checkedLabels("a")).containsOnly("exact");
    }
}
