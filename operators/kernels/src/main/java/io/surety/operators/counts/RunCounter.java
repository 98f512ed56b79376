package io.surety.operators.counts;

import io.surety.storage.column.ValueCounter;
import org.jspecify.annotations.Nullable;

/** Encodes ascending (value, count) pairs, which may come in pieces, as one slide's counts. */
final class RunCounter implements ValueCounter.Sink {
    private final CountsWriter writer;

    /** Of the bucket that the last value was in. */
    private final Pairs pairs = new Pairs();

    private int bucket;

    RunCounter(int expectedValues, long failures) {
        writer = new CountsWriter(64 + expectedValues);
        writer.addFailures(failures);
    }

    @Override
    public void accept(long[] values, long[] counts, int size) {
        for (int from = 0, to; from < size; from = to) {
            int next = Buckets.of(values[from]);
            if (next != bucket) {
                endBucket();
                bucket = next;
            }
            to = Pairs.firstAboveNearby(values, Buckets.highest(bucket), from + 1, size);
            pairs.reserve(to - from);
            long lowest = Buckets.lowest(bucket);
            long[] offsets = pairs.offsets;
            for (int i = from, at = pairs.size; i < to; i++, at++) {
                offsets[at] = values[i] - lowest;
            }
            System.arraycopy(counts, from, pairs.counts, pairs.size, to - from);
            pairs.size += to - from;
        }
    }

    /** Null if there was nothing to count. */
    byte @Nullable [] finish() {
        endBucket();
        return writer.isEmpty() ? null : writer.toBytes();
    }

    private void endBucket() {
        if (pairs.size > 0) {
            writer.drain(bucket, pairs);
        }
    }
}
