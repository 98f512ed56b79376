package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.surety.api.Applied;
import io.surety.api.Gateway;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.sql.ManifestCompiler;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A task with {@code from} is held against one with the same SQL that has run all along. */
class TaskFromTest {
    private static final String HOP = "HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '10' SECOND)";
    private static final String MEDIAN = "SELECT MEDIAN(load) AS m FROM HOP GROUP BY window_end";
    private static final String OUTLIERS =
            "WITH plugs AS (SELECT window_end, home, plug, MEDIAN(load) AS m FROM HOP GROUP BY window_end, home, plug),"
                    + " fleet AS (SELECT window_end, MEDIAN(load) AS fleet FROM HOP GROUP BY window_end)"
                    + " SELECT home, COUNT(*) FILTER (WHERE m > fleet) AS above FROM plugs JOIN fleet USING (window_end)"
                    + " GROUP BY window_end, home";
    private static final String REGROUPED = "SELECT plug, MEDIAN(load) AS m FROM HOP GROUP BY window_end, plug";
    private static final String OVER_A_TASK =
            "SELECT home, MAX(s) AS most FROM HOP(TABLE sums, DESCRIPTOR(window_time),"
                    + " INTERVAL '1' SECOND, INTERVAL '5' SECOND) GROUP BY window_end, home";
    private static final String STACKED =
            "WITH a AS (SELECT window_end, plug, MEDIAN(load) AS m FROM HOP GROUP BY window_end, plug)"
                    + " SELECT MEDIAN(m) AS mm FROM a GROUP BY window_end";

    private final Homes homes = new Homes(1, 3);

    @ParameterizedTest
    @ValueSource(strings = {MEDIAN, OUTLIERS, REGROUPED, OVER_A_TASK, STACKED})
    void itBackfillsAndThenRunsLive(String sql) {
        start(", retain: 10m", sql);
        long from = homes.now() - 25;
        long applied = homes.now();

        assertThat(apply(task("late", sql, from)).fromSlide()).isEqualTo(from);
        homes.run(20);

        long until = homes.now() - 5;
        List<JsonNode> results = homes.results("late", from, until);
        List<JsonNode> expected = homes.results("early", from, until);
        assertThat(results.stream().map(TaskFromTest::contentOf))
                .isEqualTo(expected.stream().map(TaskFromTest::contentOf).toList());
        assertThat(results.subList(0, (int) (applied - 4 - from)))
                .allMatch(result -> isDelayed(result)
                        && result.at("/quality/cause").asString().startsWith("backfill"));
        assertThat(results.subList(results.size() - 10, results.size())).noneMatch(TaskFromTest::isDelayed);
        assertThat(expected).noneMatch(TaskFromTest::isDelayed);
        assertThat(homes.status("late").state()).isEqualTo("running");
    }

    @Test
    void itCountsOnlyOnceAndWebhooksSkipThePast() {
        start(", remember: 10s", MEDIAN);
        long from = homes.now() - 25;
        String manifest = task("late", OUTLIERS, from) + "\nwebhooks: {h: {task: late, receiver: pager}}";

        assertThat(applyAll(manifest).webhooks().getFirst().fromSlide()).isEqualTo(homes.now() - 2);
        homes.run(90);

        assertThat(apply(manifest).action()).isEqualTo("unchanged");
        assertThat(apply(task("late", OUTLIERS, homes.now())).action()).isEqualTo("unchanged");
        assertThat(homes.status("late").first()).isEqualTo(from);
        assertThat(ManifestCompiler.render(homes.simulation.await(gateway().manifest())))
                .doesNotContain("\"from\"");
    }

