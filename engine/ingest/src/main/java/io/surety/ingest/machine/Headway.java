package io.surety.ingest.machine;

import io.surety.ingest.Room;
import io.surety.storage.block.BlockStore;

/**
 * The room that the oldest open slides are sure of under {@code outage}, since only their closing frees the rest. It is a
 * share of what the later slides hold, and is charged with them. So it is there however far the room has shrunk since.
 */
final class Headway {
    private static final int PARTS = 8;

    /** With three latenesses' worth more, so that slides which each wait that long still gain on the clock. */
    private static final int FEWEST_SLIDES = 16;

    private static final int MOST_SLIDES = 256;

    private final BlockStore store;
    private final Cutoffs cutoffs;

    Headway(BlockStore store, Cutoffs cutoffs) {
        this.store = store;
        this.cutoffs = cutoffs;
    }

    /** In open readings, when all slides together weigh so much. A stream that keeps up has no later slides, and pays nothing. */
    long weight(long openWeight) {
        return hasLaterSlides() ? (openWeight - weightThrough(lastSlide())) / PARTS : 0;
    }

    /** The weight of all slides at which this one stops taking readings, in a room of some size. */
    long limitFor(long slide, long openWeight, long room) {
        if (cutoffs.timing().outage() != null && slide > lastSlide()) {
            return room - room / (PARTS + 1);
        }
        if (!hasLaterSlides()) {
            return room;
        }
        // The others must not take what the very oldest needs.
        long unused = slide == store.closedThrough() + 1
                ? weight(openWeight) - weightThrough(slide)
                : weight(openWeight) / 2 - weightThrough(lastSlide());
        return Math.max(room, openWeight + unused);
    }

    /** What a slide had to leave of the room in a hold, before {@code Formats#ANY_SPILLS}. */
    long oldReserveFor(long slide, Room room) {
        return slide > store.closedThrough() + wantedSlides() ? room.openReadings() / PARTS : 0;
    }

    private boolean hasLaterSlides() {
        return cutoffs.timing().outage() != null && store.newestSlide() > lastSlide();
    }

    private long lastSlide() {
        return store.closedThrough() + Math.min(MOST_SLIDES, wantedSlides());
    }

    private long wantedSlides() {
        return FEWEST_SLIDES + 3 * cutoffs.timing().latenessMs() / 1000;
    }

    private long weightThrough(long slide) {
        return store.listedRowsThrough(slide)
                + Room.weightOfDense(store.schema(), store.denseBytesThrough(slide))
                + Room.weightOfPacked(store.schema(), store.packedBytesThrough(slide));
    }
}
