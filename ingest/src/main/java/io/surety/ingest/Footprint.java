package io.surety.ingest;

import io.surety.storage.block.BlockStore;
import java.util.function.LongSupplier;

/** The heap that a partition is charged for. It is asked after every entry, so it visits the slides only now and then. */
final class Footprint {
    private static final int ENTRIES_BETWEEN_VISITS = 32;

    private final BlockStore store;
    private final LongSupplier mostCachedBytes;
    private final int bytesPerOpenReading;
    private long visitedThrough = Long.MIN_VALUE;
    private int entriesSinceVisit;
    private long openBytes;
    private long lastOpenReadings;
    private boolean active;

    Footprint(BlockStore store, LongSupplier mostCachedBytes) {
        this.mostCachedBytes = mostCachedBytes;
        this.store = store;
        this.bytesPerOpenReading = Room.bytesPerOpenReading(store.schema());
    }

    /**
     * Caches first give up what there is no room for. Open readings count at their full price, which includes what
     * searching and sorting them will take.
     */
    long bytes(long openReadings) {
        active |= openReadings != lastOpenReadings;
        lastOpenReadings = openReadings;
        if (visitedThrough != store.closedThrough() || ++entriesSinceVisit == ENTRIES_BETWEEN_VISITS) {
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
        entriesSinceVisit = 0;
        openBytes = store.openBytes();
    }
}
