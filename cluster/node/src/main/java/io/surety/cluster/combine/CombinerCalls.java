package io.surety.cluster.combine;

import io.surety.cluster.services.PartitionCalls;
import io.surety.mesh.Codec;
import io.surety.mesh.Method;
import io.surety.platform.Network;
import io.surety.protocol.HashRange;
import io.surety.storage.Span;
import java.util.List;

/** What is asked of a combiner of counts: the same as of a partition, about all the partitions of some keys. */
final class CombinerCalls {
    /** A request as it would go to the branch's first partition, with the keys that it is about instead. */
    record About<Q>(HashRange keys, Q request) {}

    static final Method<About<PartitionCalls.CountsRequest>, Span> COUNTS = about("tree.counts", PartitionCalls.COUNTS);

    static final Method<About<PartitionCalls.OpenRequest>, List<PartitionCalls.Piece>> OPEN_COUNTS =
            about("tree.open-counts", PartitionCalls.OPEN_COUNTS);

    private CombinerCalls() {}

    private static <Q, A> Method<About<Q>, A> about(String name, Method<Q, A> direct) {
        Codec<About<Q>> request = new Codec<>(
                (out, about) -> direct.request().write(about.keys.write(out), about.request),
                in -> new About<>(HashRange.read(in), direct.request().read(in)));
        return new Method<>(name, Network.Lane.URGENT, request, direct.reply());
    }
}
