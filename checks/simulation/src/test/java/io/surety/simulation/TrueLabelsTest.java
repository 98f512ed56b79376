package io.surety.simulation;

import static io.surety.api.ResultQuery.Rows.ALL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A label says only what is so: of exactness, of time, and of the cause. */
class TrueLabelsTest {
    private static final String SUMS = "SELECT home, SUM(load) AS s FROM HOP GROUP BY window_end, home";
    private static final String EARLY = "early: {sql: \"SELECT MEDIAN(%s) AS m FROM HOP GROUP BY window_end\","
            + " contract: {quality: {rank_error: 0.4}, ceiling: 1s}}";
    private static final String MAX_RATE = ", max_rate: 125, partitions: 1";

    private final Homes homes = new Homes(1, 3);

    @Test
    void anEarlyAnswerFailsWhereItsWindowHoldsAReadingThatFails() {
        startEarly("1000 / load");
        long first = homes.send(homes.simulation.nowMs(), 999, 1, (_, _) -> 0);
        long last = first + homes.windowSeconds - 1;
        homes.run(homes.windowSeconds + 8);

        LongStream.rangeClosed(first, last)
                .forEach(slide -> assertThatThrownBy(
                                () -> Results.read(homes.cluster, 1, "early", Homes.query(slide, slide, ALL)))
                        .hasStackTraceContaining("division by zero"));
        assertThat(homes.results("early", last + 1, last + 3)).noneMatch(TrueLabelsTest::isDelayed);
    }

    @Test
    void aTieMakesNoEarlyAnswerExactIfAMissingReadingCouldFailIt() {
        startEarly("1000 / load");

        assertThat(homes.results("early", homes.now() - 3, homes.now() - 1))
                .allMatch(result -> result.at("/quality/level").asString().equals("approximate"))
                .noneMatch(TrueLabelsTest::isDelayed);
    }

    /** The pause begins just before the result is ready, so the controller has not yet missed its majority. */
    @Test
    void aResultThatWaitedForTheMajorityIsDelayed() {
        startEarly("load");
        homes.simulation.runFor(1_290 - homes.simulation.nowMs() % 1000);
        long slide = homes.now();
        homes.pause(allBut(controller()), 12_000);
        homes.run(20);

        JsonNode result = homes.results("early", slide, slide).getFirst();
        assertThat(result.get("decided_at").decimalValue().longValue()).isGreaterThanOrEqualTo(slide + 12);
        assertThat(isDelayed(result)).isTrue();
    }

    /** The globals have only just been committed then. */
    @Test
    void aResultWhoseMajorityWasPausedWhileItsRowsWereMadeIsDelayed() {
        homes.apply(", partitions: 1", Homes.task("t", SUMS, ""));
        homes.keepSending();
        homes.run(10);
        IntStream.range(0, 3).forEach(node -> homes.cluster.machine(node).setTaskCostUs(15_000));
        homes.run(5);
        long earlier = homes.now() - 5;
        long usualMs = homes.results("t", earlier, earlier)
                        .getFirst()
                        .get("decided_at")
                        .decimalValue()
                        .movePointRight(3)
                        .longValue()
                % 1000;
        List<String> others = allBut(controller());
        homes.simulation.runFor(1_000 + usualMs - 7 - homes.simulation.nowMs() % 1000);
        long slide = homes.now() - 3;
        homes.pause(others, 3_000);
        homes.run(10);

        assertThat(homes.results("t", slide, slide)).allMatch(TrueLabelsTest::isDelayed);
    }

    @Test
    void aBackfillHasNoCeilingsHoweverSoonItsStreamGoesLive() {
        String task = Homes.task("t", SUMS, ", fallback: {min_coverage: 0.1}");
        homes.apply(", clock: manual, ahead: 1h", task);
        homes.run(120);
        long start = homes.now() - 100;
        homes.simulation.await(homes.cluster.gateway(0).advanceClock("readings", start * 1000));
        homes.sendSeconds(start, 60);
        homes.run(2);
        IntStream.range(0, 3).forEach(node -> homes.cluster.machine(node).setTaskCostUs(20_000));
        homes.simulation.await(homes.cluster.gateway(0).advanceClock("readings", (start + 63) * 1000));
        homes.apply(", clock: wall, ahead: 1h", task);
        long wentLive = homes.now();
        IntStream.range(0, 3).forEach(node -> homes.cluster.machine(node).setTaskCostUs(0));
        homes.run(10);

        assertThat(homes.results("t", start + 1, start + 60))
                .noneMatch(TrueLabelsTest::isDelayed)
                .allMatch(result -> result.get("rows").size() == homes.count);
        assertThat(homes.results("t", start + 61, wentLive - 6))
                .allMatch(result -> causeOf(result).contains("went live"));
    }

