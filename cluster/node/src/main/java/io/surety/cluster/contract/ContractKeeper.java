package io.surety.cluster.contract;

import io.surety.cluster.ranks.TaskWindows;
import io.surety.cluster.services.FailedSlides;
import io.surety.control.HeldSlides;
import io.surety.control.InputFlaw;
import io.surety.control.ResultHeader;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.operators.Globals;
import io.surety.operators.early.Proposal;
import io.surety.platform.Loop;
import io.surety.query.manifest.Contract;
import io.surety.query.plan.GlobalAggregate;
import io.surety.storage.Span;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one task's contract: the one place that decides when a result may be less than exact, and that labels it. It is
 * consulted about the oldest undecided result while the exact answer to that is not in, and about every exact answer,
 * which may be more than an overloaded cluster can afford.
 */
public final class ContractKeeper {
    private static final long USUAL_WORK_MS = 1_000;
    private static final long RETRY_MS = 100;
    private static final long COUNT_RETRY_MS = 10;
    private static final long COUNT_PATIENCE_MS = 50;
    private static final long OVERDUE_RETRY_MS = 300;
    /** In a hold, an estimate and the rows that it leads to are made this long before they may be used. */
    private static final long HEAD_START_IN_HOLD_MS = 600;

    private final Loop loop;
    private final TaskWindows windows;
    private final RowProgress rows;
    private final Alarm alarm;
    private final Causes causes;
    private final HeldSlides heldSlides;
    private final HeldQuantiles held;
    private final Inquiry<Globals> estimates;
    private final Inquiry<Tally> coverages;
    private final Inquiry<Tally> counts;
    private final EarlyTallies earlyTallies;
    private final Inquiry<EarlyTallies.Offer> offers;

    public ContractKeeper(
            Loop loop,
            TaskWindows windows,
            RowProgress rows,
            Alarm alarm,
            Causes causes,
            HeldSlides heldSlides,
            EarlyTallies earlyTallies) {
        this.earlyTallies = earlyTallies;
        this.heldSlides = heldSlides;
        this.loop = loop;
        this.windows = windows;
        this.rows = rows;
        this.alarm = alarm;
        this.causes = causes;
        this.held = new HeldQuantiles(windows);
        this.estimates = new Inquiry<>(loop, alarm, Comparator.comparingDouble(Globals::rankError));
        this.coverages = new Inquiry<>(
                loop,
                alarm,
                Comparator.comparingDouble(tally -> -tally.coverage().share()));
        this.counts = new Inquiry<>(loop, alarm, (_, _) -> 0);
        this.offers = new Inquiry<>(loop, alarm, Comparator.comparingDouble(offer -> -offer.coverage()));
    }

    /** The globals to decide, given the exact ones. They differ only for a task that is on its fallback. */
    public Globals affordable(TaskEntry task, long windowEnd, Globals exact, boolean onFallback) {
        Contract.Fallback fallback = task.contractAt(windowEnd).contract().fallback();
        if (fallback == null || !onFallback) {
            held.release(task);
            return exact;
        }
        causes.noteOverload(windowEnd);
        return held.hold(task, windowEnd, exact, fallback.rankError());
    }

    /** Encoded globals that the contract allows now, or null. Arranges to wake the root when that may change. */
    public byte @Nullable [] approximateGlobals(StreamEntry stream, TaskEntry task, long windowEnd) {
        Contract contract = task.contractAt(windowEnd).contract();
        Deadlines deadlines = Deadlines.of(windowEnd, stream.timetable().closesAfterMs(windowEnd), contract);
        boolean early = stream.mayCloseEarly()
                && mayWithhold(task, contract)
                && task.plan().rowsCanBeShared();
        long headStartMs = early && heldSlides.holds(stream.id(), windowEnd) ? HEAD_START_IN_HOLD_MS : 0;
        if (!alarm.hasCome(deadlines.estimateAtMs() - headStartMs)) {
            return null;
        }
        boolean open = alarm.nowMs() < deadlines.closeAtMs();
        // A result that was due before its close is late for that, and not for the usual moment's work that follows.
        boolean dueWhileOpen = contract.ceilingMs() <= stream.timetable().closesAfterMs(windowEnd);
        boolean waitedForClose = alarm.nowMs() < deadlines.closeAtMs() + (dueWhileOpen ? USUAL_WORK_MS : 0);
        String waitingFor =
                waitedForClose ? "its window to close" : windows.slowest().waitingFor();
        if (!mayEstimate(task, contract) || (!early && rowsMustWait(stream, task, contract, windowEnd))) {
            causes.noteWait(stream, windowEnd, waitingFor);
            return null;
        }
        Globals best = estimates.bestFor(windowEnd);
        causes.noteWait(
                stream,
                windowEnd,
                waitingFor,
                whatWasProven(stream, best) + (waitedForClose ? whatLimitsIt(stream) : ""));
        Contract.Fallback fallback = contract.fallback();
        double allowed = fallback != null && (early || alarm.hasCome(deadlines.degradeAtMs()))
                ? fallback.rankError()
                : contract.rankError();
        if (best != null && best.rankError() <= allowed) {
            return early ? withoutSilentHomes(stream, contract, windowEnd, deadlines, best) : best.encode();
        }
        estimates.pursue(
                windowEnd,
                open || headStartMs > 0 ? Long.MIN_VALUE : stalledAtMs(stream, contract, windowEnd),
                alarm.nowMs() > deadlines.withholdAtMs() ? OVERDUE_RETRY_MS : RETRY_MS,
                () -> windows.estimate(loop, stream, windowEnd));
        return null;
    }

