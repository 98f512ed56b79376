package io.surety.ingest.leader;

import io.surety.ingest.Hold;
import io.surety.ingest.PartitionContext;
import io.surety.ingest.hold.Backlog;
import io.surety.ingest.hold.Debts;
import io.surety.ingest.hold.HoldRule;
import io.surety.ingest.hold.Rhythms;
import io.surety.ingest.hold.Roll;
import io.surety.ingest.hold.SilentHold;
import io.surety.ingest.log.Command;
import io.surety.ingest.machine.PartitionMachine;
import io.surety.platform.Loop;
import io.surety.protocol.Outage;
import io.surety.protocol.StreamSchema;
import io.surety.storage.block.BlockStore;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** For one term as leader under a stream's {@code outage}, decides whether each second that is due closes or is held, and logs that. */
final class Warden {
    /** In keys and readings. A long hold is let go over several entries, each of which takes some milliseconds to decide. */
    private static final int MOST_WORK_A_CLOSE = 1 << 20;

    private static final int LEAST_WORK_A_SLIDE = 1 << 10;

    private final PartitionContext context;
    private final PartitionMachine machine;
    private final BlockStore store;
    private final Proposer proposer;
    private final Runnable onCommit;
    private final Rolls rolls;
    private final Inquiry inquiry;
    private final EarlyCloser earlyCloser;
    private final ReviewPace pace = new ReviewPace();
    private final long ledSinceMs;
    private @Nullable Hold hold;

    /** The slide that was last found short, and when it was first found not to be, or Long.MAX_VALUE. */
    private long shortSlide = Long.MIN_VALUE;

    private long shortUntilMs;
    /** The keys that owed the last second to close with no latecomers expected. */
    private long usuallyOwing;

    private long wakeAtMs = Long.MAX_VALUE;
    private boolean busy;
    private boolean stopped;

    /** @param onCommit is to call {@link #review} again */
    Warden(Loop loop, PartitionContext context, PartitionMachine machine, Proposer proposer, Runnable onCommit) {
        this.onCommit = onCommit;
        this.context = context;
        this.machine = machine;
        this.proposer = proposer;
        store = machine.store();
        rolls = new Rolls(context, machine);
        inquiry = new Inquiry(loop, context, machine, rolls);
        earlyCloser = new EarlyCloser(context, machine, proposer, rolls);
        ledSinceMs = context.clockMs();
    }

    @Nullable
    Hold hold() {
        return hold;
    }

    /** When the oldest held second will close if no more readings come, or Long.MAX_VALUE while it is short or held up. */
    long wakeAtMs() {
        return wakeAtMs;
    }

    void stop() {
        stopped = true;
    }

    /** Call it when a second comes due, and often while one is held. */
    void review() {
        long nowMs = context.clockMs();
        if (stopped || nowMs == Long.MIN_VALUE) {
            return;
        }
        Outage outage = machine.timing().outage();
        long next = store.closedThrough() + 1;
        long due = machine.closableThrough(nowMs);
        if (outage != null && due >= next && next > context.givenUpThrough() && mayHaveUnread(next, nowMs)) {
            // Nothing is known to be missing, so this wait begins no hold.
            context.holds(hold);
            return;
        }
        SilentHold silent = machine.early().present();
        if (silent != null) {
            earlyCloser.closeNext(List.of(), onCommit);
            // Once the oldest second is no longer short, closing for good is quicker.
            if (hold != null && wakeAtMs == Long.MAX_VALUE) {
                earlyCloser.settleDrained(silent);
            }
        }
        if (outage != null) {
            context.followSenders(onCommit);
            inquiry.askAhead(nowMs);
        }
        if (outage == null || due < next) {
            hold = null;
        } else if (!busy && next > machine.lateThrough()) {
            if (next <= context.givenUpThrough()) {
                commit(new Command.Close(Math.min(due, context.givenUpThrough())));
            } else if (context.senders().decides()) {
                closeAsDeclared(next, due, outage, nowMs);
            } else if (!pace.mayWait(next, context.mayHaveMore(next, backlog()), nowMs)) {
                examine(next, outage, nowMs);
            } else if (pace.wasShort() || context.senders().isSurelyBehind(next)) {
                awaitBacklog(nowMs);
            }
        }
        context.holds(hold);
    }

    /** Whether a notice or a backlog that would keep a due slide open may be lying unread. */
    private boolean mayHaveUnread(long slide, long nowMs) {
        boolean takesBacklog = backlog().isAwaitedIn(slide);
        long ripeAtMs = machine.timetable().dueAtMs(slide);
        if (takesBacklog) {
            long quietFromMs = Math.max(backlog().gainedAtMs(slide), ledSinceMs);
            ripeAtMs = Math.max(ripeAtMs, quietFromMs + machine.timetable().latenessMs(slide));
        }
        ripeAtMs = Math.max(ripeAtMs, wakeAtMs == Long.MAX_VALUE ? Long.MIN_VALUE : wakeAtMs);
        return context.mayHaveUnreadNotice(slide, takesBacklog, nowMs - ripeAtMs);
    }

