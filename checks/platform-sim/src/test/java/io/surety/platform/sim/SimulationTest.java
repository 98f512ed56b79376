package io.surety.platform.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.platform.Loop;
import io.surety.platform.Network.Lane;
import io.surety.platform.Platform;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SimulationTest {
    private final Simulation simulation = new Simulation(1);
    private final Platform a = simulation.machine("a").boot();
    private final Platform b = simulation.machine("b").boot();
    private final List<Integer> seen = new ArrayList<>();

    @Test
    void aSeedFixesTheWholeHistory() {
        assertThat(gossip(7)).isEqualTo(gossip(7)).isNotEqualTo(gossip(8));
    }

    private static long gossip(long seed) {
        Simulation world = new Simulation(seed);
        world.network().setConditions(NetworkConditions.FLAKY);
        for (int i = 0; i < 3; i++) {
            Platform node = world.machine("n" + i).boot();
            node.network()
                    .listen((message, length) ->
                            node.network().send("n" + node.random().nextInt(3), Lane.URGENT, message, length));
            node.mainLoop().execute(() -> node.network().send("n0", Lane.BULK, new byte[] {1}));
        }
        world.runFor(500);
        return world.traceHash();
    }

    @Test
    void aHealthyLaneKeepsOrderAndAFlakyOneDoesNot() {
        b.network().listen((message, _) -> seen.add(message[0] & 0xFF));
        sendAll();
        assertThat(seen).isEqualTo(IntStream.range(0, 250).boxed().toList());
        assertThat(simulation.machine("b").received().bytes()).isEqualTo(250);

        seen.clear();
        simulation.network().setConditions(NetworkConditions.FLAKY);
        sendAll();
        long distinct = seen.stream().distinct().count();
        assertThat(distinct).isLessThan(250).isLessThan(seen.size());
        assertThat(seen).isNotEqualTo(seen.stream().sorted().toList());
    }

    private void sendAll() {
        IntStream.range(0, 250).forEach(i -> a.network().send("b", Lane.URGENT, new byte[] {(byte) i}));
        simulation.runFor(1_000);
    }

    @Test
    void aCutIsOneWay() {
        a.network().listen((message, _) -> seen.add(1));
        b.network().listen((message, _) -> seen.add(2));
        simulation.network().cut("a", "b");
        a.network().send("b", Lane.URGENT, new byte[0]);
        b.network().send("a", Lane.URGENT, new byte[0]);
        simulation.runFor(10);
        assertThat(seen).containsExactly(1);
    }

    @Test
    void aPauseHoldsTimersWhileClocksRunOn() {
        long start = a.clock().monotonicMs();
        a.mainLoop().schedule(10, () -> seen.add((int) (a.clock().monotonicMs() - start)));
        a.mainLoop().schedule(20, () -> seen.add(-1)).cancel();
        simulation.machine("a").pause(2_000);
        simulation.machine("a").skewClock(-500);
        simulation.runFor(3_000);
        assertThat(seen).containsExactly(2_000);
        assertThat(a.clock().wallMs()).isEqualTo(simulation.nowMs() - 500);
    }

    @Test
    void aStalledWorkerDelaysNoOtherLoop() {
        simulation.machine("a").stallWorker(0, 100);
        a.workerLoop(0).execute(() -> seen.add(0));
        a.workerLoop(1).schedule(50, () -> seen.add(1));
        simulation.runFor(200);
        assertThat(seen).containsExactly(1, 0);
    }

    @Test
    void aTaskThatThrowsHaltsItsProcess() {
        a.mainLoop().execute(() -> {
            throw new IllegalStateException("broken");
        });
        a.workerLoop(0).schedule(5, () -> seen.add(1));
        assertThatThrownBy(() -> simulation.await(new CompletableFuture<>())).hasMessageContaining("broken");
        assertThat(simulation.machine("a").isUp()).isFalse();
        assertThat(seen).isEmpty();
    }

    @Test
    void aBusyLoopCannotFreezeTime() {
        spin(a.mainLoop());
        simulation.runFor(50);
        assertThat(simulation.elapsedMs()).isEqualTo(50);
    }

    private static void spin(Loop loop) {
        loop.execute(() -> spin(loop));
    }
}
