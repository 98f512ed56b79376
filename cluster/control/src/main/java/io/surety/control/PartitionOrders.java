package io.surety.control;

import io.surety.dataflow.feed.FeedId;
import io.surety.ingest.replica.Traffic;
import io.surety.mesh.Codec;
import io.surety.mesh.Method;
import io.surety.platform.Network;

/** What the controller, and whoever has just changed its state, asks of a partition. */
public final class PartitionOrders {
    /** Once the partition judges by the given version of the control state, replies with the newest slide that it has used. */
    public static final Method<Long, Long> SYNC = new Method<>("sync", Network.Lane.URGENT, Codec.LONG, Codec.LONG);

    /** Has a partition give up the slides past the given one, or a later one. It tells the controller which. */
    public static final Method<Long, Long> FENCE = new Method<>("fence", Network.Lane.URGENT, Codec.LONG, Codec.LONG);

    public static final Method<FeedId, Traffic> TRAFFIC = new Method<>(
            "partition.traffic",
            Network.Lane.URGENT,
            new Codec<>((out, blocks) -> blocks.write(out), FeedId::read),
            Codec.json(Traffic.class));

    /** The last slide that a replica's log has closed, once it has applied all that its leader has. */
    public static final Method<FeedId, Long> CLOSED =
            new Method<>("partition.closed", Network.Lane.URGENT, TRAFFIC.request(), Codec.LONG);

    private PartitionOrders() {}
}
