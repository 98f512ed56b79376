package io.surety.control.planning;

import io.surety.api.NodeAddress;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.Part;
import io.surety.control.catalog.Placement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.ToDoubleFunction;

/** One round's placements as they are being changed, with the load that each node will have once all moves are done. */
final class Layout {
    /** A replica is moved to where it needs fewest new peers, among the nodes that it leaves within this share of the mean load. */
    private static final double ROOM = 1.1;

    /** But it does not wait there behind so many others. */
    private static final int LONGEST_QUEUE = 3;

    private final Draft draft;
    private final ClusterMap map;
    private final Loads loads;
    private final ToDoubleFunction<Part> weights;
    private final Map<String, Part> parts = new LinkedHashMap<>();
    private final Map<String, String> domains = new HashMap<>();
    private final Map<String, String> zoneByNode = new HashMap<>();
    private final Map<String, Double> carried = new HashMap<>();
    private final Map<String, Integer> copiesArriving = new HashMap<>();

    /** For each node, how many partitions and ranges it shares with each other. */
    private final Map<String, Map<String, Integer>> shared = new HashMap<>();

    /** The nodes that must send the history of those that are lost or draining, and so have no time to take it in too. */
    private final Set<String> suppliers = new HashSet<>();

    private final double meanLoad;
    private final List<String> draining;
    private final List<String> usable;
    private final Set<String> usableDomains = new HashSet<>();
    private final Set<String> reserved = new HashSet<>();
    private final Map<String, Integer> waiting = new HashMap<>();
    private final boolean lightened;

    Layout(Draft draft, Loads loads, ToDoubleFunction<Part> weights) {
        this.map = draft.map();
        this.draft = draft;
        this.loads = loads;
        this.weights = weights;
        this.lightened = !map.overload().lightened().isEmpty();
        this.draining = map.draining();
        this.usable = map.nodes().stream()
                .map(NodeAddress::id)
                .filter(node -> loads.answered(node) && !draining.contains(node) && !map.keptForControl(node))
                .toList();
        map.nodes().forEach(node -> domains.put(node.id(), node.failureDomain()));
        map.nodes().forEach(node -> zoneByNode.put(node.id(), node.zone()));
        usable.forEach(node -> usableDomains.add(domains.get(node)));
        for (Part part : Part.allOf(map)) {
            parts.put(part.name(), part);
            List<String> replicas = part.placement().replicas();
            if (part.kind() == Part.Kind.PARTITION
                    && replicas.stream().anyMatch(node -> loads.absent().contains(node) || draining.contains(node))) {
                suppliers.addAll(replicas);
            }
            count(part, 1);
        }
        meanLoad = carried.values().stream().mapToDouble(Double::doubleValue).sum()
                / usable.stream().mapToInt(loads::cores).sum();
    }

    ClusterMap map() {
        return map;
    }

    Loads loads() {
        return loads;
    }

    List<Part> parts() {
        return List.copyOf(parts.values());
    }

    /** The nodes that may take copies. */
    List<String> usable() {
        return usable;
    }

    boolean removed(String node) {
        return !domains.containsKey(node);
    }

    boolean draining(String node) {
        return draining.contains(node);
    }

    boolean overloaded() {
        return lightened;
    }

    /** Whether an overload has left some task's rows to this replica. */
    boolean computesAlone(Part part, String node) {
        return lightened
                && part.kind() == Part.Kind.PARTITION
                && part.placement().replicas().getFirst().equals(node);
    }

    double weight(Part part) {
        return weights.applyAsDouble(part);
    }

    /** The weight that a node's replicas will have, for each of its cores. */
    double load(String node) {
        return carried.getOrDefault(node, 0.0) / loads.cores(node);
    }

    /** The rate limit: a node fills one new copy at a time. */
    boolean receiving(String node) {
        return copiesArriving.getOrDefault(node, 0) > 0;
    }

    /** Empty for a node that declares none. */
    String zoneOf(String node) {
        return zoneByNode.getOrDefault(node, "");
    }

    /** How many pairs of these nodes are in one zone. */
    int zonePairs(List<String> nodes) {
        return pairs(nodes, (one, other) -> Objects.equals(domains.get(one), domains.get(other)));
    }

