package io.surety.control.view;

import io.surety.api.ClusterStatus;
import io.surety.api.NodeAddress;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.Enrolment;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * A map, for a node that has an earlier one.
 *
 * @param rest the map without its long lists
 * @param partitions by stream id
 */
record MapPatch(
        ClusterMap rest,
        ListPatch<NodeAddress> nodes,
        ListPatch<Enrolment> enrolments,
        SortedMap<Long, ListPatch<PartitionEntry>> partitions,
        ListPatch<TaskEntry> tasks,
        ListPatch<ClusterStatus.Decision> decisions) {
    static MapPatch between(ClusterMap before, ClusterMap after) {
        SortedMap<Long, ListPatch<PartitionEntry>> partitions = new TreeMap<>();
        for (StreamEntry stream : after.streams()) {
            partitions.put(stream.id(), ListPatch.between(partitionsOf(before, stream.id()), stream.partitions()));
        }
        return new MapPatch(
                with(after, List.of(), List.of(), _ -> List.of(), List.of(), List.of()),
                ListPatch.between(before.nodes(), after.nodes()),
                ListPatch.between(before.enrolments(), after.enrolments()),
                partitions,
                ListPatch.between(before.tasks(), after.tasks()),
                ListPatch.between(before.decisions(), after.decisions()));
    }

    ClusterMap applyTo(ClusterMap before) {
        return with(
                rest,
                nodes.applyTo(before.nodes()),
                enrolments.applyTo(before.enrolments()),
                id -> Objects.requireNonNull(partitions.get(id)).applyTo(partitionsOf(before, id)),
                tasks.applyTo(before.tasks()),
                decisions.applyTo(before.decisions()));
    }

    private static List<PartitionEntry> partitionsOf(ClusterMap map, long streamId) {
        return map.stream(streamId).map(StreamEntry::partitions).orElse(List.of());
    }

    private static ClusterMap with(
            ClusterMap map,
            List<NodeAddress> nodes,
            List<Enrolment> enrolments,
            Function<Long, List<PartitionEntry>> partitionsByStream,
            List<TaskEntry> tasks,
            List<ClusterStatus.Decision> decisions) {
        return new ClusterMap(
                map.version(),
                map.lastId(),
                map.singleMachine(),
                map.redundancy(),
                nodes,
                enrolments,
                map.removed(),
                map.draining(),
                map.overload(),
                map.control(),
                map.kept(),
                map.sessions(),
                map.streams().stream()
                        .map(stream -> stream.withLayout(partitionsByStream.apply(stream.id()), stream.counts()))
                        .toList(),
                tasks,
                map.vertices(),
                map.stopped(),
                map.pushedBack(),
                map.history(),
                map.resumptions(),
                decisions,
                map.backups());
    }
}
