package io.surety.stages.root;

import io.surety.control.ControlMachine;
import io.surety.control.ControlReplica;
import io.surety.control.ResultHeader;
import io.surety.control.Strain;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.dataflow.Quality;
import io.surety.dataflow.feed.FeedId;
import io.surety.mesh.Async;
import io.surety.mesh.ClusterClock;
import io.surety.operators.Globals;
import io.surety.platform.Timings;
import io.surety.stages.shared.Milestone;
import io.surety.stages.shared.NodeServices;
import io.surety.storage.MissingSlidesException;
import io.surety.storage.Span;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides one task's results, at the controller. A header is committed once every partition has its rows and any gather
 * across them has run. Globals that already stand go with it, and others are committed while the rows are being made. It
 * keeps nothing that the next leader's root cannot read from the control state.
 */
final class TaskRoot {

    private final NodeServices services;
    private final ControlReplica control;
    private final long taskId;
    private final TaskGlobals globals;
    private final Runnable onDecision;
    private final RowProgress rows;
    private final GatherProgress gather;
    private final ContractKeeper keeper;
    private final PendingDecisions deciding;
    /** The last globals that were proposed on their own and are exact. Rows count on them, so no others take their place. */
    private Span proposedExact = Span.empty(Long.MIN_VALUE, Long.MIN_VALUE);

    private boolean stopped;

    TaskRoot(
            NodeServices services,
            ControlReplica control,
            TaskGlobals globals,
            PendingDecisions deciding,
            Runnable onDecision) {
        TaskEntry task = globals.task();
        this.services = services;
        this.control = control;
        this.taskId = task.id();
        this.globals = globals;
        this.deciding = deciding;
        this.onDecision = onDecision;
        this.rows = new RowProgress(services, control.loop(), taskId, this::advance);
        this.gather = new GatherProgress(services, control.loop(), taskId, this::advance);
        rows.update(stream(), task, resultsThrough());
        rows.recall(resultsThrough(), lastRowCounts(task));
        this.keeper = new ContractKeeper(
                control.loop(),
                globals.windows(),
                rows,
                new Circumstances.Seen(services.links(), control),
                this::advance);
    }

    long resultsThrough() {
        return control.machine().decidedThrough(FeedId.results(taskId));
    }

    /** Proposes whatever can be decided now. */
    void advance() {
        if (stopped || services.links().clock().nowMs() == ClusterClock.UNKNOWN) {
            return;
        }
        if (!deciding.contains(FeedId.globals(taskId))) {
            advanceGlobals(stream(), task());
        }
        if (task().plan().keyed() != null && !deciding.contains(FeedId.results(taskId))) {
            advanceResults(stream(), task());
        }
    }

    String waitingFor() {
        if (globals.standingThrough() <= resultsThrough()) {
            return globals.windows().waitingFor();
        }
        boolean gathering = task().plan().gathersAcrossPartitions() && rows.through() > resultsThrough();
        return gathering ? gather.waitingFor() : rows.waitingFor(resultsThrough() + 1);
    }

    void stop() {
        stopped = true;
        rows.stop();
    }

    private void advanceGlobals(StreamEntry stream, TaskEntry task) {
        long found = globals.foundThrough();
        long decided = globals.decidedThrough();
        long oldestResult = task.resultAfter(resultsThrough());
        if (proposedExact.after() == decided) {
            decideGlobals(proposedExact);
        } else if (found > (task.plan().keyed() == null ? decided : globals.standingThrough())) {
            // Asked at every slide, since the controller's next survey is too late to see a weaker task catch up.
            boolean onFallback = Strain.keepsToFallback(
                    control.state().map(),
                    control.machine(),
                    task,
                    services.links().clock().nowMs());
            Span span =
                    globals.span(decided, found, (slide, exact) -> keeper.affordable(task, slide, exact, onFallback));
            proposedExact = onFallback || task.plan().keyed() == null ? proposedExact : span;
            decideGlobals(span);
        } else if (stream.definition().wallClock() && oldestResult > globals.standingThrough()) {
            Globals estimate = keeper.approximateGlobals(stream, task, oldestResult);
            if (estimate != null) {
                decideGlobals(new Span(decided, oldestResult, List.of(new Span.Item(oldestResult, estimate.encode()))));
            }
        }
    }

