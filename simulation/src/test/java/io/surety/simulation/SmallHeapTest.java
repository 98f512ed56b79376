package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.cluster.api.ClusterStatus;
import io.surety.cluster.api.Gateway;
import io.surety.cluster.api.ResultQuery;
import io.surety.sql.ManifestCompiler;
import java.util.List;
import org.junit.jupiter.api.Test;

class SmallHeapTest {
    private static final String MEDIANS = """
            tasks:
              medians:
                sql: >
                  SELECT window_end, home, plug, MEDIAN(load) AS a, MEDIAN(load + 1) AS b, MEDIAN(load + 2) AS c,
                    MEDIAN(load + 3) AS d, MEDIAN(load + 4) AS e, MEDIAN(load + 5) AS f
                  FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '5' SECOND)
                  GROUP BY window_end, home, plug
                contract: {quality: exact, ceiling: 4s}
            """;

    private final LiveCluster live = new LiveCluster(3, 3);

    @Test
    void aTaskThatOutgrowsTheHeapWaitsForALargerOneWhileOthersCarryOn() {
        restartAllWithHeap(280_000);
        live.start("outliers priority: 0");
        Gateway gateway = live.cluster.gateway(0);
        live.simulation.await(
                gateway.apply(ManifestCompiler.compile(MEDIANS, live.simulation.await(gateway.manifest())), false));
        long from = live.simulation.nowMs() / 1000 + 2;
        live.run(30);

        assertThat(live.status().reasons()).anyMatch(reason -> reason.contains("the keys of medians need more heap"));
        assertThat(medians().lagSeconds()).isGreaterThan(20);
        assertThat(live.checkedLabels("outliers")).containsOnly("exact");
        assertThat(live.refused()).isZero();

        restartAllWithHeap(1L << 30);
        ResultQuery missed =
                new ResultQuery(from, from + 19, ResultQuery.Rows.ALL, Long.MAX_VALUE, 1, List.of(), false);
        assertThat(Results.read(live.cluster, 0, "medians", missed))
                .hasSize(20)
                .allMatch(result -> result.get("rows").size() == 120);
    }

    private ClusterStatus.TaskStatus medians() {
        return live.status().tasks().stream()
                .filter(task -> task.name().equals("medians"))
                .findFirst()
                .orElseThrow();
    }

    private void restartAllWithHeap(long bytes) {
        for (int node = 0; node < live.cluster.size(); node++) {
            live.cluster.machine(node).kill();
            live.cluster.machine(node).setHeapBytes(bytes);
            live.cluster.restart(node);
        }
        live.cluster.awaitServing();
    }
}
