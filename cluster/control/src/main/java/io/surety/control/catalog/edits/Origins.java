package io.surety.control.catalog.edits;

import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.GlobalWindow;
import io.surety.control.catalog.Graph;
import io.surety.control.catalog.Revisions;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.catalog.VertexEntry;
import io.surety.query.graph.Source;
import io.surety.query.manifest.StreamDefinition;
import io.surety.query.manifest.Upstream;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * The slide up to which a source has nothing, so that a window which reaches back there lacks nothing. What is made from a
 * task's results has that task's, which may be earlier than that of the stream that it runs beside.
 */
public final class Origins {
    private static final long NEVER = Long.MIN_VALUE;

    private final ClusterMap map;
    private final Map<Long, Long> lackingByTask = new HashMap<>();

    public Origins(ClusterMap map) {
        this.map = map;
    }

    /** Of one that has started. */
    long of(Source source) {
        return switch (source.kind()) {
            case STREAM, TABLE, COUNTS ->
                map.stream(source.name()).orElseThrow().origin();
            case VERTEX -> {
                VertexEntry vertex = map.vertex(source.name()).orElseThrow();
                yield Math.min(
                        map.stream(vertex.streamId()).orElseThrow().origin(),
                        of(vertex.vertex().inputs().getFirst().from()));
            }
            case TASK, GLOBALS, ROWS -> {
                Revisions task = Revisions.named(map, source.name()).orElseThrow();
                yield Math.min(streamOf(task.all().getFirst()).origin(), Objects.requireNonNull(task.first()) - 1);
            }
        };
    }

    /**
     * The last slide at which a task's window lacks results of another, or Long.MIN_VALUE. Only steps that 0.4.0 started can
     * lack any: it took the origin of the stream that they run beside for theirs.
     */
    public long lackingThrough(TaskEntry task) {
        Long known = lackingByTask.get(task.id());
        if (known == null) {
            long last = lackedByStream(task);
            for (TaskEntry input : new Graph(map).tasksRead(task)) {
                if (Upstream.isInner(input.name()) && input.first() != null && lackingThrough(input) >= input.first()) {
                    last = Math.max(last, input.resultThrough(lackingThrough(input)));
                }
            }
            known = last == NEVER ? NEVER : GlobalWindow.lastHolding(task.plan(), last);
            lackingByTask.put(task.id(), known);
        }
        return known;
    }

    private long lackedByStream(TaskEntry task) {
        StreamEntry stream = streamOf(task);
        StreamDefinition.Derivation derivation = stream.definition().derivation();
        if (derivation == null || stream.start() == null) {
            return NEVER;
        }
        long began = Objects.requireNonNull(
                map.vertex(derivation.vertex()).orElseThrow().start());
        long last = of(Source.vertex(derivation.vertex())) < stream.origin() ? stream.origin() : NEVER;
        long lacked = NEVER;
        for (VertexEntry vertex : new Graph(map).verticesOf(task)) {
            Source from = vertex.vertex().inputs().getFirst().from();
            if (from.kind() == Source.Kind.TASK) {
                Revisions input = Revisions.named(map, from.name()).orElseThrow();
                long start = Objects.requireNonNull(vertex.start());
                // A join may have begun before its right side.
                long passedOver = input.newest().resultThrough(start > began ? start : last == NEVER ? began : last);
                if ((start > began || last != NEVER) && passedOver >= Objects.requireNonNull(input.first())) {
                    lacked = Math.max(lacked, passedOver);
                }
            }
        }
        return lacked;
    }

    private StreamEntry streamOf(TaskEntry task) {
        return map.stream(task.streamId()).orElseThrow();
    }
}
