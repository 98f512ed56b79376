package io.surety.control.patch;

import io.surety.api.ClusterStatus;
import io.surety.api.IssuedToken;
import io.surety.api.NodeAddress;
import io.surety.control.catalog.CatalogHistory;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.Enrolment;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.Roster;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.catalog.VertexEntry;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A map, for a node that has an earlier one.
 *
 * @param rest the map without its long lists
 * @param streams without their partitions and senders
 * @param partitions by stream id, where they have changed
 * @param senders likewise
 */
public record MapPatch(
        ClusterMap rest,
        ListPatch<NodeAddress> nodes,
        ListPatch<Enrolment> enrolments,
        ListPatch<StreamEntry> streams,
        SortedMap<Long, ListPatch<PartitionEntry>> partitions,
        SortedMap<Long, ListPatch<Roster.Sender>> senders,
        ListPatch<TaskEntry> tasks,
        ListPatch<VertexEntry> vertices,
        ListPatch<CatalogHistory.Receipt> receipts,
        ListPatch<ClusterStatus.Decision> decisions,
        ListPatch<IssuedToken> tokens) {

    /** A map's long lists. */
    private record Lists(
            List<NodeAddress> nodes,
            List<Enrolment> enrolments,
            List<StreamEntry> streams,
            List<TaskEntry> tasks,
            List<VertexEntry> vertices,
            List<CatalogHistory.Receipt> receipts,
            List<ClusterStatus.Decision> decisions,
            List<IssuedToken> tokens) {
        static final Lists NONE =
                new Lists(List.of(), List.of(), List.of(), List.of(), List.of(), List.of(), List.of(), List.of());

        ClusterMap putInto(ClusterMap map) {
            CatalogHistory history = map.history();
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
                    streams,
                    tasks,
                    vertices,
                    map.stopped(),
                    map.pushedBack(),
                    new CatalogHistory(
                            history.version(),
                            history.membersKnownToAll(),
                            receipts,
                            history.forgottenThrough(),
                            history.deleted()),
                    map.resumptions(),
                    decisions,
                    map.backups(),
                    tokens,
                    map.level());
        }
    }

    public static MapPatch between(ClusterMap before, ClusterMap after) {
        return new MapPatch(
                Lists.NONE.putInto(after),
                ListPatch.between(before.nodes(), after.nodes()),
                ListPatch.between(before.enrolments(), after.enrolments()),
                ListPatch.between(hollowStreamsOf(before), hollowStreamsOf(after)),
                changedIn(before, after, StreamEntry::partitions),
                changedIn(before, after, MapPatch::sendersOf),
                ListPatch.between(before.tasks(), after.tasks()),
                ListPatch.between(before.vertices(), after.vertices()),
                ListPatch.between(before.history().receipts(), after.history().receipts()),
                ListPatch.between(before.decisions(), after.decisions()),
                ListPatch.between(before.tokens(), after.tokens()));
    }

    ClusterMap applyTo(ClusterMap before) {
        List<StreamEntry> filled = streams.applyTo(hollowStreamsOf(before)).stream()
                .map(stream -> with(
                        stream,
                        patched(partitions.get(stream.id()), listOf(before, stream.id(), StreamEntry::partitions)),
                        patched(senders.get(stream.id()), listOf(before, stream.id(), MapPatch::sendersOf))))
                .toList();
        return new Lists(
                        nodes.applyTo(before.nodes()),
                        enrolments.applyTo(before.enrolments()),
                        filled,
                        tasks.applyTo(before.tasks()),
                        vertices.applyTo(before.vertices()),
                        receipts.applyTo(before.history().receipts()),
                        decisions.applyTo(before.decisions()),
                        tokens.applyTo(before.tokens()))
                .putInto(rest);
    }

    private static <T> SortedMap<Long, ListPatch<T>> changedIn(
            ClusterMap before, ClusterMap after, Function<StreamEntry, List<T>> list) {
        SortedMap<Long, ListPatch<T>> patches = new TreeMap<>();
        for (StreamEntry stream : after.streams()) {
            List<T> earlier = listOf(before, stream.id(), list);
            if (!earlier.equals(list.apply(stream))) {
                patches.put(stream.id(), ListPatch.between(earlier, list.apply(stream)));
            }
        }
        return patches;
    }

    private static <T> List<T> patched(@Nullable ListPatch<T> patch, List<T> before) {
        return patch == null ? before : patch.applyTo(before);
    }

    private static <T> List<T> listOf(ClusterMap map, long streamId, Function<StreamEntry, List<T>> list) {
        return map.stream(streamId).map(list).orElse(List.of());
    }

    private static List<Roster.Sender> sendersOf(StreamEntry stream) {
        return stream.roster().senders();
    }

    private static List<StreamEntry> hollowStreamsOf(ClusterMap map) {
        return map.streams().stream()
                .map(stream -> with(stream, List.of(), List.of()))
                .toList();
    }

    private static StreamEntry with(StreamEntry stream, List<PartitionEntry> partitions, List<Roster.Sender> senders) {
        return stream.withLayout(partitions, stream.counts())
                .withRoster(new Roster(stream.roster().enrolments(), senders));
    }
}
