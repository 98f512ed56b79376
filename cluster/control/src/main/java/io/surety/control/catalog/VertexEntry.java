package io.surety.control.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.surety.dataflow.feed.FeedId;
import io.surety.query.graph.AlertRule;
import io.surety.query.graph.OperatorSpec;
import io.surety.query.graph.Vertex;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A vertex in the catalog.
 *
 * @param streamId of the stream that it runs beside
 * @param start the slide that its output starts after; null until all its sources have started
 * @param priority the highest among the tasks that need it
 * @param onset null unless it is an alert's, and that has been fixed
 */
public record VertexEntry(
        long id,
        Vertex vertex,
        long streamId,
        @Nullable Long start,
        int priority,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Onset onset) {
    /**
     * Where an alert begins. It never changes, so the state is a function of the query's results.
     *
     * @param after the results past this slide count
     * @param earlierId of the vertex whose firing keys it takes over, as they were at that slide
     */
    public record Onset(long after, @Nullable Long earlierId) {}

    /** The output of an alert's vertex at one result. */
    public record StateAt(long vertexId, long windowEnd) {
        public FeedId feed() {
            return FeedId.vertex(vertexId, 0);
        }
    }

    public VertexEntry startingAfter(long slide) {
        return new VertexEntry(id, vertex, streamId, slide, priority, onset);
    }

    public VertexEntry withPriority(int other) {
        return new VertexEntry(id, vertex, streamId, start, other, onset);
    }

    public VertexEntry withOnset(Onset fixed) {
        return new VertexEntry(id, vertex, streamId, start, priority, fixed);
    }

    public @Nullable AlertRule alert() {
        return vertex.spec() instanceof OperatorSpec.Alert spec ? spec.rule() : null;
    }

    /** The oldest state that its output past a slide is made from, if it is an alert's and needs any. */
    public Optional<StateAt> stateNeededAt(long position) {
        if (onset == null) {
            return Optional.empty();
        }
        long last = Objects.requireNonNull(alert()).schedule().endThrough(Math.max(position, onset.after));
        return Optional.ofNullable(last > onset.after ? Long.valueOf(id) : onset.earlierId)
                .map(maker -> new StateAt(maker, last));
    }

    public String name() {
        return vertex.name();
    }

    /** The slide that its output at a partition starts after. */
    public long startAt(PartitionEntry partition) {
        long first = Objects.requireNonNull(start);
        return partition.parent() == null
                ? first
                : Math.max(first, partition.parent().rowsAfter());
    }
}
