package io.surety.operators.queries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A division by zero or an overflow fails no query that leaves it out. */
class LeftOutFailuresTest {
    private static final String SITES_AND_FLEET = """
            WITH sites AS (SELECT window_end, site, SUM(level) AS used FROM $W GROUP BY window_end, site),
            fleet AS (SELECT window_end, SUM(level) AS total, %s AS other FROM $W GROUP BY window_end)
            SELECT %s FROM sites JOIN fleet USING (window_end) %s
            """;

    @ParameterizedTest
    @ValueSource(strings = {"used / total", "SUM(1 / level)"})
    void rowsThatAConditionOnGlobalsHidesFailNoSummary(String share) {
        String sql = """
                WITH fleet AS (SELECT window_end, SUM(level) AS total, COUNT(DISTINCT site) AS n FROM $W GROUP BY window_end),
                sites AS (SELECT window_end, site, SUM(level) AS used, %s AS own FROM $W GROUP BY window_end, site)
                SELECT site, n FROM sites JOIN fleet USING (window_end) WHERE total <> 0 ORDER BY %s LIMIT 3
                """.formatted(share.startsWith("SUM") ? share : "1", share.startsWith("SUM") ? "own" : share);
        assertThat(result(sql, at("a", 0), at("b", 0))).endsWith("\"rows\":[]}");
        assertThat(result(sql, at("a", 1), at("b", 1))).endsWith("\"rows\":[[\"a\",2],[\"b\",2]]}");
    }

    @Test
    void rowsThatAreShownStillFailBesideASummary() {
        String sql = SITES_AND_FLEET.formatted("COUNT(DISTINCT site)", "site, other", "ORDER BY used / total LIMIT 3");
        assertThatThrownBy(() -> result(sql, at("a", 0))).hasMessageContaining("division by zero");
    }

    @Test
    void aJoinedGlobalFailsOnlyWhereItIsUsed() {
        String ratio = "1 / SUM(level)";
        assertThat(result(SITES_AND_FLEET.formatted(ratio, "site, other", "WHERE total <> 0"), at("a", 0)))
                .startsWith("{\"globals\":{\"total\":0,\"other\":null}")
                .endsWith("\"rows\":[]}");
        assertThat(result(SITES_AND_FLEET.formatted(ratio, "CASE WHEN total <> 0 THEN other END", ""), at("a", 0)))
                .endsWith("\"rows\":[[null]]}");
        assertThatThrownBy(() -> result(SITES_AND_FLEET.formatted(ratio, "site, other", ""), at("a", 0)))
                .hasMessageContaining("division by zero");
    }

    @Test
    @ExpectedToFail("an aggregate's failure belongs to its window, and not to its group's row")
    void aDivisionInAGroupThatIsLeftOutFailsNothing() {
        answersForSiteA("SELECT site, SUM(10 / level) FROM $W GROUP BY window_end, site HAVING site <> 'b'");
    }

    @Test
    @ExpectedToFail("an aggregate's failure belongs to its window, and not to its group's row")
    void aSumInABranchThatIsNotTakenFailsNothing() {
        answersForSiteA("SELECT site, CASE WHEN MAX(level) < 10 THEN SUM(level) END FROM $W GROUP BY window_end, site");
    }

    private static void answersForSiteA(String sql) {
        Reading huge = new Reading(100_001, "b", 1, 2, 150, Long.MAX_VALUE);
        Reading one = new Reading(100_002, "b", 1, 3, 150, 1);
        assertThat(result(sql, at("a", 5), at("b", 0), huge, one)).contains("[\"a\",");
    }

    private static Reading at(String site, long level) {
        return new Reading(100_000, site, 1, 1, 150, level);
    }

    private static String result(String sql, Reading... readings) {
        String window = "HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '2' SECOND)";
        LocalRun run = new LocalRun(Reading.plan(sql.replace("$W", window)), List.of(readings), 3, 100, 102);
        LocalRun.Subscriber subscriber = run.new Subscriber(101, List.of());
        subscriber.settle(101);
        return subscriber.write(false);
    }
}
