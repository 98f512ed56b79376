package io.surety.server.explain;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.api.Redundancy;
import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExplanationTest {
    private static final Manifest NOTHING = new Manifest(List.of(), List.of());

    private static String example(String name) throws IOException {
        return Files.readString(Path.of("../../examples", name + ".yaml"));
    }

    private static Explanation explain(String name, String text, Manifest current) {
        Manifest declared = ManifestCompiler.compile(text, current);
        return declared.tasks().stream()
                .filter(task -> task.name().equals(name))
                .map(task -> Explanation.of(task, declared, current, Redundancy.TWO))
                .findFirst()
                .orElseThrow();
    }

    @Test
    void namesWhatIsSharedWithinAManifestAndWithRunningTasks() throws IOException {
        assertThat(explain("outliers_1h", example("voltline"), NOTHING).shares())
                .containsExactly(
                        "the stored readings, with outliers_24h",
                        "the counts and 1h window of fleet_median, with fleet_now",
                        "the counts of fleet_median, with outliers_24h, fleet_24h");
        Manifest voltline = ManifestCompiler.compile(example("voltline"), NOTHING);
        assertThat(explain("plug_medians", example("plug-medians"), voltline).shares())
                .containsExactly(
                        "the stored readings, with outliers_1h (running), outliers_24h (running), typical_plug");
        assertThat(explain("median_while_on", example("plug-medians"), voltline).shares())
                .containsExactly("nothing");
    }

    @Test
    void aRunningGraphIsExplainedAndCheckedAsANewOneIs() throws IOException {
        Manifest voltline = ManifestCompiler.compile(example("voltline"), NOTHING);
        Manifest running = voltline.with(ManifestCompiler.compile(example("grid"), voltline));
        assertThat(explain("feeder_losses", example("grid"), running).graph())
                .isNotEmpty()
                .isEqualTo(explain("feeder_losses", example("grid"), voltline).graph());
        String hasty = example("grid").replaceAll("ceiling: \\w+", "ceiling: 1ms");
        assertThatThrownBy(() -> ManifestCompiler.compile(hasty, running))
                .hasMessageContaining("would break a running task");
    }

    @Test
    void aJoinKeepsItsStreamsRateAndATasksRowsHaveNone() throws IOException {
        Manifest voltline = ManifestCompiler.compile(example("voltline"), NOTHING);
        String tasks = """
                tables:
                  homes: {columns: {since: TIMESTAMP, home: BIGINT, feeder: VARCHAR}, time: since, key: [home], lateness: 5s}
                tasks:
                  p95:
                    sql: >
                      SELECT h.feeder, PERCENTILE_DISC(0.95) WITHIN GROUP (ORDER BY r.load)
                      FROM TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' DAY) AS r
                      JOIN homes FOR SYSTEM_TIME AS OF r.ts AS h ON r.home = h.home GROUP BY window_end, h.feeder
                    contract: {ceiling: 1m}
                  most:
                    sql: SELECT home, MAX(plugs) FROM TUMBLE(TABLE outliers_1h, DESCRIPTOR(window_time), INTERVAL '1' HOUR) GROUP BY window_end, home
                    contract: {ceiling: 1m, fallback: {inherit: true}}
                """;

        assertThat(explain("p95", tasks, voltline).state().getFirst()).contains("the max_rate of 600000");
        assertThat(explain("most", tasks, voltline).state().getFirst()).contains("an assumed");
    }

    @Test
    void saysWhichFallbacksCanBeUsed() throws IOException {
        assertThat(explain("outliers_24h", example("voltline"), NOTHING).fallbacks())
                .containsExactly("rank_error 0.001: usable", "min_coverage 0.75: usable");
        String hopeful = example("voltline")
                .replace("ceiling: 6s\n\n", "ceiling: 6s\n      fallback: {rank_error: 0.01, min_coverage: 0.5}\n\n");
        assertThat(explain("fleet_24h", hopeful, NOTHING).fallbacks())
                .hasSize(2)
                .allMatch(line -> line.contains("CAN NEVER BE USED"));
        String unlimited = example("response-times").replace("max_rate: 1000000", "");
        assertThat(explain("fleet_latency", unlimited, NOTHING).fallbacks().getFirst())
                .contains("not usable", "no max_rate");
        String unbounded = example("voltline").replaceAll("max_rate: .*", "").replace("ceiling: 1s", "ceiling: 6s");
        assertThat(explain("outliers_24h", unbounded, NOTHING).fallbacks().getFirst())
                .contains("usable under overload only", "WAITS FOR MISSING INPUT", "no max_rate");
    }

    @Test
    void estimatesASelectedQuantilesHeapByKeyAndByReading() throws IOException {
        Manifest voltline = ManifestCompiler.compile(example("voltline"), NOTHING);
        assertThat(explain("plug_medians", example("plug-medians"), voltline).state())
                .anyMatch(line -> line.contains(
                        "170 MB of heap for each 100000, and 2.2 GB for their values, or 630 kB for each group"));
    }

    @Test
    void givesTheHeapThatLatenessAndDistinctValuesNeed() {
        String manifest = """
                streams:
                  meters:
                    columns: {ts: TIMESTAMP, meter: BIGINT, region: BIGINT, load: BIGINT}
                    time: ts
                    key: [meter, region]
                    lateness: 59s
                tasks:
                  fleet: {sql: "SELECT MEDIAN(load) FROM %1$s GROUP BY window_end", contract: {ceiling: 60s}}
                  loads: {sql: "SELECT COUNT(DISTINCT load) FROM %1$s GROUP BY window_end", contract: {ceiling: 60s}}
                  regions: {sql: "SELECT region, MEDIAN(load) FROM %1$s GROUP BY window_end, region", contract: {ceiling: 60s}}
                """.formatted("HOP(TABLE meters, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '1' HOUR)");

        assertThat(explain("fleet", manifest, NOTHING).state())
                .anyMatch(line -> line.contains("1m of open readings") && line.contains("48 MB of heap"))
                .anyMatch(line -> line.contains("unless most keys report once a second: up to 290 MB of heap"))
                .anyMatch(line -> line.contains("if values never repeat: up to 2.9 GB of disk, 11 GB of heap"));
        assertThat(explain("regions", manifest, NOTHING).state())
                .anyMatch(line -> line.contains("if values never repeat: up to 4.3 GB of heap"));
        assertThat(explain("loads", manifest, NOTHING).state())
                .anyMatch(line -> line.contains("EACH DISTINCT VALUE"))
                .anyMatch(line -> line.contains("if values never repeat: up to 19 GB of heap"));
    }

    @Test
    void estimatesStateAtTheStreamsRate() throws IOException {
        assertThat(explain("outliers_24h", example("voltline"), NOTHING).state())
                .anyMatch(line -> line.startsWith("for each of 5 replicas (only 3 compute"))
                .anyMatch(line -> line.contains("of counts: 9 GB of disk"))
                .anyMatch(
                        line -> line.contains("800 kB of heap for each 100000, and 6.3 MB for each 100000 that those"))
                .anyMatch(line -> line.contains("1h of readings: 3.5 GB of disk"));
    }
}
