package io.surety.storage;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** Keeps the indexes of a log's most recently used sealed segments on the heap, so that a log's length costs only disk. */
final class LoadedIndexes {
    private final long mostItems;
    private final SequencedSet<SegmentIndex> byLastUse = new LinkedHashSet<>();
    private long items;

    LoadedIndexes(long mostItems) {
        this.mostItems = mostItems;
    }

    void used(SegmentIndex index) {
        if (!byLastUse.contains(index)) {
            items += index.count();
        }
        byLastUse.addLast(index);
        while (items > mostItems && byLastUse.size() > 1) {
            SegmentIndex oldest = byLastUse.getFirst();
            forget(oldest);
            oldest.unload();
        }
    }

    void forget(SegmentIndex index) {
        if (byLastUse.remove(index)) {
            items -= index.count();
        }
    }
}
