package io.surety.consensus.replica;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Says when a node's groups may take snapshots. One is on the heap twice until it is saved, beside the state itself, and
 * groups that fill together come due together. Small ones share some room, and the rest go one at a time, in the order that
 * they asked. Used on the main loop.
 */
public final class SnapshotTurns {
    private static final int PARTS_OF_HEAP = 32;

    /** Making a larger one keeps its loop for over ten milliseconds. */
    private static final long QUICK_BYTES = 4 << 20;

    private final long sharedBytes;
    private final Map<String, Long> sharing = new HashMap<>();
    private final SequencedSet<String> waiting = new LinkedHashSet<>();
    private long usedBytes;
    private @Nullable String alone;
    private BooleanSupplier lull = () -> true;

    public SnapshotTurns(long heapBytes) {
        sharedBytes = heapBytes / PARTS_OF_HEAP;
    }

    /** Has snapshots begin only while this holds, which must be often. */
    public void waitFor(BooleanSupplier lull) {
        this.lull = lull;
    }

    /** Even a small one's force stalls the log, so it waits for a lull unless it was asked for. */
    boolean isGoodTimeFor(long bytes, boolean askedFor) {
        return (askedFor && bytes <= QUICK_BYTES) || lull.getAsBoolean();
    }

    /** Whether a group may begin one of about this size. If not, it keeps its place until {@link #end}, and asks again. */
    boolean tryBegin(String group, long bytes) {
        if (usedBytes + bytes <= sharedBytes) {
            usedBytes += bytes;
            sharing.put(group, bytes);
        } else if (alone == null && (waiting.isEmpty() || waiting.getFirst().equals(group))) {
            alone = group;
        } else {
            waiting.add(group);
            return false;
        }
        waiting.remove(group);
        return true;
    }

    /** Its snapshot is saved, or no longer wanted. */
    void end(String group) {
        waiting.remove(group);
        Long bytes = sharing.remove(group);
        usedBytes -= bytes == null ? 0 : bytes;
        alone = group.equals(alone) ? null : alone;
    }
}
