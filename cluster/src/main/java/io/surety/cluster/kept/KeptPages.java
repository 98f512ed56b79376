package io.surety.cluster.kept;

import io.surety.cluster.services.NodeServices;
import io.surety.control.catalog.KeptEntry;
import io.surety.mesh.Async;
import java.util.concurrent.CompletableFuture;

/** Fetches pages of kept messages for a backup. */
public final class KeptPages {
    private static final long PEER_PATIENCE_MS = 500;

    private KeptPages() {}

    /** A page as its file. One that has been discarded since the backup's snapshot has no batches. */
    public static CompletableFuture<byte[]> fileOf(NodeServices services, long page) {
        KeptEntry kept = services.control().map().kept();
        return kept == null
                ? Async.unavailable("this node knows of no kept messages")
                : services.links()
                        .rpc()
                        .askAny(kept.placement().hosts(), PEER_PATIENCE_MS, KeptCalls.PAGE, page)
                        .thenApply(answer -> PageFiles.fileOf(answer.value()));
    }
}