    private void closeAsDeclared(long slide, long due, Outage outage, long nowMs) {
        long last = slide - 1;
        while (last < due
                && (last < slide || !mayHaveUnread(last + 1, nowMs))
                && (machine.allowances().isRefusing(last + 1) || !context.mayHaveMore(last + 1, backlog()))) {
            last++;
        }
        wakeAtMs = Long.MAX_VALUE;
        if (last < slide) {
            if (!pace.mayWait(slide, true, nowMs)) {
                Debts debts = rolls.debtsWithoutReplacements(
                        slide, slide, machine.holds().habits().rhythms(), nowMs);
                Roll own = rolls.of(debts);
                pace.held(
                        slide, false, wakeAtMs, debts.keysExamined(), own.keys().reported(), nowMs);
                announceHold(debts, own, 0, Hold.Outlook.LACKING, outage, nowMs);
            }
        } else if (LongStream.rangeClosed(slide, last).anyMatch(context::isAwaitedAfterStop)) {
            closeIfFilled(slide, last, outage, nowMs);
        } else {
            commit(new Command.Close(last));
        }
    }

    /**
     * A stop's second that closes is taken for filled, so one that looks unfilled waits until its results are sure to be
     * labelled. That nothing was expected is no evidence. Nor is a sender's word, which may rest on disks that have gone back.
     */
    private void closeIfFilled(long slide, long passed, Outage outage, long nowMs) {
        busy = true;
        Debts debts = debtsOfOldest(slide, nowMs);
        inquiry.isFilled(debts, outage.below(), filled -> {
            busy = false;
            if (stopped || slide <= Math.max(store.closedThrough(), machine.lateThrough())) {
                return;
            }
            if (filled || !context.isAwaitedAfterStop(slide)) {
                commit(new Command.Close(
                        lastWholeAfter(slide, passed, outage.below(), nowMs, (_, own) -> own.readings() > 0)));
            } else {
                wakeAtMs = Long.MAX_VALUE;
                announceHold(debts, rolls.of(debts), 0, Hold.Outlook.UNFILLED, outage, nowMs);
            }
        });
    }

    private Debts debtsOfOldest(long slide, long nowMs) {
        return rolls.debts(slide, slide, machine.holds().habits().rhythms(), nowMs);
    }

    private void examine(long slide, Outage outage, long nowMs) {
        busy = true;
        long appliedMs = machine.clockMs();
        Rhythms rhythms = machine.holds().habits().rhythms();
        Debts debts = rolls.debtsWithoutReplacements(slide, slide, rhythms, nowMs);
        if (inquiry.needsReplacements(debts, outage.below())) {
            rolls.findReplacements(debts, rhythms);
        }
        inquiry.judge(debts, outage.below(), outcome -> {
            busy = false;
            if (!stopped && slide > Math.max(store.closedThrough(), machine.lateThrough())) {
                decide(debts, outage, outcome, nowMs, appliedMs);
            }
        });
    }

    /** @param appliedMs the outcome has seen every batch that came before this time */
    private void decide(Debts debts, Outage outage, Inquiry.Outcome outcome, long nowMs, long appliedMs) {
        long slide = debts.second().slide();
        if (outcome.isShort() && appliedMs < machine.timetable().dueAtMs(slide)) {
            commit(new Command.Sync());
            return;
        }
        if (outcome.isShort() && outcome.sure()) {
            noteShort(slide, nowMs);
        } else if (!outcome.isShort()) {
            shortUntilMs = Math.min(shortUntilMs, nowMs);
        }
        wakeAtMs = outcome.isShort() ? Long.MAX_VALUE : closesAtMs(slide, outcome, outage.below());
        if (wakeAtMs <= appliedMs) {
            usuallyOwing = context.expectsLatecomers(slide)
                    ? usuallyOwing
                    : outcome.own().keys().owing();
            if (context.isAwaitedAfterStop(slide) && outcome.all().readings() == 0) {
                closeIfFilled(slide, slide, outage, nowMs);
            } else {
                commit(new Command.Close(lastReadyAfter(slide, outage.below(), nowMs)));
            }
        } else if (wakeAtMs <= nowMs) {
            commit(new Command.Sync());
        } else {
            if (machine.early().present() == null && outcome.isShort()) {
                earlyCloser.closeNext(List.of(outcome.own(), outcome.all()), onCommit);
            }
            if (context.senders().isSurelyBehind(slide)) {
                awaitBacklog(nowMs);
            }
            Roll own = outcome.own();
            pace.held(
                    slide,
                    outcome.isShort() && outcome.sure(),
                    wakeAtMs,
                    debts.keysExamined(),
                    own.keys().reported(),
                    nowMs);
            announceHold(
                    debts,
                    own,
                    outcome.isShort() ? HoldRule.keysAwaited(own, outage.below()) : 0,
                    wakeAtMs == Long.MAX_VALUE ? Hold.Outlook.LACKING : Hold.Outlook.SETTLING,
                    outage,
                    nowMs);
        }
    }

