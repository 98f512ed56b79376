package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A control node's removal is a resumption, and every node stops before its directory has noted that. */
class StopAfterARemovalTest extends Restoring {
    /** Through a survey's period, so that in some case the marks move between the removal and the stop. */
    static IntStream delaysMs() {
        return IntStream.range(0, 10).map(step -> 200 * step);
    }

    @ParameterizedTest
    @MethodSource("delaysMs")
    void losesNoRowsOrCounts(int delayMs) {
        start(1, 4);
        send(0, 3, 1);
        stop(2);
        cluster.simulation().runFor(5_000 + delayMs);
        save(4, 1);
        closeThrough(4);
        save(5, 1);
        cluster.simulation().await(cluster.gateway(0).removeNode(cluster.id(2)));
        closeThrough(5);
        cluster.simulation().runFor(400);

        stop(0, 1, 3);
        IntStream.of(0, 1, 3).forEach(cluster::restart);
        cluster.simulation().runFor(30_000);

        assertThat(allReasons()).isEmpty();
        send(5, 7, 1);
        assertEveryNodeCountsLoadsOfOne(7);
    }
}
