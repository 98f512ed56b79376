package io.surety.cluster.services;

import io.surety.ingest.RefusedRows;
import io.surety.mesh.Codec;
import io.surety.mesh.Method;
import io.surety.platform.Network;

/** What is asked of a partition's leader about the rows that it has refused as `future`. */
public final class RefusalCalls {
    /** Takes a batch of rows that were sent back. */
    public static final Method<byte[], Boolean> FORGET =
            new Method<>("refusals.forget", Network.Lane.BULK, Codec.BYTES, Codec.BOOLEAN);

    /** A child asks its parent. */
    public static final Method<Boolean, RefusedRows> PAST_FENCE = new Method<>(
            "refusals.past-fence",
            Network.Lane.URGENT,
            Codec.BOOLEAN,
            new Codec<>((out, rows) -> rows.write(out), RefusedRows::read));

    private RefusalCalls() {}
}