    @Test
    void secondsThatWereCompleteAreNotPutDownToAnOutage() {
        homes.apply(", outage: {below: 0.95, lateness: 20s}", Homes.task("t", SUMS, ""));
        homes.keepSending();
        homes.run(80);
        homes.simulation.runFor(500);
        long lastComplete = homes.now() + 1;
        homes.count = 0;
        homes.pause(allBut(controller()), 10_000);
        homes.run(60);

        assertThat(homes.results("t", lastComplete - 2, lastComplete))
                .allMatch(result -> isDelayed(result) && !causeOf(result).startsWith("outage"));
        assertThat(homes.results("t", lastComplete + 1, lastComplete + 3))
                .allMatch(result -> causeOf(result).startsWith("outage"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"others paused", "controller paused", "all killed"})
    void aHoldAfterALostMajorityIsPutDownToTheClusterAndALaterOneIsNot(String fault) {
        homes.apply(", outage: {below: 0.95, lateness: 20s}", Homes.task("t", SUMS, ""));
        homes.keepSending();
        homes.run(80);
        int fleet = homes.count;
        homes.count = 0;
        long lost = homes.now();
        switch (fault) {
            case "others paused" -> homes.pause(allBut(controller()), 10_000);
            case "controller paused" -> homes.pause(allBut(allBut(controller()).getFirst()), 10_000);
            default ->
                IntStream.range(0, 3)
                        .forEach(node -> homes.cluster.machine(node).kill());
        }
        homes.run(10);
        if (fault.equals("all killed")) {
            IntStream.range(0, 3).forEach(homes.cluster::restart);
            homes.cluster.awaitServing();
        }
        homes.count = fleet;
        homes.run(100);
        assertThat(homes.results("t", lost + 3, lost + 6).stream().map(TrueLabelsTest::causeOf))
                .allMatch(cause -> cause.startsWith("outage: the cluster was interrupted"));

        homes.count = 0;
        long silent = homes.now();
        homes.run(40);
        assertThat(homes.results("t", silent + 3, silent + 6).stream().map(TrueLabelsTest::causeOf))
                .allMatch(cause -> cause.startsWith("outage: seconds of stream readings were short"));
    }

    @ParameterizedTest
    @CsvSource({"true, outage: the cluster was interrupted", "false, outage: seconds of stream readings were short"})
    void aLaterControllerKnowsWhetherTheWholeClusterWasDown(boolean whole, String cause) {
        homes.apply(", outage: {below: 0.95, lateness: 60s}", Homes.task("t", SUMS, ""));
        homes.keepSending();
        homes.run(40);
        homes.count = 0;
        long lost = homes.now();
        List<Integer> killed = whole ? List.of(0, 1, 2) : List.of(homes.cluster.indexOf(controller()));
        killed.forEach(node -> homes.cluster.machine(node).kill());
        homes.run(10);
        killed.forEach(homes.cluster::restart);
        homes.cluster.awaitServing();
        homes.run(20);
        homes.pause(List.of(controller()), 5_000);
        homes.run(60);

        assertThat(homes.results("t", lost + 3, lost + 6).stream().map(TrueLabelsTest::causeOf))
                .isNotEmpty()
                .allMatch(each -> each.startsWith(cause));
    }

    @Test
    void aTaskThatIsDelayedAndThenDegradedShowsTheCauseOfTheDelay() {
        homes.windowSeconds = 20;
        homes.apply(
                MAX_RATE,
                "early: {sql: \"SELECT MEDIAN(load) AS m FROM HOP GROUP BY window_end\","
                        + " contract: {quality: {rank_error: 0.0001}, ceiling: 1s, fallback: {rank_error: 0.4}}}");
        homes.keepSending();
        homes.run(90);
        homes.pause(allBut(controller()), 4_000);
        homes.run(20);

        long newest = homes.status("early").newest();
        List<JsonNode> recent = homes.results("early", newest - 30, newest);
        JsonNode delayed = recent.reversed().stream()
                .filter(TrueLabelsTest::isDelayed)
                .findFirst()
                .orElseThrow();
        assertThat(causeOf(recent.getLast())).isNotEmpty().isNotEqualTo(causeOf(delayed));
        assertThat(homes.status("early").recent().cause()).isEqualTo(causeOf(delayed));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aControllerThatWasPausedBlamesNothingElse(int other) {
        homes.apply("", Homes.task("t", SUMS, ""), Homes.task("n", "SELECT COUNT(*) FROM HOP GROUP BY window_end", ""));
        homes.keepSending();
        homes.run(30);
        homes.simulation.runFor(100);
        long first = homes.now() - 2;
        List<String> paused = List.of(controller(), allBut(controller()).get(other));
        homes.pause(paused, 10_000);
        homes.run(25);

        for (String task : List.of("t", "n")) {
            assertThat(homes.results(task, first, first + 7).stream().map(TrueLabelsTest::causeOf))
                    .allMatch(cause -> cause.contains("was paused") || cause.contains("took over as controller"));
        }
    }

    /** Every load is the same, so no missing reading can move the median. */
    private void startEarly(String measure) {
        homes.loads = (_, _) -> 10;
        homes.windowSeconds = 20;
        homes.apply(MAX_RATE, EARLY.formatted(measure));
        homes.keepSending();
        homes.run(30);
    }

    private String controller() {
        return String.valueOf(homes.cluster.status(0).controller());
    }

    private List<String> allBut(String node) {
        return IntStream.range(0, 3)
                .mapToObj(homes.cluster::id)
                .filter(id -> !id.equals(node))
                .toList();
    }

    private static boolean isDelayed(JsonNode result) {
        return result.at("/quality/delayed").asBoolean();
    }

    private static String causeOf(JsonNode result) {
        return result.at("/quality/cause").asString("");
    }
}
