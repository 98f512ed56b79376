package io.surety.simulation;

import static io.surety.api.ResultQuery.Rows.ALL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.api.ClusterStatus;
import io.surety.backup.Salvage;
import io.surety.platform.sim.SimulatedMachine;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.TaskDefinition;
import io.surety.query.plan.QueryPlan;
import io.surety.sql.ManifestCompiler;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An earlier release could store a plan that was made for a deleted stream of the same name. */
class StalePlanTest {
    private static final String EARLIER = """
            streams: {readings: {columns: {%s}, time: ts, key: [%s], lateness: 3s}}
            tasks: {%s}
            """;
    private static final String WINDOW =
            "HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '10' SECOND)";
    private static final String SUMS = "SELECT home, SUM(load) AS s FROM HOP GROUP BY window_end, home";

    private final Homes homes = new Homes(1, 3);

    /** The present stream has ts, home, plug and load, and its key is home and plug. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            home plug volts load | home, plug | SELECT home, SUM(load) AS s FROM HOP GROUP BY window_end, home
            home plug volts load | home, plug | SELECT MEDIAN(load) AS m FROM HOP GROUP BY window_end
            home load plug       | home       | SELECT SUM(load) AS s FROM HOP GROUP BY window_end
            home load plug       | home       | SELECT SUM(load) AS s, MAX(plug) AS p FROM HOP GROUP BY window_end
            home plug volts      | home, plug | SELECT SUM(volts) AS s FROM HOP GROUP BY window_end
            home plug load       | plug, home | SELECT home, SUM(load) AS s FROM HOP GROUP BY window_end, home
            home plug load       | plug, home | SELECT home, plug, SUM(load) AS s FROM HOP GROUP BY window_end, home, plug
            """)
    void failsAloneAndCanBeDeleted(String columns, String key, String sql) {
        IntStream.range(0, 3).forEach(index -> homes.cluster.machine(index).expectDefects());
        long slide = runStored(columns, key, sql);

        assertThat(homes.status("t").state()).isEqualTo("failing");
        assertThat(homes.status("t").cause()).contains("planned for an earlier stream");
        assertThatThrownBy(() -> Results.read(homes.cluster, 1, "t", Homes.query(slide, slide, ALL)))
                .hasStackTraceContaining("delete the task");
        assertThat(homes.cluster.status(0).reasons()).isEmpty();
        assertThat(homes.results("sound", slide, slide).getFirst().get("rows")).hasSize(homes.count);

        homes.simulation.await(homes.cluster.gateway(0).deleteTask("t"));
        homes.apply("", Homes.task("t", SUMS, ""));
        homes.run(6);
        assertThat(homes.status("t").state()).isEqualTo("running");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void staysStoppedThroughARestore(boolean salvaged) {
        runStored("home load plug", "home", "SELECT SUM(load) AS s FROM HOP GROUP BY window_end");
        BackupMachine operator = new BackupMachine(homes.simulation);
        if (salvaged) {
            SimulatedMachine shelf = homes.simulation.machine("copy:1");
            shelf.disk().restore(homes.cluster.machine(0).disk().copy());
            operator.salvage(List.of(new Salvage.Copy("copy", shelf.boot().disk())));
        } else {
            operator.backUp(homes.cluster);
        }

        assertThat(operator.restore(3).status(0).tasks())
                .filteredOn(task -> task.name().equals("t"))
                .map(ClusterStatus.TaskStatus::state)
                .containsExactly("failing");
    }

    @Test
    void aPlanForItsOwnStreamRunsOnWithItsOffset() {
        String sql = "SELECT COUNT(*) AS n FROM TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '2' SECOND,"
                + " INTERVAL '1' SECOND) GROUP BY window_end";
        runStored("home plug load", "home, plug", sql);

        assertThat(homes.status("t").state()).isEqualTo("running");
        assertThat(homes.status("t").newest()).isOdd();
    }

    /** Earlier releases planned an IN list as comparisons. */
    @Test
    void swappedColumnsAreNoticedInAPlanOfAnotherShape() {
        String sql = "SELECT SUM(load) AS s FROM " + WINDOW + " WHERE %s GROUP BY window_end";
        String columns = "home load plug";
        QueryPlan plan = compile(columns, "home", sql.formatted("plug = 0 OR plug = 1 OR plug = 2"))
                .plan();
        runStored(compile(columns, "home", sql.formatted("plug IN (0, 1, 2)")).withPlan(plan));

        assertThat(homes.status("t").state()).isEqualTo("failing");
    }

    @Test
    void aStoredListOfComparisonsBecomesOneSet() {
        String sql =
                "SELECT COUNT(*) AS n, MAX(home) AS top FROM HOP WHERE %s GROUP BY window_end".replace("HOP", WINDOW);
        String columns = "home plug load";
        QueryPlan plan = compile(columns, "home, plug", sql.formatted("home = 7 OR home = 2.0 OR home = 5 OR home = 7"))
                .plan();
        TaskDefinition today = compile(columns, "home, plug", sql.formatted("home IN (7, 2.0, 5, 7)"));
        long slide = runStored(today.withPlan(plan));

        assertThat(homes.simulation.await(homes.cluster.gateway(0).manifest()).tasks())
                .contains(today);
        assertThat(homes.results("t", slide, slide).getFirst().at("/rows/0/1").asLong())
                .isEqualTo(7);
    }

    /** With no shuffle, as earlier releases planned. */
    private static TaskDefinition compile(String columns, String key, String sql) {
        String types = "ts: TIMESTAMP, " + columns.replace(" ", ": BIGINT, ") + ": BIGINT";
        String text = EARLIER.formatted(types, key, Homes.task("t", sql, ""));
        Manifest manifest = ManifestCompiler.compile(text, new Manifest(List.of(), List.of()));
        TaskDefinition task = manifest.tasks().getFirst();
        QueryPlan plan = ManifestCompiler.replan(task.sql(), manifest.streams().getFirst())
                .plan();
        return new TaskDefinition(task.name(), task.sql(), task.contract(), task.retainMs(), "readings", plan);
    }

    private long runStored(String columns, String key, String sql) {
        return runStored(compile(columns, key, sql.replace("HOP", WINDOW)));
    }

    /** Returns a slide that is closed by now. */
    private long runStored(TaskDefinition task) {
        homes.apply("", Homes.task("sound", SUMS, ""));
        QueryPlan plan = task.plan();
        QueryPlan stored = new QueryPlan(
                1,
                plan.slideSeconds(),
                plan.offsetSeconds(),
                plan.globals(),
                plan.keyed(),
                plan.gather(),
                plan.columns());
        homes.simulation.await(
                homes.cluster.gateway(0).apply(new Manifest(List.of(), List.of(task.withPlan(stored))), false));
        homes.keepSending();
        homes.run(12);
        return homes.now() - 5;
    }
}
