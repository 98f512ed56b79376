package io.surety.simulation;

import static io.surety.api.ResultQuery.Rows.ALL;
import static io.surety.api.ResultQuery.Rows.CHANGES;
import static io.surety.api.ResultQuery.Rows.NONE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.api.ResultQuery;
import io.surety.protocol.HashRange;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One home reads 0 for a second, and each query divides by that somewhere else. */
class FailingQueryTest {
    private final Homes homes = new Homes(1, 3);

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            true  | SELECT home, SUM(1000 / load) AS s FROM HOP GROUP BY window_end, home
            true  | SELECT home, 1000 / SUM(load) AS s FROM HOP GROUP BY window_end, home
            true  | SELECT home, CAST(COUNT(*) AS DOUBLE) / COUNT(*) FILTER (WHERE load > 0) AS s FROM HOP GROUP BY window_end, home
            false | SELECT SUM(1000 / load) AS s FROM HOP GROUP BY window_end
            false | SELECT 1000 / MIN(load) AS s FROM HOP GROUP BY window_end
            false | SELECT plug, 1000 / MIN(load) AS s FROM HOP GROUP BY window_end, plug
            false | SELECT plug, 1000 / MIN(load) AS s, COUNT(DISTINCT home) AS n FROM HOP GROUP BY window_end, plug
            false | SELECT home, 1000 / SUM(load) AS s FROM HOP GROUP BY window_end, home ORDER BY SUM(load) LIMIT 3
            false | SELECT 1000 / MIN(s) AS s FROM (SELECT window_end, home, SUM(load) AS s FROM HOP GROUP BY window_end, home) GROUP BY window_end
            """)
    void failsForEverySubscriberAndInTheStatusWhileTheCauseIsInTheWindow(boolean byHome, String sql) {
        long first = startAndSendZero(sql);
        long last = first + homes.windowSeconds - 1;
        homes.run(7);
        assertThat(homes.status("t").state()).isEqualTo("failing");
        assertThat(homes.status("t").toString()).contains("division by zero");

        homes.run(12);
        assertThat(homes.status("t").state()).isEqualTo("running");
        for (long slide : List.of(first, last)) {
            queries(slide, byHome).forEach(query -> assertFails(query, slide));
        }
        for (long slide : List.of(first - 1, last + 1)) {
            queries(slide, byHome)
                    .forEach(query -> assertThat(Results.read(homes.cluster, 1, "t", query))
                            .hasSize(1));
        }
    }

    /** The clock's jump has one decision, in which the failure begins and ends. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            true  | SELECT home, 1000 / SUM(load) AS s FROM HOP GROUP BY window_end, home
            false | SELECT plug, 1000 / MIN(load) AS s FROM HOP GROUP BY window_end, plug
            false | SELECT plug, 1000 / MIN(load) AS s, COUNT(DISTINCT home) AS n FROM HOP GROUP BY window_end, plug
            """)
    void failsOnlyItsOwnSlidesInABackfill(boolean byHome, String sql) {
        homes.apply(", clock: manual, ahead: 1h", Homes.task("t", sql, ""));
        long start = 1_700_000_000;
        homes.simulation.await(homes.cluster.gateway(0).advanceClock("readings", start * 1000));
        homes.send(start * 1000, 0, 60, homes.loads);
        long first = homes.send((start + 100) * 1000, 999, 1, (_, _) -> 0);
        homes.run(1);
        long end = start + 100_000_000;
        homes.simulation.await(homes.cluster.gateway(0).advanceClock("readings", (end + 3) * 1000));
        homes.run(2);

        assertThat(homes.status("t").newest()).isEqualTo(end);
        queries(first + 9, byHome).forEach(query -> assertFails(query, first + 9));
        assertThat(Results.read(homes.cluster, 0, "t", Homes.query(first - 1, first - 1, NONE)))
                .hasSize(1);
        assertThat(Results.read(homes.cluster, 0, "t", Homes.query(first + 10, first + 10, NONE)))
                .hasSize(1);
        for (int share = 0; byHome && share < 3; share++) {
            HashRange keys = HashRange.ALL.part(share, 3);
            assertFails(new ResultQuery(start + 20, end, ALL, Long.MAX_VALUE, 1, List.of(), true, keys), first);
        }
    }

    /** The first is shuffled, and the second is merged on the control nodes. */
    @ParameterizedTest
    @CsvSource({"COUNT(*)", "COUNT(DISTINCT home)"})
    void staysFailingWhenTheControllerIsLost(String count) {
        homes.windowSeconds = 30;
        long first = startAndSendZero(
                "SELECT plug, 1000 / MIN(load) AS s, " + count + " AS n FROM HOP GROUP BY window_end, plug");
        homes.run(7);
        int controller = homes.cluster.indexOf(homes.cluster.status(0).controller());
        homes.cluster.machine(controller).kill();
        homes.run(10);
        int other = (controller + 1) % 3;
        assertThat(homes.cluster.status(other).tasks().getFirst().state()).isEqualTo("failing");
        assertThatThrownBy(() -> Results.read(homes.cluster, other, "t", Homes.query(first + 10, first + 10, NONE)))
                .hasStackTraceContaining("division by zero");
    }

    private long startAndSendZero(String sql) {
        homes.apply("", Homes.task("t", sql, ""));
        homes.keepSending();
        homes.run(5);
        return homes.send(homes.simulation.nowMs(), 999, 1, (_, _) -> 0);
    }

    private static List<ResultQuery> queries(long slide, boolean byHome) {
        List<ResultQuery> queries = new ArrayList<>(List.of(
                Homes.query(slide, slide, ALL), Homes.query(slide, slide, CHANGES), Homes.query(slide, slide, NONE)));
        if (byHome) {
            queries.add(Homes.query(slide, slide, ALL, "7"));
            IntStream.range(0, 3)
                    .mapToObj(share ->
                            new ResultQuery(slide, slide, ALL, 1, 1, List.of(), false, HashRange.ALL.part(share, 3)))
                    .forEach(queries::add);
        }
        return queries;
    }

    private void assertFails(ResultQuery query, long slide) {
        assertThatThrownBy(() -> Results.read(homes.cluster, 1, "t", query), "%s", query)
                .hasStackTraceContaining("the query failed at window_end " + slide)
                .hasStackTraceContaining("division by zero");
    }
}
