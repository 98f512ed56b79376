package io.surety.ingest;

import io.surety.storage.block.BlockStore;

/** The heap that a partition is charged for. It is asked after every entry, so it visits the slides only now and then. */
final class Footprint {
    private static final int ENTRIES_BETWEEN_VISITS = 32;

    private final BlockStore store;
    private final int bytesPerOpenReading;
    private long visitedThrough = Long.MIN_VALUE;
    private int entriesSinceVisit;
    private long visitedReadings;
    private long openBytes;
    private long cachedBytes;
    private long lastOpenReadings;
    private boolean active;

    Footprint(BlockStore store) {
        this.store = store;
        this.bytesPerOpenReading = Room.bytesPerOpenReading(store.schema());
    }

    /** Open slides count twice, since a snapshot copies them. Readings since the last visit count at their full price. */
    long bytes(long openReadings) {
        active |= openReadings != lastOpenReadings;
        boolean shrunk = openReadings < lastOpenReadings;
        lastOpenReadings = openReadings;
        if (shrunk || visitedThrough != store.closedThrough() || ++entriesSinceVisit == ENTRIES_BETWEEN_VISITS) {
            visit();
        }
        long unvisitedBytes = (openReadings - visitedReadings) * bytesPerOpenReading;
        return store.keys().heapBytes() + cachedBytes + 2 * openBytes + unvisitedBytes;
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
        visitedReadings = lastOpenReadings;
        openBytes = store.open().heapBytes();
        cachedBytes = store.cachedBytes();
    }
}
