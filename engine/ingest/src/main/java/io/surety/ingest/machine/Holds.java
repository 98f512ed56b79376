package io.surety.ingest.machine;

import io.surety.ingest.Formats;
import io.surety.ingest.format5.OldHolds;
import io.surety.ingest.hold.Backlog;
import io.surety.ingest.hold.Habits;
import io.surety.ingest.hold.RecentCounts;
import io.surety.ingest.log.Command;
import io.surety.protocol.Outage;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.MissingSlidesException;
import io.surety.storage.block.BlockStore;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import org.jspecify.annotations.Nullable;

/**
 * What every replica keeps for the sake of holds. It decides nothing: under a stream's {@code outage} a slide closes when
 * the leader's {@code Warden} has logged that, or at its deadline. Replicated.
 */
public final class Holds {
    /** So many of the closed slides lend, at least. */
    public static final int SLIDES_THAT_LEND = 16;

    private final BlockStore store;
    private final Cutoffs cutoffs;
    private final Tenure tenure;

    /** The due slides that the present batch has rows for, with the readings that they had before it. */
    private final Long2IntMap touched = new Long2IntAVLTreeMap();

    private Habits habits;
    private Backlog backlog = new Backlog();

    /** Null from the first entry on whose leader logs its closes. */
    private @Nullable OldHolds old;

    /** Of the entry being applied. */
    private int entryVersion;

    private long dueThrough = Long.MIN_VALUE;
    private long closedEverywhere = Long.MIN_VALUE;
    private long lendsAfter = Long.MIN_VALUE;

    Holds(BlockStore store, Cutoffs cutoffs, Tenure tenure) {
        this.store = store;
        this.cutoffs = cutoffs;
        this.tenure = tenure;
        habits = new Habits(store, store.closedThrough());
        old = oldHolds();
    }

    public Habits habits() {
        return habits;
    }

    public Backlog backlog() {
        return backlog;
    }

    /** The rule that the entry being applied was written under, if that is the old one. */
    @Nullable
    OldHolds old() {
        return old;
    }

    /** Call it as each entry begins. */
    void follow(int version) {
        entryVersion = version;
        if (old != null && version >= Formats.LOGGED_CLOSES) {
            lendsAfter = old.countedAfter();
            backlog.holdThrough(old.any() ? old.dueThrough() : Long.MIN_VALUE);
            old = null;
        }
    }

    /** Whether slides are open past their time, with leave to take readings. One whose close is on its way does not count. */
    boolean any() {
        long next = Math.max(store.closedThrough(), cutoffs.lateThrough()) + 1;
        return old != null ? old.any() : dueThrough > next || (dueThrough == next && backlog.isAwaitedIn(next));
    }

    /** How far the partition may close in one step, of the slides up to one that is due. */
    long releasedThrough(long due, long clockMs) {
        return old != null
                ? old.releasedThrough(due, clockMs)
                : Math.clamp(cutoffs.lateThrough(), store.closedThrough(), due);
    }

    /** When the next slide closes, once it is due, unless the leader logs its close before. */
    long releaseAtMs() {
        if (old != null) {
            return old.releaseAtMs();
        }
        Outage outage = cutoffs.timing().outage();
        long next = store.closedThrough() + 1;
        return outage == null || next <= cutoffs.lateThrough() ? Long.MIN_VALUE : next * 1000 + outage.latenessMs();
    }

    /** Notes the slides that have come due. Call it before they take another reading. */
    void cameDue(long through, long clockMs) {
        dueThrough = through;
        if (old != null) {
            old.cameDue(through, clockMs);
        } else if (store.closedThrough() < tenure.after()
                && through - 1 > tenure.after()
                && cutoffs.timing().outage() != null) {
            // Its parent may be held, by a silence that goes on here.
            backlog.holdThrough(StreamSchema.slideOf(clockMs));
        }
    }

    /** A reading that held slides have left no room for will be sent again, so its slide waits as if it had gained. */
    void turnedAway(long slide, long clockMs) {
        if (old != null) {
            old.turnedAway(slide, clockMs);
        } else if (any()) {
            backlog.expect(slide, Math.max(clockMs, cutoffs.timetable().dueAtMs(slide)));
        }
    }

    /** Call it before a batch saves its first row of a slide. */
    void touching(long slide) {
        if (old == null && slide <= dueThrough) {
            touched.putIfAbsent(slide, store.rowsIn(slide));
        }
    }

