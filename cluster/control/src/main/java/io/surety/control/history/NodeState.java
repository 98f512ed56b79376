package io.surety.control.history;

import io.surety.api.Refusals;
import io.surety.mesh.Codec;
import java.util.SortedMap;

/**
 * What the record last took from a node. Nodes report running totals, so a report that comes twice counts once.
 *
 * @param generation of the run. An earlier release stored its start in epoch ms, which is lower than any generation.
 */
public record NodeState(
        long generation, boolean answering, long lastEventAtMs, SortedMap<Refusals.Kind, Long> refused) {
    static final Codec<Refusals.Kind> KIND = new Codec<>(
            (out, kind) -> out.putSigned(kind.streamId())
                    .putBoolean(kind.unit() == Refusals.Unit.READINGS)
                    .putString(kind.reason()),
            in -> new Refusals.Kind(
                    in.getSigned(), in.getBoolean() ? Refusals.Unit.READINGS : Refusals.Unit.REQUESTS, in.getString()));

    private static final Codec<SortedMap<Refusals.Kind, Long>> REFUSED = KIND.mapTo(Codec.LONG);

    static final Codec<NodeState> CODEC = new Codec<>(
            (out, node) -> REFUSED.write(
                    out.putSigned(node.generation).putBoolean(node.answering).putSigned(node.lastEventAtMs),
                    node.refused),
            in -> new NodeState(in.getSigned(), in.getBoolean(), in.getSigned(), REFUSED.read(in)));
}
