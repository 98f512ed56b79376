package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A fault begins between a result's stamp and its commit. A twin of the cluster shows at which millisecond that is. */
class LateCommitTest {
    @Test
    void theLabelIsTrueToTheStampAndLeavesOutTheCommit() {
        Homes twin = start();
        long slide = twin.now() + 2;
        twin.run(10);
        JsonNode stamp = twin.results("t", slide, slide).getFirst().get("decided_at");

        Homes homes = start();
        homes.simulation.runFor(stamp.decimalValue().movePointRight(3).longValue() + 1 - homes.simulation.nowMs());
        IntStream.range(0, 3).forEach(node -> homes.cluster.machine(node).pause(12_000));
        homes.run(20);

        JsonNode result = homes.results("t", slide, slide).getFirst();
        assertThat(result.get("decided_at")).isEqualTo(stamp);
        assertThat(result.at("/quality/delayed").asBoolean()).isFalse();
    }

    private static Homes start() {
        Homes homes = new Homes(1, 3);
        homes.apply(", partitions: 1", Homes.task("t", "SELECT SUM(load) AS s FROM HOP GROUP BY window_end", ""));
        homes.run(5);
        return homes;
    }
}
