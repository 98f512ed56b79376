package io.surety.cluster.services;

import io.surety.platform.HeapBudget;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import io.surety.storage.CheckedFile;
import java.util.function.LongSupplier;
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

    public CheckpointFile(Platform platform, Loop loop, String path, long minSlidesBetween) {
        this.platform = platform;
        this.loop = loop;
        this.path = path;
        this.minSlidesBetween = minSlidesBetween;
        this.dueAtMs = platform.clock().monotonicMs() + MIN_MS_BETWEEN;
    }

    /** Null also if its state might not fit. That is then loaded slice by slice, and can be stopped in time. */
    public byte @Nullable [] read() {
        byte[] stored = CheckedFile.read(platform.disk(), path, FORMAT_VERSION);
        return stored != null && isFree((EXPANSION + 1L) * stored.length) ? stored : null;
    }

    /** Deletes a checkpoint that has counted slides past this one. */
    public void dropIfPast(long slide, ToLongFunction<byte[]> slideOf) {
        byte[] stored = CheckedFile.read(platform.disk(), path, FORMAT_VERSION);
        if (stored != null && slideOf.applyAsLong(stored) > slide) {
            platform.disk().delete(path);
        }
    }

    /** Notes the slide of what was read. */
    public void restoredAt(long slide) {
        savedSlide = slide;
    }

    /** The slide that a restart would begin from, or Long.MAX_VALUE. */
    public long slide() {
        return savedSlide;
    }

    /** The copies that are made on the way to the disk take about as much heap as the state, and only if that is free. */
    public void maybeSave(long slide, LongSupplier stateBytes, Supplier<byte[]> content) {
        long nowMs = platform.clock().monotonicMs();
        if (saving || slide < dueAtSlide || nowMs < dueAtMs) {
            return;
        }
        long copyBytes = stateBytes.getAsLong();
        if (!isFree(copyBytes)) {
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

    public void delete() {
        deleted = true;
        platform.disk().delete(path);
    }

    private boolean isFree(long bytes) {
        return platform.heap().admits(bytes, Integer.MIN_VALUE);
    }
}
