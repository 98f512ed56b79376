package io.surety.cluster.root;

import io.surety.api.Achieved;
import io.surety.api.ClusterStatus;
import io.surety.cluster.contract.Interruptions;
import io.surety.cluster.contract.RecentLabels;
import io.surety.cluster.services.NodeServices;
import io.surety.control.ControlCalls;
import io.surety.control.DecidedRun;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.Revisions;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.catalog.TaskStop;
import io.surety.control.controller.ControlReplica;
import io.surety.control.history.Absences;
import io.surety.dataflow.feed.FeedId;
import io.surety.mesh.Async;
import io.surety.mesh.ClusterClock;
import io.surety.query.manifest.Replanner;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps a root running for every started task, for as long as this node leads the control group. */
public final class Roots implements ControlReplica.TaskRoots {
    private static final int LABELS_A_STEP = 4;

    private final NodeServices services;
    private final ControlReplica control;
    private final Map<Long, StreamRoots> streams = new TreeMap<>();
    private final RangeBalancer balancer;
    private final StoredPlans storedPlans;
    private final WrongPlans wrongPlans;
    private final Interruptions interruptions;
    private final Commits commits;
    private CompletableFuture<?> readingLabels = CompletableFuture.completedFuture(true);

    public Roots(NodeServices services, ControlReplica control, Replanner replanner, Absences absences) {
        this.storedPlans = new StoredPlans(services.links().platform(), control, replanner);
        this.wrongPlans = new WrongPlans(services.links().platform(), control, replanner);
        this.services = services;
        this.control = control;
        this.interruptions = new Interruptions(services.links(), control.loop(), absences);
        this.commits = new Commits(services.links(), control, interruptions);
        this.balancer = new RangeBalancer(services.links(), control);
    }

    @Override
    public void stateChanged() {
        storedPlans.stateChanged();
        wrongPlans.stateChanged();
        ClusterMap map = control.state().map();
        for (long id : List.copyOf(streams.keySet())) {
            if (map.stream(id).isEmpty()) {
                Objects.requireNonNull(streams.remove(id)).stop();
            }
        }
        for (StreamEntry stream : map.startedStreams()) {
            streams.computeIfAbsent(stream.id(), _ -> new StreamRoots(services, control, commits))
                    .follow(
                            stream,
                            map.tasksOf(stream.id()).stream()
                                    .filter(task -> !task.retired())
                                    .toList());
        }
    }

    @Override
    public CompletableFuture<?> prepareStatus() {
        if (readingLabels.isDone()) {
            readingLabels = Async.all(
                    control.loop(),
                    shownTasks()
                            .map(task -> readLabels(showing(task).id(), Achieved.SPAN_SECONDS / LABELS_A_STEP))
                            .toList());
        }
        return readingLabels;
    }

    @Override
    public List<ClusterStatus.TaskStatus> status() {
        return shownTasks().map(this::statusOf).toList();
    }

    @Override
    public List<ControlCalls.RangeLoad> rangeLoads() {
        return balancer.loads();
    }

    @Override
    public void stop() {
        balancer.stop();
        interruptions.stop();
        storedPlans.stop();
        wrongPlans.stop();
        streams.values().forEach(StreamRoots::stop);
        streams.clear();
    }

    private Stream<Revisions> shownTasks() {
        return Revisions.allIn(control.state().map()).stream()
                .filter(task -> !task.newest().oneOff());
    }

    /** The revision that made a task's newest result, or else is to make its first. */
    private TaskEntry showing(Revisions task) {
        Long first = task.first();
        return first == null
                ? task.newest()
                : task.at(
                        Math.max(first, task.newest().resultThrough(task.through(control.machine()::decidedThrough))));
    }

    /** Null if a task is late for no reason that lies in its standing. */
    private static @Nullable String whyLate(TaskEntry task) {
        return switch (task.standing()) {
            case BACKFILL -> "backfill: it is working through the past, with what live work leaves";
            case TRIAL ->
                "it is new, and runs as spare work until it fits beside the tasks that were running; if this lasts, add nodes, raise its priority or delete it";
            case SETTLED -> null;
        };
    }

    /** A task's newest result may be one revision's, while it waits for the next one's. */
    private ClusterStatus.TaskStatus statusOf(Revisions task) {
        TaskEntry showing = showing(task);
        Long first = task.first();
        long decided = first == null ? Long.MIN_VALUE : task.through(control.machine()::decidedThrough);
        ClusterStatus.TaskStatus status = statusOf(task.at(decided + 1), showing, first);
        TaskEntry next = task.newest();
        return status.withRevisions(showing.revision(), next.id() == showing.id() ? null : comingOf(next));
    }

