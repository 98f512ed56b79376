package io.surety.operators.graph;

import io.surety.protocol.ReadingBatch;
import io.surety.query.graph.OperatorSpec;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Passes on the columns of a task's rows that another task needs. */
final class TaskRows extends SlideBySlide {
    private final OperatorSpec.TaskRows spec;

    TaskRows(OperatorSpec.TaskRows spec, Start start) {
        super(start, spec.output());
        this.spec = spec;
    }

    @Override
    @Nullable
    Slide next(Inputs in) {
        return nextOf(in, false, spec.input(), Long.MAX_VALUE, this::pick);
    }

    private ReadingBatch pick(ReadingBatch rows) {
        ReadingBatch picked = new ReadingBatch(spec.output(), rows.size());
        picked.resize(rows.size());
        int[] all = IntStream.range(0, rows.size()).toArray();
        for (int column = 0; column < spec.columns().size(); column++) {
            picked.fillColumn(column, rows, spec.columns().get(column), all);
        }
        return picked;
    }
}
