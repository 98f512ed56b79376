package io.surety.ingest.format5;

import io.surety.protocol.Outage;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.block.BlockStore;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/** The counts of the newest closed slides: those that make the usual one, and all that another partition may hold. Replicated. */
final class ClosedCounts {
    /** Of the closed ones, since another partition may keep them open for a loan. */
    private static final int SLIDES_THAT_LEND = 3;

    /** The present one, and the one that has just ended. */
    private static final int SLIDES_ON_THEIR_WAY = 2;

    /** Fewer can come one after another by luck. */
    private static final int READINGS_OF_A_FLEET = 20;

    private static final long NOT_BEGUN = Long.MAX_VALUE;

    private final BlockStore store;
    private final Surroundings around;
    private final IntArrayList counts = new IntArrayList();

    /** What the slides up to this one had lent is forgotten, so they lend no more, though their counts may be known. */
    private long loansForgottenThrough = Long.MIN_VALUE;

    /** The slide of the first live reading. It is seldom whole, and those before it say nothing of the fleet. */
    private long begunAt = NOT_BEGUN;

    /** Whether keys have kept coming back since, with few lulls. In the first seconds of a burst, or of a fleet that reports seldom, each comes once. */
    private boolean keysRepeat;

    /** Of the last 60 slides, of those of them since a backfill went live, and of those since the fleet began. In time all agree. */
    private UsualCount ofAll = UsualCount.NONE;

    private UsualCount ofLive = UsualCount.NONE;
    private UsualCount ofFleet = UsualCount.NONE;

    ClosedCounts(BlockStore store, Surroundings around) {
        this.store = store;
        this.around = around;
    }

    /** What silences are measured against. That takes a whole minute, or a fleet that has shown itself. */
    UsualCount usual() {
        return keysRepeat ? ofFleet : counts.size() >= UsualCount.SECONDS ? ofAll : UsualCount.NONE;
    }

    int median() {
        return Math.max(ofAll.median(), Math.max(ofLive.median(), ofFleet.median()));
    }

    /** The fewest readings with which a second is not short on its own. */
    long leastReadings(double below) {
        return Math.max(
                ofAll.leastReadings(below), Math.max(ofLive.leastReadings(below), ofFleet.leastReadings(below)));
    }

    /** The slides past this one are open, or their counts and loans have been known since they closed. */
    long after() {
        return Math.max(loansForgottenThrough, knownAfter());
    }

    /** The readings of a slide past {@link #after}. */
    int readingsIn(long slide) {
        return slide > store.closedThrough() ? store.rowsIn(slide) : counts.getInt((int) (slide - knownAfter() - 1));
    }

    List<Integer> counts() {
        return counts;
    }

    /** Ignored unless the slides are just before those that are known. */
    void takeIn(long through, List<Integer> earlier) {
        if (through == knownAfter()) {
            counts.addAll(0, earlier);
            loansForgottenThrough = Math.max(loansForgottenThrough, through);
            measure(store.closedThrough());
        }
    }

    /** Call it just before the store closes these slides. */
    void closing(long through) {
        begunAt = around.isBackfilling() ? NOT_BEGUN : begunAt;
        long keptAfter = lendingAfter(through);
        if (!around.oldRules()) {
            loansForgottenThrough = Math.max(loansForgottenThrough, keptAfter);
            // Also without an outage, which may be declared at any time.
            keptAfter = Math.min(keptAfter, through - UsualCount.SECONDS_KEPT);
        }
        for (long slide = Math.max(keptAfter, store.closedThrough()) + 1; slide <= through; slide++) {
            counts.add(store.rowsIn(slide));
            if (slide >= around.liveFrom() && store.rowsIn(slide) > 0) {
                begunAt = Math.min(begunAt, slide);
            }
        }
        keepNewest(through - keptAfter, through);
    }

    /** Forgets all but the slides that still lend, which ends a hold for good, unless the fleet is plainly steady. */
    void outageAdded(Outage outage, long clockMs) {
        long through = store.closedThrough();
        int steady = isSteady(outage.below(), clockMs) ? UsualCount.SECONDS : 0;
        keepNewest(Math.max(steady, through - after()), through);
    }

    /** Whether the last closed minute and the open slides are all alike, but for those whose readings may be on their way. */
    private boolean isSteady(double below, long clockMs) {
        long through = store.closedThrough();
        long last = Math.max(through, StreamSchema.slideOf(clockMs) - SLIDES_ON_THEIR_WAY);
        return counts.size() >= UsualCount.SECONDS
                && LongStream.rangeClosed(through - UsualCount.SECONDS + 1, last)
                        .allMatch(slide -> ofAll.isNear(readingsIn(slide), below));
    }

    private void keepNewest(long slides, long through) {
        counts.removeElements(0, (int) Math.max(0, counts.size() - slides));
        if (around.oldRules()) {
            followOldRules();
        } else {
            keysRepeat = isFleet(UsualCount.lastMinute(since(begunAt, through)));
        }
        measure(through);
    }

    void write(ByteWriter out) {
        Sequel.writeCounts(out, counts);
        out.putLong(begunAt).putBoolean(keysRepeat).putLong(loansForgottenThrough);
    }

    void restore(ByteReader in, boolean hasSilences, long closedThrough) {
        counts.clear();
        counts.addAll(Sequel.readCounts(in));
        if (!hasSilences) {
            loansForgottenThrough = Long.MIN_VALUE;
            followOldRules();
        } else {
            begunAt = in.getLong();
            keysRepeat = in.getBoolean();
            loansForgottenThrough = in.getLong();
        }
        measure(closedThrough);
    }

    private long knownAfter() {
        return store.closedThrough() - counts.size();
    }

    private long lendingAfter(long through) {
        if (around.outage() != null) {
            // An import may be of slides from long before the partition's clock is known.
            return Math.max(
                    Math.min(through - UsualCount.SECONDS, around.lateThrough()), through - Outage.LONGEST.toSeconds());
        }
        if (around.oldRules()) {
            return through;
        }
        // The change that ends a backfill may also be the one that declares an outage.
        return through - (around.isBackfilling() ? UsualCount.SECONDS : SLIDES_THAT_LEND);
    }

    private boolean isFleet(int[] some) {
        long readings = Arrays.stream(some).asLongStream().sum();
        long lulls = Arrays.stream(some)
                .filter(count -> 2L * count * some.length < readings)
                .count();
        return readings >= Math.max(READINGS_OF_A_FLEET, 3L * store.keys().size() / 2) && 4 * lulls <= some.length;
    }

    private void followOldRules() {
        begunAt = counts.isEmpty() ? NOT_BEGUN : Long.MIN_VALUE;
        keysRepeat = false;
    }

    private void measure(long closedThrough) {
        ofAll = ifEnough(since(Long.MIN_VALUE, closedThrough));
        ofLive = ifEnough(since(around.liveFrom(), closedThrough));
        ofFleet = keysRepeat ? UsualCount.of(since(begunAt, closedThrough)) : UsualCount.NONE;
    }

    private static UsualCount ifEnough(int[] some) {
        return some.length < UsualCount.SECONDS_FOR_A_DEVIATION ? UsualCount.NONE : UsualCount.of(some);
    }

    /** Those of the last 90 that are past a slide. */
    private int[] since(long slide, long closedThrough) {
        long wanted = closedThrough - Math.clamp(slide, closedThrough - UsualCount.SECONDS_KEPT, closedThrough);
        return counts.subList((int) Math.max(0, counts.size() - wanted), counts.size())
                .toIntArray();
    }
}
