package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.api.FileSizes;
import io.surety.api.NodeSettings;
import io.surety.api.Redundancy;
import io.surety.platform.sim.Simulation;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes join, drain and fail while results flow. */
class ScalingTest {
    private static final String STRICT = "strict priority: 0";

    @Test
    void newNodesTakeTheirShareWithNoCeilingMissedAndThenNothingMoves() {
        LiveCluster live = new LiveCluster(1, 3);
        live.start(STRICT);
        IntStream.range(0, 3).forEach(_ -> live.cluster.addNode());
        live.run(70);
        List<String> settled = live.actions("");
        live.run(90);

        assertThat(live.actions("")).isEqualTo(settled);
        Map<String, Long> held = live.placements().stream()
                .flatMap(List::stream)
                .collect(Collectors.groupingBy(node -> node, Collectors.counting()));
        assertThat(held.values()).hasSize(6).allMatch(count -> count >= Collections.max(held.values()) - 1);
        assertThat(live.status().streams().getFirst().partitions().stream()
                        .map(partition -> partition.replicas().getFirst())
                        .distinct())
                .hasSizeGreaterThanOrEqualTo(5);
        assertThat(live.checkedLabels("strict")).containsOnly("exact");
        assertThat(live.refused()).isZero();
    }

    /** Each stalls just after it joins. All admitted at once, they would be a silent majority. */
    @Test
    void manyColdNodesJoinWithNoCeilingMissed() {
        LiveCluster live = new LiveCluster(1, 3);
        live.start(STRICT);
        Map<String, Integer> cold = new HashMap<>();
        IntStream.range(0, 12).map(_ -> live.cluster.addNode()).forEach(node -> cold.put(live.cluster.id(node), node));
        for (int look = 0; look < 200 && !cold.isEmpty(); look++) {
            live.status().nodes().stream()
                    .flatMap(node -> Stream.ofNullable(cold.remove(node.id())))
                    .forEach(node -> live.cluster.machine(node).pause(4_000));
            live.simulation.runFor(100);
        }
        live.run(15);

        assertThat(live.status().nodes()).hasSize(15);
        assertThat(live.checkedLabels("strict")).containsOnly("exact");
        assertThat(live.refused()).isZero();
    }

    @Test
    void everyFounderIsDrainedAndRemovedWithNoCeilingMissed() {
        LiveCluster live = new LiveCluster(2, 3);
        live.start(STRICT);
        assertThatThrownBy(() -> drain(live, 0)).hasMessageContaining("add a node first");
        IntStream.range(0, 3).forEach(_ -> live.contact = live.cluster.addNode());
        live.cluster.awaitServing();
        for (int founder = 0; founder < 3; founder++) {
            retire(live, founder);
        }
        live.run(10);

        assertThat(live.placements())
                .allSatisfy(replicas -> assertThat(replicas).containsExactlyInAnyOrder("n4", "n5", "n6"));
        assertThat(live.status().missingReplicas()).isEmpty();
        assertThat(live.checkedLabels("strict")).containsOnly("exact");
        assertThat(live.refused()).isZero();
    }

    @Test
    void replicasSpreadOverTheZonesThatJoin() {
        LiveCluster live = new LiveCluster(3, 3);
        live.start(STRICT);
        Stream.of("a", "a", "a").forEach(zone -> live.contact = live.cluster.addNode(zone));
        live.cluster.awaitServing();
        IntStream.range(0, 3).forEach(founder -> retire(live, founder));
        Map<String, String> zones = new HashMap<>(Map.of("n4", "a", "n5", "a", "n6", "a"));
        for (String zone : List.of("b", "c")) {
            zones.put(live.cluster.id(live.cluster.addNode(zone)), zone);
            long wanted = zones.values().stream().distinct().count();
            live.runUntil(
                    "every part is in zone " + zone,
                    90,
                    () -> live.placements().stream()
                            .allMatch(replicas ->
                                    replicas.stream().map(zones::get).distinct().count() == wanted));
        }
        live.run(40);

        assertThat(live.placements())
                .allSatisfy(replicas -> assertThat(replicas).contains("n7", "n8"));
        assertThat(live.checkedLabels("strict")).containsOnly("exact");
    }

