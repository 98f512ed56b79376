package io.surety.storage.block;

import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.ArrayList;
import java.util.List;

/**
 * Sums over a store's open slides, of which there may be days. A slide leaves them when it first changes, and {@link
 * #settled} takes it in again, so only changed slides are visited.
 */
final class OpenTotals {
    /** The slides with enough loose readings for packing to pay. */
    final LongSortedSet packable = new LongAVLTreeSet();

    /** The slides that would be much smaller if sealed. */
    final LongSortedSet unsettled = new LongAVLTreeSet();

    long looseRows;
    long listedRows;
    long denseBytes;
    long packableRows;
    long tightlyPackableRows;
    long packedBytes;
    long pageBytes;
    private List<SlideReadings> changed = new ArrayList<>();

    void opened(SlideReadings readings) {
        changed.add(readings);
    }

    void changing(SlideReadings readings) {
        count(readings, -1);
        changed.add(readings);
    }

    void closed(SlideReadings readings) {
        settled().count(readings, -1);
    }

    OpenTotals settled() {
        if (!changed.isEmpty()) {
            for (SlideReadings readings : changed) {
                count(readings, 1);
                readings.countedIn(this);
            }
            changed = new ArrayList<>();
        }
        return this;
    }

    private void count(SlideReadings readings, long sign) {
        looseRows += sign * readings.looseRows();
        listedRows += sign * readings.listedRows();
        denseBytes += sign * readings.denseBytes();
        packableRows += sign * readings.packableRows(false);
        tightlyPackableRows += sign * readings.packableRows(true);
        packedBytes += sign * readings.packedBytes();
        pageBytes += sign * readings.packed().pageBytes();
        if (readings.wantsSettling()) {
            var _ = sign > 0 ? unsettled.add(readings.slide()) : unsettled.remove(readings.slide());
        }
        if (readings.packableRows(false) > 0) {
            var _ = sign > 0 ? packable.add(readings.slide()) : packable.remove(readings.slide());
        }
    }
}
