package io.surety.ingest.machine;

import io.surety.ingest.Room;
import io.surety.storage.block.BlockStore;
import java.util.function.LongSupplier;

/** The heap that a partition is charged for. It is asked after every entry, so it visits the slides only now and then. */
final class Footprint {
    private static final int ENTRIES_BETWEEN_VISITS = 32;

    /** With days of open slides, a visit waits for more entries, or for more slides to open or close. */
    private static final int SLIDES_VISITED_A_CHANGE = 128;

    private final BlockStore store;
    private final LongSupplier mostCachedBytes;

    private long visitedThrough = Long.MIN_VALUE;
    private int visitedSlides;
    private int entriesSinceVisit;
    private long openBytes;
    private long lastOpenReadings;
    private boolean active;

    Footprint(BlockStore store, LongSupplier mostCachedBytes) {
        this.mostCachedBytes = mostCachedBytes;
        this.store = store;
    }

    /**
     * Caches first give up what there is no room for. Open readings count at their full price, which includes what
     * searching and sealing them will take.
     */
    long bytes(long openReadings) {
        int bytesPerOpenReading = Room.bytesPerOpenReading(store.schema());
        active |= openReadings != lastOpenReadings;
        // What has closed or spilled must not stay charged until the next visit.
        openBytes -= Math.max(0, lastOpenReadings - openReadings) * bytesPerOpenReading;
        lastOpenReadings = openReadings;
        entriesSinceVisit++;
        boolean due = visitedThrough != store.closedThrough() || entriesSinceVisit >= ENTRIES_BETWEEN_VISITS;
        long changes = (long) entriesSinceVisit + Math.abs(store.openSlides() - visitedSlides);
        if (due && changes * SLIDES_VISITED_A_CHANGE >= store.openSlides()) {
            visit();
        }
        long cachedBytes = store.shrinkCachesTo(mostCachedBytes.getAsLong());
        return store.keys().heapBytes() + cachedBytes + Math.max(openBytes, openReadings * bytesPerOpenReading);
    }

    void shrinkIfIdle() {
        if (!active) {
            store.dropCaches();
        }
        active = false;
        visit();
    }

    private void visit() {
        visitedThrough = store.closedThrough();
        visitedSlides = store.openSlides();
        entriesSinceVisit = 0;
        openBytes = store.openBytes();
    }
}
