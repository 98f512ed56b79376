package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ResultQuery;
import io.surety.protocol.HashRange;
import io.surety.protocol.Routing;
import io.surety.reference.Reading;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A label's coverage is held against the share of the true rows that its result has. */
class CoverageOfRowsTest {
    private static final int ROWS = SilentFleet.HOMES * SilentFleet.PLUGS;

    private final SilentFleet fleet = new SilentFleet(1);

    @ParameterizedTest
    @ValueSource(doubles = {0.3, 0.75})
    void aTaskThatIsAddedInAHoldCountsTheSilentHomesByTheirKeys(double least) {
        fleet.start();
        fleet.silent = home -> home % 5 < 3;
        fleet.run(10);
        fleet.apply(3, """
                  added:
                    sql: SELECT home, plug, SUM(load) AS total FROM $rows GROUP BY window_end, home, plug
                    contract: {ceiling: 4s, fallback: {min_coverage: %s}}
                """.formatted(least));
        endTheSilenceAfter(15);

        List<JsonNode> partial = partialResults("added", ROWS);
        assertThat(partial.isEmpty()).isEqualTo(least > 0.4);
        assertThat(partial).allMatch(result -> coverageOf(result) > 0.399);
    }

    @Test
    void andTakesEachToHaveARowHoweverFewTheOthersHave() {
        fleet.start();
        fleet.silent = home -> home < 10;
        fleet.run(10);
        fleet.apply(3, """
                  few:
                    sql: SELECT home, SUM(load) AS total FROM $rows WHERE home < 20 GROUP BY window_end, home
                    contract: {ceiling: 4s, fallback: {min_coverage: 0.49}}
                """);
        endTheSilenceAfter(10);

        assertThat(partialResults("few", 20)).isNotEmpty();
    }

    /** A limit: only their readings would tell whether silent homes have rows. It has 40 of 50 rows, and can show 40 of 60. */
    @ParameterizedTest
    @ValueSource(doubles = {0.65, 0.75})
    void evenThoseThatItsFilterLeavesOut(double least) {
        fleet.start();
        fleet.silent = home -> home < 20;
        fleet.run(10);
        fleet.apply(3, """
                  some:
                    sql: SELECT home, SUM(load) AS total FROM $rows WHERE home >= 10 GROUP BY window_end, home
                    contract: {ceiling: 4s, fallback: {min_coverage: %s}}
                """.formatted(least));
        endTheSilenceAfter(10);

        assertThat(partialResults("some", 50).isEmpty()).isEqualTo(least > 2.0 / 3);
    }

    @Test
    void soDoPartitionsThatTakeOverInAHold() {
        fleet.start();
        fleet.apply(6, "");
        fleet.run(2);
        fleet.silent = home -> home % 5 == 0;
        endTheSilenceAfter(30);

        assertThat(partialResults("plugs", ROWS)).isNotEmpty();
    }

    @Test
    void silentHomesThatAreKnownToHaveNoRowsCostNothing() {
        fleet.start();
        fleet.apply(3, """
                  some:
                    sql: SELECT home, SUM(load) AS total FROM $rows GROUP BY window_end, home HAVING home + 0 * COUNT(*) >= 10
                    contract: {ceiling: 4s, fallback: {min_coverage: 0.75}}
                """);
        fleet.run(10);
        fleet.silent = home -> home < 20;
        endTheSilenceAfter(15);

        assertThat(partialResults("some", 50)).isNotEmpty().allMatch(result -> coverageOf(result) == 0.8);
    }

    @Test
    void homesThatAreNewInAHoldCountByTheirKeys() {
        fleet.start();
        fleet.silent = home -> home < 6;
        fleet.run(10);
        long joined = fleet.nextSlide();
        runWith(100, 110, 10);
        endTheSilenceAfter(0, 100, 110);

        assertThat(partialResults("plugs", ROWS))
                .filteredOn(result -> result.get("window_end").asLong() >= joined)
                .isNotEmpty()
                .allMatch(result -> Math.abs(coverageOf(result) - 108.0 / 130) < 1e-9);
    }

