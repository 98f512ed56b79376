package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.platform.sim.SimulatedMachine;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/**
 * Random joins and readers lose two machines beside a third that may lag, some after a restore or a split. Others are
 * restored, or go back to copies. Each result is held against a brute force, unless it has a gap or a doubt. Set surety.removals to FIRST-LAST for other seeds.
 */
class RandomRemovalsTest {
    /** Longer than any chain of the drawn windows. */
    private static final int REACH_SECONDS = 25;

    static LongStream seeds() {
        return Seeds.of("surety.removals", "1-3");
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyResultIsTrueOrHasAGap(long seed) {
        Random random = new Random(new SplittableRandom(seed).nextLong());
        Grid grid = new Grid(seed, 3 + Math.floorMod(seed, 3));
        RandomGraph graph = new RandomGraph(grid, seed);
        grid.declare("partitions: 2");
        IntStream.range(0, 3).forEach(_ -> grid.apply(graph.addTask()));
        grid.goLive();
        grid.run(10);
        long from = now(grid);
        if (random.nextInt(3) == 0) {
            grid.declare("partitions: 3");
        }
        grid.run(random.nextInt(20));
        if (grid.cluster.size() == 3 && random.nextBoolean()) {
            grid.restore(random.nextInt(5));
            from = rewriteTables(grid);
        }

        List<Integer> nodes =
                new ArrayList<>(IntStream.range(0, grid.cluster.size()).boxed().toList());
        Collections.shuffle(nodes, random);
        SimulatedMachine third = grid.cluster.machine(nodes.get(0));
        switch (random.nextInt(5)) {
            case 0, 1 -> third.kill();
            case 2, 3 -> grid.simulation.network().isolate(third.address());
            default -> {}
        }
        grid.simulation.runFor(random.nextInt(random.nextBoolean() ? 2_000 : 15_000));
        grid.simulation.requireNoHalt();
        grid.simulation.schedule(100, grid.simulation.network()::healAll);
        // The first three nodes are the control nodes.
        boolean removedFirst = grid.cluster.size() == 5 && nodes.get(1) > 2 && random.nextBoolean();
        long removedAt = now(grid) + TwoLostNodes.REMOVAL_AFTER_SECONDS;
        if (removedFirst) {
            TwoLostNodes.loseAndRemoveFirst(grid, nodes.get(0), nodes.get(1), nodes.get(2));
        } else {
            TwoLostNodes.loseAndRecover(grid, nodes.get(0), nodes.get(1), nodes.get(2));
        }
        long healedAt = rewriteTables(grid);
        grid.run(15);

        for (var task : graph.tasks.entrySet()) {
            List<JsonNode> results = grid.results(task.getKey(), from, healedAt + 6);
            assertThat(isLabelled(results.getLast()))
                    .as("%s", results.getLast())
                    .isFalse();
            for (JsonNode result : results) {
                if (!hasGap(result)) {
                    assertIsTrue(result, task.getValue(), "seed " + seed + ", removal at " + removedAt);
                }
            }
        }
    }

    /** Tables stay as they came back for longer than any window. Only an undeclared return does not tell that they may lack changes. */
    @ParameterizedTest
    @MethodSource("seeds")
    void soItIsOrHasADoubtAfterGoingBack(long seed) {
        Random random = new Random(new SplittableRandom(seed).nextLong());
        Grid grid = new Grid(seed, 3);
        RandomGraph graph = new RandomGraph(grid, seed);
        grid.declare("partitions: 2, ahead: 2s");
        IntStream.range(0, 3).forEach(_ -> grid.apply(graph.addTask()));
        grid.goLive();
        grid.run(10);
        long from = now(grid);
        grid.upset(random.nextInt(3), random.nextInt(4), random.nextInt(4));
        grid.run(8);
        long calmThrough = now(grid) - 8;

        int seconds = 1 + random.nextInt(12);
        grid.tablesRest = seed % 3 == 0;
        grid.run(2);
        switch (Math.floorMod(seed, 3)) {
            case 0 -> grid.stopAll(seconds, Grid.Return.COPIES);
            case 1 -> grid.stopAll(seconds, Grid.Return.DECLARED_COPIES);
            default -> grid.restore(seconds);
        }
        grid.tablesRest = true;
        grid.run(REACH_SECONDS + 10);
        long healedAt = rewriteTables(grid);
        grid.run(10);

        for (var task : graph.tasks.entrySet()) {
            List<JsonNode> results = grid.results(task.getKey(), from, healedAt + 3);
            assertThat(results)
                    .filteredOn(result ->
                            result.get("window_end").asLong() <= calmThrough || result.equals(results.getLast()))
                    .noneMatch(RandomRemovalsTest::isLabelled);
            results.stream()
                    .filter(result -> !isLabelled(result))
                    .forEach(result -> assertIsTrue(result, task.getValue(), "seed " + seed));
        }
    }

    private static void assertIsTrue(JsonNode result, RandomGraph.Query task, String run) {
        assertThat(Grid.rowsOf(result))
                .as("%s: %s: %s", run, result, task.sql())
                .containsExactlyInAnyOrderElementsOf(
                        task.at(result.get("window_end").asLong()));
    }

    private static boolean isLabelled(JsonNode result) {
        return hasGap(result) || result.get("quality").has("doubts");
    }

    /** Returns once no window reaches the tables as they were, with that second. */
    private static long rewriteTables(Grid grid) {
        grid.run(5);
        grid.rewriteTables();
        grid.run(1);
        grid.confirm("homes", "feeders");
        grid.run(REACH_SECONDS - 1);
        return now(grid);
    }

    private static boolean hasGap(JsonNode result) {
        return result.get("quality").has("gap");
    }

    private static long now(Grid grid) {
        return grid.simulation.nowMs() / 1000;
    }
}
