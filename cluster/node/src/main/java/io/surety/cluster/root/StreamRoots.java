package io.surety.cluster.root;

import io.surety.cluster.ranks.RangeDirectory;
import io.surety.cluster.ranks.TaskWindows;
import io.surety.cluster.ranks.WindowSeries;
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
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The roots of one stream's tasks, and the window series that they share. A task comes and goes without disturbing the others. */
final class StreamRoots {
    private final NodeServices services;
    private final ControlReplica control;
    private final Commits commits;
    private final Map<Use, Search> searches = new LinkedHashMap<>();
    private final Map<Long, Running> roots = new TreeMap<>();
    private boolean upgrading;

    private record Use(long countsId, GlobalWindow window, boolean ranks, long apartFor) {}

    private record Running(TaskEntry task, TaskRoot root, Collection<Search> searches) {
        boolean needsReplacing() {
            return root.needsReplacing() || searches.stream().anyMatch(search -> search.guard.mayRetry());
        }
    }

    /** A series and the roots that use it. They wake only each other, so no task waits while all the rest look again. */
    private final class Search {
        final Use use;
        final Map<Long, Running> users = new TreeMap<>();
        final Guards.Guard guard;
        final WindowSeries series;
        final Nudge wake;

        Search(StreamEntry stream, CountsEntry counts, Use use) {
            this.use = use;
            guard = services.guards().guard(counts.id(), "the search of a global window");
            Work.Window work = new Work.Window(counts.id(), use.window.seconds(), use.ranks, use.apartFor);
            Loop loop = guard.over(control.loop().forWork(work));
            wake = new Nudge(loop, this::lookAhead);
            series = new WindowSeries(
                    services,
                    new RangeDirectory(control, loop, stream.id(), counts, work),
                    use.window.seconds(),
                    this::progressed);
        }

        void add(Running user) {
            users.put(user.task.id(), user);
            series.goBackTo(user.root.globalsThrough());
        }

        void remove(long taskId) {
            users.remove(taskId);
            series.watched().forget(taskId);
            if (users.isEmpty()) {
                series.stop();
                searches.remove(use);
            }
        }

        void usersChanged() {
            List<TaskEntry> tasks = users.values().stream().map(Running::task).toList();
            series.find(
                    use.window.quantilesFor(tasks),
                    tasks.stream().mapToLong(TaskEntry::workEnd).max().orElseThrow());
        }

        private void progressed() {
            users.values().forEach(user -> user.root.wake());
            wake.run();
        }

        private void lookAhead() {
            if (!series.isStopped()) {
                series.consumedThrough(positions());
            }
        }

        private List<Long> positions() {
            return users.values().stream()
                    .map(user -> user.root.globalsThrough())
                    .sorted()
                    .toList();
        }
    }

    StreamRoots(NodeServices services, ControlReplica control, Commits commits) {
        this.services = services;
        this.control = control;
        this.commits = commits;
    }

    /** Called with each new control state. */
    void follow(StreamEntry stream, List<TaskEntry> tasks) {
        if (upgrading != StoredPlans.areOutdated(tasks)) {
            upgrading = !upgrading;
            stop();
        }
        Set<Long> wanted = tasks.stream().map(TaskEntry::id).collect(Collectors.toSet());
        Set<Search> changed = new LinkedHashSet<>();
        for (Running running : List.copyOf(roots.values())) {
            if (!wanted.contains(running.task.id()) || running.needsReplacing()) {
                remove(running);
                changed.addAll(running.searches);
            }
        }
        for (TaskEntry task : tasks) {
            if (!roots.containsKey(task.id())) {
                changed.addAll(add(stream, task).searches);
            }
        }
        changed.stream().filter(search -> !search.users.isEmpty()).forEach(Search::usersChanged);
        if (!upgrading) {
            roots.values().forEach(running -> running.root.wake());
            searches.values().forEach(search -> search.wake.run());
        }
    }

    TaskRoot rootOf(TaskEntry task) {
        return Objects.requireNonNull(roots.get(task.id())).root;
    }

    void stop() {
        List.copyOf(roots.values()).forEach(this::remove);
    }

    private Running add(StreamEntry stream, TaskEntry task) {
        List<Search> used = new ArrayList<>();
        Map<GlobalWindow, WindowSeries> series = new LinkedHashMap<>();
        for (GlobalWindow window : GlobalWindow.allOf(task.plan())) {
            CountsEntry counts = stream.countsOf(task, window.measure());
            Search search = searches.computeIfAbsent(
                    new Use(counts.id(), window, window.isRankedBy(task), task.apartFor()),
                    use -> new Search(stream, counts, use));
            used.add(search);
            series.put(window, search.series);
        }
        TaskRoot root = new TaskRoot(
                services,
                control,
                commits,
                task,
                new TaskWindows(task.plan(), series),
                () -> used.forEach(search -> search.wake.run()));
        Running running = new Running(task, root, used);
        roots.put(task.id(), running);
        used.forEach(search -> search.add(running));
        return running;
    }

    private void remove(Running running) {
        roots.remove(running.task.id());
        running.root.stop();
        running.searches.forEach(search -> search.remove(running.task.id()));
    }
}
