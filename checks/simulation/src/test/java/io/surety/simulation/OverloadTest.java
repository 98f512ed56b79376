package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ClusterStatus;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Three tasks on machines whose operators are made to cost more than they can afford. */
class OverloadTest {
    private static final int TOO_SLOW_US = 75_000;

    private static final int SLICE_AT_THE_LIMIT_US = 80_000;
    private static final long CEILING_MS = 4_000;

    private final LiveCluster live = new LiveCluster(1, 3);

    @BeforeEach
    void start() {
        live.start(
                "strict priority: 2",
                "tolerant priority: 1, fallback: {rank_error: 0.1, min_coverage: 0.6}",
                "background priority: 0");
    }

    @Test
    void tasksGiveWayLowestFirstAndComeBackOnceNodesAreAdded() {
        overload();
        IntStream.range(0, 6).forEach(_ -> live.cluster.addNode());
        setCost(TOO_SLOW_US);
        live.run(20);
        // Still too much for three nodes, but not for an old node whose two remaining partitions share a worker.
        setCost(40_000);
        live.runUntil(
                "the overload ends",
                240,
                () -> !live.actions("ended the overload").isEmpty());
        live.run(60);

        assertThat(live.actions("").stream()
                        .filter(action -> action.matches(".*(overload|tolerant|background|strict).*")))
                .containsSubsequence(
                        "declared an overload",
                        "left background to one replica of each partition",
                        "left tolerant to one replica of each partition",
                        "restored tolerant",
                        "restored background",
                        "ended the overload")
                .doesNotHaveDuplicates()
                .noneMatch(action -> action.matches("left strict.*|moved (strict|background) .*"));
        assertThat(live.checkedLabels("strict")).containsOnly("exact");
        List<String> tolerant = live.checkedLabels("tolerant");
        // Reading takes simulated time, in which one more result may come.
        List<String> background = live.checkedLabels("background").subList(0, tolerant.size());
        assertThat(tolerant).anyMatch(label -> label.endsWith("by overload")).endsWith("exact");
        assertThat(background)
                .allMatch(label -> label.startsWith("exact"))
                .contains("exact delayed by overload")
                .endsWith("exact");
        assertThat(exactAtFirst(background)).isLessThanOrEqualTo(exactAtFirst(tolerant));
        assertThat(Collections.frequency(background, "exact")).isLessThan(Collections.frequency(tolerant, "exact"));
        assertThat(outOfOrder(tolerant, background)).isEmpty();
        for (List<String> labels : List.of(tolerant, background)) {
            assertThat(labels.stream().dropWhile(label -> !label.endsWith("by overload")))
                    .allMatch(label -> label.equals("exact") || label.endsWith("by overload"));
        }
        assertThat(live.refused()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {60_000, 70_000})
    void anOverloadThatTheLowestPriorityCanBearCostsTheOthersNothing(int sliceUs) {
        setCost(sliceUs);
        live.run(60);
        setCost(0);
        requireRecovery();

        assertThat(live.checkedLabels("background")).contains("exact delayed by overload");
        assertThat(live.checkedLabels("strict")).containsOnly("exact");
        assertThat(live.checkedLabels("tolerant")).containsOnly("exact");
        assertThat(live.refused()).isZero();
    }

    /** Tolerant's turn now ends just at its ceiling, so a slice of background that has begun can make it late. */
    @Test
    void atTheLimitOfTheMachinesATaskGivesWayOnlyWhereTheLowerPriorityHas() {
        long from = live.firstChecked();
        setCost(SLICE_AT_THE_LIMIT_US);
        live.run(150);
        setCost(0);
        requireRecovery();

        // The controller needs two surveys to declare an overload. Until then no label can name one.
        long declaredAtMs = live.firstAtMs("declared an overload");
        List<JsonNode> before = live.results("tolerant", from, declaredAtMs / 1000).stream()
                .takeWhile(result -> decidedAtMs(result) < declaredAtMs)
                .toList();
        assertThat(before)
                .isNotEmpty()
                .allMatch(result -> result.at("/quality/level").asString().equals("exact")
                        && decidedAtMs(result)
                                <= result.get("window_end").asLong() * 1000
                                        + CEILING_MS
                                        + SLICE_AT_THE_LIMIT_US / 1000);
        List<String> labels = live.checkedLabels("tolerant");
        assertThat(labels.subList(before.size(), labels.size()))
                .anyMatch(label -> label.contains("degraded"))
                .allMatch(label -> label.equals("exact") || label.endsWith("by overload"));
        requireOrderUntilBackgroundCatchesUp();
        assertThat(live.checkedLabels("strict")).containsOnly("exact");
        assertThat(live.refused()).isZero();
    }

    /** Equal machines finish their partitions together, which leaves nothing to withhold. */
    @Test
    void aTaskDoesWithoutTheRowsOfTheMostOverloadedMachine() {
        long from = live.simulation.nowMs() / 1000;
        setCost(TOO_SLOW_US);
        live.cluster.machine(0).setTaskCostUs(TOO_SLOW_US * 5 / 4);
        live.run(40);
        setCost(0);
        requireRecovery();

        assertThat(live.checkedLabels("tolerant")).anyMatch(label -> label.matches(".* degraded .*by overload"));
        long last = live.simulation.nowMs() / 1000 - 5;
        assertThat(live.results("tolerant", from, last))
                .anyMatch(result -> !result.at("/quality/complete").asBoolean()
                        && result.at("/quality/cause").asString().startsWith("overload"));
        assertThat(live.refused()).isZero();
    }

    /** The stream has no max_rate, so only the exact counts can prove these bounds. */
    @Test
    void onItsFallbackATaskHoldsItsMedianForAsLongAsThatIsCloseEnough() {
        setCost(TOO_SLOW_US * 4 / 3);
        live.runUntil("the fallback", 60, () -> !live.actions("moved tolerant").isEmpty());
        long from = live.simulation.nowMs() / 1000;
        live.run(10);
        live.risePerSecond = 40_000;
        live.run(20);
        setCost(0);
        requireRecovery();

        assertThat(live.actions("").stream().filter(action -> action.matches("(left|moved|returned|restored) .*")))
                .containsExactly(
                        "left background to one replica of each partition",
                        "left tolerant to one replica of each partition",
                        "moved tolerant to its fallback",
                        "returned tolerant to its declared quality",
                        "restored tolerant",
                        "restored background");
        List<JsonNode> steady = live.results("tolerant", from, from + 9);
        assertThat(steady.stream().map(result -> result.at("/globals/fleet")).distinct())
                .hasSize(1);
        List<JsonNode> rising = live.results("tolerant", from + 10, from + 26);
        assertThat(rising.stream().map(result -> result.at("/globals/fleet")).distinct())
                .hasSizeBetween(2, 4);
        assertThat(rising.stream()
                        .mapToDouble(result -> result.at("/quality/rank_error").asDouble())
                        .max()
                        .orElseThrow())
                .isBetween(0.08, 0.1);
        requireOrderUntilBackgroundCatchesUp();
    }

    /** A slow commit can explain why a result is late, but not why its median was held. */
    @Test
    void aHeldMedianIsPutDownToTheOverloadThoughCommitsWereSlowToo() {
        setCost(TOO_SLOW_US * 4 / 3);
        live.runUntil("the fallback", 60, () -> !live.actions("moved tolerant").isEmpty());
        long from = live.simulation.nowMs() / 1000;
        live.run(3);
        IntStream.range(0, live.cluster.size())
                .forEach(node -> live.cluster.machine(node).disk().hangForces(15_000));
        live.run(25);
        setCost(0);
        requireRecovery();

        assertThat(live.results("tolerant", from, from + 20).stream()
                        .filter(result -> result.at("/quality/rank_error").asDouble() > 0)
                        .map(result -> result.at("/quality/cause").asString()))
                .allMatch(cause -> cause.startsWith("overload"))
                .anyMatch(cause -> cause.contains("slow to commit"));
    }

    /** The nodes stay too busy for tolerant's measured cost to seem to fit, and background is late now and then. */
    @Test
    void aTaskLeavesItsFallbackOnceALowerPriorityIsOnTime() {
        setCost(TOO_SLOW_US * 4 / 3);
        live.runUntil("the fallback", 60, () -> !live.actions("moved tolerant").isEmpty());
        live.run(10);
        setCost(60_000);
        live.run(40);

        assertThat(live.actions("").stream().filter(action -> action.matches("(moved|returned) tolerant .*")))
                .containsExactly("moved tolerant to its fallback", "returned tolerant to its declared quality");
        requireOrderUntilBackgroundCatchesUp();
    }

    /** At 78 ms a calm start leaves tolerant exact and on time, though near its ceiling, and background late. */
    @Test
    void aTaskLeavesItsFallbackOnceItJustFits() {
        setCost(106_000);
        live.run(30);
        assertThat(live.actions("moved tolerant")).hasSize(1);
        setCost(78_000);
        live.runUntil("the return", 90, () -> !live.actions("returned tolerant").isEmpty());
        live.run(5);
        live.forgetClosedSlides();
        live.run(45);

        assertThat(live.checkedLabels("tolerant")).hasSizeGreaterThan(40).containsOnly("exact");
        assertThat(live.checkedLabels("strict")).containsOnly("exact");
        assertThat(live.actions("moved tolerant")).hasSize(1);
    }

    @Test
    void theOthersTakeOverFromTheOneReplicaThatComputes() {
        overload();
        assertThat(live.actions("left tolerant")).isNotEmpty();
        assertThat(live.status().nodes())
                .allSatisfy(node -> assertThat(node.cpu()).isBetween(0.1, 1.0));
        live.cluster.machine(1).kill();
        live.run(5);
        long stalledAt = newestOf("tolerant");
        live.run(20);
        assertThat(newestOf("tolerant")).isGreaterThan(stalledAt);

        live.cluster.restart(1);
        setCost(0);
        requireRecovery();
    }

    /** The others have CPU to spare, and computed every task while it was away. It comes back with room for one less. */
    @Test
    void aLowerPriorityKeepsNoReplicaThatAHigherOneHasGivenUp() {
        overload();
        live.cluster.machine(1).kill();
        setCost(30_000);
        live.run(5);
        live.cluster.restart(1);
        live.cluster.machine(1).setTaskCostUs(110_000);
        live.run(30);
        setCost(0);
        requireRecovery();

        List<String> background = live.checkedLabels("background");
        assertThat(outOfOrder(live.checkedLabels("tolerant").subList(0, background.size()), background))
                .as("slides at which the lower priority had not just been late itself")
                .noneMatch(slide -> background.get(slide - 1).equals("exact"));
    }

    @Test
    void theOthersTakeOverFromAReplicaThatAnswersPingsButIsStuck() {
        overload();
        IntStream.range(0, 2).forEach(worker -> live.cluster.machine(1).stallWorker(worker, 600_000));
        live.run(5);
        long strictAt = newestOf("strict");
        long backgroundAt = newestOf("background");
        live.run(40);

        assertThat(live.actions("restored")).isEmpty();
        assertThat(newestOf("strict"))
                .as("slides close without the stuck leader")
                .isGreaterThan(strictAt + 30);
        assertThat(newestOf("background")).as("rows are made without it").isGreaterThan(backgroundAt);
    }

    /** If every abandoned request for an estimate were queued, working them off would take over a minute. */
    @Test
    void starvedWorkersSoonCatchUp() {
        setCostOfAllWork(TOO_SLOW_US);
        live.simulation.runFor(60_000);
        long starvedUntil = live.simulation.nowMs() / 1000;
        setCostOfAllWork(2_000);
        live.simulation.runFor(40_000);
        assertThat(newestOf("background")).isGreaterThan(starvedUntil);

        setCostOfAllWork(0);
        requireRecovery();
    }

    private void overload() {
        setCost(TOO_SLOW_US);
        live.run(40);
    }

    private void requireRecovery() {
        live.runPastTheOverload();
        assertThat(live.checkedLabels("tolerant")).endsWith("exact");
        for (String task : List.of("strict", "background")) {
            assertThat(live.checkedLabels(task))
                    .noneMatch(label -> label.contains("degraded"))
                    .endsWith("exact");
        }
    }

    /** A slide's median is chosen at its close, before anyone can know that background catches up in that slide. */
    private void requireOrderUntilBackgroundCatchesUp() {
        List<String> background = live.checkedLabels("background");
        int firstLate = (int) exactAtFirst(background);
        int caughtUp =
                firstLate + background.subList(firstLate, background.size()).indexOf("exact");
        // Reading takes simulated time, in which one more result may come.
        assertThat(outOfOrder(live.checkedLabels("tolerant").subList(0, background.size()), background))
                .allMatch(slide -> slide == caughtUp && slide >= firstLate);
    }

    /** The slides at which the higher priority was degraded or late, while the lower was exact and on time. */
    private static List<Integer> outOfOrder(List<String> higher, List<String> lower) {
        assertThat(higher).hasSameSizeAs(lower);
        return IntStream.range(0, higher.size())
                .filter(slide ->
                        !higher.get(slide).equals("exact") && lower.get(slide).equals("exact"))
                .boxed()
                .toList();
    }

    private static long exactAtFirst(List<String> labels) {
        return labels.stream().takeWhile("exact"::equals).count();
    }

    private long newestOf(String name) {
        return live.status().tasks().stream()
                .filter(task -> task.name().equals(name))
                .map(ClusterStatus.TaskStatus::newest)
                .findFirst()
                .orElseThrow();
    }

    private void setCostOfAllWork(int us) {
        setCost(us);
        IntStream.range(0, live.cluster.size())
                .forEach(node -> live.cluster.machine(node).setLightTaskCostUs(us));
    }

    private static long decidedAtMs(JsonNode result) {
        return Math.round(result.get("decided_at").asDouble() * 1000);
    }

    private void setCost(int us) {
        IntStream.range(0, live.cluster.size())
                .forEach(node -> live.cluster.machine(node).setTaskCostUs(us));
    }
}
