package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ResultQuery;
import io.surety.protocol.SuretyException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/** Random joins and chains of tasks, against a brute force. Set surety.graphs to FIRST-LAST for other seeds. */
class RandomGraphsTest {
    private Grid grid;
    private RandomGraph graph;

    /** Set surety.alerts to give every test's graph alerts. */
    private boolean withAlerts = Boolean.getBoolean("surety.alerts");

    static LongStream seeds() {
        return Seeds.of("surety.graphs", "1-4");
    }

    static LongStream seedsOfRevisions() {
        return Seeds.of("surety.graphs", "1-1");
    }

    /** Long enough for the floors to pass the tables' first rows. */
    @ParameterizedTest
    @MethodSource("seeds")
    void liveThroughFaultsAndSplits(long seed) {
        start(seed, "clock: wall, partitions: 2", 4);
        grid.goLive();
        Random random = new Random(seed);
        int splitAt = random.nextInt(9);
        int addAt = random.nextInt(9);
        for (int round = 0; round < 10; round++) {
            if (round == splitAt) {
                grid.declare("clock: wall, partitions: " + (3 + random.nextInt(3)));
            }
            if (round == addAt) {
                addTasks(2);
            }
            grid.run(3);
            grid.upset(random.nextInt(grid.cluster.size()), random.nextInt(4), random.nextInt(8));
        }
        grid.run(20);
        check(grid.simulation.nowMs() / 1000 - 8);
    }

    @ParameterizedTest
    @MethodSource("seedsOfRevisions")
    void revisedThroughFaultsAndSplits(long seed) {
        start(seed, "clock: wall, partitions: 2", 4);
        grid.goLive();
        Random random = new Random(seed);
        int splitAt = random.nextInt(7);
        for (int round = 0; round < 8; round++) {
            if (round == splitAt) {
                grid.declare("clock: wall, partitions: " + (3 + random.nextInt(3)));
            }
            grid.run(random.nextInt(4));
            revise();
            addTasks(round % 3 == 2 ? 1 : 0);
            grid.simulation.runFor(random.nextInt(4_000));
            grid.upset(random.nextInt(grid.cluster.size()), random.nextInt(4), random.nextInt(8));
        }
        grid.run(40);
        check(grid.simulation.nowMs() / 1000 - 8);
        checkThatTheNewestServe();
    }

