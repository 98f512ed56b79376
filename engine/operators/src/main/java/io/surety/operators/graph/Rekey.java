package io.surety.operators.graph;

import io.surety.query.graph.OperatorSpec;
import org.jspecify.annotations.Nullable;

/** Gives a partition's readings another key, for an edge to route them by. */
final class Rekey extends SlideBySlide {

    private final OperatorSpec.Rekey spec;

    Rekey(OperatorSpec.Rekey spec, Start start) {
        super(start, spec.output());
        this.spec = spec;
    }

    @Override
    @Nullable
    Slide next(Inputs in) {
        return nextOf(in, true, spec.output(), Long.MAX_VALUE, same -> same);
    }
}