    private void advanceResults(StreamEntry stream, TaskEntry task) {
        rows.update(stream, task, resultsThrough());
        rows.judgeProvisional(proposedExact, globals.decidedThrough());
        // A header may follow its globals into the log before they are committed.
        long standing = deciding.contains(FeedId.globals(taskId))
                ? Math.max(globals.decidedThrough(), proposedExact.through())
                : globals.standingThrough();
        rows.awaitRows(standing);
        long complete = Math.min(standing, rows.through());
        long oldestResult = task.resultAfter(resultsThrough());
        if (complete <= resultsThrough()) {
            if (stream.definition().wallClock() && oldestResult <= standing) {
                decideAlone(
                        oldestResult,
                        keeper.partialCoverage(stream, task, oldestResult, () -> isUncounted(task, oldestResult)));
            }
            return;
        }
        Milestone.ROWS_COMPLETE.passed(services, FeedId.results(taskId), complete);
        long made = task.plan().gathersAcrossPartitions() ? gather.advance(resultsThrough(), complete) : complete;
        if (made == resultsThrough()) {
            if (stream.definition().wallClock()) {
                keeper.awaitsGather(stream, task, oldestResult, gather.waitingFor());
            }
        } else if (made >= oldestResult && isUncounted(task, oldestResult)) {
            decideAlone(oldestResult, keeper.count(oldestResult));
        } else {
            decideHeaders(made, null);
        }
    }

    private void decideAlone(long windowEnd, @Nullable Tally tally) {
        if (tally != null) {
            decideHeaders(windowEnd, tally);
        }
    }

    private void decideHeaders(long through, @Nullable Tally tally) {
        long decided = globals.decidedThrough();
        if (through <= Math.max(decided, proposedExact.through())) {
            decide(List.of(headersUpTo(through, tally)));
        } else {
            decideTogether(globals.exact(decided, through));
        }
    }

    private void decideTogether(Span span) {
        decide(List.of(new ControlMachine.Decision(FeedId.globals(taskId), span), headersUpTo(span.through(), null)));
    }

    /** Whether a result's globals were estimated, as only those of the oldest undecided one can be. */
    private boolean isUncounted(TaskEntry task, long windowEnd) {
        return windowEnd <= globals.decidedThrough()
                && ContractKeeper.mayEstimate(task, task.contractAt(windowEnd).contract())
                && globals.mayBe(windowEnd, decided -> decided.slideReadings() == Globals.UNCOUNTED);
    }

    /** With no keyed operators to wait for, the results are decided in the same step. */
    private void decideGlobals(Span span) {
        if (task().plan().keyed() == null) {
            decideTogether(span);
        } else {
            decide(List.of(new ControlMachine.Decision(FeedId.globals(taskId), span)));
        }
    }

    private List<Long> lastRowCounts(TaskEntry task) {
        if (resultsThrough() == task.start()) {
            return List.of();
        }
        try {
            byte[] header = control.machine().feed(FeedId.results(taskId)).log().get(resultsThrough());
            return ResultHeader.decode(Objects.requireNonNull(header))
                    .coverage()
                    .rowCounts();
        } catch (MissingSlidesException underRepair) {
            return List.of();
        }
    }

    private ControlMachine.Decision headersUpTo(long through, @Nullable Tally tally) {
        // A gather has allowed for its partitions' failures.
        Quality inputs = Quality.exact(through)
                .and(task().plan().gathersAcrossPartitions() ? gather.quality() : rows.quality(through, tally));
        return new ControlMachine.Decision(
                FeedId.results(taskId), keeper.label(stream(), task(), resultsThrough(), inputs, tally));
    }

    private void decide(List<ControlMachine.Decision> decisions) {
        List<FeedId> feeds =
                decisions.stream().map(ControlMachine.Decision::feed).toList();
        deciding.add(feeds);
        Runnable done = () -> {
            Milestone.DECIDED.passed(
                    services, feeds.getLast(), decisions.getLast().span().through());
            deciding.remove(feeds);
            if (stopped) {
                deciding.wakeSuccessor();
            } else {
                onDecision.run();
            }
        };
        Async.when(
                control.loop(),
                control.decide(decisions),
                _ -> done.run(),
                _ -> control.loop().schedule(Timings.RETRY_MS, done));
    }

    private TaskEntry task() {
        return globals.task();
    }

    private StreamEntry stream() {
        return globals.stream();
    }
}
