package io.surety.dataflow.load;

import io.surety.mesh.Links;
import io.surety.platform.Disk;
import org.jspecify.annotations.Nullable;

/**
 * What one writer of a task's rows may take of a disk that is low. No sender need feed it, so refusing senders does not stop
 * it. It may grow by a share of what is left: the one that writes most waits first, and small ones go on. Used on its loop.
 */
public final class DiskRation {
    /** Left to the logs, so that the node runs on and a task can be deleted. */
    public static final long LAST_BYTES = 32L << 20;

    private static final int SHARES = 8;

    private final Links links;

    /** Its least size since the disk last had room. */
    private long baseBytes = Long.MAX_VALUE;

    public DiskRation(Links links) {
        this.links = links;
    }

    /** What a writer of this size must wait for, or null if it may write on. */
    public @Nullable String lackAt(long sizeBytes) {
        long freeBytes = links.platform().disk().freeBytes();
        baseBytes = freeBytes >= DiskWatch.RESERVE_BYTES ? sizeBytes : Math.min(baseBytes, sizeBytes);
        return sizeBytes - baseBytes < (freeBytes - LAST_BYTES) / SHARES ? null : lackOf(links);
    }

    /** Whether a copy or a checkpoint, which results can do without, would leave the writers enough. */
    public static boolean canSpare(Disk disk, long bytes) {
        return disk.freeBytes() - bytes >= DiskWatch.RESERVE_BYTES / 2;
    }

    public static String lackOf(Links links) {
        return "room on the disk of " + links.self() + ", which has under 256 MB free; make room, or delete a task";
    }
}
