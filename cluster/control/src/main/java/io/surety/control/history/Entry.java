package io.surety.control.history;

import io.surety.api.RecordReport.Incident;
import io.surety.api.RecordReport.NodeEvent;
import io.surety.mesh.Codec;
import java.util.List;
import java.util.SortedMap;

/**
 * One step of the record. It holds both what it counts and how far it has counted, and follows one version only, so
 * nothing is counted twice or passed over.
 *
 * @param countedThrough by the id of every task, the slide up to which its results are counted
 * @param nodes those that changed
 */
public record Entry(
        long version,
        long atMs,
        List<Addition> additions,
        SortedMap<Long, Long> countedThrough,
        SortedMap<String, NodeState> nodes,
        List<String> removedNodes,
        List<NodeEvent> events) {

    /** Things of one kind, all within one hour. Those that were kept have no cause, and leave no incident. */
    public record Addition(Subject subject, long ownerId, Incident incident) {}

    static final Codec<SortedMap<Long, Long>> SLIDES = Codec.LONG.mapTo(Codec.LONG);
    static final Codec<SortedMap<String, NodeState>> NODES = Codec.STRING.mapTo(NodeState.CODEC);
    static final Codec<List<NodeEvent>> EVENTS = new Codec<NodeEvent>(
                    (out, event) ->
                            out.putSigned(event.atMs()).putString(event.node()).putString(event.event()),
                    in -> new NodeEvent(in.getSigned(), in.getString(), in.getString()))
            .list();

    private static final Codec<List<Addition>> ADDITIONS = new Codec<Addition>(
                    (out, addition) -> {
                        Subject.CODEC.write(out, addition.subject);
                        Account.INCIDENT.write(out.putSigned(addition.ownerId), addition.incident);
                    },
                    in -> new Addition(Subject.CODEC.read(in), in.getSigned(), Account.INCIDENT.read(in)))
            .list();

    public static final Codec<Entry> CODEC = new Codec<>(
            (out, entry) -> {
                ADDITIONS.write(out.putVarint(entry.version).putSigned(entry.atMs), entry.additions);
                SLIDES.write(out, entry.countedThrough);
                NODES.write(out, entry.nodes);
                Codec.STRING.list().write(out, entry.removedNodes);
                EVENTS.write(out, entry.events);
            },
            in -> new Entry(
                    in.getVarint(),
                    in.getSigned(),
                    ADDITIONS.read(in),
                    SLIDES.read(in),
                    NODES.read(in),
                    Codec.STRING.list().read(in),
                    EVENTS.read(in)));
}
