package io.surety.consensus.store;

import io.surety.platform.Loop;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * The segments in which a write that was forced can no longer be read. Any group may have had entries past such a hole. It
 * is <i>open</i>, through any number of restarts, until all groups have been refilled. Called on the main loop.
 */
final class Holes {
    private final SegmentFiles files;
    /** By segment. Only start-up changes it. */
    private final Map<Long, Long> offsets = new TreeMap<>();

    private boolean open;

    Holes(SegmentFiles files) {
        this.files = files;
    }

    /** Blocks, so it is only for start-up. */
    void add(long segment, long offset) {
        offsets.put(segment, offset);
        open |= !files.isRefilled(segment, offset);
    }

    boolean areOpen() {
        return open;
    }

    boolean isIn(long segment) {
        return offsets.containsKey(segment);
    }

    /** Should the note of that not reach the disk, the next start finds them open, which costs only caution. */
    void close(Loop mainLoop, Loop filesLoop) {
        filesLoop.execute(() -> mainLoop.when(
                CompletableFuture.allOf(offsets.entrySet().stream()
                        .map(hole -> files.noteRefilled(hole.getKey(), hole.getValue()))
                        .toArray(CompletableFuture<?>[]::new)),
                _ -> open = false,
                _ -> open = false));
    }
}
