package io.surety.simulation;

import static io.surety.api.ResultQuery.Rows.ALL;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.surety.api.Gateway;
import io.surety.api.ResultQuery;
import io.surety.api.Subscription;
import io.surety.protocol.HashRange;
import io.surety.protocol.ScopedId;
import io.surety.query.Json;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** What a subscriber is told that has empty results left out. */
class SkippedResultsTest {
    private static final long START = 1_700_000_000;
    private static final String COUNTS = "SELECT home, COUNT(*) AS n FROM HOP GROUP BY window_end, home";

    private final Homes homes = new Homes(1, 3);

    @ParameterizedTest
    @ValueSource(strings = {"plug", "home", "home, plug"})
    void rowsThatComeOfTimeAloneAreNotSkipped(String keys) {
        homes.windowSeconds = 20;
        String silent = "SELECT %s, MAX(ts) AS seen FROM HOP GROUP BY window_end, %s".formatted(keys, keys)
                + " HAVING MAX(ts) < window_end - INTERVAL '5' SECOND";
        homes.apply(", clock: manual, ahead: 1h", Homes.task("t", silent, ""));
        advanceClock(START);
        homes.send(START * 1000, 0, 60, homes.loads);
        homes.run(1);
        advanceClock(START + 100);
        homes.run(2);

        List<JsonNode> withRows = homes.results("t", START + 1, START + 60).stream()
                .filter(result -> !result.get("rows").isEmpty())
                .toList();
        ResultQuery skipping = new ResultQuery(START + 1, START + 60, ALL, Long.MAX_VALUE, 1, List.of(), true);
        assertThat(withRows).hasSize(15);
        assertThat(Results.read(homes.cluster, 1, "t", skipping)).isEqualTo(withRows);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void theLineThatRemovesTheLastRowsIsNotSkipped(int step) {
        homes.windowSeconds = 1;
        homes.apply(", clock: manual, ahead: 1h", Homes.task("t", COUNTS, ""));
        advanceClock(START);
        homes.send((START + 4) * 1000, 7, 1, homes.loads);
        homes.send((START + 20) * 1000, 7, 1, homes.loads);
        homes.run(1);
        advanceClock(START + 100);
        homes.run(2);

        ResultQuery changes =
                new ResultQuery(START + 1, START + 60, ResultQuery.Rows.CHANGES, Long.MAX_VALUE, step, List.of(), true);
        assertThat(Results.read(homes.cluster, 1, "t", changes))
                .extracting(
                        line -> line.get("window_end").asLong() - START,
                        line -> line.get("rows").size(),
                        line -> line.path("removed").size())
                .containsExactly(tuple(5L, 1, 0), tuple(5L + step, 0, 1), tuple(21L, 1, 0), tuple(21L + step, 0, 1));
    }

    @Test
    void idleYearsAreLeaptWithNoChangeMissed() {
        homes.windowSeconds = 1;
        homes.apply(", clock: manual, ahead: 1h", Homes.task("t", COUNTS, ""));
        long later = START + 100_000_000;
        for (long second : List.of(START, later)) {
            advanceClock(second);
            homes.send((second + 4) * 1000, 7, 1, homes.loads);
            homes.run(1);
        }
        advanceClock(later + 100);
        homes.run(2);

        List<JsonNode> lines = leaping(START + 1, later + 50, ResultQuery.Leaps.OVER_IDLE);
        assertThat(lines)
                .filteredOn(
                        line -> line.get("rows").size() + line.path("removed").size() > 0)
                .extracting(line -> line.get("window_end").asLong())
                .containsExactly(START + 5, START + 6, later + 5, later + 6);
    }

    @Test
    void aRunOfFailuresIsLeaptButNotTheNext() {
        homes.windowSeconds = 600;
        String ratio = "SELECT home, 1 / (COUNT(*) - COUNT(*)) AS n FROM HOP GROUP BY window_end, home";
        homes.apply(", clock: manual, ahead: 1h", Homes.task("t", ratio, ""));
        advanceClock(START);
        homes.send(START * 1000, 7, 1, homes.loads);
        homes.send((START + 1000) * 1000, 7, 1, homes.loads);
        homes.run(1);
        advanceClock(START + 1100);
        homes.run(10);

        ResultQuery.Leaps leaps = ResultQuery.Leaps.OVER_IDLE_AND_FAILED;
        assertThat(leaping(START + 2, START + 900, leaps)
                        .getFirst()
                        .get("window_end")
                        .asLong())
                .isEqualTo(START + 601);
        assertThatThrownBy(() -> leaping(START + 2, START + 2000, leaps))
                .hasMessageContaining("window_end " + (START + 1001));
        assertThatThrownBy(() -> leaping(START + 1002, START + 2000, leaps))
                .hasMessageContaining("window_end " + homes.status("t").newest());
    }

    /** At most 100 lines. */
    private List<JsonNode> leaping(long from, long until, ResultQuery.Leaps leaps) {
        ResultQuery.Tracking tracking = new ResultQuery.Tracking(0, null, false, leaps);
        return Results.read(
                homes.cluster,
                1,
                "t",
                new ResultQuery(
                        from, until, ResultQuery.Rows.CHANGES, 100, 1, List.of(), false, HashRange.ALL, tracking));
    }

    @Test
    void progressLinesStartWithTheNewestResultAndGoOnThroughQuiet() {
        homes.apply("", Homes.task("t", COUNTS, ""));
        homes.run(10);
        long newest = homes.status("t").newest();
        Subscription quiet = subscribe(0, null, null);

        assertThat(nextLine(quiet).get("from").asLong()).isEqualTo(newest);
        for (long told = newest; told < newest + 20; ) {
            long from = nextLine(quiet).get("from").asLong();
            assertThat(from)
                    .isGreaterThan(told)
                    .isLessThanOrEqualTo(homes.status("t").newest() + 1);
            told = from;
        }

        long alert = homes.send(homes.simulation.nowMs(), 0, 1, homes.loads);
        JsonNode line = nextLine(quiet);
        for (; line.has("from"); line = nextLine(quiet)) {
            assertThat(line.get("from").asLong()).isLessThanOrEqualTo(alert);
        }
        assertThat(line.get("window_end").asLong()).isEqualTo(alert);
    }

    @Test
    void aSubscriberThatCameBeforeAnyResultResumesFromTheFirst() {
        homes.apply(", clock: manual, ahead: 1h", Homes.task("t", COUNTS, ""));
        assertThat(nextLine(subscribe(0, null, null)).get("from").asString()).isEqualTo("first");
        advanceClock(START);
        long alert = homes.send(START * 1000, 0, 1, homes.loads);
        homes.run(1);
        advanceClock(START + 100);
        homes.run(2);

        Subscription resumed = subscribe(1, ResultQuery.FIRST, null);
        JsonNode line = nextLine(resumed);
        while (line.has("from")) {
            line = nextLine(resumed);
        }
        assertThat(line.get("window_end").asLong()).isEqualTo(alert);
    }

    @Test
    void aLaterTaskOfTheSameNameIsNotResumed() {
        homes.apply("", Homes.task("t", COUNTS, ""));
        String named = nextLine(subscribe(0, null, null)).get("task_id").asString();
        long taskId = ScopedId.resolve(homes.cluster.gateway(1).clusterId(), Long.parseLong(named, 16));
        assertThat(nextLine(subscribe(1, null, taskId)).get("task_id").asString())
                .isEqualTo(named);

        homes.simulation.await(homes.cluster.gateway(0).deleteTask("t"));
        homes.apply("", Homes.task("t", COUNTS, ""));
        assertThatThrownBy(() -> subscribe(1, null, taskId)).hasMessageContaining("another now has its name");
    }

    private Subscription subscribe(int node, Long from, Long taskId) {
        Gateway gateway = homes.cluster.gateway(node);
        ResultQuery.Tracking tracking = new ResultQuery.Tracking(gateway.clusterId(), taskId, true);
        return homes.simulation.await(gateway.subscribe(
                "t", new ResultQuery(from, null, ALL, Long.MAX_VALUE, 1, List.of(), true, HashRange.ALL, tracking)));
    }

    private JsonNode nextLine(Subscription subscription) {
        byte[] lines = homes.simulation.await(subscription.next());
        return Json.MAPPER.readTree(new String(lines, UTF_8).lines().findFirst().orElseThrow());
    }

    private void advanceClock(long second) {
        homes.simulation.await(homes.cluster.gateway(0).advanceClock("readings", second * 1000));
    }
}
