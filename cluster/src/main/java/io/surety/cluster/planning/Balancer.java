package io.surety.cluster.planning;

import io.surety.cluster.catalog.Part;
import io.surety.cluster.catalog.Placement;
import io.surety.cluster.load.NodeLoad;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Evens out the nodes' load by moving replicas, and then leaders. A part weighs the same wherever it is, and a change
 * must leave its two nodes clearly closer than they were, so under steady load the changes come to an end.
 */
final class Balancer {
    /** What a part weighs even when idle, in cores, so that an idle cluster balances by count. */
    private static final double LEAST_CORES = 0.002;

    private static final double SMOOTHING = 0.2;
    /** Two nodes must differ by this share of the mean load, and by this many times what would move. */
    private static final double GAP_OF_MEAN = 0.25;

    private static final double GAP_IN_PARTS = 1.5;
    private static final int SURVEYS_BEFORE_BALANCING = 4;
    private static final int LEADER_CHANGES_PER_SURVEY = 2;
    /** Where nothing fits the lightest nodes of a zone, trying every part on all the rest would hold up results. */
    private static final int MISSES_PER_ZONE = 8;

    /** Each move opens links and copies history, so a large cluster does not make all that it could at once. */
    private static final int MAX_MOVING = 48;

    private static final long NO_RETURN_MS = 600_000;
    private static final long LEADER_REST_MS = 60_000;

    private final Map<String, Double> coresByPart = new HashMap<>();
    private final Map<String, Long> barredUntilMs = new HashMap<>();
    private int surveys;

    /** Takes in a survey. A replica that is still loading says nothing of the steady cost. */
    void observe(List<Part> parts, Loads loads, long nowMs) {
        surveys = Math.min(SURVEYS_BEFORE_BALANCING, surveys + 1);
        barredUntilMs.values().removeIf(untilMs -> untilMs <= nowMs);
        coresByPart.keySet().retainAll(parts.stream().map(Part::name).collect(Collectors.toSet()));
        for (Part part : parts) {
            part.placement().replicas().stream()
                    .flatMap(node -> Stream.ofNullable(loads.replica(part, node)))
                    .filter(NodeLoad.Replica::ready)
                    .mapToDouble(NodeLoad.Replica::cores)
                    .average()
                    .ifPresent(cores ->
                            coresByPart.merge(part.name(), cores, (old, _) -> old + SMOOTHING * (cores - old)));
        }
    }

    double weight(Part part) {
        return part.kind() == Part.Kind.CONTROL ? 0 : LEAST_CORES + coresByPart.getOrDefault(part.name(), 0.0);
    }

    void balance(Layout layout, long nowMs) {
        // An overload can unseat each controller before its weights have settled.
        if (surveys < SURVEYS_BEFORE_BALANCING && !layout.overloaded()) {
            return;
        }
        List<Part> movable = new ArrayList<>(layout.parts().stream()
                .filter(part ->
                        part.kind() != Part.Kind.CONTROL && part.placement().move() == null)
                .filter(part -> !part.started()
                        || layout.loads().ready(part, part.placement().replicas()))
                .sorted(Comparator.comparingDouble(this::weight).reversed())
                .toList());
        double leastGap = GAP_OF_MEAN
                * layout.usable().stream().mapToDouble(layout::load).average().orElse(0);
        long mayStart = MAX_MOVING
                - layout.parts().stream()
                        .filter(part -> part.placement().move() != null)
                        .count();
        int atRest = movable.size();
        Map<String, Integer> missesByZone = new HashMap<>();
        for (String to : layout.usable().stream()
                .sorted(Comparator.comparingDouble(layout::load))
                .toList()) {
            if (atRest - movable.size() < mayStart
                    && !layout.receiving(to)
                    && layout.loads().busy(to) < Loads.SHORT
                    && missesByZone.getOrDefault(layout.zoneOf(to), 0) < MISSES_PER_ZONE) {
                int before = movable.size();
                fill(layout, movable, to, leastGap, nowMs);
                missesByZone.merge(layout.zoneOf(to), movable.size() < before ? 0 : 1, Integer::sum);
            }
        }
        if (layout.parts().stream().allMatch(part -> part.placement().move() == null)) {
            for (int change = 0; change < LEADER_CHANGES_PER_SURVEY; change++) {
                moveLeader(layout, movable, nowMs);
            }
        }
    }

