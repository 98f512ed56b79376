package io.surety.control.history;

import io.surety.api.RecordReport.NodeEvent;
import io.surety.api.Refusals;
import io.surety.mesh.Codec;
import java.util.List;

/**
 * What a node tells the record: when it started, what it has refused since, its own last few events, and the earlier runs that the record may lack.
 *
 * @param generation tells its runs apart, and orders them whatever its clock has shown
 */
public record NodeRun(
        long generation, long startedAtMs, List<Refusals.Count> refusals, List<NodeEvent> events, List<Ended> earlier) {
    /** An earlier run, with all that it refused. */
    public record Ended(long generation, List<Refusals.Count> refusals) {}

    private static final Codec<List<Refusals.Count>> COUNTS = new Codec<Refusals.Count>(
                    (out, count) -> {
                        NodeState.KIND.write(out, count.kind());
                        out.putVarint(count.count()).putString(count.detail());
                    },
                    in -> new Refusals.Count(NodeState.KIND.read(in), in.getVarint(), in.getString()))
            .list();

    static final Codec<List<Ended>> ENDED = new Codec<Ended>(
                    (out, run) -> COUNTS.write(out.putSigned(run.generation), run.refusals),
                    in -> new Ended(in.getSigned(), COUNTS.read(in)))
            .list();

    public static final Codec<NodeRun> CODEC = new Codec<>(
            (out, run) -> {
                COUNTS.write(out.putSigned(run.generation).putSigned(run.startedAtMs), run.refusals);
                Entry.EVENTS.write(out, run.events);
                ENDED.write(out, run.earlier);
            },
            in -> new NodeRun(in.getSigned(), in.getSigned(), COUNTS.read(in), Entry.EVENTS.read(in), ENDED.read(in)));
}