    /** Call it after each batch. */
    void judged(long clockMs) {
        habits.noteArrival(clockMs, cutoffs.dueThrough(clockMs));
        Outage outage = cutoffs.timing().outage();
        if (outage != null && !touched.isEmpty()) {
            RecentCounts recent = habits.recentCounts();
            long most = recent.most();
            // No leader has looked at a slide that waits behind others.
            double thin = outage.below() * (double) recent.least();
            touched.forEach((slide, before) -> {
                boolean lacked =
                        before < thin || backlog.hasGained(slide) || (before < most && backlog.isAwaitedIn(slide));
                if (lacked && store.rowsIn(slide) > before) {
                    backlog.gained(slide, clockMs);
                }
            });
        }
        touched.clear();
    }

    /** Call it just before the store closes these slides. */
    void closing(long through, long clockMs) {
        if (old != null) {
            old.closing(through);
        } else {
            long unwanted = cutoffs.isBackfilling()
                    ? through
                    : Math.max(closedEverywhere, through - Outage.LONGEST.toSeconds());
            lendsAfter = Math.max(lendsAfter, Math.min(unwanted, through - SLIDES_THAT_LEND));
        }
        Outage outage = cutoffs.timing().outage();
        boolean expired = outage != null && through * 1000 + outage.latenessMs() <= clockMs;
        habits.closing(
                through,
                expired,
                entryVersion < Formats.OWED_TO_DEADLINES ? 0 : mostHeldSlides(),
                old != null ? through - old.closedCounts().size() : lendsAfter,
                outage != null && !cutoffs.isBackfilling() && entryVersion >= Formats.CENSUSES);
        if (entryVersion < Formats.NEW_KEYS) {
            habits.rhythms().forgetWhatIsNewerThan(entryVersion);
        }
        if (outage == null || cutoffs.isBackfilling()) {
            habits.writeOffThrough(through);
        }
        backlog.forgetThrough(through);
    }

    /** See {@link Habits#judgedSince}. */
    public long judgedSince(long slide) {
        return habits.judgedSince(slide, mostHeldSlides());
    }

    private long mostHeldSlides() {
        Outage outage = cutoffs.timing().outage();
        return outage == null ? 0 : outage.latenessMs() / 1000;
    }

    public long closedEverywhere() {
        return closedEverywhere;
    }

    void closedEverywhere(long through) {
        closedEverywhere = Math.max(closedEverywhere, through);
    }

    /** The slides past this one are open, or their counts and loans have been known since they closed. */
    long lendsAfter() {
        return old != null ? old.countedAfter() : lendsAfter;
    }

    /**
     * At the leader, the counts of a backfill that a release of format 4 closed; null if none are wanted. They go through
     * the log since replicas may not all have the blocks.
     */
    Command.@Nullable Recount recount(long origin) {
        if (!cutoffs.hasOldBackfill(store.closedThrough())) {
            return null;
        }
        long through = habits.closed().knownAfter();
        IntArrayList found = new IntArrayList();
        try {
            for (long slide = through; slide > Math.max(origin, through - 60); slide--) {
                found.addFirst(store.nextBlock(slide - 1) == slide ? store.sizeOf(slide) : 0);
            }
        } catch (MissingSlidesException _) {
            // Older blocks are deleted or damaged. The newer ones will do.
        }
        return new Command.Recount(through, found);
    }

    void takeIn(Command.Recount recount) {
        habits.closed().prepend(recount.through(), recount.counts());
        if (old != null) {
            old.takeIn(recount.through(), recount.counts());
        }
    }

    void write(ByteWriter out) {
        out.putBoolean(old != null);
        if (old != null) {
            old.write(out);
        }
        habits.write(out.putLong(dueThrough).putLong(closedEverywhere).putLong(lendsAfter));
        backlog.write(out);
    }

    void restore(ByteReader in, int version, long closedThrough) {
        boolean current = version >= Formats.LOGGED_CLOSES;
        habits = new Habits(store, closedThrough);
        old = !current || in.getBoolean() ? oldHolds() : null;
        if (old != null && version > Formats.OLDEST_VERSION) {
            old.restore(in, version >= Formats.SILENCES, closedThrough);
            habits.closed().prepend(closedThrough, old.closedCounts());
        }
        dueThrough = current ? in.getLong() : Long.MIN_VALUE;
        closedEverywhere = current ? in.getLong() : Long.MIN_VALUE;
        lendsAfter = current ? in.getLong() : Long.MIN_VALUE;
        if (current) {
            habits.restore(in, version);
        }
        backlog = current ? Backlog.read(in) : new Backlog();
    }

    private OldHolds oldHolds() {
        return new OldHolds(store, new OldSurroundings(cutoffs, tenure));
    }
}
