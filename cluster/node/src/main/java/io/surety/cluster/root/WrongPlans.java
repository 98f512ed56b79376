package io.surety.cluster.root;

import io.surety.api.Release;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.Graph;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.catalog.edits.CatalogEdits;
import io.surety.control.catalog.edits.Origins;
import io.surety.control.controller.ControlReplica;
import io.surety.dataflow.feed.FeedId;
import io.surety.mesh.Async;
import io.surety.mesh.Defects;
import io.surety.platform.Platform;
import io.surety.query.manifest.FaultMarks;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.Replanner;
import io.surety.query.manifest.TaskDefinition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Once level 2 is reached, finds the tasks that 0.4.0 planned or started wrongly. A suspect decides nothing until it is
 * checked. A new plan then takes over from a wrong one as a revision does, under the same number, at the first undecided
 * result that it can answer. Any before that fail.
 */
final class WrongPlans {

    private final Platform platform;
    private final ControlReplica control;
    private final Replanner replanner;
    private boolean working;
    private boolean stopped;

    WrongPlans(Platform platform, ControlReplica control, Replanner replanner) {
        this.platform = platform;
        this.control = control;
        this.replanner = replanner;
    }

    /** Whether a task must decide nothing for now. */
    static boolean holds(ClusterMap map, TaskEntry task) {
        return (task.awaitsCheck() && task.wasPlannedWrongly()) || isSuspect(map, task);
    }

    private static boolean isSuspect(ClusterMap map, TaskEntry task) {
        return map.level() >= Release.SECOND_LEVEL
                && task.awaitsCheck()
                && task.plan().fault() == null
                && (FaultMarks.areIn(task.definition())
                        || task.definition().inputs().stream()
                                .flatMap(new Graph(map)::revisionsOf)
                                .anyMatch(input -> input.revision() > 1));
    }

    void stateChanged() {
        ClusterMap map = control.state().map();
        if (working || stopped || map.level() < Release.SECOND_LEVEL || StoredPlans.areOutdated(map.tasks())) {
            return;
        }
        List<TaskEntry> unchecked =
                map.tasks().stream().filter(TaskEntry::awaitsCheck).toList();
        List<TaskEntry> unseen =
                unchecked.stream().filter(task -> !task.wasPlannedWrongly()).toList();
        if (!unseen.isEmpty()) {
            aside(() -> faultsOf(map, unseen), faults -> commit(draft -> check(draft, unseen, faults)));
        } else if (!unchecked.isEmpty()) {
            TaskEntry wrong = unchecked.getFirst();
            aside(() -> Optional.ofNullable(planAgain(map, wrong)), fresh -> replace(wrong, fresh.orElse(null)));
        }
    }

    void stop() {
        stopped = true;
    }

    private Map<Long, String> faultsOf(ClusterMap map, List<TaskEntry> tasks) {
        Map<Long, String> faults = new HashMap<>();
        for (TaskEntry task : tasks) {
            String fault = isSuspect(map, task)
                    ? FaultMarks.faultOf(task.definition(), planAgain(map, task), map.manifest())
                    : null;
            if (fault != null) {
                faults.put(task.id(), fault);
            }
        }
        return faults;
    }

    private @Nullable TaskDefinition planAgain(ClusterMap map, TaskEntry task) {
        try {
            return replanner.planAgain(task.definition(), map.manifest());
        } catch (RuntimeException defect) {
            var _ = Defects.contain(platform, "the planning of " + task.name(), defect);
            return null;
        }
    }

    private void check(Draft draft, List<TaskEntry> tasks, Map<Long, String> faults) {
        for (TaskEntry seen : tasks) {
            draft.map()
                    .task(seen.id())
                    .filter(task -> task.awaitsCheck() && !task.wasPlannedWrongly())
                    .ifPresent(task -> check(draft, task, faults.get(task.id())));
        }
    }

    private void check(Draft draft, TaskEntry task, @Nullable String inPlan) {
        long lacking = task.first() == null ? Long.MIN_VALUE : new Origins(draft.map()).lackingThrough(task);
        boolean goesOnLacking =
                lacking != Long.MIN_VALUE && task.plan().fault() == null && nextResultOf(task) <= lacking;
        String fault = inPlan == null && goesOnLacking
                ? "its windows lack the results that a task had before it was moved to another stream"
                : inPlan;
        if (fault == null) {
            draft.put(task.asChecked());
        } else {
            String cause = TaskEntry.WRONG_PLAN + task.name() + " wrongly: " + fault
                    + "; unless the status shows a next revision, raise its `revision`";
            draft.put(task.withPlan(task.plan().withFault(cause)));
            if (!task.retired()) {
                draft.record("task " + task.name() + " fails until it has a new plan", cause);
            }
        }
        // Readers have taken in its earlier results.
        if (inPlan != null || lacking != Long.MIN_VALUE) {
            StoredRows.mark(draft, control.machine(), task.id(), inPlan != null ? Long.MAX_VALUE : lacking);
        }
    }

    /** A refusal drops its draft, so another notes that this was tried. */
    private void replace(TaskEntry wrong, @Nullable TaskDefinition fresh) {
        Consumer<Draft> tried = draft -> draft.map().task(wrong.id()).ifPresent(task -> draft.put(task.asChecked()));
        Async.when(
                control.loop(),
                Async.call(
                        control.loop(),
                        () -> control.edit(draft -> {
                            tried.accept(draft);
                            takeOver(draft, wrong, fresh);
                        })),
                _ -> goOn(),
                refusal -> commit(
                        refusal.code().retryable()
                                ? _ -> {}
                                : tried.andThen(draft -> draft.record(
                                        "could not plan task " + wrong.name() + " again", refusal.detail()))));
    }

    private void takeOver(Draft draft, TaskEntry wrong, @Nullable TaskDefinition fresh) {
        TaskEntry newest = draft.map().task(wrong.name()).orElse(null);
        if (newest == null || newest.id() != wrong.id()) {
            return;
        }
        if (fresh == null) {
            throw CatalogEdits.conflict("its query is now refused");
        }
        TaskDefinition terms = newest.definition();
        Long undecided = newest.first() == null ? null : Long.valueOf(nextResultOf(newest));
        TaskDefinition next =
                fresh.withTerms(terms.contract(), terms.retainMs()).withFrom(undecided);
        var _ = CatalogEdits.apply(draft, new Manifest(List.of(), List.of(next)));
    }

    private long nextResultOf(TaskEntry task) {
        return task.resultAfter(Math.max(
                task.warmsUp() ? task.start() : task.shownAfter(),
                control.machine().decidedThrough(FeedId.globals(task.id()))));
    }

    private <T> void aside(Supplier<T> planning, Consumer<T> then) {
        working = true;
        control.loop()
                .when(
                        Async.call(platform.controllerLoop(), () -> CompletableFuture.completedFuture(planning.get())),
                        then);
    }

    private void commit(Consumer<Draft> change) {
        Async.insist(control.loop(), () -> !stopped, () -> control.edit(change), _ -> goOn());
    }

    private void goOn() {
        working = false;
        stateChanged();
    }
}
