package io.surety.control.planning;

import io.surety.control.catalog.Part;
import io.surety.control.catalog.Placement;
import io.surety.dataflow.load.NodeLoad;
import io.surety.dataflow.load.Weight;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Evens out the nodes' load by moving replicas, then which of them compute, and leaders. A part's {@link Weight} comes from its readings, and a
 * change must leave its two nodes clearly closer than they were, so a steady load causes none, however noisy the machines.
 */
final class Balancer {
    /** What a part weighs even when idle, so that an idle cluster balances by count: about 10,000 readings a second. */
    private static final double UPKEEP = 40_000;

    /** A replica that stays unready for longer is stuck, and not recovering. */
    private static final long LONGEST_RECOVERY_MS = 600_000;

    /** An overload moves only partitions, from loaded nodes to one with under this share of the mean, such as a new one. */
    private static final double UNUSED = 0.75;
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

    private final Map<String, Weight> weights = new HashMap<>();
    private final Map<String, Long> lightSinceMs = new HashMap<>();
    private long wholeAtMs;
    private final Map<String, Long> barredUntilMs = new HashMap<>();
    private int surveys;

    /** Takes in a survey. A replica that is still filling knows only some of its readings. */
    void observe(List<Part> parts, Loads loads, long nowMs) {
        wholeAtMs = surveys == 0 ? nowMs : wholeAtMs;
        surveys = Math.min(SURVEYS_BEFORE_BALANCING, surveys + 1);
        barredUntilMs.values().removeIf(untilMs -> untilMs <= nowMs);
        weights.keySet().retainAll(parts.stream().map(Part::name).collect(Collectors.toSet()));
        for (Part part : parts) {
            part.placement().replicas().stream()
                    .flatMap(node -> Stream.ofNullable(loads.replica(part, node)))
                    .filter(NodeLoad.Replica::ready)
                    .map(NodeLoad.Replica::weight)
                    // One that is stopped for want of heap knows only how far it came.
                    .max(Comparator.comparingLong(Weight::heapBytes))
                    .ifPresent(weight -> weights.put(part.name(), weight));
        }
    }

    double weight(Part part) {
        return part.kind() == Part.Kind.CONTROL
                ? 0
                : UPKEEP
                        + (double)
                                weights.getOrDefault(part.name(), Weight.NONE).work();
    }

    long heapBytes(Part part) {
        return weights.getOrDefault(part.name(), Weight.NONE).heapBytes();
    }

    /** @param nodeAway whether some node is unreachable, but not yet for so long that its copies are rebuilt */
    void balance(Layout layout, boolean nodeAway, long nowMs) {
        // An overload can unseat each controller before it has seen enough, and leaves replicas too busy to answer.
        if (!layout.overloaded() && (isRecovering(layout, nodeAway, nowMs) || surveys < SURVEYS_BEFORE_BALANCING)) {
            lightSinceMs.clear();
            return;
        }
        List<Part> movable = new ArrayList<>(layout.parts().stream()
                .filter(part ->
                        part.kind() != Part.Kind.CONTROL && part.placement().move() == null)
                .filter(part -> part.kind() == Part.Kind.PARTITION || !layout.overloaded())
                .filter(part -> !part.started()
                        || layout.loads().ready(part, part.placement().replicas()))
                .sorted(Comparator.comparingDouble(this::weight).reversed())
                .toList());
        double mean =
                layout.usable().stream().mapToDouble(layout::load).average().orElse(0);
        lightSinceMs.keySet().retainAll(layout.usable());
        long mayStart = MAX_MOVING
                - layout.parts().stream()
                        .filter(part -> part.placement().move() != null)
                        .count();
        int atRest = movable.size();
        HeapRelief.shed(layout, movable, mayStart);
        Map<String, Integer> missesByZone = new HashMap<>();
        for (String to : layout.usable().stream()
                .sorted(Comparator.comparingDouble(layout::load))
                .toList()) {
            if (atRest - movable.size() < mayStart
                    && !layout.receiving(to)
                    && layout.loads().busy(to) < Loads.SHORT
                    && (!layout.overloaded() || layout.load(to) < UNUSED * mean)
                    && missesByZone.getOrDefault(layout.zoneOf(to), 0) < MISSES_PER_ZONE) {
                int before = movable.size();
                fill(layout, movable, to, mean, nowMs);
                missesByZone.merge(layout.zoneOf(to), movable.size() < before ? 0 : 1, Integer::sum);
            }
        }
        if (layout.parts().stream().allMatch(part -> part.placement().move() == null)) {
            for (int change = 0; change < LEADER_CHANGES_PER_SURVEY; change++) {
                moveLeader(layout, movable, nowMs);
            }
            if (!layout.overloaded()) {
                moveComputing(layout, movable, nowMs);
            }
        }
    }

    /** A lost copy is rebuilt before any is moved for balance. */
    private boolean isRecovering(Layout layout, boolean nodeAway, long nowMs) {
        boolean whole = layout.parts().stream()
                .filter(Part::started)
                .allMatch(part -> layout.loads().ready(part, part.placement().replicas()));
        wholeAtMs = whole ? nowMs : wholeAtMs;
        return nodeAway || (!whole && nowMs - wholeAtMs < LONGEST_RECOVERY_MS);
    }

