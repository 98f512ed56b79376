package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.NodeAddress;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.Part;
import io.surety.control.catalog.edits.CatalogEdits;
import io.surety.control.catalog.requests.NodeEdits;
import io.surety.control.planning.Loads;
import io.surety.control.planning.Shortfall;
import io.surety.control.planning.Steward;
import io.surety.dataflow.load.DiskWatch;
import io.surety.dataflow.load.NodeLoad;
import io.surety.dataflow.load.Weight;
import io.surety.mesh.Identity;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When a move is worth its copying, on made-up surveys of six nodes, 2 s apart. */
class BalancerTest {
    private static final Weight HOUR = new Weight(800_000, 3_600, 0, 0);

    private static final long LARGE = 400 << 20;

    private final Map<String, Long> mostKeyBytes = new HashMap<>();
    private final Map<String, DiskWatch.State> disks = new HashMap<>();
    private final Steward steward = new Steward();
    private final Draft draft = new Draft(
            ControlState.founding(Identity.founding(
                    1, true, IntStream.range(0, 6).mapToObj(BalancerTest::node).toList())),
            1_800_000_000_000L);
    private long nowMs;

    @BeforeEach
    void apply() {
        CatalogEdits.apply(draft, LiveCluster.manifest("", "strict priority: 0"));
    }

    @Test
    void aPassingBurstMovesNoHourOfHistoryButALastingOneDoes() {
        List<String> hot = Part.allOf(draft.map()).stream()
                .filter(part -> part.kind() == Part.Kind.PARTITION
                        && part.placement().replicas().contains("n0"))
                .map(Part::name)
                .toList();
        Function<Part, Weight> burst =
                part -> hot.contains(part.name()) ? new Weight(2 * HOUR.work(), 3_600, 0, 0) : HOUR;

        for (int round = 0; round < 5; round++) {
            assertThat(secondsUntilAMove(burst, 40)).isEqualTo(40);
            assertThat(secondsUntilAMove(_ -> HOUR, 20)).isEqualTo(20);
        }
        assertThat(secondsUntilAMove(burst, 600)).isBetween(42, 400);
    }

    @Test
    void aNewNodeIsPutToUseWithinAMinute() {
        assertThat(secondsUntilAMove(_ -> HOUR, 600)).isEqualTo(600);
        NodeEdits.admit(draft, node(6));
        assertThat(secondsUntilAMove(_ -> HOUR, 600)).isLessThan(60);
    }

    @Test
    void aNewNodeGetsNoKeysThatItsHeapCannotHold() {
        NodeEdits.admit(draft, node(6));
        mostKeyBytes.put("n6", LARGE / 20);
        assertThat(secondsUntilAMove(_ -> keys(LARGE / 20), 600)).isEqualTo(600);
    }

    @Test
    void aNewNodeWithASmallHeapGetsKeysThatFit() {
        NodeEdits.admit(draft, node(6));
        mostKeyBytes.put("n6", LARGE / 20);
        assertThat(secondsUntilAMove(_ -> keys(LARGE / 100), 600)).isLessThan(60);
    }

    @Test
    void aNodeWhoseHeapFillsGivesPartitionsAway() {
        mostKeyBytes.put("n0", LARGE / 10);
        assertThat(secondsUntilAMove(_ -> keys(LARGE / 1000), 600)).isEqualTo(600);
        assertThat(secondsUntilAMove(_ -> keys(LARGE / 20), 600)).isLessThan(10);
        assertThat(Part.allOf(draft.map()).stream()
                        .filter(part -> part.kind() == Part.Kind.PARTITION)
                        .flatMap(part -> Stream.ofNullable(part.placement().move())))
                .isNotEmpty()
                .allMatch(move -> move.from().equals("n0"));
    }

    @Test
    void heapsThatAreEquallyFullMoveNothing() {
        assertThat(secondsUntilAMove(_ -> keys(LARGE / 7), 600)).isEqualTo(600);
    }

    @Test
    void aNewNodeWithANearlyFullDiskGetsNothing() {
        NodeEdits.admit(draft, node(6));
        disks.put("n6", DiskWatch.State.LOW);
        assertThat(secondsUntilAMove(_ -> HOUR, 600)).isEqualTo(600);
    }

    private static Weight keys(long bytes) {
        return new Weight(HOUR.work(), HOUR.historySeconds(), bytes, bytes);
    }

    private static NodeAddress node(int number) {
        return new NodeAddress("n" + number, "host" + number + ":7402", "", "", "");
    }

    private int secondsUntilAMove(Function<Part, Weight> weights, int atMost) {
        List<List<String>> before = hosts();
        int seconds = 0;
        for (; seconds < atMost && hosts().equals(before); seconds += 2) {
            SortedMap<String, NodeLoad> nodes = new TreeMap<>();
            draft.map()
                    .nodes()
                    .forEach(node -> nodes.put(
                            node.id(),
                            new NodeLoad(
                                    0,
                                    2,
                                    0.2,
                                    1,
                                    mostKeyBytes.getOrDefault(node.id(), LARGE),
                                    disks.getOrDefault(node.id(), DiskWatch.State.WELL),
                                    new TreeMap<>(),
                                    new TreeMap<>(),
                                    new TreeMap<>())));
            for (Part part : Part.allOf(draft.map())) {
                List<String> replicas = part.placement().replicas();
                Weight weight = part.kind() == Part.Kind.PARTITION ? weights.apply(part) : Weight.NONE;
                replicas.forEach(node ->
                        nodes.get(node).replicas().put(part.name(), new NodeLoad.Replica(weight, true, replicas)));
            }
            nowMs += 2_000;
            steward.plan(
                    draft, new Loads(nodes, Map.of(), Set.of()), new Shortfall(List.of(), List.of(), List.of()), nowMs);
        }
        return seconds;
    }

    private List<List<String>> hosts() {
        return Part.allOf(draft.map()).stream()
                .filter(part -> part.kind() == Part.Kind.PARTITION)
                .map(part -> part.placement().hosts().stream().sorted().toList())
                .toList();
    }
}