    @ParameterizedTest
    @MethodSource("seedsOfRevisions")
    void revisedUnderManualClocksAndThroughARestore(long seed) {
        start(-seed, "clock: manual, ahead: 1m", 4);
        revise();
        long nowMs = 1_700_000_000_000L;
        moveClocks(nowMs);
        for (int round = 0; round < 5; round++) {
            for (int second = 0; second < 12; second++) {
                grid.sendAt(nowMs + second * 1_000L);
            }
            grid.run(3);
            for (int left = round < 3 ? 3 : 0; left > 0; left--) {
                revise();
            }
            if (round == 2) {
                grid.restore(0);
            }
            nowMs += 13_000;
            moveClocks(nowMs);
        }
        check(nowMs / 1000 - Grid.LATENESS_SECONDS);
        checkThatTheNewestServe();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void underManualClocksThatMoveApartAndThroughARestore(long seed) {
        start(-seed, "clock: manual, ahead: 1m", 8);
        long nowMs = 1_700_000_000_000L;
        moveClocks(nowMs);
        for (int round = 0; round < 4; round++) {
            for (int second = 0; second < 12; second++) {
                grid.sendAt(nowMs + second * 1_000L);
            }
            grid.run(3);
            if (round == 2) {
                grid.restore(0);
            }
            nowMs += round == 0 ? 200_000 : 13_000;
            moveClocks(nowMs);
        }
        check(nowMs / 1000 - Grid.LATENESS_SECONDS);
    }

    /** Nothing is sent while the directories are copied, so that the brute force knows what they hold. */
    @ParameterizedTest
    @MethodSource("seeds")
    void afreshAfterASalvage(long seed) {
        start(seed, "clock: wall, partitions: 2", 4);
        sendFor(seed % 2 == 0 ? 100 : 10);
        grid.salvage();
        sendFor(45);
        check(grid.simulation.nowMs() / 1000 - 8);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void afreshAfterASalvageUnderManualClocks(long seed) {
        start(-seed, "clock: manual, ahead: 1m", 4);
        long nowMs = 1_700_000_000_000L;
        moveClocks(nowMs);
        IntStream.range(0, 30).forEach(second -> grid.sendAt(nowMs + second * 1_000L));
        grid.run(3);
        moveClocks(nowMs + 15_000);
        grid.salvage();
        moveClocks(nowMs + 40_000);
        check(nowMs / 1000 + 30);
    }

    /** Few tasks, so that it is quick, and one alert is often revised again before its last revision has a result. */
    @ParameterizedTest
    @MethodSource("seedsOfRevisions")
    void alertsThroughRevisionsFaultsAndSplits(long seed) {
        withAlerts = true;
        start(seed, "clock: wall, partitions: 2", 1 + Math.floorMod(seed + 1, 2));
        grid.goLive();
        Random random = new Random(new SplittableRandom(seed).nextLong());
        int splitAt = random.nextInt(4);
        for (int round = 0; round < 4; round++) {
            grid.run(random.nextInt(8));
            if (round == splitAt) {
                grid.declare("clock: wall, partitions: 3");
            }
            if (round < 3) {
                revise();
            }
            grid.simulation.runFor(random.nextInt(4_000));
            switch (random.nextInt(4)) {
                case 0 -> grid.stopAll(random.nextInt(4), Grid.Return.SAME_DISKS);
                case 1 -> grid.run(1);
                default -> grid.upset(random.nextInt(grid.cluster.size()), random.nextInt(4), random.nextInt(5));
            }
        }
        grid.run(30);

        check(grid.simulation.nowMs() / 1000 - 8);
        checkThatTheNewestServe();
    }

    private void sendFor(int seconds) {
        for (int second = 0; second < seconds; second++) {
            grid.sendAt(grid.simulation.nowMs() - 500);
            grid.run(1);
        }
    }

    private void start(long seed, String terms, int tasks) {
        grid = new Grid(seed, 3 + Math.floorMod(seed, 3));
        graph = new RandomGraph(grid, seed);
        graph.withAlerts = withAlerts;
        grid.declare(terms);
        addTasks(tasks);
    }

    private void addTasks(int count) {
        IntStream.range(0, count).forEach(_ -> grid.apply(graph.addTask()));
    }

    private void revise() {
        graph.revise(manifest -> {
            try {
                grid.apply(manifest);
                return true;
            } catch (SuretyException refusal) {
                assertThat(refusal.detail())
                        .containsAnyOf(
                                "cannot change its",
                                "cannot change which",
                                "cannot read both",
                                "cannot follow the clock");
                return false;
            }
        });
    }

    private void checkThatTheNewestServe() {
        graph.madeBy.forEach((task, byEnd) ->
                assertThat(byEnd.lastEntry().getValue()).as(task).isEqualTo(graph.newestRevisionOf(task)));
    }

    private void moveClocks(long nowMs) {
        List<String> names = new ArrayList<>(List.of("readings", "meters", "homes", "feeders"));
        Collections.shuffle(names, grid.simulation.random());
        for (String name : names) {
            grid.simulation.await(grid.cluster.gateway(grid.contact()).advanceClock(name, nowMs));
            grid.run(2);
        }
    }

    private void check(long through) {
        int rows = 0;
        for (Map.Entry<String, RandomGraph.Query> task : graph.tasks.entrySet()) {
            RandomGraph.Query query = task.getValue();
            List<JsonNode> results = grid.results(task.getKey(), ResultQuery.FIRST, through);
            assertThat(results).as(query.sql()).hasSizeGreaterThan(3);
            NavigableMap<Long, Integer> madeBy = new TreeMap<>();
            results.forEach(result -> madeBy.put(
                    result.get("window_end").asLong(), result.get("revision").asInt()));
            graph.madeBy.put(task.getKey(), madeBy);
            assertThat(List.copyOf(madeBy.values())).isSorted().hasSameSizeAs(results);
            assertThat(madeBy.lastKey() - madeBy.firstKey())
                    .isEqualTo((results.size() - 1) * query.model().slideSeconds());
            for (JsonNode result : results) {
                long windowEnd = result.get("window_end").asLong();
                assertThat(Grid.rowsOf(result))
                        .as(
                                "seed %d: %s at %d: %s",
                                grid.simulation.seed(),
                                task.getKey(),
                                windowEnd,
                                graph.revisionAt(task.getKey(), windowEnd).sql())
                        .containsExactlyInAnyOrderElementsOf(query.at(windowEnd));
                assertThat(result.at("/quality/level").asString()).isEqualTo("exact");
                rows += result.get("rows").size();
            }
        }
        assertThat(rows).isPositive();
    }
}
