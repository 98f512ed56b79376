package io.surety.ingest.machine;

import io.surety.ingest.Formats;
import io.surety.ingest.Room;
import io.surety.ingest.log.Command;
import io.surety.ingest.log.Entry;
import io.surety.protocol.StreamSchema;
import io.surety.storage.MissingSlidesException;
import io.surety.storage.block.BlockStore;
import io.surety.storage.block.Spills;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * Moves open readings off the heap as the room fills: first into packed pages, then to disk. It goes by entries and
 * replicated state alone, so every replica makes the same spills.
 */
final class Spiller {
    /** So many of the oldest open slides spill last, and are called back once half as many are left before the next. */
    private static final int SLIDES_ON_THE_HEAP = 16;

    /** This keeps the loop for some milliseconds. */
    private static final int MOST_PACKED_A_STEP = 1 << 19;

    /** However cheap their tiles are, one snapshot writes all loose readings, and one entry may close them all. */
    private static final int MOST_LOOSE = 1 << 25;

    /** A listed reading takes the heap of more than so many in tiles. */
    private static final int TILED_ROWS_TO_A_LISTED = 4;

    /** Nearly all of a second's readings have come so many seconds after it. */
    private static final int SLIDES_FILLING = 6;

    private final BlockStore store;
    private final Spills spills;
    private final Occupancy occupancy;
    private final Judge judge;
    private final IntSupplier version;
    private final LongSupplier clockMs;

    Spiller(
            BlockStore store,
            Spills spills,
            Occupancy occupancy,
            Judge judge,
            IntSupplier version,
            LongSupplier clockMs) {
        this.version = version;
        this.clockMs = clockMs;
        this.store = store;
        this.spills = spills;
        this.occupancy = occupancy;
        this.judge = judge;
    }

    /** Held slides stay for long, so they are packed whatever the room. Before {@link Formats#ANY_SPILLS}, no others were. */
    void stowHeld(long through, Entry entry) {
        if (store.listedRows() < store.looseRows() / TILED_ROWS_TO_A_LISTED) {
            // Tiles are small already. Packing costs more than saving did, so a late close would delay the next.
            return;
        }
        Room room = entry.room();
        boolean maySpill = entry.version() >= Formats.SPILLS && entry.version() < Formats.ANY_SPILLS;
        boolean tight = maySpill
                && occupancy.openWeight() > room.openReadings() / 2
                && store.looseRowsThrough(through) > room.openReadings() / 8;
        if (store.packThrough(
                through, tight, entry.version() >= Formats.ANY_SPILLS ? packing() : BlockStore.Packing.KEY_BITS)) {
            judge.recount();
        }
        if (maySpill && wantsSpill(room, SLIDES_ON_THE_HEAP)) {
            spill(SLIDES_ON_THE_HEAP);
        }
    }

    /** One step of each kind that the room calls for. */
    void makeRoom(Room room) {
        if (wantsPacking(room, false)) {
            pack(room, false);
        }
        if (wantsPacking(room, true)) {
            pack(room, true);
        }
        if (wantsSpill(room, SLIDES_ON_THE_HEAP)) {
            spill(SLIDES_ON_THE_HEAP);
        }
        if (wantsSpillOfAll(room)) {
            spill(1);
        }
    }

    boolean canMakeRoom(Room room) {
        return wantsPacking(room, false)
                || wantsPacking(room, true)
                || wantsSpill(room, SLIDES_ON_THE_HEAP)
                || wantsSpillOfAll(room);
    }

    /** Pages that come back early must leave room for the backlog of older slides, and must not spill again at once. */
    boolean wantsEarlyRecall(Room room) {
        long slide = spills.oldestSlide();
        return slide <= store.closedThrough() + SLIDES_ON_THE_HEAP / 2
                && !room.isCrowdedBy(occupancy.usedRoom())
                && !room.isNearlyFilledBy(occupancy.usedRoom() + weightOf(spills.bytesOf(slide)));
    }

    /**
     * The pages of the oldest spilled slide, and of those after it that are sure to close. Throws {@link
     * MissingSlidesException} if this replica's copy of a spill awaits repair.
     */
    Command.Recall recall(long closingThrough, long mostBytes) {
        return new Command.Recall(spills.readThrough(Math.max(spills.oldestSlide(), closingThrough), mostBytes));
    }

    /** Tight packing makes small pages, each of which costs heap even on disk, so it takes more to call for it. */
    private boolean wantsPacking(Room room, boolean tight) {
        boolean crowded = room.isCrowdedBy(occupancy.usedRoom()) || store.looseRows() > MOST_LOOSE;
        return crowded && store.packableRows(tight, spared(room)) > room.least() / (tight ? 8 : 32);
    }

    /** Once the room is filling, and the pages are worth a write. */
    private boolean wantsSpill(Room room, int keptSlides) {
        return occupancy.openWeight() > room.least() / 4
                && weightOf(spills.bytesPast(store.closedThrough() + keptSlides)) > room.least() / 32;
    }

    private boolean wantsSpillOfAll(Room room) {
        return room.isNearlyFilledBy(occupancy.usedRoom()) && wantsSpill(room, 1);
    }

    private BlockStore.Packing packing() {
        return version.getAsInt() >= Formats.TILE_PAGES ? BlockStore.Packing.TILES : BlockStore.Packing.KEY_LISTS;
    }

    /** A second that is packed while it fills is packed again and again, and its readings lose the quick way in. */
    private BlockStore.Spared spared(Room room) {
        long present = StreamSchema.slideOf(clockMs.getAsLong());
        return version.getAsInt() < Formats.TILE_PAGES || room.isNearlyFilledBy(occupancy.usedRoom())
                ? BlockStore.Spared.NONE
                : new BlockStore.Spared(present - SLIDES_FILLING, present + 1);
    }

    private void pack(Room room, boolean tight) {
        store.packNewest(MOST_PACKED_A_STEP, tight, packing(), spared(room));
        judge.recount();
    }

    private void spill(int keptSlides) {
        spills.spillPast(store.closedThrough() + keptSlides);
        judge.recount();
    }

    private long weightOf(long packedBytes) {
        return Room.weightOfPacked(store.schema(), packedBytes);
    }
}