    /** With three zones, a replica moves within its zone, which must not come to hold half of the votes. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2, 4, 6})
    void aZoneMayBeLostWhileReplicasMoveWithinIt(int secondsIntoTheMoves) {
        List<String> zones = List.of("a", "b", "c");
        LiveCluster live = new LiveCluster(new SimulatedCluster(
                new Simulation(7), zones, FileSizes.DEFAULT, NodeSettings.FAN_OUT, NodeSettings.FAN_IN));
        live.contact = 2;
        live.start(STRICT);
        zones.forEach(live.cluster::addNode);
        live.cluster.awaitServing();
        drain(live, 0);
        live.runUntil(
                "a move begins",
                30,
                () -> live.actions("began to move").stream()
                        .anyMatch(action -> action.matches(".*(partition|control).* from n1 to n4")));
        live.run(secondsIntoTheMoves);
        live.cluster.machine(0).kill();
        live.cluster.machine(3).kill();
        live.run(15);

        assertThat(live.checkedLabels("strict")).allMatch(label -> label.startsWith("exact"));
        assertThat(live.refused()).isZero();
    }

    @Test
    void aNewStreamAvoidsUnreachableAndDrainingNodes() {
        LiveCluster live = new LiveCluster(4, 5);
        live.cluster.machine(4).kill();
        drain(live, 3);
        live.run(1);
        live.start(STRICT);

        assertThat(live.placements())
                .allSatisfy(replicas -> assertThat(replicas).containsExactlyInAnyOrder("n1", "n2", "n3"));
        assertThat(live.actions("began to move")).isEmpty();
    }

    @Test
    void aNodeThatWasAwayFindsAControlGroupThatHasMovedEntirely() {
        LiveCluster live = new LiveCluster(5, 4);
        live.cluster.machine(3).kill();
        IntStream.range(0, 3).forEach(_ -> live.contact = live.cluster.addNode());
        live.run(3);
        for (int founder = 0; founder < 3; founder++) {
            int node = founder;
            drain(live, node);
            live.runUntil("it is drained", 60, () -> live.stateOf(node).equals("drained"));
        }
        live.cluster.restart(3);
        live.cluster.awaitServing();

        assertThat(live.cluster.status(3).controller()).isIn("n5", "n6", "n7");
    }

    @Test
    void aMoveToANodeThatDiesIsGivenUpAndTheOldCopyStays() {
        LiveCluster live = new LiveCluster(6, 3);
        live.start(STRICT);
        int newcomer = live.cluster.addNode();
        live.runUntil("a move begins", 30, () -> !live.actions("began to move").isEmpty());
        live.cluster.machine(newcomer).kill();
        live.run(140);

        assertThat(live.actions("gave up")).hasSize(1);
        assertThat(live.placements())
                .allSatisfy(replicas -> assertThat(replicas).containsExactlyInAnyOrder("n1", "n2", "n3"));
        assertThat(live.status().missingReplicas()).isEmpty();
        assertThat(live.checkedLabels("strict")).containsOnly("exact");
    }

    @Test
    void aNodeThatDiesAsItsPartitionLeavesADrainingOneIsRebuilt() {
        LiveCluster live = new LiveCluster(6, 6);
        live.start(STRICT);
        List<List<String>> before = live.placements();
        drain(live, 5);
        int part = awaitAHandOver(live, before);
        String victim = live.placements().get(part).stream()
                .filter(node -> before.get(part).contains(node) && !node.equals("n1"))
                .findFirst()
                .orElseThrow();
        live.cluster.machine(live.cluster.indexOf(victim)).kill();

        live.runUntil(
                "all is rebuilt and drained",
                300,
                () -> live.stateOf(5).equals("drained")
                        && live.placements().stream().noneMatch(replicas -> replicas.contains(victim)));
        assertThat(live.checkedLabels("strict")).allMatch(label -> label.startsWith("exact"));
    }

    @Test
    void aRebuildWhoseNewNodeDiesGoesToAnother() {
        LiveCluster live = new LiveCluster(6, 7);
        live.start(STRICT);
        live.cluster.machine(6).kill();
        for (int step = 0; live.actions("began to move").isEmpty(); step++) {
            assertThat(step).isLessThan(4_000);
            live.simulation.runFor(50);
            live.status();
        }
        String action = live.actions("began to move").stream()
                .filter(move -> !move.endsWith("n1"))
                .findFirst()
                .orElseThrow();
        String target = action.substring(action.lastIndexOf(' ') + 1);
        live.cluster.machine(live.cluster.indexOf(target)).kill();

        live.runUntil(
                "no part that has two copies left counts on the first node",
                300,
                () -> live.placements().stream()
                        .noneMatch(replicas -> replicas.contains("n7") && !replicas.contains(target)));
    }

    @Test
    void aDrainEndsThoughAMovesNewNodeDiesWithAnotherReplica() {
        LiveCluster live = new LiveCluster(6, 7, Redundancy.ONE);
        live.start(STRICT);
        List<List<String>> before = live.placements();
        drain(live, 5);
        Matcher move =
                Pattern.compile("began to move partition (\\d+) .* to (\\w+)").matcher("");
        BooleanSupplier began = () -> live.status().decisions().stream()
                .anyMatch(decision -> move.reset(decision.action()).matches()
                        && !move.group(2).equals("n1"));
        for (int step = 0; !began.getAsBoolean(); step++) {
            assertThat(step).isLessThan(1_000);
            live.simulation.runFor(50);
        }
        int part = Integer.parseInt(move.group(1));
        String victim = before.get(part).stream()
                .filter(node -> !List.of("n1", "n2", "n3", "n6").contains(node))
                .findFirst()
                .orElseThrow();
        Stream.of(victim, move.group(2))
                .forEach(
                        node -> live.cluster.machine(live.cluster.indexOf(node)).kill());

        live.runUntil(
                "that partition is on three nodes that stay",
                400,
                () -> Collections.disjoint(live.placements().get(part), List.of(victim, "n6")));
    }

    /** Returns the first part whose replicas change, while its old copy is still there. */
    private static int awaitAHandOver(LiveCluster live, List<List<String>> before) {
        for (int step = 0; live.placements().equals(before); step++) {
            assertThat(step).isLessThan(1_000);
            live.simulation.runFor(100);
        }
        List<List<String>> after = live.placements();
        return IntStream.range(0, before.size())
                .filter(part -> !after.get(part).equals(before.get(part)))
                .findFirst()
                .orElseThrow();
    }

