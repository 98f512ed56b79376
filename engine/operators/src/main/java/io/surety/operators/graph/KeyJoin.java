package io.surety.operators.graph;

import io.surety.operators.keyed.OutOfRoomException;
import io.surety.query.graph.Join;
import io.surety.query.graph.OperatorSpec;
import org.jspecify.annotations.Nullable;

/** Joins two results' rows. Both sides bring all their rows in every slide, so it keeps nothing. */
final class KeyJoin extends SlideBySlide {
    private final Join join;
    private final Grant grant;

    KeyJoin(OperatorSpec.KeyJoin spec, Start start) {
        super(start, spec.join().output());
        join = spec.join();
        grant = start.grant();
    }

    @Override
    @Nullable
    Slide next(Inputs in) {
        Delivery left = in.past(0, position());
        Delivery right = in.past(1, position());
        if (left == null || right == null) {
            return null;
        }
        long slide = Math.min(firstSlideOf(left), firstSlideOf(right));
        RightRows rows = new RightRows(join);
        readingsOf(right, slide, join.right().schema()).forEach(batch -> {
            if (!grant.hold(rows.heapBytes() + batch.size() * join.bytesPerRightRow())) {
                throw new OutOfRoomException();
            }
            for (int row = 0; row < batch.size(); row++) {
                rows.put(batch, row, false);
            }
        });
        return new Slide(
                slide, readingsOf(left, slide, join.left().schema()).iterator(), rows.heapBytes(), rows::match);
    }
}