    /** How many pairs of these nodes share a partition or a range. */
    int peerPairs(List<String> nodes) {
        return pairs(nodes, (one, other) -> shared.getOrDefault(one, Map.of()).getOrDefault(other, 0) > 0);
    }

    /** A part's replicas with {@code to} in place of {@code from}. */
    static List<String> after(Part part, String from, String to) {
        List<String> nodes = new ArrayList<>(part.placement().replicas());
        nodes.remove(from);
        nodes.add(to);
        return nodes;
    }

    /** Whether some usable node is in a zone that none of these is in. */
    boolean hasZoneBeyond(List<String> nodes) {
        return !nodes.stream().map(domains::get).toList().containsAll(usableDomains);
    }

    /** The best node to take the place of {@code from}: by zone, then by peers, then free to start now, and least loaded. */
    Optional<String> replacementFor(Part part, String from) {
        record Candidate(String node, int zonePairs, int strangeness) {}
        return usable.stream()
                .filter(node -> !part.placement().replicas().contains(node))
                .map(node -> {
                    List<String> replicas = after(part, from, node);
                    boolean roomy = copiesArriving.getOrDefault(node, 0) + waiting.getOrDefault(node, 0) < LONGEST_QUEUE
                            && load(node) + weight(part) / loads.cores(node) <= ROOM * meanLoad;
                    // Control nodes should share nothing else, or the loss of two would stop that.
                    int strangeness = part.name().equals(Part.CONTROL)
                            ? peerPairs(replicas)
                            : !roomy ? 1 : suppliers.contains(node) ? 0 : -peerPairs(replicas);
                    return new Candidate(node, zonePairs(replicas), strangeness);
                })
                .min(Comparator.comparingInt(Candidate::zonePairs)
                        .thenComparingInt(Candidate::strangeness)
                        .thenComparing(candidate -> receiving(candidate.node))
                        .thenComparingDouble(candidate -> load(candidate.node)))
                .map(Candidate::node);
    }

    /** Counts a move that must wait for its turn, so that the rest of this round's are spread over other nodes. */
    void reserve(Part part, String from, String to) {
        count(part, -1);
        count(part.with(part.placement().moveTo(after(part, from, to))), 1);
        reserved.add(part.name());
        waiting.merge(to, 1, Integer::sum);
    }

    /** Whether a part is neither moving nor waiting to. */
    boolean atRest(Part part) {
        return part.placement().move() == null && !reserved.contains(part.name());
    }

    void place(Part part, Placement placement) {
        Part placed = part.with(part.started() ? placement : Placement.on(placement.destination()));
        count(part, -1);
        count(placed, 1);
        parts.put(part.name(), placed);
    }

    void place(Part part, Placement placement, String action, String cause) {
        place(part, placement);
        draft.record(action, cause);
    }

    void startMove(Part part, String from, String to, String cause) {
        place(
                part,
                part.placement().startMove(from, to),
                "began to move " + part.title() + " from " + from + " to " + to,
                cause);
    }

    void save() {
        Part.placeAll(
                draft, part -> Objects.requireNonNull(parts.get(part.name())).placement());
    }

    private static int pairs(List<String> nodes, BiPredicate<String, String> test) {
        int pairs = 0;
        for (int one = 0; one < nodes.size(); one++) {
            for (int other = 0; other < one; other++) {
                pairs += test.test(nodes.get(one), nodes.get(other)) ? 1 : 0;
            }
        }
        return pairs;
    }

    private void count(Part part, int sign) {
        List<String> nodes = part.placement().destination();
        for (String node : nodes) {
            carried.merge(node, sign * weight(part), Double::sum);
            if (part.kind() != Part.Kind.CONTROL) {
                Map<String, Integer> peers = shared.computeIfAbsent(node, _ -> new HashMap<>());
                nodes.forEach(peer -> peers.merge(peer, sign, Integer::sum));
            }
        }
        Placement.Move move = part.placement().move();
        if (move != null && !move.retiring()) {
            copiesArriving.merge(move.to(), sign, Integer::sum);
        }
    }
}
