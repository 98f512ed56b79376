package io.surety.cluster.kept;

import io.surety.api.KeptBatches.Batch;
import io.surety.api.KeptBatches.Shelf;
import io.surety.api.KeptBatches.Space;
import io.surety.mesh.Codec;
import io.surety.mesh.Method;
import io.surety.platform.Network;
import java.util.List;

/** What nodes ask of the group that keeps refused messages. */
final class KeptCalls {
    record Keep(Space space, byte[] content) {}

    record Read(long afterMs, long throughMs) {}

    static final Codec<List<Batch>> BATCHES = new Codec<Batch>(
                    (out, batch) -> out.putSigned(batch.keptAtMs()).putBytes(batch.content()),
                    in -> new Batch(in.getSigned(), in.getBytes()))
            .list();

    static final Method<Keep, Boolean> KEEP = new Method<>(
            "kept.keep",
            Network.Lane.BULK,
            new Codec<>(
                    (out, keep) -> out.putVarint(keep.space.shelf().ordinal())
                            .putVarint(keep.space.maxBytes())
                            .putBytes(keep.content),
                    in -> new Keep(
                            new Space(Shelf.values()[in.getCount(Shelf.values().length - 1)], in.getVarint()),
                            in.getBytes())),
            Codec.BOOLEAN);

    /** Deletes the batches up to a time, and replies with the time of the newest that was ever kept. */
    static final Method<Long, Long> DISCARD = new Method<>("kept.discard", Network.Lane.URGENT, Codec.LONG, Codec.LONG);

    static final Method<Read, List<Batch>> READ =
            new Method<>("kept.read", Network.Lane.BULK, Codec.json(Read.class), BATCHES);

    /** Asked of any replica: a page by its name. It is empty if it has been dropped. */
    static final Method<Long, List<Batch>> PAGE = new Method<>("kept.page", Network.Lane.BULK, Codec.LONG, BATCHES);

    private KeptCalls() {}
}
