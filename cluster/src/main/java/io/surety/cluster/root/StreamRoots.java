package io.surety.cluster.root;

import io.surety.cluster.catalog.CountsEntry;
import io.surety.cluster.catalog.GlobalWindow;
import io.surety.cluster.catalog.StreamEntry;
import io.surety.cluster.catalog.TaskEntry;
import io.surety.cluster.control.ControlReplica;
import io.surety.cluster.dataflow.Guards;
import io.surety.cluster.dataflow.NodeServices;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** The roots of one stream's tasks, and the window series that they share. */
final class StreamRoots {
    private final List<Long> taskIds;
    private final boolean upgrading;
    private final Map<Use, WindowSeries> series = new LinkedHashMap<>();
    private final Map<WindowSeries, List<TaskRoot>> users = new LinkedHashMap<>();
    private final Map<WindowSeries, Guards.Guard> guards = new LinkedHashMap<>();
    private final Map<Long, TaskRoot> roots = new TreeMap<>();

    private record Use(GlobalWindow window, boolean ranks) {}

    StreamRoots(
            NodeServices services,
            ControlReplica control,
            Interruptions interruptions,
            StreamEntry stream,
            List<TaskEntry> tasks) {
        this.taskIds = idsOf(tasks);
        this.upgrading = StoredPlans.areOutdated(tasks);
        for (TaskEntry task : tasks) {
            Map<GlobalWindow, WindowSeries> used = new LinkedHashMap<>();
            for (GlobalWindow window : GlobalWindow.allOf(task.plan())) {
                CountsEntry counts = stream.countsOf(window.measure()).orElseThrow();
                boolean ranks = window.isRankedBy(task);
                used.put(window, series.computeIfAbsent(new Use(window, ranks), _ -> {
                    Guards.Guard guard = services.guards().guard(counts.id(), "the search of a global window");
                    WindowSeries found = new WindowSeries(
                            services,
                            new RangeDirectory(control, guard.over(control.loop()), stream.id(), counts, ranks),
                            window.seconds(),
                            ranks ? window.quantilesFor(tasks) : List.of(),
                            this::advance);
                    guards.put(found, guard);
                    return found;
                }));
            }
            TaskRoot root = new TaskRoot(
                    services, control, interruptions, task, new TaskWindows(task.plan(), used), this::advance);
            roots.put(task.id(), root);
            used.values()
                    .forEach(found ->
                            users.computeIfAbsent(found, _ -> new ArrayList<>()).add(root));
        }
    }

    boolean runs(List<TaskEntry> tasks) {
        return taskIds.equals(idsOf(tasks))
                && upgrading == StoredPlans.areOutdated(tasks)
                && roots.values().stream().noneMatch(TaskRoot::needsReplacing)
                && guards.values().stream().noneMatch(Guards.Guard::mayRetry);
    }

    TaskRoot rootOf(TaskEntry task) {
        return Objects.requireNonNull(roots.get(task.id()));
    }

    void advance() {
        if (upgrading) {
            return;
        }
        roots.values().forEach(TaskRoot::advance);
        users.forEach((found, using) -> {
            List<Long> decided =
                    using.stream().map(TaskRoot::globalsThrough).sorted().toList();
            Objects.requireNonNull(guards.get(found)).run(() -> found.consumedThrough(decided));
        });
    }

    void stop() {
        roots.values().forEach(TaskRoot::stop);
        series.values().forEach(WindowSeries::stop);
    }

    private static List<Long> idsOf(List<TaskEntry> tasks) {
        return tasks.stream().map(TaskEntry::id).toList();
    }
}
