package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ClusterStatus;
import io.surety.api.ResultQuery;
import io.surety.reference.Reading;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class SilentHomesTest {
    private static final List<String> WITHHOLDING = List.of("outliers", "plugs");

    private SilentFleet fleet = new SilentFleet(1);

    @ParameterizedTest
    @CsvSource({"1, 100", "1, 10", "5, 20"})
    void theOthersRowsComeOnTimeAndAllAreExactAfterTheDrain(int slideSeconds, int rowSeconds) {
        fleet.slideSeconds = slideSeconds;
        fleet.rowSeconds = rowSeconds;
        fleet.start();
        long first = silence(0, 9);
        fleet.run(40);

        ClusterStatus.Held held = Objects.requireNonNull(fleet.held());
        assertThat(held.silent() + " " + held.keyColumn()).isEqualTo("9 home");
        assertThat(held.until()).isEqualByComparingTo(String.valueOf(first + 900));
        long last = recover();
        assertWithholdsOnTime(first, last, homes(0, 9));
        assertThat(OutageLabels.check(fleet, "exact")
                        .ceilingEntry(first)
                        .getValue()
                        .delayed())
                .isTrue();
    }

    @Test
    void aHeldSecondIsOpenOnlyForSilentHomesAndNewOnes() {
        fleet.start();
        long timeMs = silence(0, 9) * 1000 + 500;
        fleet.run(15);
        List<Reading> late = List.of(Reading.of(20, 0, timeMs, 5), Reading.of(21, 7, timeMs, 5));
        fleet.send(late);
        fleet.send(List.of(Reading.of(3, 7, timeMs, 5), Reading.of(1_000, 0, timeMs, 5)));
        fleet.run(10);
        fleet.send(List.of(Reading.of(1_000, 1, timeMs, 5)));
        fleet.everSilent.add(1_000L);
        fleet.run(2);

        List<Reading> refused = List.copyOf(fleet.refused);
        fleet.refused.clear();
        recover();
        assertThat(refused).containsExactlyInAnyOrderElementsOf(late);
    }

    @Test
    void homesFallSilentAndReturnAtDifferentTimes() {
        fleet.start();
        long first = silence(0, 9);
        fleet.run(15);
        long more = silence(0, 18);
        fleet.run(15);
        long back = silence(9, 18);
        fleet.drain(home -> home < 9);
        fleet.run(25);
        long again = silence(5, 18);
        fleet.run(10);
        long last = recover();

        assertWithholdsOnTime(first, more - 1, homes(0, 9));
        assertWithholdsOnTime(more, back - 1, homes(0, 18));
        assertWithholdsOnTime(back + 10, again - 1, homes(9, 18));
        assertWithholdsOnTime(again, last, homes(5, 18));
    }

    @Test
    void aTaskThatWouldCoverTooLittleWaitsUntilEnoughHomesHaveDrained() {
        fleet.start();
        long first = silence(0, 40);
        fleet.run(15);
        long back = silence(0, 9);
        fleet.drain(home -> home >= 9);
        fleet.run(30);
        long last = recover();

        assertThat(OutageLabels.check(fleet, "plugs").get(first))
                .isEqualTo(new OutageLabels.Seen(false, true, homes(0, 9)));
        assertWithholdsOnTime(back + 15, last, homes(0, 9));
    }

    @Test
    void aPowerCutSendsNoBacklog() {
        fleet.holdSeconds = 40;
        fleet.start();
        long first = silence(0, 9);
        fleet.run(20);
        silence(0, 0);
        fleet.run(55);

        assertWithholdsOnTime(first, first + 45, homes(0, 9));
        assertRecovered();
        WITHHOLDING.forEach(task -> assertThat(
                        OutageLabels.check(fleet, task).tailMap(first).values())
                .noneMatch(OutageLabels.Seen::delayed));
    }

    @Test
    void everyNodeRestartsInAHold() {
        fleet.start();
        silence(0, 9);
        for (int node = 0; node < 3; node++) {
            fleet.run(12);
            fleet.cluster.machine(node).powerLoss();
            fleet.run(3);
            fleet.cluster.restart(node);
        }
        fleet.run(12);
        assertThat(fleet.cluster.status(2).reasons()).isEmpty();
        long last = recover();
        assertWithholdsOnTime(last - 8, last, homes(0, 9));
    }

    /** The silence begins before the split, just before its fence, and after that. */
    @ParameterizedTest
    @ValueSource(ints = {0, 4, 8})
    void partitionsSplit(int secondsBeforeSilence) {
        fleet.start();
        fleet.apply(6, "");
        fleet.run(secondsBeforeSilence);
        long first = silence(0, 12);
        fleet.run(30);
        long last = recover();

        assertWithholdsOnTime(first, last, homes(0, 12));
        assertThat(fleet.cluster.status(0).streams().getFirst().partitions())
                .filteredOn(partition -> partition.afterSlide() != null)
                .hasSize(6);
    }

    /** A parent's rows must reach its fence, though that lies between two results. */
    @ParameterizedTest
    @CsvSource({"2, 4, 1", "5, 3, 0", "5, 4, 1"})
    void nodesServeAgainAfterASplitInAHold(int slideSeconds, int secondsBeforeSilence, int secondsBeforeSplit) {
        fleet.slideSeconds = slideSeconds;
        fleet.start();
        fleet.run(secondsBeforeSplit);
        fleet.apply(6, "");
        fleet.run(secondsBeforeSilence);
        silence(0, 12);
        fleet.run(20);
        recover();
        for (int node = 0; node < 3; node++) {
            fleet.cluster.machine(node).powerLoss();
        }
        for (int node = 0; node < 3; node++) {
            fleet.cluster.restart(node);
        }
        fleet.run(20);

        for (int node = 0; node < 3; node++) {
            assertThat(fleet.cluster.status(node).reasons()).isEmpty();
        }
        assertRecovered();
    }

    /** The children's children may not take over while the first parents hold seconds. */
    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void partitionsSplitTwice(int secondsBeforeSilence) {
        fleet.start();
        fleet.apply(6, "");
        fleet.run(2);
        fleet.apply(12, "");
        fleet.run(secondsBeforeSilence);
        long first = silence(0, 12);
        fleet.run(30);
        long last = recover();
        fleet.run(15);

        assertWithholdsOnTime(first, last, homes(0, 12));
        assertThat(fleet.cluster.status(0).streams().getFirst().partitions())
                .filteredOn(partition -> partition.afterSlide() != null)
                .hasSize(6 + 12);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void labelsAreTrueThroughKillsAndSplits(long seed) {
        Random random = new Random(~seed);
        fleet = new SilentFleet(seed);
        fleet.rowSeconds = seed % 2 == 0 ? 8 : 100;
        fleet.start();
        fleet.apply(5, "");
        fleet.run(random.nextInt(12));
        for (int round = 0; round < 4; round++) {
            // Six homes stay silent throughout, or the oldest seconds would close without them.
            int from = random.nextInt(7);
            int node = random.nextBoolean() ? fleet.controller() : random.nextInt(3);
            silence(from, from + 12);
            fleet.drain(fleet.silent.negate());
            fleet.run(random.nextInt(8));
            fleet.cluster.machine(node).kill();
            fleet.run(1 + random.nextInt(4));
            fleet.cluster.restart(node);
            fleet.run(8);
        }
        long last = recover();
        assertThat(OutageLabels.check(fleet, "outliers").get(last).missingHomes())
                .isNotEmpty();
    }

    @Test
    void aTaskThatReadsSuchResultsCountsNoPartOfThem() {
        fleet.start();
        fleet.apply(3, """
                  fleet:
                    sql: SELECT SUM(plugs) AS plugs FROM outliers GROUP BY window_end
                    contract: {ceiling: 5s, fallback: {inherit: true}}
                """);
        fleet.run(10);
        long first = silence(0, 9);
        fleet.run(15);
        long last = recover();

        List<JsonNode> results = fleet.results("fleet", ResultQuery.Rows.ALL);
        assertThat(results.getLast().at("/quality/level").asString()).isEqualTo("exact");
        for (JsonNode result : results) {
            long end = result.get("window_end").asLong();
            if (result.at("/quality/complete").asBoolean()) {
                assertThat(end < first || end > last).isTrue();
                assertThat(result.get("rows").toString()).isEqualTo("[[120]]");
            } else {
                assertThat(result.get("rows")).isEmpty();
                assertThat(result.at("/quality/inputs").toString()).isEqualTo("[\"outliers\"]");
                assertThat(result.at("/quality/delayed").asBoolean()).isFalse();
            }
        }
    }

    @Test
    void aTaskIsDeletedWhileItsRootWaitsForAPartition() {
        fleet.start();
        silence(0, 9);
        fleet.run(8);
        fleet.keys = "all";
        fleet.apply(3, "");
        fleet.run(5);
        for (String task : WITHHOLDING) {
            fleet.simulation.await(fleet.cluster.gateway(0).deleteTask(task));
        }
        silence(0, 0);
        fleet.drain(_ -> true);
        fleet.run(14);

        fleet.simulation.requireNoHalt();
        assertThat(fleet.refused).isEmpty();
        assertThat(OutageLabels.check(fleet, "exact").values()).allMatch(OutageLabels.Seen::exact);
    }

    @Test
    void aResultThatMayOnlySeemEmptyIsNotSkipped() {
        fleet.start();
        long first = silence(0, 9);
        fleet.run(10);

        ResultQuery ofSilentHome = new ResultQuery(first, first + 2, ResultQuery.Rows.ALL, 10, 1, List.of("3"), true);
        assertThat(Results.read(fleet.cluster, 0, "plugs", ofSilentHome)).hasSize(3);
    }

    /** Returns the first slide in which just these homes are silent. */
    private long silence(long from, long to) {
        fleet.silent = home -> from <= home && home < to;
        return fleet.nextSlide();
    }

    /** Returns the last slide that is due before the hold can end. */
    private long recover() {
        long last = silence(0, 0) - 2;
        fleet.drain(_ -> true);
        fleet.run(14);
        assertRecovered();
        return last;
    }

    private void assertRecovered() {
        assertThat(fleet.refused).isEmpty();
        assertThat(fleet.held()).isNull();
        assertThat(OutageLabels.check(fleet, "exact").values()).allMatch(OutageLabels.Seen::exact);
        for (String task : WITHHOLDING) {
            assertThat(OutageLabels.check(fleet, task).lastEntry().getValue())
                    .isEqualTo(new OutageLabels.Seen(true, false, Set.of()));
        }
    }

    private void assertWithholdsOnTime(long first, long last, Set<Long> homes) {
        for (String task : WITHHOLDING) {
            assertThat(OutageLabels.check(fleet, task).subMap(first, last + 1))
                    .isNotEmpty()
                    .allSatisfy((end, seen) -> assertThat(seen)
                            .as("%s at +%d", task, end - first)
                            .isEqualTo(new OutageLabels.Seen(false, false, homes)));
        }
    }

    private static Set<Long> homes(long from, long to) {
        return LongStream.range(from, to).boxed().collect(Collectors.toSet());
    }
}
