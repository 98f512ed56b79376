package io.surety.cluster.combine;

import io.surety.cluster.services.NodeServices;
import io.surety.cluster.services.PartitionCalls;
import io.surety.cluster.tree.Branch;
import io.surety.cluster.tree.CombiningTree;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.PartitionEntry;
import io.surety.dataflow.feed.FeedId;
import io.surety.operators.counts.ValueRange;
import io.surety.protocol.HashRange;
import java.util.ArrayList;
import java.util.List;

/** Whose counts are gathered: one measure of some of a stream's keys. A range owner gathers all keys. */
public record CountsScope(long streamId, long countsId, HashRange keys) {
    /** Empty if this map has no partitions that hold exactly these keys then. */
    List<PartitionEntry> ownersOf(ClusterMap map, long slide) {
        return map.stream(streamId)
                .map(stream -> CombiningTree.ownersOf(stream, keys, slide))
                .orElse(List.of());
    }

    /** The feed whose replicas answer for a branch. */
    FeedId hostOf(Branch branch) {
        return FeedId.blocks(streamId, branch.first());
    }

    /** A branch's combiners, in the order to ask them. Askers share out those that are kept at work. */
    List<String> combinersOf(Branch branch, NodeServices services) {
        List<String> hosts = services.control().replicas(hostOf(branch));
        int atWork = Math.min(CombiningTree.COMBINERS_AT_WORK, hosts.size());
        List<String> order = new ArrayList<>(services.links().rpc().nearestFirst(hosts.subList(0, atWork)));
        order.addAll(hosts.subList(atWork, hosts.size()));
        return order;
    }

    PartitionCalls.CountsRequest request(Branch branch, ValueRange range, long after) {
        return new PartitionCalls.CountsRequest(hostOf(branch), countsId, range, after);
    }
}
