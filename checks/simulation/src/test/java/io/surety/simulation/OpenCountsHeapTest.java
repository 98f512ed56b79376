package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.platform.HeapBudget;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A task estimates its way through a hold, so its value ranges keep the counts of every held second. */
class OpenCountsHeapTest {
    private static final int HELD_SECONDS = 60;
    private static final int HOMES = 2_500;

    private final Homes homes = new Homes(1, 3);

    @BeforeEach
    void holdDistinctValues() {
        for (int node = 0; node < 3; node++) {
            homes.cluster.machine(node).kill();
            homes.cluster.machine(node).setHeapBytes(48 << 20);
            homes.cluster.restart(node);
        }
        homes.cluster.awaitServing();
        homes.windowSeconds = 300;
        homes.loads = (_, _) -> homes.simulation.random().nextLong(1L << 60);
        homes.apply(
                ", max_rate: 6000, outage: {below: 0.95, lateness: 15m}",
                Homes.task(
                        "t", "SELECT MEDIAN(load) AS m FROM HOP GROUP BY window_end", ", fallback: {rank_error: 0.4}"));
        homes.count = 200;
        homes.keepSending();
        homes.run(20);
        homes.count = 0;
        homes.run(1);
        homes.count = HOMES;
        homes.run(HELD_SECONDS);
    }

    @Test
    void theyAreChargedUntilTheirTaskIsDeleted() {
        assertThat(charged()).isGreaterThan(4L * HELD_SECONDS * HOMES * Homes.PLUGS);

        homes.simulation.await(homes.cluster.gateway(0).deleteTask("t"));
        homes.run(10);
        assertThat(charged()).isZero();
    }

    @Test
    void theyGiveWayWhenHeapIsShortAndAreThenAskedForAgain() {
        long before = charged();
        for (int node = 0; node < 3; node++) {
            HeapBudget heap = homes.cluster.gateway(node).heap();
            long bytes = heap.limitBytes() - heap.usedBytes() + heap.usedBytes(HeapBudget.Use.TASKS) * 2 / 3;
            heap.charge(HeapBudget.Use.REQUESTS, bytes);
            heap.charge(HeapBudget.Use.REQUESTS, -bytes);
        }
        assertThat(homes.simulation.runUntil(() -> charged() < before / 2, 1_000))
                .isTrue();
        assertThat(homes.cluster.status(0).reasons()).isEmpty();

        homes.run(20);
        assertThat(charged()).isGreaterThan(before);
    }

    private long charged() {
        return IntStream.range(0, 3)
                .mapToLong(node -> homes.cluster.gateway(node).heap().usedBytes(HeapBudget.Use.TASKS))
                .sum();
    }
}
