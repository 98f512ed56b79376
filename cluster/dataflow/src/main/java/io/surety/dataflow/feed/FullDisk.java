package io.surety.dataflow.feed;

import io.surety.dataflow.load.DiskRation;
import io.surety.platform.Disk;
import io.surety.platform.DiskFile;
import io.surety.storage.SlideLog;
import java.util.List;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a node start on a disk that vertices have filled, since it cannot start without writing. It gives up some of its
 * copies of their output, which are holes like any other until there is room to fill them. No reading or result is touched.
 */
public final class FullDisk {
    private static final Logger LOG = LoggerFactory.getLogger(FullDisk.class);

    private FullDisk() {}

    /** Whether a start might fail for want of room. */
    public static boolean isFull(Disk disk) {
        return disk.freeBytes() < DiskRation.LAST_BYTES / 4;
    }

    /**
     * Called before any feed is opened. All replicas may be doing this, and none can ask another, so each takes only the files
     * whose numbers fall to its place among them.
     */
    public static void makeRoom(Disk disk, String self, List<FeedId> feeds, Function<FeedId, List<String>> replicasOf) {
        long wantedBytes = 2 * DiskRation.LAST_BYTES - disk.freeBytes();
        for (FeedId feed :
                feeds.stream().filter(id -> id.kind() == FeedId.Kind.VERTEX).toList()) {
            List<String> replicas = replicasOf.apply(feed).stream().sorted().toList();
            for (var file : SlideLog.filesIn(disk, FeedStore.directoryOf(feed)).entrySet()) {
                if (wantedBytes > 0
                        && replicas.size() > 1
                        && (file.getKey() + feed.part()) % replicas.size() == replicas.indexOf(self)) {
                    try (DiskFile opened = disk.open(file.getValue())) {
                        wantedBytes -= opened.size();
                    }
                    disk.delete(file.getValue());
                    LOG.warn("The disk is full, so {} is left to the other replicas", file.getValue());
                }
            }
        }
    }
}
