package io.surety.consensus;

import static io.surety.consensus.TestCluster.FOUNDERS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Nodes that are short of CPU run in brief turns, between waits of which a few are long. */
class BusyNodesTest {
    private static final int SEEDS = 10;

    private TestCluster cluster;
    private List<String> busy = List.of();

    @Test
    void busyNodesSeldomReplaceABusyLeader() {
        long elections = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            found(seed);
            long term = cluster.term();
            busy = FOUNDERS;
            cluster.run(90_000);
            elections += cluster.term() - term;
        }
        assertThat(elections).isLessThan(2 * SEEDS);
    }

    @Test
    void theyStillReplaceABrokenOne() {
        for (int seed = 0; seed < SEEDS; seed++) {
            found(seed);
            busy = FOUNDERS;
            cluster.run(20_000);
            assertThat(takeOverMs()).isLessThan(1_500);
        }
    }

    @Test
    void oneBusyFollowerDelaysNoTakeOverOnceItRuns() {
        for (int seed = 0; seed < SEEDS; seed++) {
            found(seed);
            busy = cluster.followers().subList(0, 1);
            cluster.run(20_000);
            busy = List.of();
            cluster.run(700);
            assertThat(takeOverMs()).isLessThan(100);
        }
    }

    @Test
    void patienceEndsSoonAfterTheLoad() {
        for (int seed = 0; seed < SEEDS; seed++) {
            found(seed);
            busy = FOUNDERS;
            cluster.run(20_000);
            busy = List.of();
            cluster.run(11_000);
            assertThat(takeOverMs()).isLessThan(100);
        }
    }

    private void found(int seed) {
        busy = List.of();
        cluster = new TestCluster(seed).found();
        cluster.startClient(100);
        cluster.steer(FOUNDERS, cluster.leader());
        FOUNDERS.forEach(this::stallWhileBusy);
        watchEachSecond();
    }

    private long takeOverMs() {
        String leader = cluster.leader();
        cluster.running().forEach(node -> node.consensus().watchLeadersFor(300));
        cluster.run(20);
        long fromMs = cluster.sim.elapsedMs();
        cluster.machine(leader).pause(10_000);
        cluster.await("a take-over", () -> !cluster.leader().equals(leader));
        return cluster.sim.elapsedMs() - fromMs;
    }

    private void stallWhileBusy(String id) {
        RandomGenerator random = cluster.sim.random();
        long stallMs = (long) Math.min(700, 80 * random.nextExponential());
        if (busy.contains(id)) {
            cluster.machine(id).pause(stallMs);
        }
        cluster.sim.schedule(stallMs + random.nextInt(20, 200), () -> stallWhileBusy(id));
    }

    private void watchEachSecond() {
        cluster.running()
                .forEach(node -> node.platform()
                        .mainLoop()
                        .execute(() -> node.consensus().watchLeadersFor(150)));
        cluster.sim.schedule(1_000, this::watchEachSecond);
    }
}
