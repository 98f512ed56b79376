package io.surety.simulation;

import static io.surety.dataflow.load.NodeLoad.Operators.RUNNING;
import static io.surety.dataflow.load.NodeLoad.Operators.SHORT_OF_HEAP;
import static io.surety.dataflow.load.NodeLoad.Operators.WARMING;
import static java.util.function.Predicate.not;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.NodeAddress;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.Part;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.Placement;
import io.surety.control.catalog.edits.CatalogEdits;
import io.surety.control.planning.Loads;
import io.surety.control.planning.Shortfall;
import io.surety.control.planning.Steward;
import io.surety.dataflow.load.DiskWatch;
import io.surety.dataflow.load.NodeLoad;
import io.surety.dataflow.load.Weight;
import io.surety.mesh.Identity;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Where copies go, on made-up surveys. */
class RebuildPlanTest {
    private static final Set<String> LOST = Set.of("n5", "n6");

    private final Set<String> full = new HashSet<>();
    private ToLongFunction<String> mostKeyBytes = _ -> 1L << 40;

    @Test
    void partsThatHaveLostTwoCopiesGoFirstAndAllNodesShareTheWork() {
        Draft draft = draftOf("abcdefghijkl", 120);

        survey(draft, LOST);

        List<Part> moving = Part.allOf(draft.map()).stream()
                .filter(part -> part.placement().move() != null)
                .toList();
        assertThat(Part.allOf(draft.map()))
                .filteredOn(part -> !moving.contains(part))
                .anyMatch(part -> !Collections.disjoint(part.placement().replicas(), LOST));
        assertThat(moving).hasSize(40);
        assertThat(Part.allOf(draft.map()))
                .filteredOn(part -> part.placement().replicas().containsAll(LOST))
                .hasSizeGreaterThan(10)
                .isSubsetOf(moving);
        assertThat(moving.stream().map(part -> part.placement().move().to()).distinct())
                .hasSize(10);
    }

    @ParameterizedTest
    @CsvSource({"12, 24, 5", "30, 60, 2", "60, 120, 2", "30, 480, 13", "1000, 500, 1"})
    void twoNodesShareFewPartitionsAndAllHaveEqualRoles(int nodes, int partitions, long mostShared) {
        List<Placement> placements = placements(draftOf(nodes, partitions));

        assertThat(counts(placements.stream()
                        .map(Placement::replicas)
                        .flatMap(all -> all.stream()
                                .flatMap(one ->
                                        all.stream().filter(not(one::equals)).map(other -> one + other)))))
                .allMatch(shared -> shared <= mostShared);
        assertThat(placements).allMatch(placed -> Set.copyOf(placed.replicas()).size() == 5);
        for (int first : List.of(1, 3, 5)) {
            assertThat(counts(placements.stream()
                            .flatMap(placed -> placed.replicas().stream().limit(first))))
                    .allMatch(held -> held <= Math.ceilDiv(first * partitions, nodes));
        }
    }

    @Test
    void theWorkOfTwoLostNeighboursFallsOnManyNodes() {
        for (int node = 0; node < 29; node++) {
            Draft draft = draftOf(30, 60);
            Set<String> lost = Set.of("n" + node, "n" + (node + 1));

            survey(draft, lost);

            // Each computed six.
            assertThat(counts(placements(draft).stream().flatMap(placed -> placed.computing().stream())))
                    .allMatch(computed -> computed <= 8)
                    .filteredOn(computed -> computed > 6)
                    .hasSizeGreaterThanOrEqualTo(9);
        }
    }

    @Test
    void noCopyGoesToAFullMachineOrToAVoterThatCannotBeSpared() {
        Draft draft = draftOf(40, 80);
        List<String> worstHit = placements(draft).get(10).replicas();
        full.addAll(placements(draft).get(20).replicas());

        // Heaps are over half full, and those of the worst choices a little less so.
        mostKeyBytes = node -> (worstHit.contains(node) ? 15_100L : 15_000L) << 10;

        survey(draft, Set.copyOf(worstHit.subList(0, 2)), _ -> replicaOf(1 << 20));

        assertThat(placements(draft).stream()
                        .flatMap(placed -> Stream.ofNullable(placed.move()))
                        .map(Placement.Move::to))
                .hasSizeGreaterThanOrEqualTo(18)
                .doesNotHaveDuplicates()
                .doesNotContainAnyElementsOf(worstHit)
                .doesNotContainAnyElementsOf(full);
    }

    @Test
    void largePartitionsWaitForThoseWithNoVoterToSpareAndThenBeginInTurn() {
        Draft draft = draftOf(30, 60);
        Set<String> lost = Set.copyOf(placements(draft).get(10).replicas().subList(0, 2));
        NodeLoad.Replica large = replicaOf(100 << 20);

        survey(draft, lost, _ -> large);
        List<String> filling = placements(draft).stream()
                .flatMap(placed -> placed.filling().stream())
                .toList();
        survey(draft, lost, node -> new NodeLoad.Replica(large.weight(), !filling.contains(node), List.of()));
        assertThat(placements(draft))
                .allMatch(placed -> placed.replicas().containsAll(lost) == (placed.move() != null));

        for (int round = 0; round < 40; round++) {
            survey(draft, lost, _ -> large);
            assertThat(placements(draft))
                    .filteredOn(placed -> !placed.filling().isEmpty())
                    .hasSizeLessThan(2);
        }
        assertThat(placements(draft)).allMatch(placed -> Collections.disjoint(placed.replicas(), lost));
    }

    private static NodeLoad.Replica replicaOf(long heapBytes) {
        return new NodeLoad.Replica(new Weight(0, 0, heapBytes, heapBytes), true, List.of());
    }

