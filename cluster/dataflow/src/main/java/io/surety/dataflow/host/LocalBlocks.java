package io.surety.dataflow.host;

import io.surety.storage.block.BlockSource;

/** The replica of a partition that operators run beside, on its loop. */
public interface LocalBlocks {
    BlockSource blocks();

    /** The slide that its blocks start after. */
    long origin();

    long closedThrough();

    /** Whether later slides have closed for most keys, so that a result may wait for them. */
    default boolean hasClosedEarly() {
        return false;
    }

    /** Whether a long hole in its blocks is being filled. Operators are woken when that stops. */
    default boolean isRefilling() {
        return false;
    }

    /** Key ids in blocks up to this slide may have been given to other keys. */
    long floor();

    /** Whether it has all that its group has committed. */
    boolean isCurrent();
}
