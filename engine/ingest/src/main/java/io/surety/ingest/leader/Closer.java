package io.surety.ingest.leader;

import io.surety.consensus.Group;
import io.surety.ingest.Hold;
import io.surety.ingest.PartitionContext;
import io.surety.ingest.Terms;
import io.surety.ingest.log.Command;
import io.surety.ingest.machine.PartitionMachine;
import io.surety.platform.Loop;
import io.surety.storage.MissingSlidesException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** While its replica leads, commits the clock at the moment that a slide is due to close or its hold ends, with or without traffic. */
public final class Closer {
    /** Bounds the time to notice that the clock was set, or has changed from manual to wall. */
    private static final int POLL_MS = 250;

    private static final int RETRY_MS = 10;

    private final Loop loop;
    private final Group<?> group;
    private final PartitionContext context;
    private final PartitionMachine machine;
    private final Proposer proposer;
    private final RecallPace pace;
    private @Nullable Warden warden;
    private long proposedThrough = Long.MIN_VALUE;
    private long proposedFloor = Long.MIN_VALUE;
    private List<Terms> proposedTerms = List.of();
    private Loop.@Nullable Timer timer;
    private boolean releasing;
    private boolean stopped;

    public Closer(Loop loop, Group<?> group, PartitionContext context, PartitionMachine machine, Proposer proposer) {
        this.loop = loop;
        this.group = group;
        this.context = context;
        this.machine = machine;
        this.proposer = proposer;
        pace = new RecallPace(loop, machine.spec().schema());
    }

    public @Nullable Hold hold() {
        return warden == null ? null : warden.hold();
    }

    public void leaderChanged() {
        dismissWarden();
        restart(0);
    }

    public void stop() {
        stopped = true;
        dismissWarden();
        cancelTimer();
    }

    private void dismissWarden() {
        if (warden != null) {
            warden.stop();
            warden = null;
        }
    }

    private void restart(long delayMs) {
        proposedThrough = Long.MIN_VALUE;
        proposedFloor = Long.MIN_VALUE;
        proposedTerms = List.of();
        releasing = false;
        checkIn(delayMs);
    }

    private void check() {
        if (!group.leads()) {
            return;
        }
        long clockMs = context.clockMs();
        if (clockMs == Long.MIN_VALUE) {
            checkIn(RETRY_MS);
            return;
        }
        long sealed = context.wallClock() ? Long.MIN_VALUE : context.sealedThrough();
        long due = Math.max(machine.closableThrough(clockMs), sealed);
        // Under a wall clock the floor travels with the next close.
        long floor = context.wallClock() ? Long.MIN_VALUE : machine.safeFloor(context.floor());
        if (termsHaveSettled()
                || due > Math.max(proposedThrough, machine.store().closedThrough())
                || floor > Math.max(proposedFloor, machine.store().floor())) {
            proposedThrough = due;
            proposedFloor = floor;
            proposedTerms = List.copyOf(context.terms());
            proposer.hurry(new Command.Sync(), _ -> synced(), _ -> restart(RETRY_MS));
        }
        if (warden == null) {
            warden = new Warden(loop, context, machine, proposer, () -> checkIn(0));
        }
        warden.review();
        long nextMs = machine.timetable().dueAtMs(machine.timetable().dueThrough(clockMs) + 1);
        if (warden.wakeAtMs() > clockMs) {
            nextMs = Math.min(nextMs, warden.wakeAtMs());
        }
        long releaseAtMs = machine.releaseAtMs();
        if (releaseAtMs > clockMs) {
            nextMs = Math.min(nextMs, releaseAtMs);
        }
        if (!releasing && (releaseAtMs <= clockMs || machine.needsRecall() || machine.canMakeRoom(proposer.room()))) {
            release();
        }
        checkIn(context.wallClock() ? Math.min(POLL_MS, nextMs - clockMs) : POLL_MS);
    }

    private void release() {
        long mostBytes = pace.bytesLeft(proposer.room(), context.shareOfFreeBytes());
        if (machine.needsRecall() && mostBytes <= 0) {
            return;
        }
        try {
            Command command = machine.needsRecall() ? pace.counted(machine.recall(mostBytes)) : new Command.Sync();
            releasing = true;
            proposer.hurry(command, _ -> released(), _ -> restart(RETRY_MS));
        } catch (MissingSlidesException _) {
            // The next check tries again, and by then a peer may have supplied the spill.
        }
    }

    /** A slide may then be due that is not by the tentative terms in the log. */
    private boolean termsHaveSettled() {
        List<Terms> logged = machine.allowances().terms();
        return !logged.isEmpty()
                && logged.getLast().tentative()
                && Terms.isNewer(context.terms(), logged)
                && Terms.isNewer(context.terms(), proposedTerms);
    }

    private void synced() {
        if (warden != null) {
            warden.review();
        }
        if (machine.releaseAtMs() <= machine.clockMs()) {
            checkIn(0);
        }
    }

    private void released() {
        releasing = false;
        checkIn(0);
    }

    private void checkIn(long delayMs) {
        cancelTimer();
        if (!stopped) {
            timer = loop.schedule(delayMs, this::check);
        }
    }

    private void cancelTimer() {
        if (timer != null) {
            timer.cancel();
        }
    }
}
