package io.surety.ingest.leader;

import io.surety.ingest.PartitionContext;
import io.surety.ingest.hold.Debts;
import io.surety.ingest.hold.Rhythms;
import io.surety.ingest.hold.Roll;
import io.surety.ingest.hold.SilentHold;
import io.surety.ingest.hold.SilentHomes;
import io.surety.ingest.log.Command;
import io.surety.ingest.machine.PartitionMachine;
import io.surety.storage.block.BlockStore;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;

/**
 * For one term as leader under {@code keys: silent}, closes each held second on time for the homes that owe it nothing, and all
 * of them for a home whose backlog has come.
 */
final class EarlyCloser {
    /** In keys. Looking through a long hold is spread over many reviews. */
    private static final int MOST_WORK_A_REVIEW = 1 << 19;

    private static final int LEAST_WORK_A_SLIDE = 1 << 8;

    private final PartitionContext context;
    private final PartitionMachine machine;
    private final BlockStore store;
    private final Proposer proposer;
    private final Rolls rolls;
    private boolean busy;

    // The homes that have been quiet since a time, and owe none of the held seconds before one.
    private LongSet drained = new LongOpenHashSet();
    private long quietSinceMs = Long.MIN_VALUE;
    private long nextToCheck;
    /** The homes that were called back since then. They may have been quiet from before. */
    private final LongSet returned = new LongOpenHashSet();

    EarlyCloser(PartitionContext context, PartitionMachine machine, Proposer proposer, Rolls rolls) {
        this.context = context;
        this.machine = machine;
        this.proposer = proposer;
        this.rolls = rolls;
        store = machine.store();
    }

    /**
     * Closes the next second early, once every batch that came in time for it has been applied.
     *
     * @param foundShort the rolls by which it is short, if it begins a hold
     */
    void closeNext(List<Roll> foundShort, Runnable onCommit) {
        long slide = machine.early().through() + 1;
        if (busy
                || !machine.mayCloseEarly(slide)
                || mayHaveUnread(slide)
                || context.mayHaveMore(slide, machine.holds().backlog())) {
            return;
        }
        SilentHold hold = machine.early().present();
        LongSet before = hold == null ? LongSet.of() : hold.silent();
        // A newcomer may have a backlog for the seconds up to its first reading.
        LongSet unheard = hold == null ? LongSet.of() : hold.silentOrNew();
        LongSet draining = hold == null ? LongSet.of() : hold.drainingSince(latenessAgoMs());
        LongSet open =
                slide <= machine.lateThrough() ? LongSet.of() : mayOwe(slide, rule(unheard, draining), foundShort);
        LongList back = SilentHomes.without(before, open);
        busy = true;
        proposer.hurry(
                new Command.CloseEarly(slide, hold == null, SilentHomes.without(open, before), back),
                _ -> {
                    busy = false;
                    returned.addAll(back);
                    onCommit.run();
                },
                _ -> busy = false);
    }

    /** Takes a step in finding the homes that have sent their backlog. */
    void settleDrained(SilentHold hold) {
        if (mayHaveUnread(hold.through())) {
            return;
        }
        if (drained.isEmpty()) {
            long sinceMs = latenessAgoMs();
            drained = hold.drainedBetween(quietSinceMs, sinceMs);
            if (!returned.isEmpty()) {
                returned.retainAll(hold.drainedBetween(Long.MIN_VALUE, sinceMs));
                drained.addAll(returned);
                returned.clear();
            }
            quietSinceMs = sinceMs;
            nextToCheck = Long.MIN_VALUE;
        }
        nextToCheck = Math.max(nextToCheck, store.closedThrough() + 1);
        for (long work = 0;
                !drained.isEmpty()
                        && work < MOST_WORK_A_REVIEW
                        && !context.mayHaveMore(nextToCheck, machine.holds().backlog());
                nextToCheck++) {
            if (nextToCheck > hold.through()) {
                proposer.hurry(
                        new Command.Settle(SilentHomes.without(drained, LongSet.of()), quietSinceMs),
                        _ -> {},
                        _ -> quietSinceMs = Long.MIN_VALUE);
                drained.clear();
            } else {
                drained.removeAll(rule(LongSet.of(), LongSet.of()).owing(debtsOf(nextToCheck)));
                work += LEAST_WORK_A_SLIDE + store.keys().idLimit();
            }
        }
    }

    /** A home may only seem quiet, however long the second has been due. */
    private boolean mayHaveUnread(long slide) {
        return context.mayHaveUnreadNotice(slide, true, 0);
    }

    private LongSet mayOwe(long slide, SilentHomes rule, List<Roll> foundShort) {
        double below = Objects.requireNonNull(machine.timing().outage()).below();
        Debts debts = debtsOf(slide);
        // A second whose readings have only begun to come would make every home seem silent.
        List<Debts> neighbours = LongStream.of(slide - 1, slide + 1)
                .filter(each -> rule.secondsComeInParts() && machine.tenure().owns(each))
                .filter(each ->
                        store.closedThrough() < each && each < debts.second().horizon())
                .mapToObj(this::debtsOf)
                .toList();
        return rule.mayOwe(debts, neighbours, rolls.of(debts), foundShort, below);
    }

    private long latenessAgoMs() {
        return machine.clockMs() - machine.timing().latenessMs();
    }

    private SilentHomes rule(LongSet silentBefore, LongSet draining) {
        return new SilentHomes(store, machine.spills(), machine.holds().habits(), silentBefore, draining);
    }

    private Debts debtsOf(long slide) {
        return rolls.debts(slide, store.closedThrough() + 1, rhythms(), machine.clockMs());
    }

    private Rhythms rhythms() {
        return machine.holds().habits().rhythms();
    }
}
