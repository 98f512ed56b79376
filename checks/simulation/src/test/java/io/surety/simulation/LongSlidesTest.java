package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ResultQuery;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Tasks whose results are far apart. */
class LongSlidesTest {
    private final Homes homes = new Homes(1, 3);

    @Test
    void stepsFromBetweenTwoSlidesGiveResults() {
        String sql = "SELECT home, COUNT(*) AS n FROM TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '5' SECOND)"
                + " GROUP BY window_end, home";
        homes.apply("", Homes.task("t", sql, ""));
        long from = homes.simulation.nowMs() / 5_000 * 5 + 11;
        homes.run(50);
        ResultQuery query =
                new ResultQuery(from, from + 20, ResultQuery.Rows.ALL, Long.MAX_VALUE, 10, List.of(), false);

        assertThat(Results.read(homes.cluster, 0, "t", query)).hasSize(2);
    }
}
