package io.surety.stages.combine;

import io.surety.mesh.Method;
import io.surety.platform.Network;
import io.surety.protocol.HashRange;
import io.surety.stages.shared.PartitionCalls;
import io.surety.storage.Span;
import java.util.List;

/** What is asked of a combiner of counts: the same as of a partition, about all the partitions of some keys. */
final class CombinerCalls {
    /** A request as it would go to the branch's first partition, with the keys that it is about instead. */
    record About<Q>(HashRange keys, Q request) {}

    static final Method<About<PartitionCalls.CountsRequest>, Span> COUNTS =
            new Method<>("tree.counts", Network.Lane.URGENT) {};

    static final Method<About<PartitionCalls.OpenRequest>, List<PartitionCalls.Piece>> OPEN_COUNTS =
            new Method<>("tree.open-counts", Network.Lane.URGENT) {};

    private CombinerCalls() {}
}
