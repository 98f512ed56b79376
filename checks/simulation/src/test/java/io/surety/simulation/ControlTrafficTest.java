package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.Redundancy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Bounds what the control plane sends in a quiet slide, for each node or partition. {@link ScaleBenchmark} has a thousand nodes. */
class ControlTrafficTest {
    private static final int NODES = 24;
    private static final int PARTITIONS = 48;
    private static final int SLIDES = 4;

    private final Map<String, Integer> messages = new HashMap<>();
    private final Map<String, Integer> bytes = new HashMap<>();

    @Test
    void nothingGrowsWithNodesTimesPartitions() {
        LiveCluster live = new LiveCluster(1, NODES, Redundancy.TWO);
        TrafficMeter meter = new TrafficMeter(List.of());
        live.streamField = "partitions: " + PARTITIONS;
        live.begin("t priority: 0");
        live.simulation.runFor(2_000);
        live.simulation.network().eavesdrop((_, message) -> {
            String cause = meter.causeOf(message);
            messages.merge(cause, 1, Integer::sum);
            bytes.merge(cause, message.length, Integer::sum);
        });
        live.simulation.runFor(SLIDES * 1_000);

        assertThat(messages.get("survey")).isLessThanOrEqualTo(SLIDES * NODES);
        assertThat(bytes.get("survey")).isLessThan(SLIDES * (100 * NODES + 500 * PARTITIONS));
        assertThat(messages.get("control.follow")).isLessThan(SLIDES * 5 * NODES);
        assertThat(bytes.get("control.follow")).isLessThan(SLIDES * 4_000 * NODES);
        assertThat(messages.get("partition.rows-reached")).isLessThan(SLIDES * 10 * PARTITIONS);
        assertThat(messages.get("tree.rows-reached")).isLessThan(SLIDES * PARTITIONS);
    }
}