    /**
     * Takes the heaviest part that fits from the most loaded node that has one. Replicas that compute rows for their
     * peers go before all others, since that work goes with them.
     */
    private void fill(Layout layout, List<Part> movable, String to, double leastGap, long nowMs) {
        record Choice(Part part, String from) {}
        movable.stream()
                .filter(part -> !part.placement().replicas().contains(to)
                        && !barredUntilMs.containsKey(part.name() + " on " + to))
                .flatMap(part -> part.placement().replicas().stream()
                        .filter(from -> layout.load(from) - layout.load(to)
                                > Math.max(
                                        leastGap,
                                        GAP_IN_PARTS
                                                * weight(part)
                                                / layout.loads().cores(to)))
                        .filter(from -> layout.zonesAfter(part, from, to)
                                >= layout.zones(part.placement().replicas()))
                        .map(from -> new Choice(part, from)))
                .max(Comparator.comparing((Choice choice) -> layout.computesAlone(choice.part, choice.from))
                        .thenComparingDouble(choice -> layout.load(choice.from)))
                .ifPresent(choice -> {
                    movable.remove(choice.part);
                    barredUntilMs.put(choice.part.name() + " on " + choice.from, nowMs + NO_RETURN_MS);
                    layout.startMove(
                            choice.part,
                            choice.from,
                            to,
                            String.format(
                                    Locale.ROOT,
                                    "replicas use %.1f%% of the CPU on %s and %.1f%% on %s",
                                    100 * layout.load(choice.from),
                                    choice.from,
                                    100 * layout.load(to),
                                    to));
                });
    }

    private void moveLeader(Layout layout, List<Part> movable, long nowMs) {
        record Choice(Part part, String to, double gap) {}
        Set<String> usable = new HashSet<>(layout.usable());
        Map<String, Double> coresLed = new HashMap<>();
        layout.parts().stream()
                .filter(part -> part.kind() == Part.Kind.PARTITION)
                .forEach(part -> coresLed.merge(leaderOf(part), weight(part), Double::sum));
        ToDoubleFunction<String> led =
                node -> coresLed.getOrDefault(node, 0.0) / layout.loads().cores(node);
        double leastGap = GAP_OF_MEAN
                * layout.usable().stream().mapToDouble(led).average().orElse(0);
        movable.stream()
                .filter(part ->
                        part.kind() == Part.Kind.PARTITION && !barredUntilMs.containsKey("leader of " + part.name()))
                .flatMap(part -> part.placement().replicas().stream()
                        .filter(usable::contains)
                        .filter(to -> !layout.computesAlone(part, leaderOf(part))
                                || layout.loads().busy(to) < layout.loads().busy(leaderOf(part)))
                        .map(to -> new Choice(part, to, led.applyAsDouble(leaderOf(part)) - led.applyAsDouble(to))))
                .filter(choice -> choice.gap
                        > Math.max(
                                leastGap,
                                GAP_IN_PARTS
                                        * weight(choice.part)
                                        / layout.loads().cores(choice.to)))
                .max(Comparator.comparingDouble(Choice::gap))
                .ifPresent(choice -> {
                    Placement placement = choice.part.placement();
                    barredUntilMs.put("leader of " + choice.part.name(), nowMs + LEADER_REST_MS);
                    layout.place(
                            choice.part,
                            placement.moveTo(Stream.concat(Stream.of(choice.to), placement.replicas().stream())
                                    .distinct()
                                    .toList()),
                            "made " + choice.to + " the leader of " + choice.part.title(),
                            leaderOf(choice.part) + " led more of the load");
                });
    }

    private static String leaderOf(Part part) {
        return part.placement().replicas().getFirst();
    }
}
