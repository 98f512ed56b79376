package io.surety.query.manifest;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/** Streams and tasks that have been checked and planned. */
public record Manifest(List<StreamDefinition> streams, List<TaskDefinition> tasks) {
    /** With another's streams and tasks added, or put in place of those of the same name. */
    public Manifest with(Manifest other) {
        return new Manifest(
                merge(streams, other.streams, StreamDefinition::name), merge(tasks, other.tasks, TaskDefinition::name));
    }

    /** With the derived streams and inner tasks that its tasks need. */
    public Manifest withInner() {
        Upstream inner = Upstream.of(tasks);
        return with(new Manifest(inner.streams(), inner.tasks()));
    }

    private static <T> List<T> merge(List<T> older, List<T> newer, Function<T, String> name) {
        Map<String, T> byName = new LinkedHashMap<>();
        Stream.concat(older.stream(), newer.stream()).forEach(each -> byName.put(name.apply(each), each));
        return List.copyOf(byName.values());
    }
}
