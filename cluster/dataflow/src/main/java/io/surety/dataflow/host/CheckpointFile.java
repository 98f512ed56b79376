package io.surety.dataflow.host;

import io.surety.dataflow.feed.Feed;
import io.surety.dataflow.load.DiskRation;
import io.surety.operators.graph.Operator;
import io.surety.platform.HeapBudget;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import io.surety.storage.CheckedFile;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Saves an operator's state now and then, so that a restart replays minutes of its input, not a whole window. */
public final class CheckpointFile {
    private static final int FORMAT_VERSION = 1;
    private static final long MIN_MS_BETWEEN = 15_000;

    /** About how many times larger a state is on the heap than in its checkpoint. */
    private static final int EXPANSION = 4;

    private final Platform platform;
    private final Loop loop;
    private final String path;
    private final long minSlidesBetween;
    private long savedSlide = Long.MAX_VALUE;
    private long dueAtSlide = Long.MIN_VALUE;
    private long dueAtMs;
    private boolean saving;
    private boolean deleted;

    private CheckpointFile(Platform platform, Loop loop, String path, long minSlidesBetween) {
        this.platform = platform;
        this.loop = loop;
        this.path = path;
        this.minSlidesBetween = minSlidesBetween;
        this.dueAtMs = platform.clock().monotonicMs() + MIN_MS_BETWEEN;
    }

    /** Opens a file beside a feed. What it holds is dropped if it has counted slides that the feed could not keep. */
    public static CheckpointFile beside(
            Feed feed,
            String name,
            Platform platform,
            Loop loop,
            long minSlidesBetween,
            ToLongFunction<byte[]> slideOf) {
        CheckpointFile file = new CheckpointFile(platform, loop, feed.sideFile(name), minSlidesBetween);
        byte[] stored = CheckedFile.read(platform.disk(), file.path, FORMAT_VERSION);
        if (stored != null) {
            file.savedSlide = slideOf.applyAsLong(stored);
            if (file.savedSlide > feed.inheritedThrough()) {
                file.clear();
            }
        }
        return file;
    }

    /** Null also if its state might not fit. That is then loaded slice by slice, and can be stopped in time. */
    byte @Nullable [] read() {
        byte[] stored = CheckedFile.read(platform.disk(), path, FORMAT_VERSION);
        return stored != null && isFree((EXPANSION + 1L) * stored.length) ? stored : null;
    }

    /** The slide that a restart would begin from, or Long.MAX_VALUE. */
    public long slide() {
        return savedSlide;
    }

    /** The copies that are made on the way to the disk take about as much heap as the state, and only if that is free. */
    void maybeSave(Operator operator) {
        long slide = operator.position();
        long nowMs = platform.clock().monotonicMs();
        boolean due = !saving && slide != savedSlide && slide >= dueAtSlide && nowMs >= dueAtMs;
        Supplier<byte[]> content = due ? operator.checkpoint() : null;
        if (content == null) {
            return;
        }
        long copyBytes = operator.heapBytes();
        if (!isFree(copyBytes) || !DiskRation.canSpare(platform.disk(), copyBytes)) {
            return;
        }
        platform.heap().charge(HeapBudget.Use.TASKS, copyBytes);
        saving = true;
        // Spread out, so that replicas do not all stall on the same slide.
        dueAtSlide = slide + minSlidesBetween + platform.random().nextLong(minSlidesBetween / 4 + 1);
        dueAtMs = nowMs + MIN_MS_BETWEEN;
        loop.when(
                CheckedFile.write(platform.disk(), path, FORMAT_VERSION, content.get()),
                _ -> {
                    platform.heap().charge(HeapBudget.Use.TASKS, -copyBytes);
                    saving = false;
                    savedSlide = slide;
                },
                failure -> {
                    platform.heap().charge(HeapBudget.Use.TASKS, -copyBytes);
                    if (!deleted) {
                        throw new IllegalStateException("cannot write " + path, failure);
                    }
                });
    }

    /** Drops what is saved. Later checkpoints are still taken. */
    public void clear() {
        if (savedSlide != Long.MAX_VALUE) {
            savedSlide = Long.MAX_VALUE;
            platform.disk().delete(path);
        }
    }

    void delete() {
        deleted = true;
        platform.disk().delete(path);
    }

    private boolean isFree(long bytes) {
        return platform.heap().admits(bytes, Integer.MIN_VALUE);
    }
}
