package io.surety.operators.graph;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.storage.Span;
import java.util.List;
import java.util.stream.Stream;

/** An operator that makes each slide's readings from that slide's input, one slide a step. */
abstract class SlideBySlide implements Operator {
    private long position;

    SlideBySlide(Start start) {
        position = start.position();
    }

    @Override
    public final long position() {
        return position;
    }

    @Override
    public long heapBytes() {
        return 0;
    }

    /** The first slide in which a delivery has anything, or else its last. */
    static long firstSlideOf(Delivery delivery) {
        return delivery.pieces().isEmpty()
                ? delivery.through()
                : delivery.pieces().getFirst().slide();
    }

    /** A slide's batches, still encoded. None may come before it. */
    static Stream<byte[]> batchesOf(Delivery delivery, long slide) {
        return delivery.pieces().stream()
                .takeWhile(piece -> piece.slide() == slide)
                .flatMap(piece -> Parcel.batchesOf(piece.value()).stream());
    }

    static Stream<ReadingBatch> readingsOf(Delivery delivery, long slide, StreamSchema schema) {
        return batchesOf(delivery, slide).map(batch -> ReadingBatch.decode(schema, batch));
    }

    /** Gives a slide's readings, and none for the slides before it. */
    final void emit(Output out, long slide, Stream<ReadingBatch> readings) {
        List<ReadingBatch> batches = readings.filter(batch -> batch.size() > 0).toList();
        Span made = new Span(
                position, slide, batches.isEmpty() ? List.of() : List.of(new Span.Item(slide, Parcel.encode(batches))));
        position = slide;
        out.emit(made);
    }
}
