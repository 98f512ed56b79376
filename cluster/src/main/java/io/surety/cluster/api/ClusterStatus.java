package io.surety.cluster.api;

import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One node's view of the cluster.
 *
 * @param serving whether this node has caught up, so that another may be restarted
 * @param reasons why not
 */
public record ClusterStatus(
        NodeAddress node,
        boolean serving,
        List<String> reasons,
        @Nullable String cluster,
        boolean singleMachine,
        @Nullable String controller,
        List<NodeStatus> nodes,
        List<StreamStatus> streams,
        List<TaskStatus> tasks,
        List<String> missingReplicas,
        List<Decision> decisions) {

    /** A node, whose state is up, unreachable, draining, drained or removed. */
    public record NodeStatus(String id, String url, String state) {}

    /** A stream's placement. The clock is in epoch seconds, and null until a manual one starts. */
    public record StreamStatus(
            String name,
            String clock,
            @Nullable BigDecimal now,
            List<PartitionStatus> partitions,
            List<RangeStatus> valueRanges) {}

    /** Where a partition lives. */
    public record PartitionStatus(
            int partition, List<String> replicas, @Nullable String leader) {}

    /** Who owns the counts of a measure's unscaled values from low to high. */
    public record RangeStatus(long measure, long low, long high, List<String> replicas) {}

    /** A task, whose state is running, warming_up, waiting or delayed. Lag counts closed seconds with no result yet. */
    public record TaskStatus(
            String name,
            String state,
            @Nullable Long first,
            @Nullable Long newest,
            long lagSeconds,
            @Nullable String waitingFor) {}

    /** Something that the controller did, at a time in epoch milliseconds, and why. */
    public record Decision(long atMs, String action, String cause) {}
}
