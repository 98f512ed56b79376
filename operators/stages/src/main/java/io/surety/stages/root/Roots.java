package io.surety.stages.root;

import io.surety.api.ClusterStatus;
import io.surety.control.ControlCalls;
import io.surety.control.ControlReplica;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.mesh.Async;
import io.surety.mesh.ClusterClock;
import io.surety.mesh.Nudge;
import io.surety.stages.shared.NodeServices;
import io.surety.stages.tree.Offer;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the roots of every started task at one control node. They find the globals of live slides whoever leads, so a new
 * controller has its next decisions at hand. Used on the control replica's loop.
 */
public final class Roots implements ControlReplica.TaskRoots {
    private record Newest(long taskId, long windowEnd) {}

    private final Map<Newest, RecentLabels.@Nullable Sum> sums = new HashMap<>();
    private long summedInSecond;
    private final NodeServices services;
    private final ControlReplica control;
    private final Map<Long, StreamRoots> streams = new TreeMap<>();
    private final Nudge advance;
    private final PendingDecisions deciding;
    /** Only while this node leads. */
    private @Nullable RangeBalancer balancer;

    private boolean stopped;

    /** Called on the main loop. */
    public Roots(NodeServices services, ControlReplica control) {
        this.services = services;
        this.control = control;
        this.advance = new Nudge(control.loop(), () -> streams.values().forEach(StreamRoots::advance));
        this.deciding = new PendingDecisions(advance);
        services.links().rpc().serve(Offer.ASK, wanted -> Async.call(control.loop(), () -> offer(wanted)));
    }

    @Override
    public void lead() {
        balancer = new RangeBalancer(services.links(), control);
        stateChanged();
    }

    @Override
    public void standBy() {
        dropAll();
        stateChanged();
    }

    @Override
    public void decided() {
        advance.run();
    }

    @Override
    public void stateChanged() {
        if (stopped) {
            return;
        }
        ClusterMap map = control.state().map();
        for (long id : List.copyOf(streams.keySet())) {
            if (map.stream(id).isEmpty()
                    || !Objects.requireNonNull(streams.get(id)).runs(map.tasksOf(id))) {
                Objects.requireNonNull(streams.remove(id)).stop();
            }
        }
        for (StreamEntry stream : map.startedStreams()) {
            StreamRoots roots = streams.computeIfAbsent(
                    stream.id(), id -> new StreamRoots(services, control, stream, map.tasksOf(id)));
            if (balancer != null) {
                roots.lead(deciding);
            }
            roots.advance();
        }
    }

    @Override
    public List<ClusterStatus.TaskStatus> status() {
        return control.state().map().tasks().stream().map(this::statusOf).toList();
    }

    @Override
    public List<ControlCalls.RangeLoad> rangeLoads() {
        return balancer == null ? List.of() : balancer.loads();
    }

    @Override
    public void stop() {
        stopped = true;
        dropAll();
    }

    private void dropAll() {
        if (balancer != null) {
            balancer.stop();
            balancer = null;
        }
        streams.values().forEach(StreamRoots::stop);
        streams.clear();
    }

    private CompletableFuture<Offer> offer(Offer.Wanted wanted) {
        return control.state()
                .map()
                .task(wanted.taskId())
                .map(task -> streams.get(task.streamId()))
                .map(roots -> roots.globalsOf(wanted.taskId()).offer(wanted))
                .orElseGet(() -> Async.unavailable("task " + wanted.taskId() + " is not known here"));
    }

    private ClusterStatus.TaskStatus statusOf(TaskEntry task) {
        StreamEntry stream = control.state().map().stream(task.streamId()).orElseThrow();
        long clockMs = control.state().clockMs(stream, services.links().clock().nowMs());
        StreamRoots roots = streams.get(stream.id());
        if (roots == null || clockMs == ClusterClock.UNKNOWN) {
            return new ClusterStatus.TaskStatus(
                    task.name(), "waiting", null, task.first(), null, 0, "the clock of stream " + stream.name(), null);
        }
        TaskRoot root = roots.rootOf(task);
        long decided = root.resultsThrough();
        long lagSeconds = Math.max(0, stream.timetable().dueThrough(clockMs) - decided);
        Long newest = decided > task.start() ? Long.valueOf(task.resultThrough(decided)) : null;
        if (newest == null && lagSeconds == 0 && task.start() >= task.resultAfter(stream.origin())) {
            return new ClusterStatus.TaskStatus(
                    task.name(), "warming_up", null, task.first(), null, 0, "its first whole window", null);
        }
        boolean overdue = stream.definition().wallClock()
                && clockMs
                        > task.resultAfter(decided) * 1000
                                + task.definition().contract().ceilingMs();
        String waitingFor = control.held().holds(stream.id(), task.resultAfter(decided))
                ? "the backlog of held seconds"
                : lagSeconds > 0
                        ? root.waitingFor()
                        : "the window that ends at " + Instant.ofEpochSecond(task.resultAfter(decided)) + " to close";
        RecentLabels.Sum recent = newest == null ? null : recent(task, newest);
        String failure = recent == null ? null : recent.failure();
        return new ClusterStatus.TaskStatus(
                task.name(),
                failure != null ? "failing" : overdue ? "delayed" : "running",
                failure,
                task.first(),
                newest,
                lagSeconds,
                waitingFor,
                recent == null ? null : recent.achieved());
    }

    /** Every node asks for the status, and a sum reads a minute of results on the loop that the roots run on. */
    private RecentLabels.@Nullable Sum recent(TaskEntry task, long newest) {
        long second = services.links().clock().nowMs() / 1000;
        if (second != summedInSecond) {
            summedInSecond = second;
            sums.clear();
        }
        return sums.computeIfAbsent(
                new Newest(task.id(), newest), _ -> RecentLabels.of(control.machine(), task, newest));
    }
}
