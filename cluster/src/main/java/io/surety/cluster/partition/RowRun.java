package io.surety.cluster.partition;

import io.surety.control.catalog.TaskEntry;
import io.surety.operators.Globals;
import io.surety.operators.keyed.KeyedOperators;
import io.surety.storage.Span;
import io.surety.storage.block.BlockSource;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A {@link RowProducer}'s operators between two restarts, and how far they have got. Replies to an earlier run are ignored. */
final class RowRun {
    final long from;
    long position;

    @Nullable
    KeyedOperators operators;

    Span globals;
    boolean pulling;
    boolean caughtUp;
    boolean ignoresCheckpoint;

    private final TaskEntry task;
    private final long start;
    private long expiresFrom = Long.MAX_VALUE;

    /** @param start the partition makes the task's rows for the slides past this one */
    RowRun(TaskEntry task, long start, long position) {
        this.task = task;
        this.start = start;
        this.from = position;
        this.position = position;
        this.globals = Span.empty(position, position);
    }

    /** Operators that start part-way need the globals of the result that they start from. */
    long globalsNeededAfter() {
        return operators != null ? position : Math.max(start, task.resultThrough(position) - 1);
    }

    KeyedOperators startOperators(
            BlockSource blocks, long origin, List<Span.Item> lastGlobals, byte @Nullable [] checkpoint) {
        Globals last = lastGlobals.isEmpty()
                ? Globals.ofEmptyWindows(task.plan())
                : Globals.decode(lastGlobals.getFirst().value());
        KeyedOperators started = new KeyedOperators(task.plan(), blocks, origin, start + 1, position, last);
        operators = started;
        if (checkpoint != null) {
            started.restore(checkpoint);
            long windowSeconds = Objects.requireNonNull(task.plan().keyed()).longestWindowSeconds();
            expiresFrom = Math.max(origin, KeyedOperators.slideOf(checkpoint) - windowSeconds);
        }
        return started;
    }

    /** Operators that were restored must first expire the blocks that their checkpoint counted. */
    boolean checkpointNeedsKeysBelow(long floor) {
        if (operators == null || !operators.needsOlderBlocks()) {
            expiresFrom = Long.MAX_VALUE;
        }
        return expiresFrom < floor;
    }
}
