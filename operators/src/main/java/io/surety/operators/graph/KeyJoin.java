package io.surety.operators.graph;

import io.surety.query.graph.Join;
import io.surety.query.graph.OperatorSpec;

/** Joins two results' rows. Both sides bring all their rows in every slide, so it keeps nothing. */
final class KeyJoin extends SlideBySlide {
    private final Join join;

    KeyJoin(OperatorSpec.KeyJoin spec, Start start) {
        super(start);
        join = spec.join();
    }

    @Override
    public boolean advance(Inputs in, Output out) {
        Delivery left = in.past(0, position());
        Delivery right = in.past(1, position());
        if (left == null || right == null) {
            return false;
        }
        long slide = Math.min(firstSlideOf(left), firstSlideOf(right));
        RightRows rows = new RightRows(join);
        readingsOf(right, slide, join.right().schema()).forEach(batch -> {
            for (int row = 0; row < batch.size(); row++) {
                rows.put(batch, row, false);
            }
        });
        emit(out, slide, readingsOf(left, slide, join.left().schema()).map(rows::match));
        return true;
    }
}
