package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ResultQuery;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Tasks whose results are far apart. */
class LongSlidesTest {
    private final Homes homes = new Homes(1, 3);

    @Test
    @ExpectedToFail(value = "the minute is counted back from the newest result", withExceptions = AssertionError.class)
    void oneLateResultIsNoLongerRecentAfterTwoMinutes() {
        applyWithASlideOf(180);
        homes.run(10);
        homes.simulation.runFor(Math.floorMod(-homes.simulation.nowMs(), 180_000));
        IntStream.range(0, 3).forEach(node -> homes.cluster.machine(node).pause(15_000));
        homes.run(135);

        assertThat(homes.status("t").recent()).matches(recent -> recent == null || recent.delayed() == 0);
    }

    @Test
    @ExpectedToFail(value = "steps count from `from`, and never meet a slide", withExceptions = AssertionError.class)
    void stepsFromBetweenTwoSlidesGiveResults() {
        applyWithASlideOf(5);
        long from = homes.simulation.nowMs() / 5_000 * 5 + 11;
        homes.run(50);
        ResultQuery query =
                new ResultQuery(from, from + 20, ResultQuery.Rows.ALL, Long.MAX_VALUE, 10, List.of(), false);

        assertThat(Results.read(homes.cluster, 0, "t", query)).hasSize(2);
    }

    private void applyWithASlideOf(int seconds) {
        String sql = "SELECT home, COUNT(*) AS n FROM TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '" + seconds
                + "' SECOND) GROUP BY window_end, home";
        homes.apply("", Homes.task("t", sql, ""));
    }
}
