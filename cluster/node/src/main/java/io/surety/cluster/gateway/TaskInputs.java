package io.surety.cluster.gateway;

import io.surety.api.ClusterStatus.Input;
import io.surety.api.ClusterStatus.TaskStatus;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.Graph;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.VertexEntry;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.feed.Mark;
import io.surety.mesh.ClusterClock;
import io.surety.query.graph.Edge;
import io.surety.query.graph.Source;
import io.surety.query.manifest.Upstream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Shows under each task what it is made from. Inner tasks are shown only there. */
final class TaskInputs {
    /** A vertex is known by its safe mark, which trails it by up to a survey's period and its own work. */
    private static final long MARK_TRAILS_SLIDES = 3;

    private final ControlState state;
    private final long nowMs;
    private final Map<Source, TaskStatus> tasks = new HashMap<>();

    private TaskInputs(ControlState state, long nowMs) {
        this.state = state;
        this.nowMs = nowMs;
    }

    static List<TaskStatus> under(List<TaskStatus> reported, ControlState state, long nowMs) {
        TaskInputs inputs = new TaskInputs(state, nowMs);
        reported.forEach(task -> inputs.tasks.put(Source.task(task.name()), task));
        List<TaskStatus> shown = new ArrayList<>();
        for (TaskStatus task : reported) {
            if (!Upstream.isInner(task.name())) {
                List<Input> tree = new ArrayList<>();
                inputs.addSources(Source.task(task.name()), 1, new HashSet<>(), tree);
                shown.add(task.withInputs(tree));
            }
        }
        return shown;
    }

    /** Stops at a user's task, and at what it has been through before. */
    private void addSources(Source node, int depth, Set<Source> seen, List<Input> tree) {
        for (Source source : sourcesOf(node)) {
            TaskStatus task = tasks.get(source);
            Long lag = task != null
                    ? Long.valueOf(task.lagSeconds())
                    : state.map().vertex(source.name()).map(this::lagOf).orElse(null);
            tree.add(new Input(depth, source.kind().name().toLowerCase(Locale.ROOT), source.name(), lag, task));
            if (Upstream.isInner(source.name()) && seen.add(source)) {
                addSources(source, depth + 1, seen, tree);
            }
        }
    }

    private List<Source> sourcesOf(Source node) {
        return state.map()
                .vertex(node.name())
                .map(vertex -> vertex.vertex().inputs().stream().map(Edge::from).toList())
                .orElseGet(() -> new Graph(state.map()).sourcesOf(node));
    }

    private @Nullable Long lagOf(VertexEntry vertex) {
        StreamEntry beside = state.map().stream(vertex.streamId()).orElseThrow();
        Mark mark = state.marks().get(FeedId.vertex(vertex.id(), 0).family());
        long clockMs = state.clockMs(beside, nowMs);
        return mark == null || clockMs == ClusterClock.UNKNOWN
                ? null
                : Long.valueOf(Math.max(0, beside.timetable().dueThrough(clockMs) - mark.safe() - MARK_TRAILS_SLIDES));
    }
}
