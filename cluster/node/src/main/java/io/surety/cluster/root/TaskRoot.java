package io.surety.cluster.root;

import io.surety.cluster.contract.Alarm;
import io.surety.cluster.contract.Causes;
import io.surety.cluster.contract.ContractKeeper;
import io.surety.cluster.contract.EarlyTallies;
import io.surety.cluster.contract.InputLabels;
import io.surety.cluster.contract.RecentLabels;
import io.surety.cluster.contract.RowProgress;
import io.surety.cluster.contract.Tally;
import io.surety.cluster.contract.WithheldInputs;
import io.surety.cluster.ranks.TaskWindows;
import io.surety.cluster.services.FailedSlides;
import io.surety.cluster.services.NodeServices;
import io.surety.control.ControlMachine;
import io.surety.control.InputFlaw;
import io.surety.control.ResultHeader;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.controller.ControlReplica;
import io.surety.control.controller.Strain;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.host.Guards;
import io.surety.dataflow.host.Milestone;
import io.surety.dataflow.load.Work;
import io.surety.mesh.Async;
import io.surety.mesh.ClusterClock;
import io.surety.mesh.Nudge;
import io.surety.operators.EarlyGlobals;
import io.surety.operators.Globals;
import io.surety.platform.Loop;
import io.surety.protocol.HashRange;
import io.surety.storage.MissingSlidesException;
import io.surety.storage.Span;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides one task's results, in two steps: the globals, which the keyed operators then work from; and the header, once
 * every partition has its rows and any gather across them has run. It keeps nothing that the next leader's root cannot read from the control state.
 */
final class TaskRoot {
    private static final int MAX_GLOBALS_PER_DECISION = 4_096;
    private static final long RETRY_DELAY_MS = 25;

    private final NodeServices services;
    private final ControlReplica control;
    private final Commits commits;
    private final Guards.Guard guard;
    private final Loop loop;
    private final Nudge wake;
    private final long taskId;
    private final TaskWindows windows;
    private final Runnable onDecision;
    private final RowProgress rows;
    private final GatherProgress gather;
    private final ContractKeeper keeper;
    private final InputLabels inputs;
    private final RecentLabels labels;
    private final Set<FeedId> deciding = new HashSet<>();
    private boolean justProven;
    private boolean stopped;

    TaskRoot(
            NodeServices services,
            ControlReplica control,
            Commits commits,
            TaskEntry task,
            TaskWindows windows,
            Runnable onDecision) {
        this.services = services;
        this.control = control;
        this.commits = commits;
        this.guard = services.guards().guard(task.id(), "the root of " + task.name());
        this.loop = guard.over(control.loop().forWork(new Work.Task(task.id())));
        this.wake = new Nudge(loop, this::advance);
        this.taskId = task.id();
        this.windows = windows;
        this.onDecision = onDecision;
        this.rows = new RowProgress(services, loop, task, this::advance);
        this.gather = new GatherProgress(services, loop, taskId, this::advance);
        rows.update(stream(), task, resultsThrough());
        rows.recall(task, resultsThrough(), lastCoverage(task));
        this.inputs = new InputLabels(control, task, resultsThrough(), () -> loop.schedule(RETRY_DELAY_MS, wake));
        this.labels = new RecentLabels(control.machine());
        ClusterClock clock = services.links().clock();
        this.keeper = new ContractKeeper(
                loop,
                windows,
                rows,
                new Alarm(clock, loop, this::advance),
                new Causes(taskId, services.links(), control, commits.interruptions()),
                control.held(),
                new EarlyTallies(services, loop, taskId, rows));
    }

    long globalsThrough() {
        return control.machine().decidedThrough(FeedId.globals(taskId));
    }

    long resultsThrough() {
        return control.machine().decidedThrough(FeedId.results(taskId));
    }

    RecentLabels labels() {
        return labels;
    }

    /** Has it look again, in its turn by priority. */
    void wake() {
        wake.run();
    }

    /** Proposes whatever can be decided now. */
    private void advance() {
        guard.run(this::propose);
    }

    /** Whether it is time for a new one: an exception has stopped it, or its plan was found to be wrong. */
    boolean needsReplacing() {
        return guard.mayRetry() || hasOldPlan();
    }

    private boolean hasOldPlan() {
        return !Objects.equals(task().plan().fault(), windows.plan().fault());
    }

