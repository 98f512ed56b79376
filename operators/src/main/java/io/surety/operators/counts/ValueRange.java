package io.surety.operators.counts;

import io.surety.query.plan.Measure;
import java.util.List;

/** A run of the fixed buckets that all 64-bit values fall into, [fromBucket, toBucket), in value order. */
public record ValueRange(int fromBucket, int toBucket) {
    /** Splits all values into {@code count} ranges, guessing from the type alone where a measure's values will lie. */
    public static List<ValueRange> split(Measure measure, int count) {
        throw new UnsupportedOperationException();
    }

    public long lowestValue() {
        throw new UnsupportedOperationException();
    }

    public long highestValue() {
        throw new UnsupportedOperationException();
    }
}
