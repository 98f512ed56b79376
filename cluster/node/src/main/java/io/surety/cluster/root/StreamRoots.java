package io.surety.cluster.root;

import io.surety.cluster.services.NodeServices;
import io.surety.control.catalog.CountsEntry;
import io.surety.control.catalog.GlobalWindow;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.controller.ControlReplica;
import io.surety.dataflow.host.Guards;
import io.surety.dataflow.load.Work;
import io.surety.mesh.Nudge;
import io.surety.platform.Loop;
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
    private final Map<Use, Search> searches = new LinkedHashMap<>();
    private final Map<Long, TaskRoot> roots = new TreeMap<>();

    private record Use(CountsEntry counts, GlobalWindow window, boolean ranks) {}

    /** A series and the roots that use it. They wake only each other, so no task waits while all the rest look again. */
    private static final class Search {
        final List<TaskRoot> users = new ArrayList<>();
        final Guards.Guard guard;
        final WindowSeries series;
        final Nudge wake;

        Search(NodeServices services, ControlReplica control, StreamEntry stream, Use use, List<TaskEntry> tasks) {
            CountsEntry counts = use.counts;
            guard = services.guards().guard(counts.id(), "the search of a global window");
            Loop loop =
                    guard.over(control.loop().forWork(new Work.Window(counts.id(), use.window.seconds(), use.ranks)));
            wake = new Nudge(loop, this::lookAhead);
            series = new WindowSeries(
                    services,
                    new RangeDirectory(control, loop, stream.id(), counts, use.ranks),
                    use.window.seconds(),
                    use.ranks ? use.window.quantilesFor(tasks) : List.of(),
                    this::progressed);
        }

        private void progressed() {
            users.forEach(TaskRoot::wake);
            wake.run();
        }

        private void lookAhead() {
            // The tasks of a series that has stopped may be gone.
            if (!series.isStopped()) {
                series.consumedThrough(
                        users.stream().map(TaskRoot::globalsThrough).sorted().toList());
            }
        }
    }

    StreamRoots(
            NodeServices services, ControlReplica control, Commits commits, StreamEntry stream, List<TaskEntry> tasks) {
        this.taskIds = idsOf(tasks);
        this.upgrading = StoredPlans.areOutdated(tasks);
        for (TaskEntry task : tasks) {
            Map<GlobalWindow, Search> used = new LinkedHashMap<>();
            Map<GlobalWindow, WindowSeries> series = new LinkedHashMap<>();
            for (GlobalWindow window : GlobalWindow.allOf(task.plan())) {
                Search search = searches.computeIfAbsent(
                        new Use(stream.countsOf(task, window.measure()), window, window.isRankedBy(task)),
                        use -> new Search(services, control, stream, use, tasks));
                used.put(window, search);
                series.put(window, search.series);
            }
            TaskRoot root = new TaskRoot(
                    services,
                    control,
                    commits,
                    task,
                    new TaskWindows(task.plan(), series),
                    () -> used.values().forEach(search -> search.wake.run()));
            roots.put(task.id(), root);
            used.values().forEach(search -> search.users.add(root));
        }
    }

    boolean runs(List<TaskEntry> tasks) {
        return taskIds.equals(idsOf(tasks))
                && upgrading == StoredPlans.areOutdated(tasks)
                && roots.values().stream().noneMatch(TaskRoot::needsReplacing)
                && searches.values().stream().noneMatch(search -> search.guard.mayRetry());
    }

    TaskRoot rootOf(TaskEntry task) {
        return Objects.requireNonNull(roots.get(task.id()));
    }

    void advance() {
        if (upgrading) {
            return;
        }
        roots.values().forEach(TaskRoot::wake);
        searches.values().forEach(search -> search.wake.run());
    }

    void stop() {
        roots.values().forEach(TaskRoot::stop);
        searches.values().forEach(search -> search.series.stop());
    }

    private static List<Long> idsOf(List<TaskEntry> tasks) {
        return tasks.stream().map(TaskEntry::id).toList();
    }
}
