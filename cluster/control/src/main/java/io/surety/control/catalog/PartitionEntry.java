package io.surety.control.catalog;

import io.surety.protocol.HashRange;
import org.jspecify.annotations.Nullable;

/**
 * A partition in the catalog. It answers for a range of keys in the slides (after, through].
 *
 * @param number never reused within its stream
 * @param version the control state's version that created it
 * @param parent null for a partition that its stream began with
 * @param after {@link #UNDECIDED} until its parent is fenced
 * @param through {@link #UNDECIDED} until it is fenced itself
 */
public record PartitionEntry(
        int number,
        HashRange keys,
        Placement placement,
        long version,
        @Nullable Parent parent,
        long after,
        long through) {
    public static final long UNDECIDED = Long.MAX_VALUE;

    /**
     * The partition that this one was split from.
     *
     * @param origin its slides past this one are imported
     * @param rowsAfter rows are made for the results past this slide, which is never later than the fence
     */
    public record Parent(int number, long origin, long rowsAfter) {}

    public boolean owns(long slide) {
        return slide > after && slide <= through;
    }

    /** Whether it is still being prepared, and nothing depends on it. */
    public boolean pending() {
        return after == UNDECIDED;
    }

    /** Whether it answers for its keys from some slide on, for good as far as is known. */
    public boolean current() {
        return !pending() && through == UNDECIDED;
    }

    /** The slide that its rows of a task start after. The first result that follows is a base. */
    public long rowsStart(TaskEntry task) {
        return parent == null ? task.start() : Math.max(task.start(), task.resultAfter(parent.rowsAfter) - 1);
    }

    public PartitionEntry withPlacement(Placement newPlacement) {
        return new PartitionEntry(number, keys, newPlacement, version, parent, after, through);
    }

    public PartitionEntry withSlides(long newAfter, long newThrough) {
        return new PartitionEntry(number, keys, placement, version, parent, newAfter, newThrough);
    }
}
