package io.surety.control.catalog.placement;

import io.surety.api.NodeAddress;
import io.surety.api.Redundancy;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.CountsEntry;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.Part;
import io.surety.control.catalog.Placement;
import io.surety.operators.counts.ValueRange;
import io.surety.query.manifest.StreamDefinition;
import io.surety.query.plan.Measure;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/** Chooses the nodes that new parts begin on. */
public final class Placer {
    private static final int PARTITIONS_PER_NODE = 2;

    private static final int MAX_RANGES = 16;

    private Placer() {}

    public static List<Placement> placePartitions(Draft draft) {
        return spread(draft, Part.Kind.PARTITION, partitionCount(nodesFor(draft).size()));
    }

    /** For a new stream that asks for no number. */
    static int partitionCount(int nodes) {
        return Math.min(
                StreamDefinition.MAX_PARTITIONS, PARTITIONS_PER_NODE * Math.max(Redundancy.ONE.voters(), nodes));
    }

    /** How many value ranges a measure may grow to. */
    public static int rangeCount(ClusterMap map) {
        return Math.min(MAX_RANGES, map.nodes().size() - map.draining().size());
    }

    public static List<CountsEntry.Range> placeRanges(Draft draft, Measure measure) {
        List<ValueRange> ranges =
                ValueRange.split(measure, Math.min(MAX_RANGES, nodesFor(draft).size()));
        List<Placement> placements = spread(draft, Part.Kind.RANGE, ranges.size());
        return IntStream.range(0, ranges.size())
                .mapToObj(index -> new CountsEntry.Range(ranges.get(index), placements.get(index), draft.version()))
                .toList();
    }

    /** Takes the nodes in turn, least loaded first, so that each leads and follows as often as any other. */
    public static List<Placement> spread(Draft draft, Part.Kind kind, int parts) {
        Redundancy redundancy = draft.map().redundancy();
        return spreadOver(nodesFor(draft, kind.copies(redundancy)), redundancy, kind, parts);
    }

    /** Partitions that leave out the crowded nodes, unless they would then have fewer replicas or zones. */
    public static List<Placement> spread(Draft draft, int parts, Set<String> crowded) {
        Redundancy redundancy = draft.map().redundancy();
        int copies = redundancy.voters();
        List<NodeAddress> all = nodesFor(draft);
        List<NodeAddress> roomy =
                all.stream().filter(node -> !crowded.contains(node.id())).toList();
        boolean enough = roomy.size() >= copies && Zones.leastShared(roomy, copies) == Zones.leastShared(all, copies);
        return spreadOver(enough ? roomy : all, redundancy, Part.Kind.PARTITION, parts);
    }

    private static List<Placement> spreadOver(
            List<NodeAddress> nodes, Redundancy redundancy, Part.Kind kind, int parts) {
        int copies = kind.copies(redundancy);
        int leastShared = Zones.leastShared(nodes, copies);
        List<List<String>> inOrder = new ArrayList<>();
        for (int part = 0; part < parts; part++) {
            int first = (int) (parts < nodes.size() ? (long) part * nodes.size() / parts : part);
            List<String> replicas = new ArrayList<>(Zones.pick(nodes, first, copies, leastShared));
            // Followers stand for election in their order, so the first two take turns, and share what a lost leader
            // led.
            if (part / nodes.size() % 2 == 1 && replicas.size() > 2) {
                Collections.swap(replicas, 1, 2);
            }
            inOrder.add(List.copyOf(replicas));
        }
        return Scatter.over(nodes, redundancy.voters(), inOrder).stream()
                .map(replicas -> Placement.on(replicas, kind == Part.Kind.PARTITION ? redundancy.computing() : copies))
                .toList();
    }

    /** For a consensus group. */
    static List<NodeAddress> nodesFor(Draft draft) {
        return nodesFor(draft, draft.map().redundancy().voters());
    }

    /** Unreachable nodes are used only where there would otherwise be too few for so many copies. */
    private static List<NodeAddress> nodesFor(Draft draft, int copies) {
        ClusterMap map = draft.map();
        Map<String, Integer> load = new HashMap<>();
        Part.allOf(map).stream()
                .filter(part -> part.kind() != Part.Kind.CONTROL)
                .flatMap(part -> part.placement().destination().stream())
                .forEach(node -> load.merge(node, 1, Integer::sum));
        ToIntFunction<NodeAddress> unfitness = node -> (map.draining().contains(node.id()) ? 2 : 0)
                + (draft.unreachable().contains(node.id()) || map.keptForControl(node.id()) ? 1 : 0);
        long fit = map.nodes().stream()
                .filter(node -> unfitness.applyAsInt(node) == 0)
                .count();
        return Zones.byTurns(map.nodes().stream()
                .sorted(Comparator.comparingInt(unfitness).thenComparing(node -> load.getOrDefault(node.id(), 0)))
                .limit(Math.max(copies, fit))
                .toList());
    }
}
