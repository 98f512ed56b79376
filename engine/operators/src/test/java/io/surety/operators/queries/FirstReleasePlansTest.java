package io.surety.operators.queries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.query.Json;
import io.surety.query.manifest.TaskDefinition;
import io.surety.query.plan.PlanFit;
import io.surety.query.plan.PlanUpgrade;
import io.surety.query.plan.QueryPlan;
import io.surety.query.plan.TieUpgrade;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs tasks as the first release stored them. The readings are in the windows that end at 101 and 102. */
class FirstReleasePlansTest {
    private static final List<Reading> TIED =
            List.of(new Reading(100_000, "a", 2, 1, 0, 1), new Reading(100_000, "b", 1, 2, 0, 2));

    @ParameterizedTest
    @ValueSource(strings = {"ties", "ties-in-a-subquery"})
    void tiesGoByTheGroupByFromTheFirstUndecidedResult(String name) {
        TaskDefinition task = stored(name);
        QueryPlan fresh = Reading.plan(task.sql());

        QueryPlan upgraded = TieUpgrade.of(task.plan(), fresh, Reading.SCHEMA, 101L);

        assertThat(PlanFit.isForAnotherStream(task.plan(), fresh, Reading.SCHEMA))
                .isFalse();
        assertThat(rows(upgraded, TIED, 101)).isEqualTo(rows(task.plan(), TIED, 101));
        assertThat(rows(upgraded, TIED, 102))
                .isEqualTo(rows(fresh, TIED, 102))
                .isNotEqualTo(rows(task.plan(), TIED, 102));
    }

    @Test
    void aMeanDoesNotOverflowWithItsSum() {
        TaskDefinition task = stored("mean");
        List<Reading> large = List.of(new Reading(100_000, "a", 1, 1, 0, 2), new Reading(100_000, "a", 1, 2, 0, 2));

        assertThat(rows(PlanUpgrade.withExactMeans(task.plan(), 101L), large, 102))
                .isEqualTo(rows(Reading.plan(task.sql()), large, 102));
    }

    /** Levels are multiplied by 4e18, so each site's sum overflows. Those of sites a and b cancel out. */
    @ParameterizedTest
    @ValueSource(strings = {"sum-across-partitions", "global-mean", "mean-of-rows", "top-mean", "sum-as-double"})
    void onlyTheAnswerHasToFit(String name) {
        TaskDefinition task = stored(name);
        List<Reading> large = new ArrayList<>();
        for (int device = 0; device < 3; device++) {
            large.add(new Reading(100_000, "a", 1, device, 0, 2));
            large.add(new Reading(100_000, "b", 1, device, 0, -2));
            large.add(new Reading(100_000, "c", 2, device, 0, 1));
        }

        assertThat(rows(PlanUpgrade.withExactMeans(task.plan(), 100L).failingAtOnceThrough(100L), large, 102))
                .isEqualTo(rows(Reading.plan(task.sql()), large, 102))
                .contains("\"rows\":[[");
    }

    /** The old plan negates each reading. */
    @Test
    void aDescendingPercentileTakesTheLowestNumberOnceAddedAgain() {
        assertFailsUntilAddedAgain(
                "descending", new Reading(100_000, "a", 1, 1, 0, Long.MIN_VALUE), "-9223372036854775808");
    }

    /** The old plan brings the level to hundredths first. It does not fit there, but the sum does. */
    @Test
    void onlyTheSumOfTwoScalesHasToFitOnceAddedAgain() {
        assertFailsUntilAddedAgain(
                "two-scales", new Reading(100_000, "a", 1, 1, -100, Long.MAX_VALUE / 100 + 1), "92233720368547758.00");
    }

    @Test
    @ExpectedToFail(value = "the stored plan negates each reading", withExceptions = SuretyException.class)
    void aStoredDescendingPercentileTakesTheLowestNumber() {
        List<Reading> lowest = List.of(new Reading(100_000, "a", 1, 1, 0, Long.MIN_VALUE));

        assertThat(rows(stored("descending").plan(), lowest, 102)).contains("-9223372036854775808]]");
    }

    private static void assertFailsUntilAddedAgain(String name, Reading reading, String value) {
        TaskDefinition task = stored(name);

        assertThatThrownBy(() -> rows(task.plan(), List.of(reading), 102))
                .isInstanceOfSatisfying(
                        SuretyException.class, error -> assertThat(error.code()).isEqualTo(ErrorCode.QUERY_FAILED))
                .hasMessageContainingAll("window_end 101", "too large for its type");
        assertThat(rows(Reading.plan(task.sql()), List.of(reading), 102)).contains(value + "]]");
    }

    private static TaskDefinition stored(String name) {
        return Json.MAPPER.readValue(
                Path.of("src/test/resources/first-release-plans", name + ".json"), TaskDefinition.class);
    }

    private static String rows(QueryPlan plan, List<Reading> readings, long windowEnd) {
        LocalRun.Subscriber subscriber = new LocalRun(plan, readings, 3, 100, 106).new Subscriber(101, List.of());
        for (long end = 101; end < windowEnd; end++) {
            subscriber.settle(end);
        }
        subscriber.settle(windowEnd);
        return subscriber.write(false);
    }
}
