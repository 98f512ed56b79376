package io.surety.ingest.leader;

import io.surety.ingest.PartitionContext;
import io.surety.ingest.hold.Debts;
import io.surety.ingest.hold.Rhythms;
import io.surety.ingest.hold.SilentHold;
import io.surety.ingest.hold.SilentHomes;
import io.surety.ingest.log.Command;
import io.surety.ingest.machine.PartitionMachine;
import io.surety.storage.block.BlockStore;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Objects;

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
     * @param inDoubt whether nothing tells whose readings are missing, so that every home counts as silent until it reports
     */
    void closeNext(boolean inDoubt, Runnable onCommit) {
        long slide = machine.early().through() + 1;
        if (busy || !machine.mayCloseEarly(slide) || context.isHeldUp(slide)) {
            return;
        }
        SilentHold hold = machine.early().present();
        LongSet before = hold == null ? LongSet.of() : hold.silent();
        LongSet open = slide <= machine.lateThrough() ? LongSet.of() : mayOwe(debtsOf(slide), before, inDoubt);
        busy = true;
        proposer.hurry(
                new Command.CloseEarly(
                        slide, hold == null, SilentHomes.without(open, before), SilentHomes.without(before, open)),
                _ -> {
                    busy = false;
                    onCommit.run();
                },
                _ -> busy = false);
    }

    /** Takes a step in finding the homes that have sent their backlog. */
    void settleDrained(SilentHold hold) {
        if (drained.isEmpty()) {
            long sinceMs = machine.clockMs() - machine.timing().latenessMs();
            drained = hold.drainedBetween(quietSinceMs, sinceMs);
            quietSinceMs = sinceMs;
            nextToCheck = Long.MIN_VALUE;
        }
        nextToCheck = Math.max(nextToCheck, store.closedThrough() + 1);
        for (long work = 0;
                !drained.isEmpty() && work < MOST_WORK_A_REVIEW && !context.isHeldUp(nextToCheck);
                nextToCheck++) {
            if (nextToCheck > hold.through()) {
                proposer.hurry(
                        new Command.Settle(SilentHomes.without(drained, LongSet.of()), quietSinceMs),
                        _ -> {},
                        _ -> quietSinceMs = Long.MIN_VALUE);
                drained.clear();
            } else {
                drained.removeAll(SilentHomes.owing(store, debtsOf(nextToCheck)));
                work += LEAST_WORK_A_SLIDE + store.keys().idLimit();
            }
        }
    }

    private LongSet mayOwe(Debts debts, LongSet silentBefore, boolean inDoubt) {
        double below = Objects.requireNonNull(machine.timing().outage()).below();
        if (!inDoubt && !SilentHomes.lacksMore(rolls.of(debts), debts, below)) {
            return SilentHomes.mayOwe(store, rhythms(), debts, silentBefore);
        }
        LongSet homes =
                SilentHomes.mayOwe(store, rhythms(), debts, machine.early().knownHomes());
        homes.addAll(SilentHomes.lapsed(store, debts));
        return homes;
    }

    private Debts debtsOf(long slide) {
        return rolls.debts(slide, store.closedThrough() + 1, rhythms(), machine.clockMs());
    }

    private Rhythms rhythms() {
        return machine.holds().habits().rhythms();
    }
}
