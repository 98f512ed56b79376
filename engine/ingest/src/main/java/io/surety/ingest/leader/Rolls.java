package io.surety.ingest.leader;

import io.surety.ingest.PartitionContext;
import io.surety.ingest.hold.Debts;
import io.surety.ingest.hold.Habits;
import io.surety.ingest.hold.RecentCounts;
import io.surety.ingest.hold.Rhythms;
import io.surety.ingest.hold.Roll;
import io.surety.ingest.hold.RollCall;
import io.surety.ingest.hold.Sightings;
import io.surety.ingest.hold.SilentHold;
import io.surety.ingest.machine.Allowances;
import io.surety.ingest.machine.Holds;
import io.surety.ingest.machine.PartitionMachine;
import io.surety.storage.block.BlockStore;
import it.unimi.dsi.fastutil.longs.LongList;
import org.jspecify.annotations.Nullable;

/** At a leader, reads from the replicated state what the partition has of a second, for itself or for another. */
public final class Rolls {
    /** A key's missing reading may have been refused in a second this far from the one that it seems to owe. */
    private static final int SLIDES_NEARBY = Holds.SLIDES_THAT_LEND;

    /** By then a split's child has met the keys that its parent had, but for very slow ones. */
    private static final int SLIDES_TO_MEET_KEYS = RecentCounts.SECONDS;

    private final PartitionContext context;
    private final PartitionMachine machine;
    private final BlockStore store;

    public Rolls(PartitionContext context, PartitionMachine machine) {
        this.context = context;
        this.machine = machine;
        store = machine.store();
    }

    /** What the keys owe a slide. {@code oldestOpen} is the slide after the last that the rhythms know. */
    public Debts debts(long slide, long oldestOpen, Rhythms rhythms, long clockMs) {
        Debts debts = debtsWithoutReplacements(slide, oldestOpen, rhythms, clockMs);
        findReplacements(debts, rhythms);
        return debts;
    }

    public void findReplacements(Debts debts, Rhythms rhythms) {
        debts.findReplacements(store, machine.early().sightings(), rhythms);
    }

    Debts debtsWithoutReplacements(long slide, long oldestOpen, Rhythms rhythms, long clockMs) {
        return new Debts(
                store,
                machine.early().sightings(),
                rhythms,
                new Debts.Second(
                        slide,
                        machine.holds().judgedSince(oldestOpen),
                        knownAfter(),
                        Math.max(slide, habits().horizon(clockMs)),
                        machine.spec().child() ? machine.spec().origin() + SLIDES_TO_MEET_KEYS : Long.MIN_VALUE,
                        machine.tenure().through(),
                        machine.allowances().refusingBetween(slide - SLIDES_NEARBY, slide + SLIDES_NEARBY)));
    }

    public Roll of(Debts debts) {
        return of(debts.second().slide(), debts.second().since(), debts.count());
    }

    /** Null unless the slide is this partition's, and open. */
    @Nullable
    Debts debtsIfOpen(long slide, long clockMs) {
        return machine.tenure().owns(slide) && slide > store.closedThrough()
                ? debts(slide, store.closedThrough() + 1, habits().rhythms(), clockMs)
                : null;
    }

    /** @param debts from {@link #debtsIfOpen}, perhaps a moment ago */
    RollCall.Answer answer(RollCall call, @Nullable Debts debts) {
        long slide = call.slide();
        if (!machine.tenure().owns(slide)) {
            long after = Math.max(slide, Math.min(machine.tenure().after(), store.newestSlide()));
            return new RollCall.Answer(
                    Roll.ofHeir(store.nextOpen(after), machine.holds().backlog().lastAtMs()),
                    LongList.of(new Sightings(store).nextOfEach(call.sought().toLongArray(), after)));
        }
        Roll.Keys keys = debts != null && slide > store.closedThrough() ? debts.count() : keysOfClosed(slide);
        return new RollCall.Answer(of(slide, call.since(), keys), LongList.of());
    }

    private Roll.Keys keysOfClosed(long slide) {
        long reported = habits().closed().keysIn(slide);
        Debts next = debtsIfOpen(store.closedThrough() + 1, machine.clockMs());
        return next == null ? Roll.Keys.settled(reported) : next.count().settledAt(slide, reported);
    }

    /** A second that has refused a reading for its rate takes no more, so it is owed nothing and lacks nothing. */
    private Roll of(long slide, long since, Roll.Keys keys) {
        Allowances allowances = machine.allowances();
        boolean full = allowances.isRefusing(slide);
        long givenUp = full ? Long.MAX_VALUE : context.givenUpThrough();
        RecentCounts before = RecentCounts.before(since, each -> each > givenUp ? habits().readingsIn(each) : 0);
        long readings = habits().readingsIn(slide);
        // One that has closed early for all who are missing counts as having what is usual.
        if (readings < before.mean() && canGainNothing(slide)) {
            readings = (long) Math.ceil(before.mean());
        }
        return new Roll(
                census(slide, since),
                full ? Roll.Keys.settled(keys.reported()) : keys,
                readings,
                before,
                !full && readings < allowances.allowance(slide),
                Math.min(habits().closed().nextFilled(slide), nextOpenOrFull(slide)),
                machine.holds().backlog().lastAtMs());
    }

    private Roll.Fleet census(long slide, long since) {
        // Replicas do not know what has been given up, so the censuses that they took count the keys that left then.
        if (slide <= store.closedThrough() && knownAfter() == store.floor()) {
            Roll.Fleet then = habits().censusBefore(slide);
            if (then != null) {
                return then;
            }
        }
        // The keys that an earlier open second waits for have not left.
        long waitsSince = machine.holds().judgedSince(store.closedThrough() + 1);
        return habits().rhythms().census(knownAfter(), Math.min(since, waitsSince));
    }

    private boolean canGainNothing(long slide) {
        SilentHold hold = machine.early().present();
        return hold != null
                && slide > store.closedThrough()
                && (hold.awaitsNobodyIn(slide)
                        // Where keys report several times a second, one that is there may have more to come.
                        || (habits().closed().readingsPerKey() <= 1
                                && machine.early().refusesAllThatItLacks(slide)));
    }

    private long nextOpenOrFull(long slide) {
        Long full = machine.allowances()
                .refusingBetween(slide, slide + SLIDES_NEARBY)
                .higher(slide);
        return Math.min(store.nextOpen(slide), full == null ? Long.MAX_VALUE : full);
    }

    private long knownAfter() {
        return Math.max(store.floor(), context.givenUpThrough());
    }

    private Habits habits() {
        return machine.holds().habits();
    }
}
