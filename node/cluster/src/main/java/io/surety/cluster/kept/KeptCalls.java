package io.surety.cluster.kept;

import io.surety.api.KeptBatches.Batch;
import io.surety.api.KeptBatches.Space;
import io.surety.mesh.Method;
import io.surety.platform.Network;
import java.util.List;

/** What nodes ask of the group that keeps refused messages. */
final class KeptCalls {
    record Keep(Space space, byte[] content) {}

    record Read(long afterMs, long throughMs) {}

    static final Method<Keep, Boolean> KEEP = new Method<>("kept.keep", Network.Lane.BULK) {};

    /** Deletes the batches up to a time, and replies with the time of the newest that was ever kept. */
    static final Method<Long, Long> DISCARD = new Method<>("kept.discard", Network.Lane.URGENT) {};

    static final Method<Read, List<Batch>> READ = new Method<>("kept.read", Network.Lane.BULK) {};

    /** Asked of any replica: a page by its name. It is empty if it has been dropped. */
    static final Method<Long, List<Batch>> PAGE = new Method<>("kept.page", Network.Lane.BULK) {};

    private KeptCalls() {}
}
