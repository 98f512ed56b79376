package io.surety.simulation;

import static io.surety.api.ResultQuery.Rows.ALL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.api.Gateway;
import io.surety.dataflow.host.Guards;
import io.surety.platform.Platform;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.query.Json;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.TaskDefinition;
import io.surety.query.plan.QueryPlan;
import io.surety.sql.ManifestCompiler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

/** A plan is damaged in one place, to stand for a defect in the code that runs it. */
class DefectTest {
    private static final String SUMS = "SELECT home, SUM(load) AS s FROM HOP GROUP BY window_end, home";
    private static final String WINDOW =
            "HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '10' SECOND)";

    private final Homes homes = new Homes(1, 3);
    private final Gateway node = homes.cluster.gateway(0);

    @BeforeEach
    void start() {
        IntStream.range(0, 3).forEach(index -> homes.cluster.machine(index).expectDefects());
        homes.apply("", Homes.task("sound", SUMS, ""));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            the groups of t      | /keyed/windows/0/aggregates/0/measure/value | index | 9  | SELECT home, SUM(load) AS s FROM HOP GROUP BY window_end, home
            the counting of      | /globals/0/measure/value                    | index | 9  | SELECT MEDIAN(load) AS m FROM HOP GROUP BY window_end
            the search of        | /globals/0                                  | quantile | 2 | SELECT MEDIAN(load) AS m FROM HOP GROUP BY window_end
            the root of t        | /globals/0/measure                          | value |    | SELECT AVG(load) AS m FROM HOP GROUP BY window_end
            the merged rows of t | /gather/rows/stages/0/aggregates/0 | column | 99 | SELECT plug, MIN(load) AS m, COUNT(DISTINCT home) AS n FROM HOP GROUP BY window_end, plug
            the results of t     | /gather/rows/stages/0/columns/0             | index | 9  | SELECT MEDIAN(load) AS m FROM HOP GROUP BY window_end
            """)
    void anExceptionInATasksWorkFailsThatTaskAlone(String work, String at, String field, Integer value, String sql) {
        long first = applyDamaged(sql, at, field, value);
        homes.keepSending();
        homes.run(15);
        assertFailsAlone(work, first + 6);

        IntStream.range(0, 3).forEach(index -> homes.cluster.machine(index).kill());
        IntStream.range(0, 3).forEach(homes.cluster::restart);
        homes.cluster.awaitServing();
        homes.run(45);
        assertFailsAlone(work, first + 6);

        homes.simulation.await(homes.cluster.gateway(1).deleteTask("t"));
        homes.run(5);
        assertThat(homes.cluster.status(0).tasks()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anExceptionInADraftRefusesItsRequest(boolean dryRun) {
        Manifest damaged = damaged(SUMS, "", "globals", null);

        assertThatThrownBy(() -> homes.simulation.await(node.apply(damaged, dryRun)))
                .isInstanceOfSatisfying(
                        SuretyException.class,
                        refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.INTERNAL));

        homes.run(5);
        assertThat(homes.cluster.status(0).tasks()).hasSize(1);
    }

    @Test
    void aFailedWriteStillHaltsTheNode() {
        RuntimeException failedWrite = new IllegalStateException(new UncheckedIOException(new IOException("no space")));
        Platform platform = homes.simulation.machine("other").boot();
        homes.simulation.machine("other").expectDefects();
        Guards.Guard guard = new Guards(platform).guard(1, "some work");

        guard.over(platform.mainLoop()).execute(() -> {
            throw failedWrite;
        });
        homes.simulation.runFor(100);

        assertThat(homes.simulation.machine("other").haltCause()).isSameAs(failedWrite);
    }

    private void assertFailsAlone(String work, long slide) {
        assertThat(homes.status("t").state()).isEqualTo("failing");
        assertThat(homes.status("t").cause()).contains("internal error");
        assertThatThrownBy(() -> Results.read(homes.cluster, 1, "t", Homes.query(slide, slide, ALL)))
                .hasStackTraceContaining("internal error in " + work);
        IntStream.range(0, 3)
                .forEach(index ->
                        assertThat(homes.cluster.status(index).reasons()).isEmpty());
        assertThat(homes.results("sound", homes.now() - 8, homes.now() - 4))
                .allMatch(result -> !result.at("/quality/delayed").asBoolean())
                .allMatch(result -> result.get("rows").size() == homes.count);
    }

    private long applyDamaged(String sql, String at, String field, Integer value) {
        homes.simulation.await(node.apply(damaged(sql, at, field, value), false));
        return homes.now();
    }

    private Manifest damaged(String sql, String at, String field, Integer value) {
        String text = "tasks: {" + Homes.task("t", sql.replace("HOP", WINDOW), "") + "}";
        TaskDefinition task = ManifestCompiler.compile(text, homes.simulation.await(node.manifest()))
                .tasks()
                .getFirst();
        ObjectNode plan = Json.MAPPER.valueToTree(task.plan());
        assertThat(plan.at(at).has(field)).as("%s", plan).isTrue();
        ((ObjectNode) plan.at(at)).put(field, value);
        return new Manifest(List.of(), List.of(task.withPlan(Json.MAPPER.treeToValue(plan, QueryPlan.class))));
    }
}
