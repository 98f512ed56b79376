package io.surety.control.history;

import io.surety.api.RecordReport.NodeEvent;
import io.surety.api.Refusals;
import io.surety.mesh.Codec;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.List;

/**
 * What a node tells the record: when it started, what it has refused since, its own last few events, and the earlier runs that the record may lack.
 *
 * @param generation tells its runs apart, and orders them whatever its clock has shown
 * @param copies what it stores for its neighbours
 */
public record NodeRun(
        long generation,
        long startedAtMs,
        List<Refusals.Count> refusals,
        List<NodeEvent> events,
        List<Ended> earlier,
        List<Copy> copies) {
    /** An earlier run, with all that it refused. */
    public record Ended(long generation, List<Refusals.Count> refusals) {}

    /** What another node's run had refused when it last said so. */
    public record Copy(String node, Ended run) {
        static final Codec<Copy> CODEC = new Codec<>(
                (out, copy) -> writeEnded(out.putString(copy.node), copy.run),
                in -> new Copy(in.getString(), readEnded(in)));
    }

    private static final Codec<List<Refusals.Count>> COUNTS = new Codec<Refusals.Count>(
                    (out, count) -> {
                        NodeState.KIND.write(out, count.kind());
                        out.putVarint(count.count()).putString(count.detail());
                    },
                    in -> new Refusals.Count(NodeState.KIND.read(in), in.getVarint(), in.getString()))
            .list();

    static final Codec<List<Ended>> ENDED = new Codec<>(NodeRun::writeEnded, NodeRun::readEnded).list();

    public static final Codec<NodeRun> CODEC = new Codec<>(
            (out, run) -> {
                COUNTS.write(out.putSigned(run.generation).putSigned(run.startedAtMs), run.refusals);
                Entry.EVENTS.write(out, run.events);
                ENDED.write(out, run.earlier);
                Copy.CODEC.list().write(out, run.copies);
            },
            in -> new NodeRun(
                    in.getSigned(),
                    in.getSigned(),
                    COUNTS.read(in),
                    Entry.EVENTS.read(in),
                    ENDED.read(in),
                    Copy.CODEC.list().read(in)));

    private static void writeEnded(ByteWriter out, Ended run) {
        COUNTS.write(out.putSigned(run.generation), run.refusals);
    }

    private static Ended readEnded(ByteReader in) {
        return new Ended(in.getSigned(), COUNTS.read(in));
    }
}
