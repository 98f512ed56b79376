package io.surety.cluster.dataflow;

import io.surety.cluster.feed.FeedId;
import io.surety.cluster.net.Codec;
import io.surety.cluster.net.Method;
import io.surety.operators.counts.ValueRange;
import io.surety.platform.Network;
import io.surety.protocol.Verdicts;
import io.surety.storage.Span;

/** What is asked of a partition. */
public final class PartitionCalls {
    /** Asks for the counts of one measure and value range in the closed slides past {@code after}. */
    record CountsRequest(FeedId blocks, long countsId, ValueRange range, long after) {}

    public static final Method<byte[], Verdicts> INGEST = new Method<>(
            "ingest",
            Network.Lane.BULK,
            Codec.BYTES,
            new Codec<>((out, verdicts) -> out.putBytes(verdicts.encode()), in -> Verdicts.decode(in.getBytes())));

    /** Replies once the partition judges by the given version of the control state. */
    public static final Method<Long, Boolean> SYNC =
            new Method<>("sync", Network.Lane.URGENT, Codec.LONG, Codec.BOOLEAN);

    static final Method<byte[], byte[]> LEND = new Method<>("lend", Network.Lane.URGENT, Codec.BYTES, Codec.BYTES);

    static final Method<CountsRequest, Span> COUNTS = new Method<>(
            "partition.counts",
            Network.Lane.URGENT,
            new Codec<>(
                    (out, request) -> request.blocks
                            .write(out)
                            .putVarint(request.countsId)
                            .putVarint(request.range.fromBucket())
                            .putVarint(request.range.toBucket())
                            .putSigned(request.after),
                    in -> new CountsRequest(
                            FeedId.read(in),
                            in.getVarint(),
                            new ValueRange(in.getCount(Integer.MAX_VALUE), in.getCount(Integer.MAX_VALUE)),
                            in.getSigned())),
            Codec.SPAN);

    private PartitionCalls() {}
}
