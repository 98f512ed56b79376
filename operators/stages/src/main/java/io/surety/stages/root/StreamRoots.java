package io.surety.stages.root;

import io.surety.control.ControlReplica;
import io.surety.control.catalog.CountsEntry;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.mesh.Async;
import io.surety.mesh.ClusterClock;
import io.surety.mesh.Nudge;
import io.surety.query.plan.GlobalWindow;
import io.surety.stages.shared.NodeServices;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** The roots of one stream's tasks, and the window series that they share. */
final class StreamRoots {
    /** A standby that is further behind the clock waits for the leader, rather than send the owners' trees back. */
    private static final long LIVE_SLIDES = 2;

    private final NodeServices services;
    private final ControlReplica control;
    private final long streamId;
    private final List<Long> taskIds;
    private final boolean upgrading;
    private final Map<WindowSeries, List<TaskGlobals>> users = new LinkedHashMap<>();
    private final Map<Long, TaskGlobals> globals = new TreeMap<>();
    private final Map<Long, TaskRoot> roots = new TreeMap<>();
    private boolean leads;
    /** Each advance looks at every task, so progress that comes together shares one. */
    private final Runnable soon;

    private boolean stopped;

    private record Use(GlobalWindow window, boolean ranks) {}

    StreamRoots(NodeServices services, ControlReplica control, StreamEntry stream, List<TaskEntry> tasks) {
        this.services = services;
        this.control = control;
        this.streamId = stream.id();
        this.soon = new Nudge(control.loop(), () -> {
            if (!stopped) {
                advance();
            }
        });
        this.taskIds = idsOf(tasks);
        this.upgrading = StoredPlans.areOutdated(tasks);
        Map<Use, WindowSeries> series = new HashMap<>();
        for (TaskEntry task : tasks) {
            Map<GlobalWindow, WindowSeries> used = new LinkedHashMap<>();
            for (GlobalWindow window : GlobalWindow.allOf(task.plan())) {
                CountsEntry counts = stream.countsOf(window.measure()).orElseThrow();
                boolean ranks = window.isRankedBy(task.plan());
                used.put(
                        window,
                        series.computeIfAbsent(
                                new Use(window, ranks),
                                _ -> new WindowSeries(
                                        services,
                                        new RangeDirectory(control, stream.id(), counts, ranks),
                                        window.seconds(),
                                        ranks
                                                ? window.quantilesFor(tasks.stream()
                                                        .map(TaskEntry::plan)
                                                        .toList())
                                                : List.of(),
                                        soon)));
            }
            TaskGlobals own =
                    new TaskGlobals(services.links().clock(), control, task.id(), new TaskWindows(task.plan(), used));
            globals.put(task.id(), own);
            used.values()
                    .forEach(found ->
                            users.computeIfAbsent(found, _ -> new ArrayList<>()).add(own));
        }
    }

    /** Starts to decide, unless it does already. */
    void lead(PendingDecisions deciding) {
        if (!leads) {
            leads = true;
            globals.forEach((id, own) -> roots.put(id, new TaskRoot(services, control, own, deciding, soon)));
            Async.insist(
                    control.loop(),
                    () -> upgrading && !stopped,
                    () -> control.edit(draft -> StoredPlans.upgrade(draft, control.machine())),
                    _ -> {});
        }
    }

    boolean runs(List<TaskEntry> tasks) {
        return taskIds.equals(idsOf(tasks)) && upgrading == StoredPlans.areOutdated(tasks);
    }

    TaskRoot rootOf(TaskEntry task) {
        return Objects.requireNonNull(roots.get(task.id()));
    }

    TaskGlobals globalsOf(long taskId) {
        return Objects.requireNonNull(globals.get(taskId));
    }

    void advance() {
        if (upgrading) {
            return;
        }
        globals.values().forEach(TaskGlobals::wake);
        roots.values().forEach(TaskRoot::advance);
        users.forEach((found, using) -> {
            LongSummaryStatistics decided =
                    using.stream().mapToLong(TaskGlobals::decidedThrough).summaryStatistics();
            if (leads || isLive(Math.max(found.through(), decided.getMin()))) {
                found.consumedThrough(decided.getMin(), decided.getMax());
            }
        });
    }

    void stop() {
        stopped = true;
        globals.values().forEach(TaskGlobals::stop);
        roots.values().forEach(TaskRoot::stop);
        users.keySet().forEach(WindowSeries::stop);
    }

    private boolean isLive(long slide) {
        StreamEntry stream = control.state().map().stream(streamId).orElseThrow();
        long nowMs = services.links().clock().nowMs();
        return stream.definition().wallClock()
                && nowMs != ClusterClock.UNKNOWN
                && slide >= stream.timetable().dueThrough(nowMs) - LIVE_SLIDES;
    }

    private static List<Long> idsOf(List<TaskEntry> tasks) {
        return tasks.stream().map(TaskEntry::id).toList();
    }
}