    /** The task has been waiting, so each result is decided as soon as enough partitions have made it. */
    @ParameterizedTest
    @ValueSource(ints = {200, 300, 450})
    void aPartitionThatIsSlowAsAHoldEndsStillCountsItsSilentHomes(int stepMs) {
        HashRange crowded = HashRange.ALL.part(2, 3);
        fleet.start();
        fleet.apply(3, """
                  lax:
                    sql: SELECT home, plug, SUM(load) AS total FROM $rows GROUP BY window_end, home, plug
                    contract: {ceiling: 4s, fallback: {min_coverage: 0.26}}
                """);
        fleet.run(10);
        fleet.silent = home -> home % 4 != 0 && crowded.contains(Routing.hashOf(home));
        fleet.run(10);
        fleet.silent = home -> home % 4 != 0;
        fleet.run(10);
        IntStream.range(0, 3).forEach(node -> fleet.cluster.machine(node).setTaskCostUs(stepMs * 1_000L));
        endTheSilenceAfter(0);
        IntStream.range(0, 3).forEach(node -> fleet.cluster.machine(node).setTaskCostUs(0));
        fleet.run(10);

        assertThat(partialResults("lax", ROWS)).isNotEmpty();
    }

    /** They leave in groups too small to be held for. */
    @Test
    void homesWhoseRowsLeftBeforeAHoldCostNothing() {
        fleet.rowSeconds = 5;
        fleet.start();
        for (int first = 100; first < 112; first += 4) {
            runWith(first, first + 4, 20);
        }
        fleet.silent = home -> home < 12;
        endTheSilenceAfter(15, 108, 112);

        int rows = ROWS + 4;
        assertThat(partialResults("plugs", rows))
                .isNotEmpty()
                .allMatch(result -> coverageOf(result) == (rows - 24.0) / rows);
        assertThat(fleet.refused).isEmpty();
    }

    /** The reader keeps one plug of some homes, so that its rows lie unevenly over its partitions. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReaderCountsTheRowsOfThePartitionsThatItWithholds(boolean addedInTheHold) {
        HashRange crowded = HashRange.ALL.part(0, 3);
        List<Long> homes = LongStream.range(0, SilentFleet.HOMES)
                .filter(home -> crowded.contains(Routing.hashOf(home)))
                .boxed()
                .toList();
        String reader =
                """
                  reader:
                    sql: SELECT home, plug, total FROM plugs WHERE plug = 0 OR %s
                    contract: {ceiling: 6s, fallback: {inherit: true}}
                """.formatted(homes.stream().map(home -> "home = " + home).collect(Collectors.joining(" OR ")));
        fleet.start();
        fleet.apply(3, addedInTheHold ? "" : reader);
        fleet.run(10);
        fleet.silent = homes.subList(0, 5)::contains;
        fleet.run(10);
        fleet.apply(3, reader);
        endTheSilenceAfter(15);

        int rows = SilentFleet.HOMES + homes.size();
        int silent = 5 * SilentFleet.PLUGS;
        // It cannot know rows that it never had, so those count by their share of the keys.
        int known = addedInTheHold ? (rows - silent) * ROWS / (ROWS - silent) : rows;
        assertThat(partialResults("reader", known)).isNotEmpty().allMatch(result -> coverageOf(result) > 0.3);
    }

    /** The homes in [first, end) report too, with one plug each. */
    private void runWith(int first, int end, int seconds) {
        for (int second = 0; second < seconds; second++) {
            fleet.send(LongStream.range(first, end)
                    .mapToObj(home -> Reading.of(home, 0, (fleet.nextSlide() - 1) * 1000, 5))
                    .toList());
            fleet.run(1);
        }
    }

    private void endTheSilenceAfter(int seconds) {
        endTheSilenceAfter(seconds, 0, 0);
    }

    private void endTheSilenceAfter(int seconds, int first, int end) {
        runWith(first, end, seconds);
        fleet.silent = _ -> false;
        fleet.drain(_ -> true);
        runWith(first, end, 15);
    }

    /** Checks that none claims more than it has. */
    private List<JsonNode> partialResults(String task, int trueRows) {
        List<JsonNode> partial = fleet.results(task, ResultQuery.Rows.ALL).stream()
                .filter(result -> !result.at("/quality/complete").asBoolean())
                .toList();
        for (JsonNode result : partial) {
            assertThat(coverageOf(result))
                    .as("%s", result.get("quality"))
                    .isLessThanOrEqualTo((double) result.get("rows").size() / trueRows + 1e-9);
        }
        return partial;
    }

    private static double coverageOf(JsonNode result) {
        return result.at("/quality/coverage").asDouble();
    }
}
