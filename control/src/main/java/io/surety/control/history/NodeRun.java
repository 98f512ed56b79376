package io.surety.control.history;

import io.surety.api.RecordReport.NodeEvent;
import io.surety.api.Refusals;
import io.surety.mesh.Codec;
import java.util.List;

/** What a node tells the record: when it started, what it has refused since, and its own last few events. */
public record NodeRun(long startedAtMs, List<Refusals.Count> refusals, List<NodeEvent> events) {
    private static final Codec<List<Refusals.Count>> COUNTS = new Codec<Refusals.Count>(
                    (out, count) -> {
                        NodeState.KIND.write(out, count.kind());
                        out.putVarint(count.count()).putString(count.detail());
                    },
                    in -> new Refusals.Count(NodeState.KIND.read(in), in.getVarint(), in.getString()))
            .list();

    public static final Codec<NodeRun> CODEC = new Codec<>(
            (out, run) -> {
                COUNTS.write(out.putSigned(run.startedAtMs), run.refusals);
                Entry.EVENTS.write(out, run.events);
            },
            in -> new NodeRun(in.getSigned(), COUNTS.read(in), Entry.EVENTS.read(in)));
}
