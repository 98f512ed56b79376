package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Tasks share windows, and one that loads or is stuck must not hold up the others. */
class TaskIsolationTest {
    @Test
    void aNewMedianDoesNotDelayASumOfTheSameWindow() {
        Homes homes = new Homes(1, 3);
        homes.windowSeconds = 36_000;
        homes.count = 1;
        // Every step is made slow, so that loading takes seconds. A result's own steps then take most of one.
        String sum = Homes.task("total", "SELECT SUM(load) AS s FROM HOP GROUP BY window_end", "")
                .replace("ceiling: 4s", "ceiling: 5s");
        homes.apply(", partitions: 1, ahead: 12h, clock: manual", sum);
        backfill(homes, homes.now() - homes.windowSeconds - 5, homes.windowSeconds);
        homes.apply(", partitions: 1, ahead: 12h, clock: wall", sum);
        homes.keepSending();
        homes.run(10);

        long from = homes.now();
        IntStream.range(0, 3).forEach(node -> homes.cluster.machine(node).setLightTaskCostUs(30_000));
        homes.apply(
                ", partitions: 1, ahead: 12h, clock: wall",
                sum,
                Homes.task("middle", "SELECT MEDIAN(load) AS m FROM HOP GROUP BY window_end", ""));
        homes.run(15);

        assertThat(homes.results("total", from - 2, from + 10))
                .noneMatch(result -> result.at("/quality/delayed").asBoolean());
        assertThat(homes.status("middle").newest()).isGreaterThan(from);
    }

    @Test
    void aTaskThatIsStuckForHoursHoldsUpNoOtherAndThenMakesEveryResult() {
        Homes homes = new Homes(1, 12);
        homes.count = 1;
        homes.apply(
                ", ahead: 3h, clock: manual, partitions: 1",
                Homes.task("healthy", "SELECT COUNT(*) AS n FROM HOP GROUP BY window_end", ""),
                Homes.task("stuck", "SELECT COUNT(*) AS n FROM HOP WHERE load > 0 GROUP BY window_end", ""));
        long start = 1_700_000_000;
        homes.simulation.await(homes.cluster.gateway(0).advanceClock("readings", start * 1000));
        homes.run(2);
        homes.pause(homes.stream().valueRanges().getLast().replicas(), 12_000);

        long end = backfill(homes, start, 10_000);
        assertThat(homes.status("stuck").newest())
                .satisfiesAnyOf(
                        newest -> assertThat(newest).isNull(),
                        newest -> assertThat(newest).isLessThanOrEqualTo(start));
        assertThat(homes.status("healthy").newest()).isEqualTo(end);

        homes.run(20);
        assertThat(homes.results("stuck", start + homes.windowSeconds, end))
                .allMatch(result -> result.at("/globals/n").asInt() == homes.windowSeconds * Homes.PLUGS);
    }

    /** Fills and closes so many seconds, and returns the last slide. */
    private static long backfill(Homes homes, long start, int seconds) {
        homes.simulation.await(homes.cluster.gateway(0).advanceClock("readings", start * 1000));
        homes.sendSeconds(start, seconds);
        homes.run(1);
        homes.simulation.await(homes.cluster.gateway(0).advanceClock("readings", (start + seconds + 3) * 1000));
        homes.run(4);
        return start + seconds;
    }
}
