package io.surety.operators.graph;

import io.surety.storage.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** All that an edge carries in the slides (after, through], by slide and then by the part that it came from. */
public record Delivery(long after, long through, List<Piece> pieces) {
    /** One part's value at one slide. A split changes the parts, so no output may depend on how rows fall among them. */
    public record Piece(long slide, int part, byte[] value) {}

    /** For a source with one part. */
    public Span span() {
        return new Span(
                after,
                through,
                pieces.stream()
                        .map(piece -> new Span.Item(piece.slide, piece.value))
                        .toList());
    }

    /** The values of each slide that has some. */
    public SortedMap<Long, List<byte[]>> bySlide() {
        SortedMap<Long, List<byte[]>> values = new TreeMap<>();
        pieces.forEach(piece ->
                values.computeIfAbsent(piece.slide, _ -> new ArrayList<>()).add(piece.value));
        return values;
    }

    /** Without the slides past a limit. Null if that leaves none. */
    public @Nullable Delivery upTo(long limit) {
        if (limit >= through) {
            return this;
        }
        return limit <= after
                ? null
                : new Delivery(
                        after,
                        limit,
                        pieces.stream().filter(piece -> piece.slide <= limit).toList());
    }
}
