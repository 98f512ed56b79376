package io.surety.control.catalog;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;

/** What a manifest may ask of a cluster. What already runs is never refused, even after the cluster has shrunk. */
final class Capacity {
    private static final int MAX_STREAMS = 64;
    private static final int MAX_TASKS = 256;

    /** A partition that is sent anything costs about 0.015 cores over its replicas, so this many take most of one. */
    private static final int STREAM_PARTITIONS_PER_NODE = 48;

    /** Room for the most streams, each with the fewest that it gets by default. */
    private static final int ALL_PARTITIONS_PER_NODE = 2 * MAX_STREAMS;

    /** With fewer nodes, each has a replica of every partition, as with this many. */
    private static final int REPLICAS = 3;

    private Capacity() {}

    static void require(ClusterMap before, ClusterMap after) {
        if (after.streams().size() > MAX_STREAMS || after.tasks().size() > MAX_TASKS) {
            throw refusal("a cluster holds at most " + MAX_STREAMS + " streams and " + MAX_TASKS + " tasks");
        }
        int nodes = Math.max(REPLICAS, after.nodes().size() - after.draining().size());
        for (StreamEntry stream : after.streams()) {
            int had = before.stream(stream.id()).map(Capacity::partitions).orElse(0);
            requireRoom("stream " + stream.name(), had, partitions(stream), STREAM_PARTITIONS_PER_NODE, nodes);
        }
        requireRoom("all streams", partitions(before), partitions(after), ALL_PARTITIONS_PER_NODE, nodes);
    }

    private static void requireRoom(String what, int had, int wanted, int perNode, int nodes) {
        if (wanted > Math.max(had, perNode * nodes)) {
            throw refusal(what + " would have " + wanted + " partitions, but this cluster has room for "
                    + perNode * nodes + ", since each costs CPU however little it holds: ask for fewer, or add nodes");
        }
    }

    private static int partitions(ClusterMap map) {
        return map.streams().stream().mapToInt(Capacity::partitions).sum();
    }

    private static int partitions(StreamEntry stream) {
        return Math.max(
                stream.definition().partitions(), stream.currentPartitions().size());
    }

    private static SuretyException refusal(String reason) {
        return new SuretyException(ErrorCode.INVALID_MANIFEST, reason);
    }
}
