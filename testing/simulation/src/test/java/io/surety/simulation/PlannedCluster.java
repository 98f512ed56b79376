package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.NodeAddress;
import io.surety.control.catalog.CatalogEdits;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.NodeEdits;
import io.surety.control.catalog.Part;
import io.surety.control.planning.Loads;
import io.surety.control.planning.Shortfall;
import io.surety.control.planning.Steward;
import io.surety.dataflow.load.NodeLoad;
import io.surety.dataflow.load.Weight;
import io.surety.mesh.Identity;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The controller's planning alone, on made-up surveys 2 s apart. A partition's history takes a fixed time to copy, from the last
 * replica that is there, and a node shares its time among the copies that it sends.
 */
final class PlannedCluster {
    private static final double COPY_SECONDS = 6;
    private static final Weight HOUR = new Weight(800_000, 3_600);

    final Draft draft;
    final Set<String> lost = new TreeSet<>();

    /** How many copies each node has sent, and taken. */
    final Map<String, Integer> sent = new TreeMap<>();

    final Map<String, Integer> taken = new TreeMap<>();
    double busy = 0.2;

    private final Steward steward = new Steward();
    private final List<String> zones;
    private final Map<String, Double> copied = new HashMap<>();
    private int nodesMade;
    private long nowMs;

    /** Nodes take the zones in turn. It runs until the control group has its size. */
    PlannedCluster(int nodes, String... zones) {
        this.zones = zones.length == 0 ? List.of("") : List.of(zones);
        draft = new Draft(
                ControlState.founding(Identity.founding(
                        1, true, Stream.generate(this::newNode).limit(nodes).toList())),
                1_800_000_000_000L);
        settle();
    }

    PlannedCluster apply(String streamField) {
        CatalogEdits.apply(draft, LiveCluster.manifest(streamField, "strict priority: 0"));
        return this;
    }

    void add(int nodes) {
        Stream.generate(this::newNode).limit(nodes).forEach(node -> NodeEdits.admit(draft, node));
    }

    /** Surveys until nothing has changed or moved for long, and returns after how many seconds that began. */
    int settle() {
        int seconds = 0;
        for (int quiet = 0; quiet < (draft.map().streams().isEmpty() ? 2 : 40); ) {
            List<Set<String>> before = hosts();
            survey();
            boolean changed = !hosts().equals(before) || Part.anyMoving(draft.map());
            seconds += changed ? 2 * (quiet + 1) : 0;
            quiet = changed ? 0 : quiet + 1;
            assertThat(seconds)
                    .as("seconds until it settles, after %s", draft.map().decisions())
                    .isLessThan(3_600);
        }
        return seconds;
    }

    List<String> control() {
        return draft.map().control().replicas();
    }

    /** Of each partition and range. */
    List<List<String>> replicas() {
        return Part.allOf(draft.map()).stream()
                .filter(part -> part.kind() != Part.Kind.CONTROL)
                .map(part -> part.placement().replicas())
                .toList();
    }

    IntSummaryStatistics peers() {
        Map<String, Set<String>> sharing = new HashMap<>();
        replicas()
                .forEach(nodes -> nodes.forEach(node ->
                        sharing.computeIfAbsent(node, _ -> new HashSet<>()).addAll(nodes)));
        return sharing.values().stream().mapToInt(nodes -> nodes.size() - 1).summaryStatistics();
    }

    IntSummaryStatistics partitionsHeld() {
        List<String> held = draft.map().streams().getFirst().partitions().stream()
                .flatMap(partition -> partition.placement().replicas().stream())
                .toList();
        return draft.map().nodes().stream()
                .filter(node -> !lost.contains(node.id()))
                .mapToInt(node -> Collections.frequency(held, node.id()))
                .summaryStatistics();
    }

    String zoneOf(String node) {
        return draft.map().node(node).orElseThrow().zone();
    }

    private NodeAddress newNode() {
        int number = nodesMade++;
        return new NodeAddress("n" + number, "host" + number + ":7402", "", "", zones.get(number % zones.size()));
    }

    private List<Set<String>> hosts() {
        return Part.allOf(draft.map()).stream()
                .map(part -> Set.copyOf(part.placement().hosts()))
                .toList();
    }

    void survey() {
        List<Part> parts = Part.allOf(draft.map());
        copy(parts);
        SortedMap<String, NodeLoad> nodes = new TreeMap<>();
        draft.map()
                .nodes()
                .forEach(node -> nodes.put(
                        node.id(), new NodeLoad(0, 2, 0.2, new TreeMap<>(), new TreeMap<>(), new TreeMap<>())));
        nodes.keySet().removeAll(lost);
        for (Part part : parts) {
            Weight weight = part.kind() == Part.Kind.PARTITION ? HOUR : Weight.NONE;
            for (String node : part.placement().hosts()) {
                boolean ready = !part.placement().learners().contains(node)
                        || copied.getOrDefault(part.name(), COPY_SECONDS) >= COPY_SECONDS;
                if (nodes.containsKey(node)) {
                    nodes.get(node)
                            .replicas()
                            .put(
                                    part.name(),
                                    new NodeLoad.Replica(
                                            weight, ready, part.placement().replicas()));
                }
            }
        }
        Map<String, Double> busyByNode = new HashMap<>();
        nodes.forEach((node, load) -> busyByNode.put(node, busy));
        nowMs += 2_000;
        draft.setUnreachable(List.copyOf(lost));
        steward.plan(draft, new Loads(nodes, busyByNode, lost), new Shortfall(List.of(), List.of(), List.of()), nowMs);
    }

    private void copy(List<Part> parts) {
        Map<String, List<Part>> bySource = parts.stream()
                .filter(part -> part.kind() == Part.Kind.PARTITION
                        && !part.placement().learners().isEmpty())
                .collect(Collectors.groupingBy(part -> part.placement().replicas().reversed().stream()
                        .filter(node -> !lost.contains(node))
                        .findFirst()
                        .orElseThrow()));
        copied.keySet()
                .retainAll(bySource.values().stream()
                        .flatMap(List::stream)
                        .map(Part::name)
                        .toList());
        bySource.forEach((source, copies) -> copies.forEach(part -> {
            if (!copied.containsKey(part.name())) {
                sent.merge(source, 1, Integer::sum);
                taken.merge(part.placement().learners().getFirst(), 1, Integer::sum);
            }
            copied.merge(part.name(), 2.0 / copies.size(), Double::sum);
        }));
    }
}
