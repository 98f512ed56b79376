package io.surety.control.controller;

import io.surety.api.ClusterStatus.TaskStatus;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.Graph;
import io.surety.control.catalog.Revisions;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.catalog.VertexEntry;
import io.surety.mesh.ClusterClock;
import io.surety.query.graph.Source;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Says what holds a task up from further off than its root can see: a step that lacks heap, disk or keys, or the clock of
 * something that it is made from.
 *
 * @param lacks as {@link Survey#lacks}
 */
record TaskWaits(ControlState state, Map<Long, List<String>> lacks, long nowMs) {
    /** A task that is no further behind may just be at work on its newest slide. */
    private static final long WORKING_SECONDS = 1;

    TaskStatus explain(TaskStatus status) {
        ClusterMap map = state.map();
        TaskEntry task = Revisions.named(map, status.name())
                .orElseThrow()
                .at(status.newest() == null ? Long.MIN_VALUE : status.newest() + 1);
        boolean started = task.first() != null;
        if (started && status.lagSeconds() == 0 && lacks.isEmpty()) {
            return status;
        }
        Source self = Source.task(task.name());
        Source read = Source.stream(task.definition().stream());
        List<Source> steps = Stream.concat(Stream.of(self, read), new Graph(map).upstreamOf(read).stream())
                .toList();
        return steps.reversed().stream()
                .flatMap(step -> lacksOf(step, status))
                .findFirst()
                .or(() -> steps.stream()
                        .filter(step -> step.kind() == Source.Kind.STREAM)
                        .flatMap(step -> map.stream(step.name()).stream())
                        .filter(source -> holdsUp(source, task, status.lagSeconds()))
                        .findFirst()
                        .map(TaskWaits::clockOf))
                .map(status::heldUpBy)
                .orElse(status);
    }

    static String clockOf(StreamEntry source) {
        return "the clock of " + (source.schema().ofTable() ? "table " : "stream ") + source.name();
    }

    /** Other replicas may carry on an operator that is stopped at some. Only its leader fills a partition. */
    private Stream<String> lacksOf(Source step, TaskStatus status) {
        boolean anyCounts = step.kind() == Source.Kind.STREAM || status.lagSeconds() > WORKING_SECONDS;
        return ownersOf(step)
                .flatMap(owner -> Stream.ofNullable(lacks.get(owner)))
                .filter(causes ->
                        anyCounts || causes.size() >= state.map().redundancy().computing())
                .map(List::getFirst);
    }

    private Stream<Long> ownersOf(Source step) {
        ClusterMap map = state.map();
        return switch (step.kind()) {
            case STREAM, TABLE, COUNTS -> map.stream(step.name()).map(StreamEntry::id).stream();
            case VERTEX -> map.vertex(step.name()).map(VertexEntry::id).stream();
            case TASK, GLOBALS, ROWS ->
                Revisions.named(map, step.name()).stream()
                        .flatMap(task -> task.shown().stream())
                        .map(TaskEntry::id);
        };
    }

    /** Whether a source's manual clock has yet to start, or to close a slide that is due for the task. */
    private boolean holdsUp(StreamEntry source, TaskEntry task, long lagSeconds) {
        if (source.derived() || source.definition().wallClock()) {
            return false;
        }
        long clockMs = state.clockMs(source, nowMs);
        if (clockMs == ClusterClock.UNKNOWN || lagSeconds == 0) {
            return clockMs == ClusterClock.UNKNOWN;
        }
        StreamEntry own = state.map().stream(task.streamId()).orElseThrow();
        long due = state.dueThrough(own, state.clockMs(own, nowMs));
        return state.dueThrough(source, clockMs) < Math.min(due, task.resultAfter(due - lagSeconds));
    }
}
