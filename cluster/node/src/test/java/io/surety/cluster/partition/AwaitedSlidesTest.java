package io.surety.cluster.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.dataflow.feed.FeedId;
import io.surety.platform.sim.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;

class AwaitedSlidesTest {
    private final Simulation simulation = new Simulation(1);
    private final AwaitedSlides awaited =
            new AwaitedSlides(simulation.machine("n1").boot().clock(), () -> 0);

    @Test
    void aFullPartitionWaitsOnlyForSlidesThatAreNamed() {
        awaited.add(new AwaitedSlides.Notice(FeedId.blocks(1, 0), List.of(AwaitedSlides.ANY, 8L), 10_000, true));
        assertThat(awaited.contains(7, false)).isTrue();

        awaited.noteFull();
        assertThat(awaited.contains(7, false)).isFalse();
        assertThat(awaited.contains(8, false)).isTrue();

        simulation.runFor(2_000);
        assertThat(awaited.contains(7, false)).isTrue();
    }
}
