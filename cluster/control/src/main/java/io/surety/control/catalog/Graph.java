package io.surety.control.catalog;

import io.surety.query.graph.Source;
import io.surety.query.manifest.Upstream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** What reads what, among a map's streams, vertices and tasks. */
public record Graph(ClusterMap map) {
    /** What a stream, vertex or task reads itself. A vertex follows the closes of the stream that it runs beside. */
    public List<Source> sourcesOf(Source node) {
        Stream<Source> beside = node.kind() == Source.Kind.VERTEX
                ? map
                        .vertex(node.name())
                        .map(entry -> Source.stream(entry.vertex().beside()))
                        .stream()
                : Stream.empty();
        return Stream.concat(beside, inputsOf(node)).distinct().toList();
    }

    /** Those of its sources whose rows it is made from. */
    private Stream<Source> inputsOf(Source node) {
        return switch (node.kind()) {
            case STREAM, TABLE, COUNTS ->
                map.stream(node.name())
                        .map(stream -> stream.definition().derivation())
                        .map(derivation -> Source.vertex(derivation.vertex()))
                        .stream();
            case VERTEX ->
                map.vertex(node.name()).map(VertexEntry::vertex).stream()
                        .flatMap(vertex ->
                                vertex.inputs().stream().map(edge -> edge.from().node()));
            case TASK, GLOBALS, ROWS -> revisionsOf(node.name()).map(task -> Source.stream(task.definition().stream()));
        };
    }

    /** All that it is made from, the nearest first. */
    public Set<Source> upstreamOf(Source node) {
        return reach(node, this::sourcesOf);
    }

    /** The vertices between a task and the streams and tasks that it reads. */
    public List<VertexEntry> verticesOf(TaskEntry task) {
        return upToTasks(task, Source.Kind.VERTEX)
                .flatMap(name -> map.vertex(name).stream())
                .toList();
    }

    /** The tasks whose results it reads, with no other task between, each in all its revisions. */
    public List<TaskEntry> tasksRead(TaskEntry task) {
        return upToTasks(task, Source.Kind.TASK).flatMap(this::revisionsOf).toList();
    }

    /** The streams and tables whose rows it reads, with no task between. */
    public List<StreamEntry> streamsRead(TaskEntry task) {
        return Stream.concat(Stream.of(task.definition().stream()), upToTasks(task, Source.Kind.STREAM))
                .flatMap(name -> map.stream(name).stream())
                .toList();
    }

    /** The tasks that are made from something, inner ones included. */
    public List<TaskEntry> readersOf(Source node) {
        return map.tasks().stream()
                .filter(task -> node.equals(Source.stream(task.definition().stream()))
                        || (map.stream(task.streamId())
                                        .filter(StreamEntry::derived)
                                        .isPresent()
                                && upstreamOf(Source.stream(task.definition().stream()))
                                        .contains(node)))
                .toList();
    }

    /** The users' tasks that an inner vertex, stream or task is a step of. */
    public List<String> ownersOf(String innerName) {
        return map.tasks().stream()
                .map(TaskEntry::name)
                .filter(name -> !Upstream.isInner(name))
                .distinct()
                .filter(name -> reach(
                                Source.task(name),
                                node -> node.name().equals(name) || Upstream.isInner(node.name())
                                        ? inputsOf(node).toList()
                                        : List.of())
                        .stream()
                        .anyMatch(step -> step.name().equals(innerName)))
                .toList();
    }

    /** The other streams that one is made from. */
    public List<StreamEntry> streamsBehind(StreamEntry stream) {
        return named(upstreamOf(Source.stream(stream.name())), Source.Kind.STREAM)
                .flatMap(name -> map.stream(name).stream())
                .toList();
    }

    public Stream<TaskEntry> revisionsOf(String name) {
        return map.tasks().stream().filter(task -> task.name().equals(name));
    }

    private Stream<String> upToTasks(TaskEntry task, Source.Kind kind) {
        return named(
                reach(
                        Source.stream(task.definition().stream()),
                        node -> node.kind() == Source.Kind.TASK
                                ? List.of()
                                : inputsOf(node).toList()),
                kind);
    }

    private static Stream<String> named(Set<Source> nodes, Source.Kind kind) {
        return nodes.stream().filter(node -> node.kind() == kind).map(Source::name);
    }

    private static Set<Source> reach(Source from, Function<Source, List<Source>> step) {
        Set<Source> reached = new LinkedHashSet<>();
        for (Deque<Source> left = new ArrayDeque<>(step.apply(from)); !left.isEmpty(); ) {
            Source next = left.remove();
            if (reached.add(next)) {
                left.addAll(step.apply(next));
            }
        }
        return reached;
    }
}
