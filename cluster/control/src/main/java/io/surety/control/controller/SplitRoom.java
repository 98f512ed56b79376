package io.surety.control.controller;

import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.edits.SplitPlan;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.load.NodeLoad;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A child can refuse none of its parent's keys, and the parent keeps them too. So a split begins only if both fit. */
final class SplitRoom {
    private SplitRoom() {}

    /** Why a plan must wait, or null. Children are taken to spread evenly, and a node that did not answer to have room. */
    static @Nullable String lackFor(ClusterMap map, Map<String, NodeLoad> loads, StreamEntry stream, SplitPlan plan) {
        Stream<FeedId> underWay = map.startedStreams().stream()
                .flatMap(other -> other.currentPartitions().stream()
                        .filter(parent -> !other.childrenOf(parent.number()).isEmpty())
                        .map(parent -> FeedId.blocks(other.id(), parent.number())));
        long parentsBytes = Stream.concat(
                        underWay, plan.pieces().keySet().stream().map(number -> FeedId.blocks(stream.id(), number)))
                .mapToLong(parent -> bytesOf(parent, loads))
                .sum();
        long eachBytes = parentsBytes
                * map.redundancy().voters()
                / Math.max(
                        map.redundancy().voters(),
                        map.nodes().size() - map.draining().size());
        for (Map.Entry<String, NodeLoad> node : loads.entrySet()) {
            long heldBytes = node.getValue().replicas().values().stream()
                    .mapToLong(replica -> replica.weight().splitBytes())
                    .sum();
            if (heldBytes + eachBytes > node.getValue().mostKeyBytes()
                    && !map.draining().contains(node.getKey())) {
                return "the children's keys need " + Math.ceilDiv(eachBytes, 1 << 20) + " MiB of heap on "
                        + node.getKey()
                        + ", which has too little left; give the nodes more memory, add nodes, or let the partitions of earlier splits expire";
            }
        }
        return null;
    }

    private static long bytesOf(FeedId partition, Map<String, NodeLoad> loads) {
        return loads.values().stream()
                .flatMap(load -> Stream.ofNullable(load.replicas().get(partition.toString())))
                .mapToLong(replica -> replica.weight().splitBytes())
                .max()
                .orElse(0);
    }
}