    private ClusterStatus.NextRevision comingOf(TaskEntry next) {
        ClusterStatus.TaskStatus own = statusOf(next, null, next.first());
        boolean fixed = !next.warmsUp();
        String failure =
                own.state().equals("failing") ? own.cause() : DecidedRun.newestFailureOf(control.machine(), next);
        return new ClusterStatus.NextRevision(
                next.revision(),
                failure != null ? "failing" : "warming_up",
                failure != null ? failure : own.cause(),
                fixed ? Long.valueOf(next.shownAfter() + 1) : null,
                fixed ? null : next.first(),
                own.lagSeconds(),
                own.waitingFor());
    }

    /** @param showing whose labels to sum up; null for a revision whose results nobody sees yet */
    private ClusterStatus.TaskStatus statusOf(TaskEntry task, @Nullable TaskEntry showing, @Nullable Long first) {
        StreamEntry stream = control.state().map().stream(task.streamId()).orElseThrow();
        long clockMs = control.state().clockMs(stream, services.links().clock().nowMs());
        StreamRoots roots = streams.get(stream.id());
        TaskStop stop = control.state().map().stopped().get(task.id());
        if (roots == null || clockMs == ClusterClock.UNKNOWN) {
            return new ClusterStatus.TaskStatus(
                    task.name(),
                    stop == null ? "waiting" : "failing",
                    stop == null ? null : stop.cause(),
                    first,
                    null,
                    0,
                    "the clock of stream " + stream.name(),
                    null);
        }
        TaskRoot root = roots.rootOf(task);
        long decided = showing == null ? root.resultsThrough() : Math.max(task.shownAfter(), root.resultsThrough());
        long lagSeconds = Math.max(0, control.state().dueThrough(stream, clockMs) - decided);
        Long newest = first != null && decided >= first ? Long.valueOf(task.resultThrough(decided)) : null;
        if (stop == null && newest == null && lagSeconds == 0 && task.start() >= task.resultAfter(stream.origin())) {
            return new ClusterStatus.TaskStatus(
                    task.name(), "warming_up", null, first, null, 0, "its first whole window", null);
        }
        boolean overdue = (task.backfills() || stream.hasCeilingAt(task.resultAfter(decided)))
                && clockMs
                        > task.resultAfter(decided) * 1000
                                + task.definition().contract().ceilingMs();
        String waitingFor = control.held().holds(stream.id(), task.resultAfter(decided))
                ? "the backlog of held seconds"
                : lagSeconds > 0
                        ? root.waitingFor()
                        : "the window that ends at " + Instant.ofEpochSecond(task.resultAfter(decided)) + " to close";
        RecentLabels.Sum recent =
                newest == null || showing == null ? null : labelsOf(showing).upTo(showing, newest);
        String failure = stop != null ? stop.cause() : recent == null ? null : recent.failure();
        return new ClusterStatus.TaskStatus(
                task.name(),
                failure != null ? "failing" : overdue ? "delayed" : "running",
                failure == null && overdue ? whyLate(task) : failure,
                first,
                newest,
                lagSeconds,
                waitingFor,
                recent == null ? null : recent.achieved());
    }

    /** Says whether more are left. */
    private boolean readSomeLabels(long taskId) {
        TaskEntry task = control.state().map().task(taskId).orElse(null);
        if (task == null || task.retired() || !streams.containsKey(task.streamId())) {
            return false;
        }
        return labelsOf(task)
                .read(
                        task,
                        task.resultThrough(control.machine().decidedThrough(FeedId.results(taskId))),
                        LABELS_A_STEP);
    }

    private RecentLabels labelsOf(TaskEntry task) {
        return task.retired()
                ? new RecentLabels(control.machine())
                : Objects.requireNonNull(streams.get(task.streamId()))
                        .rootOf(task)
                        .labels();
    }

    /** A backfill may decide results faster than they are read, so the steps are counted. */
    private CompletableFuture<Boolean> readLabels(long taskId, long stepsLeft) {
        return Async.call(
                control.loop().upkeep(),
                () -> readSomeLabels(taskId) && stepsLeft > 1
                        ? readLabels(taskId, stepsLeft - 1)
                        : CompletableFuture.completedFuture(true));
    }
}
