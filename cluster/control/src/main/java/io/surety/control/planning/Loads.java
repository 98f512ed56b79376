package io.surety.control.planning;

import io.surety.control.catalog.Part;
import io.surety.dataflow.load.DiskWatch;
import io.surety.dataflow.load.NodeLoad;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One survey's view of the nodes.
 *
 * @param nodes those that answered, and that act on a state no older than the survey before
 * @param busyByNode also has the nodes that were too busy to answer in full
 * @param lowerShares of the same nodes, as in {@link NodeLoad}
 * @param absent those that have been unreachable, or had a disk that hangs, for so long that their copies should be rebuilt
 * @param away the same, for so long that others should compute in their place
 */
public record Loads(
        SortedMap<String, NodeLoad> nodes,
        Map<String, Double> busyByNode,
        Map<String, Map<Long, Double>> lowerShares,
        Set<String> absent,
        Set<String> away) {
    /** A node that is busier than this is short of CPU. */
    static final double SHORT = 0.8;

    /** A machine with less to spare would restore a copy at a crawl. */
    private static final double LEAST_IDLE = 0.3;

    public Loads(SortedMap<String, NodeLoad> nodes, Map<String, Double> busyByNode, Set<String> absent) {
        this(nodes, busyByNode, Map.of(), absent, absent);
    }

    /** Whether every one of these nodes has a full, current copy of the part, and has loaded its operators. */
    boolean ready(Part part, List<String> hosts) {
        return readyAmong(part, hosts) == hosts.size();
    }

    /** How many of them have. */
    int readyAmong(Part part, List<String> hosts) {
        return (int) current(part, hosts)
                .filter(replica -> replica.operators() != NodeLoad.Operators.WARMING)
                .count();
    }

    /** Their full, current copies, which vote even while they are warming. */
    Stream<NodeLoad.Replica> current(Part part, List<String> hosts) {
        return hosts.stream()
                .flatMap(node -> Stream.ofNullable(replica(part, node)))
                .filter(NodeLoad.Replica::ready);
    }

    /** Whether the part's replicas all agree that they alone vote. */
    boolean settled(Part part) {
        List<String> replicas = part.placement().replicas();
        return part.kind() == Part.Kind.RANGE
                || replicas.stream()
                        .map(node -> replica(part, node))
                        .allMatch(replica -> replica != null
                                && replica.voters().size() == replicas.size()
                                && replica.voters().containsAll(replicas));
    }

    /** Whether the copy that is filling has been given its vote. */
    boolean hasVotedIn(Part part) {
        return part.placement().filling().stream().anyMatch(node -> {
            NodeLoad.Replica replica = replica(part, node);
            return replica != null && replica.voters().contains(node);
        });
    }

    /** Whether so many of the part's replicas answer, and none counts on a node's vote. */
    boolean doesWithout(Part part, String node, int fewest) {
        List<NodeLoad.Replica> answering = part.placement().replicas().stream()
                .flatMap(host -> Stream.ofNullable(replica(part, host)))
                .toList();
        return answering.size() >= fewest
                && answering.stream().noneMatch(replica -> replica.voters().contains(node));
    }

    NodeLoad.@Nullable Replica replica(Part part, String node) {
        NodeLoad load = nodes.get(node);
        return load == null ? null : load.replicas().get(part.name());
    }

    /** Whether a replica has operators that are stopped for want of heap. */
    boolean shortOfHeap(Part part, String node) {
        NodeLoad.Replica replica = replica(part, node);
        return replica != null && replica.operators() == NodeLoad.Operators.SHORT_OF_HEAP;
    }

    boolean answered(String node) {
        return nodes.containsKey(node);
    }

    /** 0 for a node that said nothing. */
    double busy(String node) {
        return busyByNode.getOrDefault(node, 0.0);
    }

    /** How many of a node's workers a task's keyed operators occupy. */
    double taskCores(String node, long taskId) {
        NodeLoad load = nodes.get(node);
        return load == null ? 0 : load.taskCores().getOrDefault(taskId, 0.0);
    }

    /** The part of {@link #busy} that a task need not wait for. */
    double busyBelow(String node, long taskId) {
        return busy(node) * lowerShares.getOrDefault(node, Map.of()).getOrDefault(taskId, 0.0);
    }

    double sum(ToDoubleFunction<String> ofNode) {
        return nodes.keySet().stream().mapToDouble(ofNode).sum();
    }

    boolean machineIsFull(String node) {
        NodeLoad load = nodes.get(node);
        return load != null && load.machineIdle() < LEAST_IDLE;
    }

    boolean diskIsLow(String node) {
        NodeLoad load = nodes.get(node);
        return load != null && load.disk() == DiskWatch.State.LOW;
    }

    long mostKeyBytes(String node) {
        NodeLoad load = nodes.get(node);
        return load == null ? Long.MAX_VALUE : load.mostKeyBytes();
    }

    int cores(String node) {
        NodeLoad load = nodes.get(node);
        return load == null ? 1 : load.cores();
    }
}
