package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A node that was drained takes nothing with it. */
class PlannedRemovalTest {
    private static final long START = 1_700_000_000;
    private static final int LEAP = 300;
    private static final int LEAPS = 30;
    private static final String MANIFEST =
            """
            streams: {readings: {columns: {ts: TIMESTAMP, home: BIGINT, a: BIGINT}, $terms}}
            tables: {homes: {columns: {ts: TIMESTAMP, home: BIGINT, feeder: VARCHAR}, $terms}}
            tasks:
              joined:
                sql: >
                  SELECT feeder, SUM(a) AS a FROM TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '10' SECOND) AS r
                  JOIN homes FOR SYSTEM_TIME AS OF r.ts AS h ON r.home = h.home GROUP BY window_end, feeder
                contract: {ceiling: 6s}
            """.replace("$terms", "key: [home], time: ts, lateness: 1s, ahead: 10m, clock: manual, partitions: 1");

    @Test
    void aJoinThatWasBehindGoesOnWheneverItCatchesUp() {
        Grid grid = new Grid(1, 4);
        grid.apply(MANIFEST);
        grid.advance(START, "homes", "readings");
        grid.send("homes", List.of(Map.of("ts", START * 1000, "home", 1L, "feeder", "north")));
        grid.send("readings", List.of(Map.of("ts", (START + 20) * 1000, "home", 1L, "a", 1L)));
        grid.run(3);
        grid.advance(START + LEAP * LEAPS, "readings");
        grid.simulation.await(grid.cluster.gateway(0).drainNode(grid.cluster.id(3), true));
        grid.run(60);
        grid.cluster.machine(3).kill();
        grid.run(5);
        grid.simulation.await(grid.cluster.gateway(0).removeNode(grid.cluster.id(3)));

        for (long leap = 1; leap <= LEAPS; leap++) {
            // Each falls at another moment between two looks for lost slides.
            grid.simulation.runFor(9_100);
            grid.advance(START + LEAP * leap, "homes");
        }

        assertThat(grid.cluster.status(0).decisions())
                .noneMatch(decision -> decision.cause().contains("lost"));
    }
}
