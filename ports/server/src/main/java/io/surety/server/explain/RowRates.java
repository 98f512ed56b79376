package io.surety.server.explain;

import io.surety.query.graph.Source;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.StreamDefinition;
import io.surety.query.manifest.Upstream;

/** Follows a stream's {@code max_rate} through joins and changes of key, none of which adds a row. */
final class RowRates {
    private RowRates() {}

    /**
     * The most rows that a stream gets in a second, or 0 if nothing declares that, as for the rows of a task.
     *
     * @param all with its inner streams
     */
    static long of(StreamDefinition stream, Manifest all) {
        return stream.derivation() == null
                ? stream.maxRate()
                : of(Source.vertex(stream.derivation().vertex()), all);
    }

    private static long of(Source source, Manifest all) {
        return switch (source.kind()) {
            case STREAM ->
                all.streams().stream()
                        .filter(stream -> stream.name().equals(source.name()))
                        .mapToLong(stream -> of(stream, all))
                        .sum();
            case VERTEX ->
                Upstream.of(all.tasks()).vertices().stream()
                        .filter(vertex -> vertex.name().equals(source.name()))
                        .mapToLong(vertex -> of(vertex.inputs().getFirst().from(), all))
                        .sum();
            default -> 0;
        };
    }
}
