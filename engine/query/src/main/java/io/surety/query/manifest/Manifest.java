package io.surety.query.manifest;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;

/** Streams, tasks and webhooks that have been checked and planned. */
public record Manifest(
        List<StreamDefinition> streams,
        List<TaskDefinition> tasks,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<WebhookDefinition> webhooks) {
    public Manifest {
        webhooks = Objects.requireNonNullElse(webhooks, List.of());
    }

    public Manifest(List<StreamDefinition> streams, List<TaskDefinition> tasks) {
        this(streams, tasks, List.of());
    }

    /** With all of another's added, or put in place of those of the same name. */
    public Manifest with(Manifest other) {
        return new Manifest(
                merge(streams, other.streams, StreamDefinition::name),
                merge(tasks, other.tasks, TaskDefinition::name),
                merge(webhooks, other.webhooks, WebhookDefinition::name));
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
