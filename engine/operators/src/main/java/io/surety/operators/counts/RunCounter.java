package io.surety.operators.counts;

import io.surety.protocol.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Counts ascending values, which may come in pieces, into one slide's counts. */
final class RunCounter {
    private final CountsWriter writer;

    /** Of the bucket that the last value was in. */
    private final Pairs pairs = new Pairs();

    private int bucket;
    private long lastValue = Long.MIN_VALUE;

    RunCounter(ByteWriter buffer, long failures) {
        writer = new CountsWriter(buffer);
        writer.addFailures(failures);
    }

    void add(long[] values, int start, int end) {
        for (int from = start, to; from < end; from = to) {
            if (values[from] < lastValue) {
                throw notSorted();
            }
            int next = Buckets.of(values[from]);
            if (next != bucket) {
                endBucket();
                bucket = next;
            }
            to = Pairs.firstAboveNearby(values, Buckets.highest(bucket), from + 1, end);
            countRuns(values, from, to);
            lastValue = values[to - 1];
        }
    }

    /** Takes the pairs of a whole bucket past those so far, if it has any, and leaves their buffer empty. */
    void addBucket(int next, Pairs counted) {
        if (counted.size > 0) {
            endBucket();
            writer.drain(next, counted);
        }
    }

    void addBucket(int next, Planes counted, int pairCount) {
        endBucket();
        writer.write(next, counted, pairCount);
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

    private void countRuns(long[] values, int from, int to) {
        long lowest = Buckets.lowest(bucket);
        if (pairs.size == 0 || values[from] != lastValue) {
            pairs.append(values[from] - lowest, 0);
        }
        if (values[from] == values[to - 1]) {
            pairs.counts[pairs.size - 1] += to - from;
            return;
        }
        pairs.reserve(to - from);
        long[] offsets = pairs.offsets;
        long[] ends = pairs.counts;
        int first = pairs.size - 1;
        int last = first;
        long endOfRowZero = ends[first] + 1 - from;
        long previous = values[from];
        long steps = 0;
        // Where a run ends cannot be predicted, so every reading overwrites its run's pair, with no branch.
        for (int i = from; i < to; i++) {
            long step = previous - values[i];
            steps |= -step;
            last += (int) (step >>> 63);
            previous = values[i];
            offsets[last] = previous - lowest;
            ends[last] = endOfRowZero + i;
        }
        if (steps < 0) {
            throw notSorted();
        }
        for (int i = last; i > first; i--) {
            ends[i] -= ends[i - 1];
        }
        pairs.size = last + 1;
    }

    private static IllegalArgumentException notSorted() {
        return new IllegalArgumentException("the values to count are not sorted");
    }
}
