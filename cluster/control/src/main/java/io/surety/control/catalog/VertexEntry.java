package io.surety.control.catalog;

import io.surety.query.graph.Vertex;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A vertex in the catalog.
 *
 * @param streamId of the stream that it runs beside
 * @param start the slide that its output starts after; null until all its sources have started
 * @param priority the highest among the tasks that need it
 */
public record VertexEntry(
        long id, Vertex vertex, long streamId, @Nullable Long start, int priority) {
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
