package io.surety.cluster.root;

import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.Graph;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.catalog.TaskStop;
import io.surety.control.controller.ControlReplica;
import io.surety.dataflow.feed.FeedId;
import io.surety.mesh.Async;
import io.surety.mesh.Defects;
import io.surety.platform.Platform;
import io.surety.protocol.StreamSchema;
import io.surety.query.graph.Source;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.Replanner;
import io.surety.query.plan.ListUpgrade;
import io.surety.query.plan.Measure;
import io.surety.query.plan.PlanFit;
import io.surety.query.plan.PlanUpgrade;
import io.surety.query.plan.QueryPlan;
import io.surety.query.plan.TieUpgrade;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Checks and upgrades the plans that an earlier release stored, from the first slide that it had not decided. Until that
 * commits, no root decides, and no partition or reader runs such a plan, so all of them change at the same slide.
 */
final class StoredPlans {
    /** That of the plans of 0.2.0 and 0.3.0, whose means, ties and lists need no upgrade. */
    private static final int SECOND_VERSION = 2;

    private final Platform platform;
    private final ControlReplica control;
    private final Replanner replanner;
    private boolean upgrading;
    private boolean stopped;

    StoredPlans(Platform platform, ControlReplica control, Replanner replanner) {
        this.platform = platform;
        this.control = control;
        this.replanner = replanner;
    }

    static boolean areOutdated(List<TaskEntry> tasks) {
        return tasks.stream().anyMatch(task -> task.plan().needsUpgrade());
    }

    void stateChanged() {
        ClusterMap map = control.state().map();
        if (upgrading || !areOutdated(map.tasks())) {
            return;
        }
        upgrading = true;
        control.loop()
                .when(
                        Async.call(platform.controllerLoop(), () -> CompletableFuture.completedFuture(replan(map))),
                        fresh -> Async.insist(
                                control.loop(),
                                () -> !stopped,
                                () -> control.edit(draft -> upgrade(draft, fresh)),
                                _ -> {
                                    upgrading = false;
                                    stateChanged();
                                }));
    }

    void stop() {
        stopped = true;
    }

    /** @param inPlace null unless the plan is of the first two releases */
    private record Review(
            Replanner.@Nullable Replanned inPlace, @Nullable String fault) {}

    private Map<Long, Review> replan(ClusterMap map) {
        Map<Long, Review> fresh = new TreeMap<>();
        for (TaskEntry task : map.tasks()) {
            if (task.plan().needsUpgrade()) {
                fresh.put(
                        task.id(),
                        task.plan().version() < SECOND_VERSION
                                ? new Review(replan(map, task), null)
                                : new Review(null, faultOf(map, task)));
            }
        }
        return fresh;
    }

    private Replanner.Replanned replan(ClusterMap map, TaskEntry task) {
        try {
            return replanner.replan(
                    task.definition().sql(),
                    map.stream(task.streamId()).orElseThrow().definition());
        } catch (RuntimeException defect) {
            var _ = Defects.contain(platform, "the planning of " + task.name(), defect);
            return new Replanner.Replanned(null, false);
        }
    }

    private @Nullable String faultOf(ClusterMap map, TaskEntry task) {
        Set<Source> sources = new Graph(map).upstreamOf(Source.task(task.name()));
        Manifest readable = new Manifest(
                map.streams().stream()
                        .filter(stream -> sources.contains(Source.stream(stream.name())))
                        .map(StreamEntry::definition)
                        .toList(),
                map.tasks().stream().map(TaskEntry::definition).toList());
        try {
            return replanner.faultOf(task.definition(), readable);
        } catch (RuntimeException defect) {
            var _ = Defects.contain(platform, "the planning of " + task.name(), defect);
            return null;
        }
    }

