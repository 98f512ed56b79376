package io.surety.operators.graph;

import io.surety.operators.keyed.OutOfRoomException;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.storage.Span;
import java.util.Iterator;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An operator that makes each slide's readings from those that its first edge has in that slide, a batch at a time. */
abstract class SlideBySlide implements Operator {

    private static final int ROWS_PER_TURN = 1 << 13;

    /**
     * The work of one slide. Those between it and the operator's position are empty.
     *
     * @param heapBytes of what it holds meanwhile, beyond what the edges do
     */
    record Slide(long number, Iterator<ReadingBatch> input, long heapBytes, UnaryOperator<ReadingBatch> change) {}

    private record Making(Slide slide, ParcelWriter parcel) {}

    private final StreamSchema output;
    private final Grant grant;
    private long position;
    private @Nullable Making making;

    SlideBySlide(Start start, StreamSchema output) {
        this.output = output;
        grant = start.grant();
        position = start.position();
    }

    /** Null if the input has yet to come. */
    abstract @Nullable Slide next(Inputs in);

    @Override
    public boolean advance(Inputs in, Output out) {
        if (making == null) {
            Slide next = next(in);
            if (next == null) {
                return false;
            }
            making = new Making(next, new ParcelWriter(output, this::askFor));
        }
        Slide slide = making.slide;
        for (int rows = 0; rows < ROWS_PER_TURN && slide.input.hasNext(); ) {
            ReadingBatch batch = slide.input.next();
            making.parcel.add(slide.change.apply(batch));
            rows += batch.size();
        }
        if (!slide.input.hasNext()) {
            byte[] parcel = making.parcel.finish();
            Span made = new Span(
                    position, slide.number, parcel == null ? List.of() : List.of(new Span.Item(slide.number, parcel)));
            making = null;
            position = slide.number;
            out.emit(made);
        }
        return true;
    }

    private void askFor(long moreBytes) {
        if (!grant.hold(heapBytes() + moreBytes)) {
            throw new OutOfRoomException();
        }
    }

    @Override
    public final long position() {
        return position;
    }

    @Override
    public long heapBytes() {
        return making == null ? 0 : making.slide.heapBytes + making.parcel.heapBytes();
    }

    /**
     * The first edge's next slide, up to a limit.
     *
     * @param local whether that edge is the partition's own blocks
     */
    final @Nullable Slide nextOf(
            Inputs in, boolean local, StreamSchema schema, long limit, UnaryOperator<ReadingBatch> change) {
        if (!local) {
            Delivery pulled = in.past(0, position);
            if (pulled == null) {
                return null;
            }
            long slide = Math.min(firstSlideOf(pulled), limit);
            return new Slide(slide, readingsOf(pulled, slide, schema).iterator(), 0, change);
        }
        long last = Math.min(in.closedThrough(), limit);
        if (last <= position) {
            return null;
        }
        long slide = in.blocks().nextBlock(position);
        List<ReadingBatch> readings = slide > last ? List.of() : BlockReadings.of(in.blocks(), slide, schema);
        long bytes = readings.stream().mapToLong(ParcelWriter::bytesOf).sum();
        return new Slide(Math.min(slide, last), readings.iterator(), bytes, change);
    }

    /** The first slide in which a delivery has anything, or else its last. */
    static long firstSlideOf(Delivery delivery) {
        return delivery.pieces().isEmpty()
                ? delivery.through()
                : delivery.pieces().getFirst().slide();
    }

    /** A slide's batches, still encoded. None may come before it. */
    static List<byte[]> batchesOf(Delivery delivery, long slide) {
        return delivery.pieces().stream()
                .takeWhile(piece -> piece.slide() == slide)
                .flatMap(piece -> Parcel.batchesOf(piece.value()).stream())
                .toList();
    }

    static Stream<ReadingBatch> readingsOf(Delivery delivery, long slide, StreamSchema schema) {
        return batchesOf(delivery, slide).stream().map(batch -> ReadingBatch.decode(schema, batch));
    }
}