    @Test
    void aRebuiltCopyVotesWhileAnotherReplicaStillLoads() {
        Draft draft = draftOf(12, 1);
        List<String> replicas = placements(draft).getFirst().replicas();
        Set<String> lost = Set.copyOf(replicas.subList(0, 2));
        survey(draft, lost);
        String fresh =
                Objects.requireNonNull(placements(draft).getFirst().move()).to();

        survey(
                draft,
                lost,
                node -> new NodeLoad.Replica(
                        Weight.NONE, true, node.equals(replicas.getLast()) ? WARMING : RUNNING, List.of()));

        assertThat(placements(draft).getFirst().replicas()).contains(fresh);
    }

    @Test
    void onlyPartsThatMakeUpForALostNodeAreRestoring() {
        Draft draft = draftOf(30, 60);
        assertThat(placements(draft)).noneMatch(placed -> placed.isRestoring(LOST, 3));

        survey(draft, LOST);

        assertThat(placements(draft))
                .allMatch(placed -> placed.isRestoring(LOST, 3) != Collections.disjoint(placed.replicas(), LOST))
                .noneMatch(placed -> placed.isRestoring(Set.of(), 3));
    }

    @Test
    void noZoneOfThreeIsGivenThreeOfFiveReplicas() {
        String zones = "aaaaaaabbbcc";
        Draft draft = draftOf(zones, 24);

        survey(draft, LOST);

        assertThat(Part.allOf(draft.map()))
                .filteredOn(part -> part.kind() == Part.Kind.PARTITION)
                .allSatisfy(part -> {
                    List<Character> taken = part.placement().destination().stream()
                            .map(node -> zones.charAt(Integer.parseInt(node.substring(1))))
                            .toList();
                    assertThat(taken).hasSize(5).allMatch(zone -> Collections.frequency(taken, zone) <= 2);
                });
    }

    @Test
    void aReplicaKeepsItsRoleUntilItsSuccessorIsWarm() {
        Draft draft = draftWithFourComputing();
        List<String> four = computing(draft);

        survey(
                draft,
                Set.of(),
                node -> new NodeLoad.Replica(
                        Weight.NONE, true, node.equals(four.get(2)) ? WARMING : RUNNING, List.of()));
        assertThat(computing(draft)).isEqualTo(four);

        survey(draft, Set.of(), _ -> new NodeLoad.Replica(Weight.NONE, true, List.of()));
        assertThat(computing(draft)).isEqualTo(four.subList(0, 3));
    }

    @Test
    void aSuccessorWithNoHeapForTheOperatorsGoesBackToStoring() {
        Draft draft = draftWithFourComputing();
        String successor = computing(draft).get(2);

        survey(
                draft,
                Set.of(),
                node -> new NodeLoad.Replica(
                        Weight.NONE, true, node.equals(successor) ? SHORT_OF_HEAP : RUNNING, List.of()));

        assertThat(computing(draft)).hasSize(3).doesNotContain(successor);
    }

    private static Draft draftWithFourComputing() {
        Draft draft = draftOf("abcdefghijkl", 1);
        Part.placeAll(
                draft,
                part -> part.kind() == Part.Kind.PARTITION
                        ? part.placement().withRole(part.placement().storing().getFirst(), true)
                        : part.placement());
        return draft;
    }

    private static List<String> computing(Draft draft) {
        return draft.map()
                .streams()
                .getFirst()
                .partitions()
                .getFirst()
                .placement()
                .computing();
    }

    private static List<Placement> placements(Draft draft) {
        return draft.map().streams().getFirst().partitions().stream()
                .map(PartitionEntry::placement)
                .toList();
    }

    private static Collection<Long> counts(Stream<String> names) {
        return names.collect(groupingBy(name -> name, counting())).values();
    }

    static Draft draftOf(int nodes, int partitions) {
        return draftOf(Collections.nCopies(nodes, ""), partitions);
    }

    /** Has a node in each letter's zone. */
    private static Draft draftOf(String zones, int partitions) {
        return draftOf(zones.chars().mapToObj(Character::toString).toList(), partitions);
    }

    private static Draft draftOf(List<String> zones, int partitions) {
        List<NodeAddress> nodes = IntStream.range(0, zones.size())
                .mapToObj(node -> new NodeAddress("n" + node, "", "", "host" + node + ":7402", zones.get(node)))
                .toList();
        Draft draft = new Draft(ControlState.founding(Identity.founding(1, false, nodes)), 1_800_000_000_000L);
        CatalogEdits.apply(draft, LiveCluster.manifest("partitions: " + partitions, "t priority: 0"));
        return draft;
    }

    private void survey(Draft draft, Set<String> lost) {
        survey(draft, lost, _ -> new NodeLoad.Replica(Weight.NONE, true, List.of()));
    }

    private void survey(Draft draft, Set<String> lost, Function<String, NodeLoad.Replica> replicaOn) {
        SortedMap<String, NodeLoad> nodes = new TreeMap<>();
        draft.map()
                .nodes()
                .forEach(node -> nodes.put(
                        node.id(),
                        new NodeLoad(
                                0,
                                2,
                                0,
                                full.contains(node.id()) ? 0.1 : 0.5,
                                mostKeyBytes.applyAsLong(node.id()),
                                DiskWatch.State.WELL,
                                new TreeMap<>(),
                                new TreeMap<>(),
                                new TreeMap<>())));
        Part.allOf(draft.map())
                .forEach(part -> part.placement()
                        .hosts()
                        .forEach(node -> nodes.get(node).replicas().put(part.name(), replicaOn.apply(node))));
        nodes.keySet().removeAll(lost);
        new Steward().plan(draft, new Loads(nodes, Map.of(), lost), new Shortfall(List.of(), List.of(), List.of()), 0);
    }
}
