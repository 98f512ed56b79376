package io.surety.ingest.hold;

import io.surety.storage.block.BlockStore;
import io.surety.storage.block.SlideReadings;
import it.unimi.dsi.fastutil.longs.LongArrays;

/**
 * All that {@link Rhythms} learn from some slides, of which only the last may have readings. It holds when the store has moved on.
 *
 * @param keyBits empty if that has none either
 */
record Lesson(long slide, long[] keyBits, int idLimit, long floor) {
    /** Up to the next open slide that has readings, or up to a limit. */
    static Lesson after(long known, long limit, BlockStore store) {
        long slide = Math.min(limit, store.nextOpen(known));
        SlideReadings readings = store.open(slide);
        int idLimit = store.keys().idLimit();
        return new Lesson(
                slide, readings == null ? LongArrays.EMPTY_ARRAY : readings.keyBits(idLimit), idLimit, store.floor());
    }
}
