package io.surety.cluster.history;

import io.surety.cluster.api.Refusals;
import io.surety.cluster.net.Codec;
import java.util.List;

/** What a node tells the record: when it started, and what it has refused since. */
public record NodeRun(long startedAtMs, List<Refusals.Count> refusals) {
    private static final Codec<List<Refusals.Count>> COUNTS = new Codec<Refusals.Count>(
                    (out, count) -> {
                        NodeState.KIND.write(out, count.kind());
                        out.putVarint(count.count()).putString(count.detail());
                    },
                    in -> new Refusals.Count(NodeState.KIND.read(in), in.getVarint(), in.getString()))
            .list();

    public static final Codec<NodeRun> CODEC = new Codec<>(
            (out, run) -> COUNTS.write(out.putSigned(run.startedAtMs), run.refusals),
            in -> new NodeRun(in.getSigned(), COUNTS.read(in)));
}