    /**
     * Whether an imbalance has lasted for as long as the move would cost. Nobody knows how long it will go on, so this is
     * the rule of renting until the rent adds up to the price: a passing one moves nothing, and a wide one soon does.
     */
    private boolean repays(Layout layout, Part part, String from, String to, long nowMs) {
        double partsApart =
                (layout.load(from) - layout.load(to)) * layout.loads().cores(to) / weight(part);

        double lastedSeconds = (double) (nowMs - lightSinceMs.computeIfAbsent(to, _ -> nowMs)) / 1000;
        return layout.overloaded()
                || lastedSeconds * (partsApart - 1)
                        >= weights.getOrDefault(part.name(), Weight.NONE).paybackSeconds();
    }

    /**
     * Takes the heaviest part that fits from the most loaded node that has one. Replicas that compute rows for their
     * peers go before all others, since that work goes with them.
     */
    private void fill(Layout layout, List<Part> movable, String to, double mean, long nowMs) {
        record Choice(Part part, String from) {}
        Optional<Choice> best = movable.stream()
                .filter(part -> !part.placement().replicas().contains(to)
                        && !barredUntilMs.containsKey(part.name() + " on " + to))
                .flatMap(part -> part.placement().replicas().stream()
                        .filter(from -> !layout.overloaded() || layout.load(from) > mean)
                        .filter(from -> layout.load(from) - layout.load(to)
                                > Math.max(
                                        GAP_OF_MEAN * mean,
                                        GAP_IN_PARTS
                                                * weight(part)
                                                / layout.loads().cores(to)))
                        .filter(from -> layout.fits(part, from, to))
                        .filter(from -> layout.spreadGained(part, from, to) >= 0)
                        .map(from -> new Choice(part, from)))
                .max(Comparator.comparing((Choice choice) -> layout.computesAlone(choice.part, choice.from))
                        .thenComparingDouble(choice -> layout.load(choice.from)));
        if (best.isEmpty()) {
            lightSinceMs.remove(to);
        }
        best.filter(choice -> repays(layout, choice.part, choice.from, to, nowMs))
                .ifPresent(choice -> {
                    movable.remove(choice.part);
                    barredUntilMs.put(choice.part.name() + " on " + choice.from, nowMs + NO_RETURN_MS);
                    layout.startMove(
                            choice.part,
                            choice.from,
                            to,
                            String.format(
                                    Locale.ROOT,
                                    "%s holds %.0f%% of the load that %s does",
                                    to,
                                    100 * layout.load(to) / layout.load(choice.from),
                                    choice.from));
                });
    }

    /** A node that was down has lost its roles to the others. It takes them back one at a time, as each loads a window. */
    private void moveComputing(Layout layout, List<Part> movable, long nowMs) {
        int wanted = layout.redundancy().computing();
        Set<String> free = new HashSet<>(layout.usable());
        layout.parts().stream()
                .filter(part -> part.hasRoles() && part.placement().computing().size() > wanted)
                .forEach(part -> free.remove(part.placement().computing().get(wanted - 1)));
        double leastGap = GAP_OF_MEAN
                * layout.usable().stream()
                        .mapToDouble(layout::computed)
                        .average()
                        .orElse(0);
        Comparator<String> byLoad = Comparator.comparingDouble(layout::computed);
        for (Part part : movable) {
            List<String> computing = part.placement().computing();
            if (computing.size() != wanted || barredUntilMs.containsKey("leader of " + part.name())) {
                continue;
            }
            String from = Collections.max(computing.reversed(), byLoad);
            part.placement().storing().stream()
                    .filter(to -> free.contains(to) && layout.loads().busy(to) < Loads.SHORT)
                    .filter(to -> !barredUntilMs.containsKey(part.name() + " computed on " + to))
                    .min(byLoad)
                    .filter(to -> layout.computed(from) - layout.computed(to)
                            > Math.max(
                                    leastGap,
                                    GAP_IN_PARTS * weight(part) / layout.loads().cores(to)))
                    .ifPresent(to -> {
                        free.remove(to);
                        barredUntilMs.put(part.name() + " computed on " + from, nowMs + NO_RETURN_MS);
                        barredUntilMs.put(part.name() + " computed on " + to, nowMs + NO_RETURN_MS);
                        Roles.handOver(layout, part, from, to, from + " computed more of the load");
                    });
        }
    }

    private void moveLeader(Layout layout, List<Part> movable, long nowMs) {
        record Choice(Part part, String to, double gap) {}
        Set<String> usable = new HashSet<>(layout.usable());
        Map<String, Double> weightLed = new HashMap<>();
        layout.parts().stream()
                .filter(part -> part.kind() == Part.Kind.PARTITION)
                .forEach(part -> weightLed.merge(leaderOf(part), weight(part), Double::sum));
        ToDoubleFunction<String> led =
                node -> weightLed.getOrDefault(node, 0.0) / layout.loads().cores(node);
        double leastGap = GAP_OF_MEAN
                * layout.usable().stream().mapToDouble(led).average().orElse(0);
        movable.stream()
                .filter(part ->
                        part.kind() == Part.Kind.PARTITION && !barredUntilMs.containsKey("leader of " + part.name()))
                .flatMap(part -> part.placement().computing().stream()
                        .limit(layout.redundancy().computing())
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
