package io.surety.ingest;

import io.surety.protocol.Outage;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.block.BlockStore;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;

/** The counts of the newest closed slides: those that make the usual one, and all that another partition may hold. Replicated. */
final class ClosedCounts {
    /** Of the closed ones, since another partition may keep them open for a loan. */
    private static final int SLIDES_THAT_LEND = 3;

    private static final long NOT_BEGUN = Long.MAX_VALUE;

    private final BlockStore store;
    private final Cutoffs cutoffs;
    private final IntArrayList counts = new IntArrayList();

    /** The slide of the first reading. It is seldom whole, and those before it say nothing of the fleet. */
    private long begunAt = NOT_BEGUN;

    /** Of the last 60 slides, and of those of them that follow the first reading. They differ only in the first minute. */
    private UsualCount ofAll = UsualCount.NONE;

    private UsualCount ofFleet = UsualCount.NONE;

    ClosedCounts(BlockStore store, Cutoffs cutoffs) {
        this.store = store;
        this.cutoffs = cutoffs;
    }

    UsualCount usual() {
        return cutoffs.oldRules() ? ofAll : ofFleet;
    }

    /** The fewest readings with which a second is not short on its own. */
    long leastReadings(double below) {
        return Math.max(ofAll.leastReadings(below), usual().leastReadings(below));
    }

    boolean expectsNone() {
        return ofAll.median() == 0 && usual().median() == 0;
    }

    /** The slides past this one are open, or their counts are known. */
    long after() {
        return store.closedThrough() - counts.size();
    }

    /** The readings of a slide past {@link #after}. */
    int readingsIn(long slide) {
        return slide > store.closedThrough() ? store.rowsIn(slide) : counts.getInt((int) (slide - after() - 1));
    }

    /** Call it just before the store closes these slides. */
    void closing(long through) {
        long keptAfter = keptAfter(through);
        for (long slide = Math.max(keptAfter, store.closedThrough()) + 1; slide <= through; slide++) {
            counts.add(store.rowsIn(slide));
        }
        counts.removeElements(0, (int) Math.max(0, counts.size() - (through - keptAfter)));
        if (cutoffs.oldRules()) {
            countAll();
        } else if (store.closedThrough() < cutoffs.liveFrom()
                && newest(UsualCount.SECONDS).intStream().allMatch(count -> count == 0)) {
            // A backfill ended long before the present, so the fleet has yet to begin.
            begunAt = NOT_BEGUN;
        } else if (begunAt == NOT_BEGUN && store.oldestOpen() <= through) {
            begunAt = store.oldestOpen();
        }
        measure(through);
    }

    void write(ByteWriter out) {
        Formats.writeList(out, counts, count -> out.putVarint(count));
        out.putLong(begunAt);
    }

    void restore(ByteReader in, int version, long closedThrough) {
        counts.clear();
        counts.addAll(Formats.readList(in, _ -> in.getCount(Integer.MAX_VALUE)));
        if (version < Formats.SILENCES) {
            countAll();
        } else {
            begunAt = in.getLong();
        }
        measure(closedThrough);
    }

    private long keptAfter(long through) {
        if (cutoffs.timing().outage() != null) {
            // An import may be of slides from long before the partition's clock is known.
            return Math.max(
                    Math.min(through - UsualCount.SECONDS, cutoffs.lateThrough()),
                    through - Outage.LONGEST.toSeconds());
        }
        if (cutoffs.oldRules()) {
            return through;
        }
        return through - (cutoffs.declaresOutage() ? UsualCount.SECONDS : SLIDES_THAT_LEND);
    }

    private void countAll() {
        begunAt = counts.isEmpty() ? NOT_BEGUN : Long.MIN_VALUE;
    }

    private void measure(long closedThrough) {
        long after = Math.clamp(begunAt, closedThrough - UsualCount.SECONDS, closedThrough);
        int[] all = newest(UsualCount.SECONDS).toIntArray();
        ofAll = all.length < UsualCount.SECONDS_FOR_A_DEVIATION ? UsualCount.NONE : UsualCount.of(all);
        ofFleet = UsualCount.of(newest((int) (closedThrough - after)).toIntArray());
    }

    private IntList newest(int most) {
        return counts.subList(Math.max(0, counts.size() - most), counts.size());
    }
}