    /** A lost disk on top of the faults: only copies that were really whole can make that good. */
    @ParameterizedTest
    @ValueSource(longs = {11, 12, 13, 14, 15, 16})
    void aDrainSurvivesFaultsAndThenALostDisk(long seed) {
        LiveCluster live = new LiveCluster(seed, 4);
        live.start(STRICT);
        live.contact = live.cluster.addNode();
        live.cluster.awaitServing();
        drain(live, 0);
        RandomGenerator random = live.simulation.random();
        for (int fault = 0; fault < 20 && !live.stateOf(0).equals("drained"); fault++) {
            int node = random.nextInt(4);
            live.simulation.runFor(random.nextInt(3_000));
            if (random.nextBoolean()) {
                live.cluster.machine(node).pause(random.nextInt(3_000));
            } else {
                live.cluster.machine(node).powerLoss();
                live.simulation.runFor(random.nextInt(3_000));
                live.cluster.restart(node);
            }
        }
        live.runUntil("n1 is drained", 90, () -> live.stateOf(0).equals("drained"));
        int emptied = 1 + random.nextInt(3);
        live.cluster.machine(0).kill();
        live.cluster.machine(emptied).kill();
        live.cluster.machine(emptied).disk().wipe();
        live.cluster.restart(emptied);
        live.cluster.awaitServing();
        live.run(10);

        assertThat(live.status().missingReplicas()).isEmpty();
        assertThat(live.checkedLabels("strict"))
                .allMatch(label -> label.startsWith("exact"))
                .endsWith("exact");
    }

    private static void drain(LiveCluster live, int node) {
        live.simulation.await(live.cluster.gateway(live.contact).drainNode(live.cluster.id(node), true));
    }

    private static void retire(LiveCluster live, int node) {
        drain(live, node);
        live.runUntil(
                live.cluster.id(node) + " is drained",
                120,
                () -> live.stateOf(node).equals("drained"));
        live.cluster.machine(node).kill();
        live.run(1);
        live.simulation.await(live.cluster.gateway(live.contact).removeNode(live.cluster.id(node)));
    }
}
