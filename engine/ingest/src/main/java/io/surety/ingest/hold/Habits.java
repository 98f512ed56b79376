package io.surety.ingest.hold;

import io.surety.ingest.Formats;
import io.surety.kernels.Marks;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.block.BlockStore;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/** What a partition's fleet usually does. It is kept with or without an outage, which may be declared at any time. */
public final class Habits {
    private static final int LAGS = 61;

    /** By then the results of a close have mostly gone out. */
    private static final int LEARNS_AFTER_MS = 300;

    private final BlockStore store;
    private Rhythms rhythms;

    /** Results wait for a close, so the rhythms learn from it later, or when they are needed. Replicas may differ in when. */
    private @Nullable Lesson unlearnt;

    private long learnsAtMs;
    private ClosedSeconds closed;
    private final Censuses censuses = new Censuses();

    /** How long after its end each of the newest slides got its first reading. */
    private final LongArrayList lagsMs = new LongArrayList();

    private long newestSlide = Long.MIN_VALUE;

    /** The first of the slides that have closed at their deadline since one last closed before it, or Long.MIN_VALUE. */
    private long expiredFrom = Long.MIN_VALUE;

    /** Knows nothing of the slides up to one. */
    public Habits(BlockStore store, long closedThrough) {
        this.store = store;
        rhythms = new Rhythms(closedThrough);
        closed = new ClosedSeconds(closedThrough);
    }

    /** As of the last slide to close. */
    public Rhythms rhythms() {
        if (unlearnt != null) {
            rhythms.learn(unlearnt);
            unlearnt = null;
        }
        return rhythms;
    }

    public ClosedSeconds closed() {
        return closed;
    }

    /** Of a slide that is open or closed. */
    public long readingsIn(long slide) {
        return slide > store.closedThrough() ? store.rowsIn(slide) : closed.readingsIn(slide);
    }

    /** The census that a closed slide had while it was the oldest open one, if that is remembered. */
    public Roll.@Nullable Fleet censusBefore(long closedSlide) {
        return censuses.before(closedSlide);
    }

    public RecentCounts recentCounts() {
        return RecentCounts.before(store.closedThrough() + 1, closed::readingsIn);
    }

    /**
     * An open slide is judged by what the fleet did before this one. That is the slide itself, unless a hold is running out.
     * All the slides that it held then are still owed, for half a minute at least, so that an outage which is too long loses only
     * those that are past their deadlines.
     *
     * @param heldSlides how many a hold has as it runs out
     */
    public long judgedSince(long slide, long heldSlides) {
        return slide < expiredFrom + Math.max(RecentCounts.UNPROVEN_SECONDS, heldSlides) ? expiredFrom : slide;
    }

    /** The newest slide whose readings have usually begun to come by a time. A fleet that always lags is not silent. */
    public long horizon(long clockMs) {
        long lagMs =
                lagsMs.longStream().sorted().skip(lagsMs.size() / 2).findFirst().orElse(0);
        return Math.floorDiv(clockMs - Math.max(0, lagMs), 1000);
    }

    /** Call it after each batch. A backlog says nothing of the usual lag. */
    public void noteArrival(long clockMs, long dueThrough) {
        learnsAtMs = Math.min(learnsAtMs, clockMs + LEARNS_AFTER_MS);
        if (clockMs >= learnsAtMs) {
            var _ = rhythms();
        }
        long slide = store.newestSlide();
        if (slide > Math.max(newestSlide, dueThrough)) {
            newestSlide = slide;
            lagsMs.add(clockMs - slide * 1000);
            lagsMs.removeElements(0, Math.max(0, lagsMs.size() - LAGS));
        }
    }

    /**
     * Call it just before the store closes these slides.
     *
     * @param askedAfter another partition may yet ask about the slides past this one
     * @param takesCensus whether to remember what {@link #censusBefore} tells of those
     */
    public void closing(long through, boolean expired, long heldSlides, long askedAfter, boolean takesCensus) {
        long since = judgedSince(store.closedThrough() + 1, heldSlides);
        if (expiredFrom != Long.MIN_VALUE && !expired) {
            writeOffThrough(store.closedThrough());
        }
        if (!expired) {
            expiredFrom = Long.MIN_VALUE;
        } else if (expiredFrom == Long.MIN_VALUE) {
            expiredFrom = store.closedThrough() + 1;
        }
        if (expired && judgedSince(through + 1, heldSlides) > through) {
            writeOffThrough(through);
        }
        for (long known = rhythms().through(); known < through; ) {
            Lesson next = Lesson.after(known, through, store);
            Rhythms before = rhythms();
            if (takesCensus && next.slide() > askedAfter) {
                long at = known == store.closedThrough() ? since : judgedSince(known + 1, heldSlides);
                censuses.add(known + 1, before.census(store.floor(), at).withFewRepeats());
            }
            known = next.slide();
            if (next.keyBits().length > 0) {
                closed.add(known, store.rowsIn(known), Marks.count(next.keyBits(), next.keyBits().length));
            }
            unlearnt = next;
            learnsAtMs = Long.MAX_VALUE;
        }
        if (takesCensus) {
            censuses.forgetThrough(askedAfter);
        } else {
            censuses.clear();
        }
        closed.forgetThrough(askedAfter - heldSlides - RecentCounts.SECONDS - RecentCounts.UNPROVEN_SECONDS);
    }

    /** Stops waiting for the keys that stopped in the slides up to one. */
    public void writeOffThrough(long slide) {
        rhythms.turnover().writeOffThrough(slide);
    }

    public long heapBytes() {
        return rhythms.heapBytes() + closed.heapBytes() + censuses.heapBytes();
    }

    public void write(ByteWriter out) {
        rhythms().write(out);
        closed.write(out);
        PackedLists.write(out, lagsMs);
        out.putLong(newestSlide).putLong(expiredFrom);
        censuses.write(out);
    }

    public void restore(ByteReader in, int version) {
        rhythms = Rhythms.read(in, version);
        unlearnt = null;
        closed = ClosedSeconds.read(in);
        lagsMs.clear();
        lagsMs.addAll(PackedLists.read(in));
        newestSlide = in.getLong();
        expiredFrom = in.getLong();
        if (version >= Formats.CENSUSES) {
            censuses.restore(in);
        }
    }
}
