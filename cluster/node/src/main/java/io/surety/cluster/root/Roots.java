package io.surety.cluster.root;

import io.surety.api.Achieved;
import io.surety.api.ClusterStatus;
import io.surety.cluster.services.NodeServices;
import io.surety.control.ControlCalls;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.catalog.TaskStop;
import io.surety.control.controller.ControlReplica;
import io.surety.control.history.Absences;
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
    private final Interruptions interruptions;
    private final Commits commits;
    private CompletableFuture<?> readingLabels = CompletableFuture.completedFuture(true);

    public Roots(NodeServices services, ControlReplica control, Replanner replanner, Absences absences) {
        this.storedPlans = new StoredPlans(services.links().platform(), control, replanner);
        this.services = services;
        this.control = control;
        this.interruptions = new Interruptions(services.links(), control.loop(), absences);
        this.commits = new Commits(services.links(), control, interruptions);
        this.balancer = new RangeBalancer(services.links(), control);
    }

    @Override
    public void stateChanged() {
        storedPlans.stateChanged();
        ClusterMap map = control.state().map();
        for (long id : List.copyOf(streams.keySet())) {
            if (map.stream(id).isEmpty()) {
                Objects.requireNonNull(streams.remove(id)).stop();
            }
        }
        for (StreamEntry stream : map.startedStreams()) {
            streams.computeIfAbsent(stream.id(), _ -> new StreamRoots(services, control, commits))
                    .follow(stream, map.tasksOf(stream.id()));
        }
    }

    @Override
    public CompletableFuture<?> prepareStatus() {
        if (readingLabels.isDone()) {
            readingLabels = Async.all(
                    control.loop(),
                    shownTasks()
                            .map(task -> readLabels(task.id(), Achieved.SPAN_SECONDS / LABELS_A_STEP))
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
        streams.values().forEach(StreamRoots::stop);
        streams.clear();
    }

    private Stream<TaskEntry> shownTasks() {
        return control.state().map().tasks().stream().filter(task -> !task.oneOff());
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

    private ClusterStatus.TaskStatus statusOf(TaskEntry task) {
        StreamEntry stream = control.state().map().stream(task.streamId()).orElseThrow();
        long clockMs = control.state().clockMs(stream, services.links().clock().nowMs());
        StreamRoots roots = streams.get(stream.id());
        TaskStop stop = control.state().map().stopped().get(task.id());
        if (roots == null || clockMs == ClusterClock.UNKNOWN) {
            return new ClusterStatus.TaskStatus(
                    task.name(),
                    stop == null ? "waiting" : "failing",
                    stop == null ? null : stop.cause(),
                    task.first(),
                    null,
                    0,
                    "the clock of stream " + stream.name(),
                    null);
        }
        TaskRoot root = roots.rootOf(task);
        long decided = root.resultsThrough();
        long lagSeconds = Math.max(0, control.state().dueThrough(stream, clockMs) - decided);
        Long newest = decided > task.start() ? Long.valueOf(task.resultThrough(decided)) : null;
        if (stop == null && newest == null && lagSeconds == 0 && task.start() >= task.resultAfter(stream.origin())) {
            return new ClusterStatus.TaskStatus(
                    task.name(), "warming_up", null, task.first(), null, 0, "its first whole window", null);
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
        RecentLabels.Sum recent = newest == null ? null : root.labels().upTo(task, newest);
        String failure = stop != null ? stop.cause() : recent == null ? null : recent.failure();
        return new ClusterStatus.TaskStatus(
                task.name(),
                failure != null ? "failing" : overdue ? "delayed" : "running",
                failure == null && overdue ? whyLate(task) : failure,
                task.first(),
                newest,
                lagSeconds,
                waitingFor,
                recent == null ? null : recent.achieved());
    }

    /** Says whether more are left. */
    private boolean readSomeLabels(long taskId) {
        TaskEntry task = control.state().map().task(taskId).orElse(null);
        StreamRoots roots = task == null ? null : streams.get(task.streamId());
        if (task == null || roots == null) {
            return false;
        }
        TaskRoot root = roots.rootOf(task);
        return root.labels().read(task, task.resultThrough(root.resultsThrough()), LABELS_A_STEP);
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
