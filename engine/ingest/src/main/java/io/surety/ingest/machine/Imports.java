package io.surety.ingest.machine;

import io.surety.ingest.Extract;
import io.surety.ingest.hold.EarlyCloses;
import io.surety.ingest.hold.EarlySlide;
import io.surety.protocol.ReadingBatch;
import io.surety.storage.block.BlockStore;
import org.jspecify.annotations.Nullable;

/** Takes in the slides that a partition is given whole, by its parent or by the task that it derives from. */
record Imports(
        BlockStore store,
        Tenure tenure,
        EarlyCloses early,
        @Nullable TableHistory table,
        Holds holds,
        Closes closes,
        Judge judge) {
    /** They stay on the heap. While results go without silent homes no fence is set, so it lies within seconds of a hold's start. */
    private static final int MOST_EARLY = 64;

    /** What the next extract must skip. */
    int taken() {
        return table == null ? store.rowsIn(store.closedThrough() + 1) : table.importedBuckets();
    }

    boolean wantsEarly() {
        return early.through() < tenure.after() && tenure.after() <= store.closedThrough() + MOST_EARLY;
    }

    void takeIn(EarlySlide slide, long clockMs) {
        if (slide.slide() == early.through() + 1 && wantsEarly() && store.hasIdsFor(slide.batches())) {
            early.takeIn(slide, clockMs);
        }
    }

    void takeIn(Extract extract, long clockMs) {
        // A derived stream's partition may have been fenced since its leader proposed this.
        boolean own = extract.after() < tenure.through() && extract.through() <= tenure.through();
        boolean next = extract.after() == store.closedThrough() && extract.skipped() == taken();
        // One that does not fit changes nothing. Its source keeps the rows, and the leader offers them again.
        if (own && next && store.hasIdsFor(extract.batches())) {
            if (table != null) {
                table.takeIn(extract, store, tenure.after());
            } else {
                for (byte[] batch : extract.batches()) {
                    ReadingBatch readings = ReadingBatch.decode(store.schema(), batch);
                    early.meetAll(readings);
                    store.addAll(readings);
                }
            }
            closes.close(extract.through(), clockMs);
            holds.habits().writeOffThrough(extract.writtenOff());
            judge.recount();
        }
    }

    /** A slide that was imported in part came in the order of its values, so it must begin again in that of its keys. */
    void followManner(BlockStore.Manner manner) {
        if (manner == store.manner()) {
            return;
        }
        if (store.manner() == BlockStore.Manner.LISTED && store.closedThrough() < tenure.after()) {
            store.discard(store.closedThrough() + 1);
        }
        store.setManner(manner);
        judge.recount();
    }
}
