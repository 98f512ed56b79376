package io.surety.ingest.log;

import io.surety.storage.block.BlockStore;
import io.surety.storage.block.HashKeyTable;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Tells a leader which ids it may log: those whose keys have a reading past a slide. Looking at a key's newest reading
 * costs a cache miss, so it keeps a bit for each id that is known to be good for some time yet. Not replicated.
 */
public final class ActiveIds {
    private final BlockStore store;
    private @Nullable HashKeyTable marked;

    /** Each marked id has a reading past this slide, and so keeps its key while the floor has not passed it. */
    private long pastSlide;

    private long[] marks = {};

    public ActiveIds(BlockStore store) {
        this.store = store;
    }

    public HashKeyTable keys() {
        return store.keys();
    }

    public long floor() {
        return store.floor();
    }

    /** Of the first so many ids, which are below the keys' limit. */
    boolean allArePast(long slide, int[] ids, int count) {
        prepareFor(slide);
        for (int row = 0; row < count; row++) {
            if (!isMarked(ids[row]) && !look(ids[row], slide)) {
                return false;
            }
        }
        return true;
    }

    /** Among ids[from, to), replaces the others by ABSENT. */
    public void keepThosePast(long slide, int[] ids, int from, int to) {
        prepareFor(slide);
        for (int row = from; row < to; row++) {
            if (ids[row] != HashKeyTable.ABSENT && !isMarked(ids[row]) && !look(ids[row], slide)) {
                ids[row] = HashKeyTable.ABSENT;
            }
        }
    }

    @SuppressWarnings("ReferenceEquality") // A snapshot brings another table.
    private void prepareFor(long slide) {
        long least = Math.max(slide, floor());
        if (marked != keys() || least > pastSlide) {
            marked = keys();
            // The bits then serve for half of the stream's memory, and most keys are sure to get one.
            pastSlide = Math.max(least, least / 2 + store.closedThrough() / 2);
            marks = new long[0];
        }
        int words = Math.ceilDiv(keys().idLimit(), Long.SIZE);
        marks = words > marks.length ? Arrays.copyOf(marks, words + words / 4) : marks;
    }

    private boolean isMarked(int id) {
        return (marks[id >>> 6] & 1L << id) != 0;
    }

    private boolean look(int id, long slide) {
        if (keys().hasReadingPast(id, pastSlide)) {
            marks[id >>> 6] |= 1L << id;
            return true;
        }
        return keys().hasReadingPast(id, slide);
    }
}