    @ParameterizedTest
    @ValueSource(strings = {OUTLIERS, REGROUPED})
    void oneTooEarlyIsToldTheOldestPossible(String sql) {
        start(", remember: 10s", MEDIAN);
        long first = homes.status("early").first();
        homes.run(70);

        SuretyException refusal = catchThrowableOfType(SuretyException.class, () -> apply(task("late", sql, first)));

        assertThat(refusal.code()).isEqualTo(ErrorCode.CONFLICT);
        long oldest = Long.parseLong(refusal.detail().replaceAll(".*oldest possible is (\\d+).*", "$1"));
        assertThatThrownBy(() -> apply(task("late", sql, oldest - 1))).hasMessageContaining("possible is " + oldest);
        assertThat(apply(task("late", sql, oldest)).fromSlide()).isEqualTo(oldest);
        assertThat(homes.results("late", oldest, oldest)
                        .getFirst()
                        .get("slide_readings")
                        .asLong())
                .isEqualTo(24);
    }

    @Test
    void itMayLieAheadButMustBeAWindowEnd() {
        start("", MEDIAN);
        long from = homes.now() + 6;
        assertThat(apply(task("late", OUTLIERS, from)).fromSlide()).isEqualTo(from);
        homes.run(12);
        assertThat(homes.results("late", from, from + 1)).noneMatch(TaskFromTest::isDelayed);

        String minutes =
                "SELECT COUNT(*) FROM TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' MINUTE) GROUP BY window_end";
        assertThatThrownBy(() -> apply(task("odd", minutes, 61))).hasMessageContaining("such as 60 or 120");
    }

    @Test
    void underAManualClockNothingIsDelayedUntilItGoesLive() {
        long start = homes.now() - 100;
        homes.count = 12;
        homes.apply(", clock: manual, ahead: 1h, retain: 1h", Homes.task("early", OUTLIERS, ""));
        apply(task("waiting", OUTLIERS, start + 15));
        homes.simulation.await(gateway().advanceClock("readings", start * 1000));
        homes.sendSeconds(start, 30);
        homes.run(1);
        homes.simulation.await(gateway().advanceClock("readings", (start + 40) * 1000));
        apply(task("late", OUTLIERS, start + 20));

        assertThat(homes.status("waiting").first()).isEqualTo(start + 15);
        assertThat(homes.results("late", start + 20, start + 30)).noneMatch(TaskFromTest::isDelayed);
        homes.apply(", ahead: 1h, retain: 1h");
        apply(task("live", OUTLIERS, start + 20));
        List<JsonNode> results = homes.results("live", start + 20, start + 30);
        assertThat(results)
                .allMatch(result -> result.at("/quality/cause").asString("").startsWith("backfill"));
        assertThat(results.stream().map(TaskFromTest::contentOf))
                .isEqualTo(homes.results("early", start + 20, start + 30).stream()
                        .map(TaskFromTest::contentOf)
                        .toList());
    }

    private void start(String moreOfStream, String sql) {
        homes.count = 12;
        homes.apply(
                moreOfStream + ", partitions: 3",
                Homes.task("sums", "SELECT home, SUM(load) AS s FROM HOP GROUP BY window_end, home", ""));
        apply("tasks: {early: {sql: \"%s\", contract: {ceiling: 4s}}}".formatted(inFull(sql)));
        homes.keepSending();
        homes.run(40);
    }

    private static String task(String name, String sql, long from) {
        return "tasks: {%s: {sql: \"%s\", contract: {ceiling: 4s}, from: %d}}".formatted(name, inFull(sql), from);
    }

    private static String inFull(String sql) {
        return sql.replace("HOP GROUP", HOP + " GROUP");
    }

    private static boolean isDelayed(JsonNode result) {
        return result.at("/quality/delayed").asBoolean();
    }

    private static List<Object> contentOf(JsonNode result) {
        return List.of(
                result.at("/quality/level"),
                result.get("globals"),
                result.get("slide_readings"),
                Set.copyOf(result.get("rows").values()));
    }

    private Applied.Change apply(String manifest) {
        return applyAll(manifest).tasks().getFirst();
    }

    private Applied applyAll(String manifest) {
        return homes.simulation.await(gateway()
                .apply(
                        ManifestCompiler.compile(
                                manifest, homes.simulation.await(gateway().manifest())),
                        false));
    }

    private Gateway gateway() {
        return homes.cluster.gateway(0);
    }
}
