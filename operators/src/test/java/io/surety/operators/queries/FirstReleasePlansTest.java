package io.surety.operators.queries;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.query.Json;
import io.surety.query.manifest.TaskDefinition;
import io.surety.query.plan.PlanFit;
import io.surety.query.plan.PlanUpgrade;
import io.surety.query.plan.QueryPlan;
import io.surety.query.plan.TieUpgrade;
import java.nio.file.Path;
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
    @ExpectedToFail("A stored AVG keeps its sum in one column of 64 bits, and its feed cannot change shape")
    void aMeanDoesNotOverflowWithItsSum() {
        TaskDefinition task = stored("mean");
        List<Reading> large = List.of(new Reading(100_000, "a", 1, 1, 0, 2), new Reading(100_000, "a", 1, 2, 0, 2));

        assertThat(rows(PlanUpgrade.withExactMeans(task.plan(), 101L), large, 102))
                .isEqualTo(rows(Reading.plan(task.sql()), large, 102));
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
