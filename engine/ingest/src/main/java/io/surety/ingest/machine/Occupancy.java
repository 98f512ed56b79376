package io.surety.ingest.machine;

import io.surety.ingest.Formats;
import io.surety.ingest.Room;
import io.surety.ingest.log.Entry;
import io.surety.storage.block.BlockStore;
import io.surety.storage.block.SlideReadings;
import io.surety.storage.block.Spills;
import org.jspecify.annotations.Nullable;

/** How much of its {@link Room} a partition has taken. It goes by replicated state alone, so all replicas refuse the same rows. */
final class Occupancy {
    private final BlockStore store;
    private final Spills spills;
    private final Allowances allowances;
    private final Cutoffs cutoffs;
    private final @Nullable TableHistory table;
    private final Headway headway;

    /** What the listed, placed and packed readings count as. */
    private long openReadings;

    private long denseBytes;
    private long weightOfSeconds;
    private Room room = Room.MOST;

    Occupancy(BlockStore store, Spills spills, Allowances allowances, Cutoffs cutoffs, @Nullable TableHistory table) {
        this.store = store;
        this.spills = spills;
        this.allowances = allowances;
        this.cutoffs = cutoffs;
        this.table = table;
        headway = new Headway(store, cutoffs);
    }

    void follow(Entry entry) {
        room = entry.room();
    }

    /** The room that may be taken before a slide gets no more readings, by the rules of an entry's version. */
    long limitFor(long slide, int version, boolean anyHeld) {
        long forReadings = room.openReadings() - weightOfAccounts();
        return version >= Formats.ANY_SPILLS
                ? headway.limitFor(slide, openWeight(), forReadings)
                : forReadings - (anyHeld ? headway.oldReserveFor(slide, room) : 0);
    }

    /** The open readings, and as many more as their seconds and the remembered refusals count as. */
    long openWeight() {
        return openReadings + weightOfSeconds + cutoffs.refusals().rowCount();
    }

    /** What of that counts against the room. */
    long takenRoom() {
        return cutoffs.oldRules() ? openReadings : openWeight();
    }

    /** With what it pays in advance. */
    long chargedWeight() {
        return openWeight() + headway.weight(openWeight());
    }

    boolean hasRoom() {
        return usedRoom() < room.openReadings();
    }

    long usedRoom() {
        return takenRoom() + weightOfAccounts();
    }

    /** That of the last entry. */
    Room room() {
        return room;
    }

    /** In open readings. */
    private long weightOfAccounts() {
        return cutoffs.oldRules()
                ? 0
                : (allowances.heapBytes() + tableBytes()) / Room.bytesPerOpenReading(store.schema());
    }

    /** What a table's rows take, with a snapshot's copy of them. */
    long tableBytes() {
        return table == null ? 0 : 2 * table.heapBytes();
    }

    void recount() {
        denseBytes = store.denseBytes();
        openReadings = store.listedRows()
                + Room.weightOfDense(store.schema(), denseBytes)
                + Room.weightOfPacked(store.schema(), store.packedBytes() + spills.heapBytes());
        weighSeconds();
    }

    void weighSeconds() {
        weightOfSeconds = Room.weightOfSeconds(store.schema(), store.openSlides());
    }

    /** Gives just what {@link #recount} would, as a replica that starts from a snapshot does that. */
    void weighGrowth(SlideReadings readings, int listedBefore, long bytesBefore) {
        openReadings += readings.listedRows() - listedBefore;
        long moreBytes = readings.denseBytes() - bytesBefore;
        if (moreBytes != 0) {
            openReadings -= Room.weightOfDense(store.schema(), denseBytes);
            denseBytes += moreBytes;
            openReadings += Room.weightOfDense(store.schema(), denseBytes);
        }
    }
}