    /** The same, given globals that are good enough, where a held slide may have closed for most homes. */
    private byte @Nullable [] withoutSilentHomes(
            StreamEntry stream, Contract contract, long windowEnd, Deadlines deadlines, Globals globals) {
        EarlyTallies.Offer best = offers.bestFor(windowEnd);
        if (best != null
                && best.coverage()
                        >= Objects.requireNonNull(contract.fallback()).minCoverage()) {
            return alarm.hasCome(deadlines.degradeAtMs()) ? best.globals() : null;
        }
        long nowMs = alarm.nowMs();
        // A result that has had to wait gains the homes that have returned since.
        Proposal proposal = new Proposal(
                windowEnd, globals, Math.max(windowEnd, stream.timetable().dueThrough(nowMs) - 1));
        long patienceMs = nowMs < deadlines.withholdAtMs() ? deadlines.withholdAtMs() - nowMs : OVERDUE_RETRY_MS;
        offers.pursue(
                windowEnd,
                Long.MIN_VALUE,
                nowMs > deadlines.withholdAtMs() + USUAL_WORK_MS ? OVERDUE_RETRY_MS : RETRY_MS,
                () -> earlyTallies.weigh(stream, proposal, patienceMs));
        return null;
    }

    /** The rows that the contract allows a result to go without now, or null. */
    @Nullable
    public Tally partialCoverage(
            StreamEntry stream, TaskEntry task, long windowEnd, long globalsThrough, BooleanSupplier uncounted) {
        Contract contract = task.contractAt(windowEnd).contract();
        Deadlines deadlines = Deadlines.of(windowEnd, stream.timetable().closesAfterMs(windowEnd), contract);
        if (!alarm.hasCome(deadlines.withholdAtMs())) {
            return null;
        }
        causes.noteWait(stream, windowEnd, rows.waitingFor(windowEnd));
        Contract.Fallback fallback = contract.fallback();
        if (fallback == null || !mayWithhold(task, contract)) {
            return null;
        }
        Tally best = coverages.bestFor(windowEnd);
        if (best != null && best.coverage().share() >= fallback.minCoverage()) {
            return best;
        }
        // While the globals themselves are behind, no result gets on time by going without rows.
        long globalsStalledAtMs =
                task.plan().globals().isEmpty() ? Long.MIN_VALUE : stalledAtMs(stream, contract, globalsThrough + 1);
        coverages.pursue(
                windowEnd,
                Math.max(globalsStalledAtMs, rows.laggardsProgressedAtMs(windowEnd) + Deadlines.CATCHING_UP_MS),
                OVERDUE_RETRY_MS,
                () -> rows.tallyAt(windowEnd, uncounted.getAsBoolean(), COUNT_PATIENCE_MS));
        return null;
    }

    /** For a result that every partition has made. Null until they have counted its rows, and if asked its readings. */
    @Nullable
    public Tally count(long windowEnd, boolean readings) {
        Tally tally = counts.bestFor(windowEnd);
        if (tally == null) {
            counts.pursue(
                    windowEnd, Long.MIN_VALUE, COUNT_RETRY_MS, () -> rows.tallyAt(windowEnd, readings, USUAL_WORK_MS));
        }
        return tally;
    }

    /** Notes what a result waits for once it has all its rows, if that may make it late. */
    public void awaitsGather(StreamEntry stream, TaskEntry task, long windowEnd, String waitingFor) {
        Contract contract = task.contractAt(windowEnd).contract();
        if (alarm.hasCome(Deadlines.of(windowEnd, stream.timetable().closesAfterMs(windowEnd), contract)
                .withholdAtMs())) {
            causes.noteWait(stream, windowEnd, waitingFor);
        }
    }

