package io.surety.control.planning;

import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.Part;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.TaskEntry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** What one survey says about CPU: where it is short, and whether a task that gave way would fit again. */
final class Headroom {
    private static final double IDLE = 0.5;
    private static final double FITS = 0.7;
    /** What a task is taken to cost at its declared quality, over its cost on its fallback. */
    private static final double FULL_QUALITY_COST = 2;

    private final ClusterMap map;
    private final List<Part> parts;
    private final Loads loads;

    Headroom(ClusterMap map, Loads loads) {
        this.map = map;
        this.parts = Part.allOf(map);
        this.loads = loads;
    }

    List<String> shortNodes() {
        return busyReplicas(loads::busy, Loads.SHORT);
    }

    /** Whether CPU would be short even without the work that goes after a task. */
    boolean isShortFor(TaskEntry task) {
        return !busyReplicas(node -> loads.busy(node) - loads.busyBelow(node, task.id()), Loads.SHORT)
                .isEmpty();
    }

    boolean mayBeShort() {
        return !busyReplicas(this::busyAtWorst, Loads.SHORT).isEmpty();
    }

    boolean hasRoom() {
        return fits(_ -> 0);
    }

    boolean operatorsLoaded() {
        return parts.stream()
                .filter(part -> part.started() && part.kind() == Part.Kind.PARTITION)
                .allMatch(part -> loads.ready(part, part.placement().replicas()));
    }

    boolean movingToIdleNodes() {
        return parts.stream()
                .flatMap(part -> Stream.ofNullable(part.placement().move()))
                .anyMatch(move -> loads.answered(move.to()) && loads.busy(move.to()) < IDLE);
    }

    /** Whether a task would be on time at its declared quality, given that weaker tasks would give way to it. */
    boolean affordsQuality(TaskEntry task, List<TaskEntry> starved) {
        ToDoubleFunction<String> added = node -> (FULL_QUALITY_COST - 1) * loads.taskCores(node, task.id());
        ToDoubleFunction<String> weaker = node -> map.tasks().stream()
                .filter(other -> other.precedence() < task.precedence())
                .mapToDouble(other -> loads.taskCores(node, other.id()))
                .sum();
        // If work that goes after it is on time, then so would it be with that much more.
        boolean weakerShowRoom = starved.isEmpty() && loads.sum(weaker) > Loads.SHORT * loads.sum(added);
        return weakerShowRoom
                || (starved.stream().allMatch(other -> other.precedence() < task.precedence())
                        && fits(node -> added.applyAsDouble(node) - weaker.applyAsDouble(node)));
    }

    /** Whether all the replicas could compute a task again, were it to cost each so many times what it does now. */
    boolean affordsAllReplicas(TaskEntry task, double costFactor) {
        List<PartitionEntry> partitions =
                map.stream(task.streamId()).orElseThrow().currentPartitions();
        double coresEach = costFactor * loads.sum(node -> loads.taskCores(node, task.id())) / partitions.size();
        Map<String, Integer> idle = new HashMap<>();
        partitions.stream()
                .flatMap(partition -> partition.placement().computing().stream().skip(1))
                .forEach(node -> idle.merge(node, 1, Integer::sum));
        // A replica has one worker, and a node is as busy as its busiest.
        return fits(node -> loads.cores(node)
                * (coresEach * Math.ceilDiv(idle.getOrDefault(node, 0), loads.cores(node))
                        - loads.busyBelow(node, task.id())));
    }

    private boolean fits(ToDoubleFunction<String> addedCores) {
        return busyReplicas(node -> busyAtWorst(node) + addedCores.applyAsDouble(node) / loads.cores(node), FITS)
                .isEmpty();
    }

    /** A node can be too busy to answer at all, so silence is never taken for room. */
    private double busyAtWorst(String node) {
        return loads.busyByNode().getOrDefault(node, 1.0);
    }

    /** One busy replica delays nothing, since the others answer. Returns the busy nodes of a part that has two. */
    private List<String> busyReplicas(ToDoubleFunction<String> busy, double limit) {
        return parts.stream()
                .filter(part -> part.started() && part.kind() != Part.Kind.CONTROL)
                .map(part -> part.placement().computing().stream()
                        .filter(node -> busy.applyAsDouble(node) >= limit)
                        .sorted()
                        .toList())
                .filter(nodes -> nodes.size() >= 2)
                .findFirst()
                .orElse(List.of());
    }
}
