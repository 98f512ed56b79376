package io.surety.operators.queries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.query.plan.QueryPlan;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A division by zero or an overflow fails no query that leaves it out. */
class LeftOutFailuresTest {
    private static final String SITES_AND_FLEET = """
            WITH sites AS (SELECT window_end, site, SUM(level) AS used FROM $W GROUP BY window_end, site),
            fleet AS (SELECT window_end, SUM(level) AS total, %s AS other FROM $W GROUP BY window_end)
            SELECT %s FROM sites JOIN fleet USING (window_end) %s
            """;

    private static final String EACH_DEVICE = """
            WITH devices AS (SELECT window_end, site, rack, device, MIN(level) AS low, MEDIAN(level) AS middle,
            SUM(10 / level) AS own FROM $W GROUP BY window_end, site, rack, device)
            """;

    /** Site a, alone in rack 2, is sound. Site b has a zero, and a sum that overflows. */
    private static final Reading[] MIXED = {
        new Reading(100_000, "a", 2, 1, 150, 5),
        at("b", 0),
        new Reading(100_001, "b", 1, 2, 150, Long.MAX_VALUE),
        new Reading(100_002, "b", 1, 3, 150, 1)
    };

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
    void aDivisionInAGroupThatIsLeftOutFailsNothing() {
        answersForSiteA("SELECT site, SUM(10 / level) FROM $W GROUP BY window_end, site HAVING site <> 'b'");
    }

    @Test
    void aSumInABranchThatIsNotTakenFailsNothing() {
        answersForSiteA("SELECT site, CASE WHEN MAX(level) < 10 THEN SUM(level) END FROM $W GROUP BY window_end, site");
    }

    /** Each query fails for site b's readings if its condition is true, and has some rows if it is false. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT site, SUM(10 / level) FROM $W GROUP BY window_end, site HAVING site = 'a' OR $B",
                "SELECT site, CASE WHEN site = 'a' OR $B THEN SUM(level) END FROM $W GROUP BY window_end, site",
                "SELECT site, COUNT(*) FILTER (WHERE 10 / level > 1) FROM $W GROUP BY window_end, site HAVING site = 'a' OR $B",
                "SELECT rack, SUM(level), AVG(10 / level) FROM $W GROUP BY window_end, rack HAVING rack = 2 OR $B",
                "SELECT rack, MEDIAN(10 / level), COUNT(DISTINCT 9 / level) FROM $W GROUP BY window_end, rack HAVING rack = 2 OR $B",
                "SELECT site, MIN(10 / level) FROM $W GROUP BY window_end, site ORDER BY CASE WHEN $B THEN -COUNT(*) END, site LIMIT 1",
                "$EACH SELECT site, SUM(10 / low) FROM devices GROUP BY window_end, site HAVING site = 'a' OR $B",
                "$EACH SELECT rack, MEDIAN(10 / low) FROM devices GROUP BY window_end, rack HAVING rack = 2 OR $B",
                "$EACH SELECT rack, SUM(own) FROM devices GROUP BY window_end, rack HAVING rack = 2 OR $B",
                "$EACH SELECT CASE WHEN $B THEN SUM(own) END, COUNT(*) FROM devices GROUP BY window_end",
                "SELECT CASE WHEN $B THEN SUM(level) END FROM $W GROUP BY window_end",
                "SELECT CASE WHEN $B THEN MEDIAN(10 / level) END FROM $W GROUP BY window_end",
                "$EACH SELECT site, total FROM devices LEFT JOIN (SELECT window_end, SUM(level) AS total FROM $W GROUP BY window_end HAVING $B) USING (window_end)",
                "$EACH SELECT site, CASE WHEN $B THEN middle > total END FROM devices JOIN (SELECT window_end, SUM(level) AS total FROM $W GROUP BY window_end) USING (window_end)"
            })
    void anAggregateFailsOnlyWhereItIsUsed(String sql) {
        String whole = sql.replace("$EACH", EACH_DEVICE);
        assertThat(result(whole.replace("$B", "1 = 0"), MIXED)).contains("\"rows\":[[");
        assertThatThrownBy(() -> result(whole.replace("$B", "1 = 1"), MIXED)).hasMessageContaining("the query failed");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT site FROM $W WHERE 10 / level > 1 GROUP BY window_end, site",
                "SELECT site FROM $W GROUP BY window_end, site HAVING SUM(10 / level) > 1",
                "SELECT site FROM $W GROUP BY window_end, site ORDER BY SUM(10 / level) LIMIT 1",
                "$EACH SELECT COUNT(*) FROM (SELECT window_end FROM devices GROUP BY window_end, site, own) GROUP BY window_end",
                "$EACH SELECT COUNT(*) FROM (SELECT window_end FROM devices GROUP BY window_end, own) GROUP BY window_end"
            })
    void aFailureThatDecidesWhichRowsThereAreFailsTheQuery(String sql) {
        assertThatThrownBy(() -> result(sql.replace("$EACH", EACH_DEVICE), MIXED))
                .hasMessageContaining("division by zero");
    }

    /** The failed readings are in the windows that end at 101 and 102. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT site, SUM(10 / level) FROM $W GROUP BY window_end, site HAVING site = 'a'",
                "SELECT site, CASE WHEN site = 'a' THEN SUM(level) END FROM $W GROUP BY window_end, site",
                "SELECT rack, MEDIAN(10 / level) FROM $W GROUP BY window_end, rack HAVING rack = 2"
            })
    void aStoredTaskKeepsTheFailuresThatAnEarlierReleaseMade(String sql) {
        LocalRun.Subscriber subscriber =
                run(plan(sql).failingAtOnceThrough(101L), MIXED).new Subscriber(101, List.of());
        LocalRun.Subscriber fresh = run(plan(sql), MIXED).new Subscriber(102, List.of());

        assertThatThrownBy(() -> subscriber.settle(101)).hasMessageContaining("the query failed");
        assertThat(subscriber.settle(102)).isTrue();
        fresh.settle(102);
        assertThat(subscriber.write(false)).isEqualTo(fresh.write(false));
        assertThat(subscriber.settle(103)).isFalse();
    }

    private static void answersForSiteA(String sql) {
        Reading huge = new Reading(100_001, "b", 1, 2, 150, Long.MAX_VALUE);
        Reading one = new Reading(100_002, "b", 1, 3, 150, 1);
        assertThat(result(sql, at("a", 5), at("b", 0), huge, one)).contains("[\"a\",");
    }

    private static Reading at(String site, long level) {
        return new Reading(100_000, site, 1, 1, 150, level);
    }

    private static QueryPlan plan(String sql) {
        return Reading.plan(
                sql.replace("$W", "HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '2' SECOND)"));
    }

    private static LocalRun run(QueryPlan plan, Reading... readings) {
        return new LocalRun(plan, List.of(readings), 3, 100, 103);
    }

    private static String result(String sql, Reading... readings) {
        LocalRun.Subscriber subscriber = run(plan(sql), readings).new Subscriber(101, List.of());
        subscriber.settle(101);
        return subscriber.write(false);
    }
}