    private void propose() {
        if (stopped || services.links().clock().nowMs() == ClusterClock.UNKNOWN) {
            return;
        }
        if (hasOldPlan() || WrongPlans.holds(control.state().map(), task())) {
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
        if (globalsThrough() <= resultsThrough()) {
            return windows.slowest().waitingFor();
        }
        if (rows.through() <= resultsThrough()) {
            return rows.waitingFor(resultsThrough() + 1);
        }
        return task().plan().gathersAcrossPartitions() ? gather.waitingFor() : "the control group to commit its result";
    }

    void stop() {
        stopped = true;
        rows.stop();
    }

    private void advanceGlobals(StreamEntry stream, TaskEntry task) {
        long known = Math.min(task.bounds().end(), windows.throughFrom(globalsThrough()));
        if (task.plan().keyed() == null && known > globalsThrough()) {
            known = inputs.alikeThrough(resultsThrough(), known);
        }
        long oldestResult = task.resultAfter(resultsThrough());
        if (known > globalsThrough()) {
            decideGlobals(globalsUpTo(known), true);
        } else if (task.isPressedAt(stream, oldestResult) && oldestResult > globalsThrough()) {
            byte[] estimate = keeper.approximateGlobals(stream, task, oldestResult);
            if (estimate != null && (task.plan().keyed() != null || knowsInputs(oldestResult))) {
                decideGlobals(
                        new Span(globalsThrough(), oldestResult, List.of(new Span.Item(oldestResult, estimate))),
                        false);
            }
        }
    }

    private void advanceResults(StreamEntry stream, TaskEntry task) {
        rows.update(stream, task, resultsThrough());
        long complete = Math.min(globalsThrough(), rows.through());
        long oldestResult = task.resultAfter(resultsThrough());
        if (stream.mayCloseEarly() && oldestResult <= globalsThrough() && advanceEarly(oldestResult)) {
            return;
        }
        if (complete <= resultsThrough()) {
            if (task.isPressedAt(stream, oldestResult) && oldestResult <= globalsThrough()) {
                decideAlone(
                        oldestResult,
                        keeper.partialCoverage(
                                stream, task, oldestResult, globalsThrough(), () -> isUncounted(task, oldestResult)));
            }
            return;
        }
        Milestone.ROWS_COMPLETE.passed(services.links(), FeedId.results(taskId), complete);
        long made = inputs.alikeThrough(
                resultsThrough(),
                task.plan().gathersAcrossPartitions()
                        ? gather.alikeThrough(oldestResult, gather.advance(resultsThrough(), complete))
                        : complete);
        if (made == resultsThrough()) {
            if (task.isPressedAt(stream, oldestResult)) {
                keeper.awaitsGather(stream, task, oldestResult, gather.waitingFor());
            }
        } else if (made >= oldestResult && isUncounted(task, oldestResult)) {
            decideAlone(oldestResult, keeper.count(oldestResult, true));
        } else if (made >= oldestResult
                && WithheldInputs.among(inputs.at(oldestResult)).needRowCounts()) {
            decideAlone(oldestResult, keeper.count(oldestResult, false));
        } else {
            decideResults(FeedId.results(taskId), made, () -> List.of(headersUpTo(made, null)));
        }
    }

    /** Says whether a result may go without silent homes. If so, its coverage was decided with its globals. */
    private boolean advanceEarly(long windowEnd) {
        try {
            byte[] globals =
                    control.machine().feed(FeedId.globals(taskId)).log().get(windowEnd);
            EarlyGlobals early = globals == null ? null : EarlyGlobals.decode(globals);
            if (early != null) {
                Tally tally = Tally.decode(early.tally());
                rows.noteEarly(task(), windowEnd, tally.coverage());
                decideAlone(windowEnd, rows.hasAll(windowEnd, tally.coverage()) ? tally : null);
            }
            return early != null;
        } catch (MissingSlidesException underRepair) {
            loop.schedule(RETRY_DELAY_MS, wake);
            return true;
        }
    }

    private void decideAlone(long windowEnd, @Nullable Tally tally) {
        if (tally != null && knowsInputs(windowEnd)) {
            decideResults(FeedId.results(taskId), windowEnd, () -> List.of(headersUpTo(windowEnd, tally)));
        }
    }

    private boolean knowsInputs(long oldestResult) {
        return inputs.alikeThrough(resultsThrough(), oldestResult) == oldestResult;
    }

    /** Whether a result's window is a calendar's, or its globals were estimated, as only those of the oldest undecided one can be. */
    private boolean isUncounted(TaskEntry task, long windowEnd) {
        if (task.plan().calendar() != null) {
            return true;
        }
        if (!ContractKeeper.mayEstimate(task, task.contractAt(windowEnd).contract())) {
            return false;
        }
        try {
            byte[] globals =
                    control.machine().feed(FeedId.globals(taskId)).log().get(windowEnd);
            return globals != null && Globals.decode(globals).slideReadings() == Globals.UNCOUNTED;
        } catch (MissingSlidesException underRepair) {
            return true;
        }
    }

    /** With no keyed operators to wait for, the results are decided in the same step. */
    private void decideGlobals(Span globals, boolean closed) {
        ControlMachine.Decision decision = new ControlMachine.Decision(FeedId.globals(taskId), globals, closed);
        if (task().plan().keyed() != null) {
            decide(decision.feed(), List.of(decision));
        } else {
            decideResults(
                    decision.feed(), globals.through(), () -> List.of(decision, headersUpTo(globals.through(), null)));
        }
    }

    /**
     * A header says when it was decided, and must say so before it commits. A controller that has lost its majority does not
     * know that at first. So a header is made only straight after the group has shown that it can commit.
     */
    private void decideResults(FeedId feed, long through, Supplier<List<ControlMachine.Decision>> decisions) {
        decide(feed, justProven || !stream().hasCeilingAt(through) ? decisions.get() : List.of());
    }

    private ResultHeader.Coverage lastCoverage(TaskEntry task) {
        if (resultsThrough() == task.start()) {
            return ResultHeader.Coverage.WHOLE;
        }
        try {
            byte[] header = control.machine().feed(FeedId.results(taskId)).log().get(resultsThrough());
            return ResultHeader.decode(Objects.requireNonNull(header)).own();
        } catch (MissingSlidesException underRepair) {
            return ResultHeader.Coverage.WHOLE;
        }
    }

    private Span globalsUpTo(long known) {
        TaskEntry task = task();
        long after = globalsThrough();
        // Asked at every slide, since the controller's next survey is too late to see a weaker task catch up.
        boolean onFallback = Strain.keepsToFallback(
                control.state().map(),
                control.machine(),
                task,
                services.links().clock().nowMs());
        long exactThrough = Math.max(stream().manualThrough(), task.bounds().lastPast());
        List<Span.Item> items = new ArrayList<>();
        long next = task.resultAfter(after);
        while (next <= known) {
            if (windows.emptyAt(next)) {
                next = task.resultAfter(Math.min(windows.changeAfter(next) - 1, known));
                continue;
            }
            Globals globals = keeper.affordable(task, next, windows.exactAt(next), onFallback && next > exactThrough);
            items.add(new Span.Item(next, globals.encode()));
            if (items.size() == MAX_GLOBALS_PER_DECISION) {
                return new Span(after, next, items);
            }
            next = task.resultAfter(next);
        }
        return new Span(after, known, items);
    }

    private ControlMachine.Decision headersUpTo(long through, @Nullable Tally tally) {
        List<InputFlaw> flaws = new ArrayList<>(inputs.at(through));
        WithheldInputs ofInputs = WithheldInputs.among(flaws);
        Predicate<HashRange> withheld =
                keys -> (tally != null && tally.coverage().withholds(keys)) || ofInputs.withhold(keys);
        boolean gathered = task().plan().gathersAcrossPartitions() && !withheld.test(HashRange.ALL);
        List<FailedSlides> failures = gathered ? gather.failures() : rows.failures(withheld);
        if (gathered) {
            gather.summariesAt(task().resultAfter(resultsThrough()), through).forEach(flaws::add);
        }
        return new ControlMachine.Decision(
                FeedId.results(taskId),
                keeper.label(
                        stream(),
                        task(),
                        resultsThrough(),
                        through,
                        tally,
                        failures,
                        flaws,
                        () -> lastCoverage(task())),
                false);
    }

    private void decide(FeedId feed, List<ControlMachine.Decision> decisions) {
        deciding.add(feed);
        Runnable done = () -> {
            if (!decisions.isEmpty()) {
                Milestone.DECIDED.passed(
                        services.links(), feed, decisions.getFirst().span().through());
            }
            deciding.remove(feed);
            if (!stopped) {
                advance();
                onDecision.run();
            }
        };
        Async.when(
                control.loop(),
                decisions.isEmpty() ? commits.prove() : commits.decide(decisions, turnsFor(decisions)),
                _ -> {
                    justProven = true;
                    done.run();
                    justProven = false;
                },
                _ -> control.loop().schedule(RETRY_DELAY_MS, done));
    }

    /** A header has its time, and so must not wait behind other tasks' work. */
    private Loop turnsFor(List<ControlMachine.Decision> decisions) {
        return decisions.getLast().feed().kind() == FeedId.Kind.RESULTS
                ? control.loop()
                : control.loop().forWork(new Work.Task(taskId));
    }

    private TaskEntry task() {
        return control.state().map().task(taskId).orElseThrow();
    }

    private StreamEntry stream() {
        return control.state().map().stream(task().streamId()).orElseThrow();
    }
}
