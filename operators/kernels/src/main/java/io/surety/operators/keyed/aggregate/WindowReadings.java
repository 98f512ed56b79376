package io.surety.operators.keyed.aggregate;

import io.surety.operators.Slice;
import io.surety.storage.MissingSlidesException;

/** Reads again what an aggregate has been given and still holds. Reads may throw {@link MissingSlidesException}. */
public interface WindowReadings {
    /** The first slide past {@code after} that has a block in the window, or Long.MAX_VALUE. */
    long nextBlock(long after);

    /** The slide of the last block to enter. */
    long newestSlide();

    GroupedValues read(long slide, Slice slice);

    /** Reads as little of a block as each search needs, so those may throw too. */
    SlideValues search(long slide, Slice slice);

    /** The work of searching the block that last entered, or was last opened for a search. */
    long lastSearchWork();
}
