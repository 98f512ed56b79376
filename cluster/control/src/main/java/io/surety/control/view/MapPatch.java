package io.surety.control.view;

import io.surety.api.ClusterStatus;
import io.surety.api.NodeAddress;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.Enrolment;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.Roster;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * A map, for a node that has an earlier one.
 *
 * @param rest the map without its long lists
 * @param partitions by stream id
 * @param senders likewise
 */
record MapPatch(
        ClusterMap rest,
        ListPatch<NodeAddress> nodes,
        ListPatch<Enrolment> enrolments,
        SortedMap<Long, ListPatch<PartitionEntry>> partitions,
        SortedMap<Long, ListPatch<Roster.Sender>> senders,
        ListPatch<TaskEntry> tasks,
        ListPatch<ClusterStatus.Decision> decisions) {
    static MapPatch between(ClusterMap before, ClusterMap after) {
        SortedMap<Long, ListPatch<PartitionEntry>> partitions = new TreeMap<>();
        SortedMap<Long, ListPatch<Roster.Sender>> senders = new TreeMap<>();
        for (StreamEntry stream : after.streams()) {
            senders.put(
                    stream.id(),
                    ListPatch.between(
                            sendersOf(before, stream.id()), stream.roster().senders()));
            partitions.put(stream.id(), ListPatch.between(partitionsOf(before, stream.id()), stream.partitions()));
        }
        return new MapPatch(
                with(after, List.of(), List.of(), stream -> with(stream, List.of(), List.of()), List.of(), List.of()),
                ListPatch.between(before.nodes(), after.nodes()),
                ListPatch.between(before.enrolments(), after.enrolments()),
                partitions,
                senders,
                ListPatch.between(before.tasks(), after.tasks()),
                ListPatch.between(before.decisions(), after.decisions()));
    }

    ClusterMap applyTo(ClusterMap before) {
        return with(
                rest,
                nodes.applyTo(before.nodes()),
                enrolments.applyTo(before.enrolments()),
                stream -> with(
                        stream,
                        Objects.requireNonNull(partitions.get(stream.id())).applyTo(partitionsOf(before, stream.id())),
                        Objects.requireNonNull(senders.get(stream.id())).applyTo(sendersOf(before, stream.id()))),
                tasks.applyTo(before.tasks()),
                decisions.applyTo(before.decisions()));
    }

    private static List<PartitionEntry> partitionsOf(ClusterMap map, long streamId) {
        return map.stream(streamId).map(StreamEntry::partitions).orElse(List.of());
    }

    private static List<Roster.Sender> sendersOf(ClusterMap map, long streamId) {
        return map.stream(streamId).map(stream -> stream.roster().senders()).orElse(List.of());
    }

    private static StreamEntry with(StreamEntry stream, List<PartitionEntry> partitions, List<Roster.Sender> senders) {
        return stream.withLayout(partitions, stream.counts())
                .withRoster(new Roster(stream.roster().enrolments(), senders));
    }

    private static ClusterMap with(
            ClusterMap map,
            List<NodeAddress> nodes,
            List<Enrolment> enrolments,
            UnaryOperator<StreamEntry> withLists,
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
                map.streams().stream().map(withLists).toList(),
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
