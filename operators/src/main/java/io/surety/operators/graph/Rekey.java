package io.surety.operators.graph;

import io.surety.protocol.StreamSchema;
import io.surety.query.graph.OperatorSpec;
import io.surety.storage.Span;
import java.util.List;

/** Gives a partition's readings another key, for an edge to route them by. */
final class Rekey implements Operator {
    private final StreamSchema output;
    private long position;

    Rekey(OperatorSpec.Rekey spec, Start start) {
        this.output = spec.output();
        this.position = start.position();
    }

    @Override
    public boolean advance(Inputs in, Output out) {
        if (in.closedThrough() <= position) {
            return false;
        }
        long next = in.blocks().nextBlock(position);
        Span made = next > in.closedThrough()
                ? Span.empty(position, in.closedThrough())
                : new Span(
                        position,
                        next,
                        List.of(new Span.Item(next, Parcel.encode(BlockReadings.of(in.blocks(), next, output)))));
        position = made.through();
        out.emit(made);
        return position < in.closedThrough();
    }

    @Override
    public long position() {
        return position;
    }

    @Override
    public long heapBytes() {
        return 0;
    }
}
