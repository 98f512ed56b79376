package io.surety.control.planning;

import io.surety.api.NodeAddress;
import io.surety.api.Redundancy;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.Part;
import io.surety.control.catalog.Placement;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;

/** One round's placements as they are being changed, with the load that each node will have once all moves are done. */
final class Layout {
    /** Parts may be moved to a node up to this share of its room for keys. Past it, the node slows its partitions' growth. */
    private static final double ROOMY = 0.5;

    /** A node whose heap would be at most this many times as full as another's has as much room. */
    private static final double ALIKE = 1.1;

    private final Draft draft;
    private final Loads loads;
    private final ToDoubleFunction<Part> weights;
    private final ToLongFunction<Part> heapBytes;
    private final Map<String, Part> parts = new LinkedHashMap<>();
    private final Map<String, String> domains = new HashMap<>();
    private final Map<String, String> zoneByNode = new HashMap<>();
    private final Map<String, Double> carried = new HashMap<>();
    private final Map<String, Double> computed = new HashMap<>();
    private final Map<String, Long> heapCarried = new HashMap<>();
    private final Map<String, Integer> copiesArriving = new HashMap<>();
    private final List<String> draining;
    private final List<String> usable;
    private final Set<String> usableDomains = new HashSet<>();
    private final Set<String> indispensable = new HashSet<>();
    private final boolean lightened;
    private final Redundancy redundancy;

    Layout(Draft draft, Loads loads, ToDoubleFunction<Part> weights, ToLongFunction<Part> heapBytes) {
        ClusterMap map = draft.map();
        this.draft = draft;
        this.loads = loads;
        this.weights = weights;
        this.heapBytes = heapBytes;
        this.lightened = !map.overload().lightened().isEmpty();
        this.redundancy = map.redundancy();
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
            count(part, 1);
            List<String> left = part.placement().replicas().stream()
                    .filter(node -> !loads.away().contains(node))
                    .toList();
            if (left.size() == part.quorum()) {
                indispensable.addAll(left);
            }
        }
    }

    Loads loads() {
        return loads;
    }

    Redundancy redundancy() {
        return redundancy;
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

    String whyAbsent(String node) {
        return draft.unreachable().contains(node) ? "it is unreachable" : "its disk hangs";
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

    long heapBytes(Part part) {
        return heapBytes.applyAsLong(part);
    }

    /** The weight that a node's replicas will have, for each of its cores. */
    double load(String node) {
        return carried.getOrDefault(node, 0.0) / loads.cores(node);
    }

    /** The same, of the replicas that will compute. */
    double computed(String node) {
        return computed.getOrDefault(node, 0.0) / loads.cores(node);
    }

    /** The share of its room for keys that a node's replicas will take. */
    double fullness(String node) {
        return (double) heapCarried.getOrDefault(node, 0L) / loads.mostKeyBytes(node);
    }

    /** What a part adds to a node's {@link #fullness}. */
    double shareOf(Part part, String node) {
        return (double) heapBytes.applyAsLong(part) / loads.mostKeyBytes(node);
    }

    /** Whether a part leaves a node room on its disk, and either room for keys or no less than the node that it came from. */
    boolean fits(Part part, String from, String to) {
        return !loads.diskIsLow(to)
                && (shareOf(part, to) == 0
                        || fullness(to) + shareOf(part, to) <= Math.max(ROOMY, fullness(from) - shareOf(part, from)));
    }

    /** The rate limit: a node fills one new copy at a time, unless copies are missing. */
    boolean receiving(String node) {
        return arriving(node) > 0;
    }

    int arriving(String node) {
        return copiesArriving.getOrDefault(node, 0);
    }

    /** How much a node should be spared more work: its machine is full, or, worse, a part stops if it falls behind. */
    int strain(String node) {
        return (loads.machineIsFull(node) ? 1 : 0) + (indispensable.contains(node) ? 2 : 0);
    }

    /** Empty for a node that declares none. */
    String zoneOf(String node) {
        return zoneByNode.getOrDefault(node, "");
    }

    /** How many fewer pairs of a part's replicas would share a zone, with {@code to} in place of {@code from}. */
    int spreadGained(Part part, String from, String to) {
        List<String> others = domainsBeside(part, from);
        return Collections.frequency(others, domainOf(from)) - Collections.frequency(others, domainOf(to));
    }

    /** Whether some usable node's zone has two fewer of a part's replicas than another zone has. */
    boolean isBunched(Part part) {
        List<String> taken = domainsBeside(part, Placement.NOWHERE);
        int most = taken.stream()
                .mapToInt(domain -> Collections.frequency(taken, domain))
                .max()
                .orElse(0);
        return most > 1 && usableDomains.stream().anyMatch(domain -> Collections.frequency(taken, domain) < most - 1);
    }

    private List<String> domainsBeside(Part part, String node) {
        return part.placement().replicas().stream()
                .filter(other -> !other.equals(node))
                .map(this::domainOf)
                .toList();
    }

    private String domainOf(String node) {
        return domains.getOrDefault(node, node);
    }

    /** The best node to take the place of {@code from}: in the emptiest zone, with room, free to start now, unstrained, and least loaded. */
    Optional<String> replacementFor(Part part, String from) {
        List<String> taken = domainsBeside(part, from);
        List<String> others = usable.stream()
                .filter(node -> !part.placement().replicas().contains(node))
                .toList();
        ToDoubleFunction<String> filled = node -> shareOf(part, node) == 0 ? 0 : fullness(node) + shareOf(part, node);
        double roomy = Math.max(
                ROOMY, ALIKE * others.stream().mapToDouble(filled).min().orElse(0));
        return others.stream()
                .min(Comparator.<String>comparingInt(node -> Collections.frequency(taken, domainOf(node)))
                        .thenComparing(loads::diskIsLow)
                        .thenComparingDouble(node -> Math.max(roomy, filled.applyAsDouble(node)))
                        .thenComparingInt(this::arriving)
                        .thenComparingInt(this::strain)
                        .thenComparingDouble(this::load));
    }

    void place(Part part, Placement placement) {
        Part placed = part.with(part.started() ? placement : placement.refounded());
        count(part, -1);
        count(placed, 1);
        parts.put(part.name(), placed);
    }

    void place(Part part, Placement placement, String action, String cause) {
        place(part, placement);
        draft.record(action, cause);
    }

    /** Also knows of the moves that this round has started. */
    boolean isMoving(Part part) {
        return Objects.requireNonNull(parts.get(part.name())).placement().move() != null;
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

    private void count(Part part, int sign) {
        for (String node : part.placement().destination()) {
            carried.merge(node, sign * weight(part), Double::sum);
            heapCarried.merge(node, sign * heapBytes.applyAsLong(part), Long::sum);
        }
        part.placement().destination().stream()
                .filter(node -> part.hasRoles() && part.placement().computes(node))
                .limit(redundancy.computing())
                .forEach(node -> computed.merge(node, sign * weight(part), Double::sum));
        Placement.Move move = part.placement().move();
        if (move != null && !move.retiring()) {
            copiesArriving.merge(move.to(), sign, Integer::sum);
        }
    }
}
