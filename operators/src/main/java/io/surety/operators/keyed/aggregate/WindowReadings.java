package io.surety.operators.keyed.aggregate;

import io.surety.operators.Slice;
import io.surety.storage.MissingSlidesException;

/** Reads again what an aggregate has been given and still holds. Reads may throw {@link MissingSlidesException}. */
public interface WindowReadings {
    /** The first slide past {@code after} that has a block in the window, or Long.MAX_VALUE. */
    long nextBlock(long after);

    /** At least a block's readings with values in [low, high]. */
    GroupedValues between(long slide, long low, long high, Slice slice);
}
