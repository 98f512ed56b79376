package io.surety.query.manifest;

import io.surety.query.graph.Source;
import io.surety.query.graph.Vertex;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/** Follows one slide of a stream through the graph, to the first result of each task that holds its readings. */
public final class FirstResults {
    private static final long NEVER = Long.MIN_VALUE;

    private final Map<Source, LongSupplier> ways = new HashMap<>();
    private final Map<Source, Long> slides = new HashMap<>();

    private FirstResults(Manifest manifest) {
        for (Vertex vertex : Upstream.of(manifest.tasks()).vertices()) {
            ways.put(
                    vertex.asSource(),
                    () -> vertex.inputs().stream()
                            // A table's rows are in no window.
                            .filter(edge -> edge.from().kind() != Source.Kind.TABLE)
                            .mapToLong(edge -> slideAt(edge.from().node()))
                            .max()
                            .orElse(NEVER));
        }
        for (StreamDefinition stream : manifest.streams()) {
            var derivation = stream.derivation();
            if (derivation != null) {
                ways.put(Source.stream(stream.name()), () -> slideAt(Source.vertex(derivation.vertex())));
            }
        }
        for (TaskDefinition task : manifest.tasks()) {
            ways.put(Source.task(task.name()), () -> {
                long slide = slideAt(Source.stream(task.stream()));
                return slide == NEVER ? NEVER : task.plan().schedule().endFrom(slide);
            });
        }
    }

    /** Their ends, or the slide itself if no task reads the stream. */
    public static SortedSet<Long> ends(Manifest manifest, String stream, long slide) {
        FirstResults results = new FirstResults(manifest.withInner());
        results.slides.put(Source.stream(stream), slide);
        SortedSet<Long> ends = manifest.tasks().stream()
                .map(task -> results.slideAt(Source.task(task.name())))
                .filter(end -> end >= slide)
                .collect(Collectors.toCollection(TreeSet::new));
        return ends.isEmpty() ? new TreeSet<>(Set.of(slide)) : ends;
    }

    private long slideAt(Source node) {
        if (!slides.containsKey(node)) {
            slides.put(node, ways.getOrDefault(node, () -> NEVER).getAsLong());
        }
        return Objects.requireNonNull(slides.get(node));
    }
}
