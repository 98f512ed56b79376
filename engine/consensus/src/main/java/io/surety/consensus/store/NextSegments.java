package io.surety.consensus.store;

import io.surety.platform.Loop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Gets the log's next files ready, so that no commit waits for a directory. Old ones are used again, since a force that
 * does not grow its file costs half as much. Called on the main loop.
 */
final class NextSegments {
    private record Next(long segment, CompletableFuture<Void> ready) {}

    private final SegmentFiles files;
    private final Loop mainLoop;
    private final Loop loop;
    private final int mostSpares;
    private final Runnable onReady;
    private final Deque<Next> next = new ArrayDeque<>();
    private long lastNumber;
    private boolean diskLow;

    NextSegments(SegmentFiles files, Loop mainLoop, Loop loop, int mostSpares, long lastNumber, Runnable onReady) {
        this.files = files;
        this.mainLoop = mainLoop;
        this.loop = loop;
        this.mostSpares = mostSpares;
        this.lastNumber = lastNumber;
        this.onReady = onReady;
    }

    /** Says whether one can be taken. If none is on its way, one is begun. */
    boolean prepare() {
        if (next.isEmpty()) {
            long segment = ++lastNumber;
            add(segment, () -> files.create(segment));
        }
        return next.element().ready.isDone();
    }

    long take() {
        return next.remove().segment;
    }

    /** Takes a segment that nothing needs any more. */
    void retire(long old, boolean reusable) {
        if (reusable && !diskLow && next.size() < mostSpares) {
            long segment = ++lastNumber;
            add(segment, () -> {
                files.renumber(old, segment);
                return CompletableFuture.completedFuture(null);
            });
        } else {
            loop.execute(() -> files.delete(old));
        }
    }

    /** The same, for one that is damaged. */
    void setAside(long old) {
        loop.execute(() -> files.setAside(old));
    }

    void setDiskLow(boolean low) {
        boolean turnedLow = low && !diskLow;
        diskLow = low;
        while (turnedLow && next.size() > 1) {
            retire(next.removeLast().segment, false);
        }
    }

    private void add(long segment, Supplier<CompletableFuture<Void>> making) {
        Next added = new Next(segment, new CompletableFuture<>());
        next.add(added);
        loop.execute(() -> mainLoop.when(making.get(), _ -> {
            added.ready.complete(null);
            onReady.run();
        }));
    }
}
