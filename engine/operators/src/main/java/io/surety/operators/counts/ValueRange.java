package io.surety.operators.counts;

import io.surety.protocol.ColumnType;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Measure;
import java.util.ArrayList;
import java.util.List;

/** A run of the fixed buckets that all 64-bit values fall into, [fromBucket, toBucket), in value order. */
public record ValueRange(int fromBucket, int toBucket) {
    public static final int BUCKETS = Buckets.COUNT;
    public static final ValueRange ALL = new ValueRange(0, BUCKETS);

    // The guess: distinct values are log-logistic, around some tens of whole units, as measurements tend to be.
    private static final double TYPICAL_UNITS = 50;
    private static final double SPREAD = 0.6;

    public ValueRange {
        if (fromBucket < 0 || fromBucket >= toBucket || toBucket > BUCKETS) {
            throw new IllegalArgumentException(
                    "[" + fromBucket + ", " + toBucket + ") is not a run of buckets within [0, " + BUCKETS + ")");
        }
    }

    /**
     * Splits all values into {@code count} ranges, guessing from the type alone where a measure's values will lie.
     * A measure with no value gets one range.
     */
    public static List<ValueRange> split(Measure measure, int count) {
        if (count < 1 || count > BUCKETS) {
            throw new IllegalArgumentException("count must lie in 1.." + BUCKETS + ", not " + count);
        }
        Expression value = measure.value();
        if (value == null) {
            return List.of(ALL);
        }
        List<ValueRange> ranges = new ArrayList<>();
        int from = 0;
        for (int i = 1; i < count; i++) {
            int guess = Buckets.of(guessBoundary(value.type(), (double) i / (count - i)));
            int to = Math.clamp(guess, from + 1, BUCKETS - (count - i));
            ranges.add(new ValueRange(from, to));
            from = to;
        }
        ranges.add(new ValueRange(from, BUCKETS));
        return List.copyOf(ranges);
    }

    /** StrictMath, since every node must get the same boundaries. */
    private static long guessBoundary(ColumnType type, double oddsBelow) {
        double typical = TYPICAL_UNITS * StrictMath.pow(10, type.scale());
        if (type.kind() == ColumnType.Kind.DECIMAL) {
            typical = Math.min(typical, StrictMath.pow(10, type.precision()) / 4);
        }
        return (long) (typical * StrictMath.pow(oddsBelow, SPREAD));
    }

    public long lowestValue() {
        return Buckets.lowest(fromBucket);
    }

    public long highestValue() {
        return Buckets.highest(toBucket - 1);
    }
}
