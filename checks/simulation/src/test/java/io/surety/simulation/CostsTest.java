package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.platform.sim.SimulatedDisk;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Bounds what a healthy cluster does around its readings. The counts repeat exactly, and each bound is about a tenth above its count. */
class CostsTest {
    private static final int NODES = 3;
    private static final int SLIDES = 20;
    private static final int READINGS_A_SLIDE = 30_000;

    private final LiveCluster live = new LiveCluster(1, NODES);
    private long messages;
    private long sentBytes;

    @Test
    void aSlideTakesFewMessagesAndForcesAndAReadingFewBytes() {
        live.plugsPerHome = READINGS_A_SLIDE / 60;
        live.start("a priority: 0");
        long writtenBefore = sum(SimulatedDisk::bytesWritten);
        long forcesBefore = sum(SimulatedDisk::forces);
        live.simulation.network().eavesdrop((_, message) -> {
            messages++;
            sentBytes += message.length;
        });

        live.simulation.runFor(SLIDES * 1_000L);

        double readings = SLIDES * READINGS_A_SLIDE;
        assertThat(messages / SLIDES).as("messages a slide").isLessThan(560);
        assertThat((sum(SimulatedDisk::forces) - forcesBefore) / SLIDES)
                .as("forces a slide")
                .isLessThan(52);
        assertThat(sentBytes / readings).as("bytes sent for a reading").isLessThan(9.2);
        assertThat((sum(SimulatedDisk::bytesWritten) - writtenBefore) / readings / NODES)
                .as("bytes written for a reading at a node")
                .isLessThan(8.0);
        assertThat(live.refused()).isZero();
    }

    private long sum(ToLongFunction<SimulatedDisk> count) {
        return IntStream.range(0, NODES)
                .mapToLong(node -> count.applyAsLong(live.cluster.machine(node).disk()))
                .sum();
    }
}
