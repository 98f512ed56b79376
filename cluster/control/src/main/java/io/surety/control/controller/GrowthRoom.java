package io.surety.control.controller;

import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.Part;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.load.DiskWatch;
import io.surety.dataflow.load.NodeLoad;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Refuses to raise the redundancy unless each node has room for its share of the new copies. One that did not answer is taken to. */
final class GrowthRoom {
    private GrowthRoom() {}

    /** The missing copies of each thing are shared by the nodes that have none. */
    private static final class Shares {
        private final ClusterMap map;
        private final Map<String, Double> spared = new HashMap<>();
        private double each;

        Shares(ClusterMap map) {
            this.map = map;
        }

        void add(List<String> holders, int wantedCopies, long bytes) {
            int takers = map.nodes().size() - map.draining().size() - holders.size();
            double share = (double) bytes * Math.max(0, wantedCopies - holders.size()) / Math.max(1, takers);
            each += share;
            holders.forEach(node -> spared.merge(node, share, Double::sum));
        }

        void require(String node, long roomBytes, String what) {
            long bytes = Math.round(each - spared.getOrDefault(node, 0.0));
            if (bytes > Math.max(0, roomBytes) && !map.draining().contains(node)) {
                throw new SuretyException(
                        ErrorCode.CONFLICT,
                        "the new copies would take " + Math.ceilDiv(bytes, 1 << 20) + " MiB of " + what + " on " + node
                                + ", which can spare " + (Math.max(0, roomBytes) >> 20)
                                + " MiB; make room, or add nodes first");
            }
        }
    }

    static void require(ClusterMap map, Survey survey) {
        Map<String, NodeLoad> loads = survey.loadsSince(0);
        int voters = map.redundancy().voters();
        Shares disk = new Shares(map);
        map.feeds().stream()
                .filter(feed -> feed.kind() != FeedId.Kind.COUNTS)
                .forEach(feed -> disk.add(map.replicasOf(feed), voters, survey.diskBytes(feed)));
        Shares keys = new Shares(map);
        for (Part part : Part.allOf(map)) {
            long bytes = part.placement().replicas().stream()
                    .flatMap(node -> Stream.ofNullable(loads.get(node)))
                    .flatMap(load -> Stream.ofNullable(load.replicas().get(part.name())))
                    .mapToLong(replica -> replica.weight().keyBytes())
                    .reduce(0, Math::max);
            keys.add(part.placement().replicas(), voters, bytes);
        }
        loads.forEach((node, load) -> {
            long keyBytes = load.replicas().values().stream()
                    .mapToLong(replica -> replica.weight().keyBytes())
                    .sum();
            disk.require(node, survey.freeBytes(node) - DiskWatch.RECOVERED_BYTES, "disk");
            keys.require(node, load.mostKeyBytes() - keyBytes, "heap for keys");
        });
    }
}
