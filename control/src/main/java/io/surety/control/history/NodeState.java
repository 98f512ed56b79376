package io.surety.control.history;

import io.surety.api.Refusals;
import io.surety.mesh.Codec;
import java.util.SortedMap;

/**
 * What the record last took from a node. Nodes report running totals, so a report that comes twice counts once.
 *
 * @param startedAtMs by the node's own clock; it tells one run from the next
 */
public record NodeState(
        long startedAtMs, boolean answering, long lastEventAtMs, SortedMap<Refusals.Kind, Long> refused) {
    static final Codec<Refusals.Kind> KIND = new Codec<>(
            (out, kind) -> out.putSigned(kind.streamId())
                    .putBoolean(kind.unit() == Refusals.Unit.READINGS)
                    .putString(kind.reason()),
            in -> new Refusals.Kind(
                    in.getSigned(), in.getBoolean() ? Refusals.Unit.READINGS : Refusals.Unit.REQUESTS, in.getString()));

    private static final Codec<SortedMap<Refusals.Kind, Long>> REFUSED = KIND.mapTo(Codec.LONG);

    static final Codec<NodeState> CODEC = new Codec<>(
            (out, node) -> REFUSED.write(
                    out.putSigned(node.startedAtMs).putBoolean(node.answering).putSigned(node.lastEventAtMs),
                    node.refused),
            in -> new NodeState(in.getSigned(), in.getBoolean(), in.getSigned(), REFUSED.read(in)));
}
