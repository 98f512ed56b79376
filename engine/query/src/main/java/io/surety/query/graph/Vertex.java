package io.surety.query.graph;

import io.surety.protocol.StreamSchema;
import java.util.List;

/**
 * An operator that makes readings for others. It has a part at each partition of one stream.
 *
 * @param beside that stream's name
 * @param output the first key column is the one that {@link Routing#BY_KEY} goes by
 */
public record Vertex(String name, OperatorSpec spec, String beside, List<Edge> inputs, StreamSchema output) {
    public Source asSource() {
        return Source.vertex(name);
    }

    /** Whether it reads its partition's readings. If not, it may run past the slides that this has closed. */
    public boolean readsBlocks() {
        return inputs.stream().anyMatch(edge -> edge.from().kind() == Source.Kind.STREAM);
    }
}