    /**
     * The headers of the results in (after, through], decided now: one for each run with the same contract, cause and failure.
     *
     * @param tally only for a lone result
     * @param failures where several hold, the first counts
     * @param last the coverage of the result before
     */
    public Span label(
            StreamEntry stream,
            TaskEntry task,
            long after,
            long through,
            @Nullable Tally tally,
            List<FailedSlides> failures,
            List<InputFlaw> inputs,
            Supplier<ResultHeader.Coverage> last) {
        if (tally != null && !tally.coverage().silent().partitions().isEmpty()) {
            causes.noteHold(stream, through);
        }
        WithheldInputs withheld = WithheldInputs.among(inputs);
        List<Span.Item> headers = new ArrayList<>();
        long done = after;
        while (done < through) {
            long first = done + 1;
            TaskEntry.EarlierContract terms = task.contractAt(first);
            Contract contract = terms.contract();
            boolean past = first <= task.bounds().lastPast();
            long ceilingMs = (past ? !task.oneOff() : stream.hasCeilingAt(first)) ? contract.ceilingMs() : 0;
            String cause = ceilingMs == 0
                    ? ""
                    : past || task.backfills()
                            ? Causes.ofBackfill(task, past)
                            : causes.of(stream, task.resultAfter(done), ceilingMs);
            String failure = failures.stream()
                    .filter(run -> run.contains(first))
                    .map(FailedSlides::cause)
                    .findFirst()
                    .orElse(null);
            long alikeThrough = past
                    ? task.bounds().lastPast()
                    : ceilingMs == 0 ? stream.manualThrough() : causes.sameThrough(stream, first);
            done = failures.stream()
                    .flatMapToLong(run -> LongStream.of(run.after(), run.through()))
                    .filter(edge -> edge >= first)
                    .reduce(Math.min(through, Math.min(terms.through(), alikeThrough)), Math::min);
            ResultHeader.Coverage covered = tally != null
                    ? tally.coverage()
                    : mayWithhold(task, contract) || contract.inherits()
                            ? rows.completeAt(task, done)
                            : ResultHeader.Coverage.WHOLE;
            if (!withheld.flaws().isEmpty()) {
                covered = withheld.lower(covered, last.get(), stream.ownersOf(done));
            }
            long readings = tally == null ? Globals.UNCOUNTED : tally.slideReadings();
            headers.add(new Span.Item(
                    done,
                    new ResultHeader(
                                    alarm.nowMs(),
                                    ceilingMs,
                                    contract.rankError(),
                                    cause,
                                    covered,
                                    failure,
                                    readings,
                                    inputs)
                            .encode()));
        }
        return new Span(after, through, headers);
    }

    /** From when the exact globals count as stalled before a slide. One that is held is no part of a backlog. */
    private long stalledAtMs(StreamEntry stream, Contract contract, long windowEnd) {
        long movedAtMs = windows.slowest().progressedAtMs();
        return heldSlides.holds(stream.id(), windowEnd)
                ? movedAtMs + Deadlines.CATCHING_UP_MS
                : Deadlines.of(windowEnd, stream.timetable().closesAfterMs(windowEnd), contract)
                        .stalledAtMs(movedAtMs);
    }

    /** While too many partitions hold a slide for its rows to come, an estimate would cost quality and gain no time. */
    private boolean rowsMustWait(StreamEntry stream, TaskEntry task, Contract contract, long windowEnd) {
        Contract.Fallback fallback = contract.fallback();
        double leastCoverage = fallback != null && mayWithhold(task, contract) ? fallback.minCoverage() : 1;
        // The alarm makes the root look again.
        return task.plan().keyed() != null
                && 1 - heldSlides.shareHeld(stream, windowEnd) < leastCoverage
                && !alarm.hasCome(alarm.nowMs() + OVERDUE_RETRY_MS);
    }

    private static boolean mayWithhold(TaskEntry task, Contract contract) {
        return contract.fallback() != null
                && contract.fallback().minCoverage() < 1
                && task.plan().rowsStandAlone();
    }

    public static boolean mayEstimate(TaskEntry task, Contract contract) {
        return (contract.rankError() > 0 || contract.fallback() != null)
                && task.plan().globals().stream().allMatch(GlobalAggregate::mayBeApproximate);
    }

    private static String whatLimitsIt(StreamEntry stream) {
        return "; an early answer's bound must allow for the max_rate of "
                + stream.definition().maxRate() + " readings a second, so lower it if the stream has far fewer";
    }

    private static String whatWasProven(StreamEntry stream, @Nullable Globals best) {
        if (stream.definition().maxRate() == 0) {
            return "; with no max_rate, no rank error could be proven";
        }
        return best == null || best.rankError() >= 1
                ? ""
                : String.format(Locale.ROOT, "; the best proven rank error was %.2g", best.rankError());
    }
}
