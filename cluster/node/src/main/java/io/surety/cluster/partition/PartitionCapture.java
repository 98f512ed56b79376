package io.surety.cluster.partition;

import io.surety.backup.CaptureFiles;
import io.surety.backup.Cut;
import io.surety.dataflow.feed.FeedId;
import io.surety.ingest.replica.Partition;
import io.surety.ingest.replica.PartitionImage;
import io.surety.mesh.Async;
import io.surety.mesh.Links;
import io.surety.platform.Loop;
import java.util.concurrent.CompletableFuture;

/** A partition leader's part in a backup's {@link Cut}. Used on the partition's loop. */
final class PartitionCapture {
    /**
     * A loan that is made between two partitions' snapshots spoils the cut, so the lender waits for the others to take theirs.
     * A borrower's round waits longer than this.
     */
    private static final long LOANS_WAIT_MS = 150;

    private final Links links;
    private final Loop loop;
    private final FeedId blocks;
    private final Partition partition;
    private long lendFromMs = Long.MIN_VALUE;

    PartitionCapture(Links links, Loop loop, FeedId blocks, Partition partition) {
        this.links = links;
        this.loop = loop;
        this.blocks = blocks;
        this.partition = partition;
    }

    /** Follows a commit, which shows that no later leader has acknowledged anything. */
    Cut.OfPartition take(long backupId) {
        PartitionImage image = partition.image();
        lendFromMs = links.platform().clock().monotonicMs() + LOANS_WAIT_MS;
        return new Cut.OfPartition(
                blocks,
                CaptureFiles.write(links, backupId, image.snapshot()),
                image.closedThrough(),
                image.spills(),
                image.netLoans());
    }

    CompletableFuture<byte[]> lend(byte[] request) {
        long nowMs = links.platform().clock().monotonicMs();
        return nowMs >= lendFromMs
                ? partition.lend(request)
                : Async.then(loop, Async.delay(loop, lendFromMs - nowMs), _ -> partition.lend(request));
    }
}