    private void announceHold(Debts debts, Roll own, long owing, Hold.Outlook outlook, Outage outage, long nowMs) {
        long slide = debts.second().slide();
        SilentHold silent = machine.early().present();
        hold = new Hold(
                slide,
                machine.closableThrough(nowMs),
                own.readings(),
                Math.round(own.before().mean()),
                owing,
                silent == null
                        ? debts.owingHomes()
                        : silent.awaitedPast(slide - 1).size(),
                slide * 1000 + outage.latenessMs(),
                context.senders().behind(slide),
                outlook);
        context.holds(hold);
    }

    private void noteShort(long slide, long nowMs) {
        shortSlide = slide;
        shortUntilMs = Long.MAX_VALUE;
        awaitBacklog(nowMs);
    }

    private void awaitBacklog(long nowMs) {
        if (StreamSchema.slideOf(nowMs) > backlog().heldThrough()) {
            proposer.hurry(new Command.Await(StreamSchema.slideOf(nowMs)), _ -> {}, _ -> {});
        }
    }

    /** Of a second that is not short. */
    private long closesAtMs(long slide, Inquiry.Outcome outcome, double below) {
        if (machine.allowances().isRefusing(slide)) {
            return Long.MIN_VALUE;
        }
        if (isOnItsWay(slide, outcome.own())) {
            return Long.MAX_VALUE;
        }
        long fromMs = lastGainMs(slide, outcome.own(), outcome.all(), below);
        if (slide == shortSlide) {
            fromMs = Math.max(fromMs, shortUntilMs);
        }
        // Senders could not get through while there was no leader, whatever the rest of the stream has.
        long latenessMs = machine.timetable().latenessMs(slide);
        boolean longUnled = ledSinceMs > machine.timetable().dueAtMs(slide) + latenessMs;
        if (backlog().isAwaitedIn(slide)
                || ((outcome.mayLack() || longUnled) && outcome.own().readings() == 0)) {
            fromMs = Math.max(fromMs, ledSinceMs);
        }
        return fromMs + latenessMs;
    }

    private boolean isOnItsWay(long slide, Roll own) {
        return context.mayHaveMore(slide, backlog())
                || (context.expectsLatecomers(slide) && HoldRule.mayLackLatecomers(own, usuallyOwing));
    }

    private long lastGainMs(long slide, Roll own, Roll all, double below) {
        boolean mayBeNext = backlog().isAwaitedIn(slide) && !HoldRule.looksWhole(own, below);
        return Math.max(backlog().gainedAtMs(slide), mayBeNext ? all.backlogAtMs() : Long.MIN_VALUE);
    }

    /** The last of the seconds that can close together with one. */
    private long lastReadyAfter(long slide, double below, long nowMs) {
        long due = machine.closableThrough(nowMs);
        if (due <= slide
                || (slide < backlog().heldThrough()
                        && nowMs < ledSinceMs + machine.timing().latenessMs())) {
            return slide;
        }
        return lastWholeAfter(
                slide,
                due,
                below,
                nowMs,
                (next, own) -> !isOnItsWay(next, own)
                        && (own.readings() > 0 || !context.isAwaitedAfterStop(next))
                        && lastGainMs(next, own, own, below)
                                        + machine.timetable().latenessMs(next)
                                <= machine.clockMs());
    }

    /** The last of the seconds after one, up to a bound, that are all plainly whole and pass a test. */
    private long lastWholeAfter(long slide, long bound, double below, long nowMs, BiPredicate<Long, Roll> mayClose) {
        // Looking ahead copies the rhythms, and has them learn a second that they will learn again.
        if (bound <= slide || store.keys().idLimit() > MOST_WORK_A_CLOSE / 4) {
            return slide;
        }
        Rhythms rhythms = machine.holds().habits().rhythms().copy();
        long last = slide;
        for (long work = 0; last < bound && work < MOST_WORK_A_CLOSE; last++) {
            rhythms.learnThrough(last, store);
            long next = last + 1;
            Debts debts = rolls.debts(next, next, rhythms, nowMs);
            Roll own = rolls.of(debts);
            if (mayHaveUnread(next, nowMs) || !mayClose.test(next, own) || !inquiry.isPlainlyWhole(debts, own, below)) {
                break;
            }
            work += LEAST_WORK_A_SLIDE + own.fleet().keys() + own.readings();
        }
        return last;
    }

    private void commit(Command command) {
        busy = true;
        proposer.hurry(
                command,
                _ -> {
                    busy = false;
                    onCommit.run();
                },
                _ -> busy = false);
    }

    private Backlog backlog() {
        return machine.holds().backlog();
    }
}
