package io.surety.query.manifest;

import io.surety.query.Json;
import io.surety.query.graph.Vertex;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The inner vertices, derived streams and tasks that a task's readings come through. They exist while some task lists
 * them, and users do not see them. Any order will do.
 */
public record Upstream(List<Vertex> vertices, List<StreamDefinition> streams, List<TaskDefinition> tasks) {
    public static final Upstream NONE = new Upstream(List.of(), List.of(), List.of());

    private static final String INNER = "$";
    private static final String ONE_OFF = "?";

    /** All that some tasks list, and that their inner tasks do, each once. */
    public static Upstream of(List<TaskDefinition> readers) {
        Map<String, Vertex> vertices = new LinkedHashMap<>();
        Map<String, StreamDefinition> streams = new LinkedHashMap<>();
        Map<String, TaskDefinition> tasks = new LinkedHashMap<>();
        for (Deque<TaskDefinition> left = new ArrayDeque<>(readers); !left.isEmpty(); ) {
            Upstream next = left.remove().upstream();
            next.vertices.forEach(vertex -> vertices.putIfAbsent(vertex.name(), vertex));
            next.streams.forEach(stream -> streams.putIfAbsent(stream.name(), stream));
            next.tasks.stream()
                    .filter(task -> tasks.putIfAbsent(task.name(), task) == null)
                    .forEach(left::add);
        }
        return new Upstream(List.copyOf(vertices.values()), List.copyOf(streams.values()), List.copyOf(tasks.values()));
    }

    /** The names of what one of them reads. Throws if it has no such step. */
    List<String> inputsOf(String step) {
        return Stream.of(
                        vertices.stream()
                                .filter(vertex -> vertex.name().equals(step))
                                .map(vertex -> vertex.inputs().stream()
                                        .map(edge -> edge.from().name())
                                        .toList()),
                        streams.stream()
                                .filter(stream -> stream.name().equals(step))
                                .map(stream -> List.of(Objects.requireNonNull(stream.derivation())
                                        .vertex())),
                        tasks.stream().filter(task -> task.name().equals(step)).map(task -> List.of(task.stream())))
                .flatMap(found -> found)
                .findFirst()
                .orElseThrow();
    }

    /** A name that only equal content has, so that tasks which need the same thing share it. */
    public static String nameOf(String hint, Object content) {
        UUID digest = UUID.nameUUIDFromBytes(Json.MAPPER.writeValueAsBytes(content));
        return INNER + hint + "_" + HexFormat.of().toHexDigits(digest.getLeastSignificantBits());
    }

    /** For a one-off query's task. The names of its steps contain it. */
    public static String nameOfQuery(long id) {
        return ONE_OFF + Long.toHexString(id);
    }

    /** Whether some text names a one-off query, or a step of one. No user's name can pass for that. */
    public static boolean namesAQuery(String text) {
        return text.contains(ONE_OFF);
    }

    public static boolean isInner(String name) {
        return name.startsWith(INNER);
    }
}