    private void upgrade(Draft draft, Map<Long, Review> fresh) {
        Set<Long> streams = new TreeSet<>();
        fresh.forEach((id, review) -> draft.map()
                .task(id)
                .filter(task -> task.plan().needsUpgrade())
                .ifPresent(task -> {
                    if (review.inPlace() == null) {
                        carryOver(draft, task, review.fault());
                    } else {
                        upgrade(draft, task, review.inPlace());
                        streams.add(task.streamId());
                    }
                }));
        streams.forEach(id -> joinLists(draft, draft.map().stream(id).orElseThrow()));
    }

    /**
     * Tasks find their counts by measure, so a stream's all change at once. If two measures would become one, none does:
     * their counts hold different history, and a checkpoint is laid out by measure.
     */
    private static void joinLists(Draft draft, StreamEntry stream) {
        List<TaskEntry> tasks = draft.map().tasksOf(stream.id());
        List<Measure> measures = tasks.stream()
                .flatMap(task -> task.plan().measures().stream())
                .distinct()
                .toList();
        if (measures.stream().map(ListUpgrade::of).distinct().count() < measures.size()
                || StoredPlans.areOutdated(tasks)) {
            return;
        }
        tasks.forEach(task -> draft.put(task.withPlan(ListUpgrade.of(task.plan()))));
        draft.put(stream.withLayout(
                stream.partitions(),
                stream.counts().stream()
                        .map(counts -> counts.withMeasure(ListUpgrade.of(counts.measure())))
                        .toList()));
    }

    private void upgrade(Draft draft, TaskEntry task, Replanner.Replanned fresh) {
        StreamSchema schema = draft.map().stream(task.streamId()).orElseThrow().schema();
        Long decided = decidedThrough(task);
        QueryPlan plan = task.plan();
        if (fresh.lacksColumn() || PlanFit.isForAnotherStream(plan, fresh.plan(), schema)) {
            TaskStop stop = TaskStop.forGood("it was planned for an earlier stream named "
                    + task.definition().stream()
                    + ", with other columns, so its results are wrong; delete the task, and apply it again");
            draft.setStop(task.id(), stop);
            draft.record("stopped task " + task.name(), stop.cause());
        } else {
            plan = task.definition().hasInexactMeans() ? PlanUpgrade.withExactMeans(plan, decided) : plan;
            plan = fresh.plan() == null ? plan : TieUpgrade.of(plan, fresh.plan(), schema, decided);
            if (decided != null && !plan.inThisVersion().equals(task.plan().inThisVersion())) {
                draft.record(
                        "upgraded the plan of task " + task.name() + " from window_end " + task.resultAfter(decided),
                        "an earlier release rounded its AVG twice, or broke its ties in another order");
            }
        }
        draft.put(task.withPlan(plan.inThisVersion().failingAtOnceThrough(plan.keyed() == null ? null : decided)));
    }

    /** A wrong plan cannot be mended, since its feeds lack what the right one reads. Its decided results stay readable. */
    private void carryOver(Draft draft, TaskEntry task, @Nullable String fault) {
        QueryPlan plan = task.plan().inThisVersion();
        if (fault != null) {
            String cause = "Surety 0.3.0 planned task " + task.name() + " wrongly: " + fault
                    + "; apply it under a new name, or delete it and apply it again";
            plan = plan.withFault(cause);
            draft.record("task " + task.name() + " fails from now on", cause);
        } else if (plan.keyed() != null
                && plan.keyed().windows().stream().anyMatch(window -> window.indexesByText() || window.keepsRows())) {
            // Its rows may have come from another task's index, or lack the failure of a division by COUNT(*).
            plan = plan.restatingAfter(decidedThrough(task));
        }
        TaskEntry carried = task.withPlan(plan);
        draft.put(carried);
        StoredRows.markIfSuspect(draft, control.machine(), carried);
    }

    private @Nullable Long decidedThrough(TaskEntry task) {
        return task.first() == null ? null : Long.valueOf(control.machine().decidedThrough(FeedId.globals(task.id())));
    }
}
