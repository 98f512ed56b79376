package io.surety.operators.counts;

import io.surety.protocol.bytes.ByteWriter;

/**
 * Encodes one slide's counts: a {@link CountsHeader}, then a section for each bucket that has readings, in order.
 *
 * <pre>section = bucket, pairs, readings, length of the rest, [sum, if the pairs are packed], pairs</pre>
 *
 * A section's bytes depend on its own pairs alone, so it can be copied or passed over without decoding.
 */
final class CountsWriter {
    private final ByteWriter sections;
    private final ByteWriter payload = new ByteWriter();
    private final WideSum sum = new WideSum();
    private final WideSum bucketSum = new WideSum();
    private long count;
    private long pairCount;
    private long failures;

    CountsWriter(int expectedBytes) {
        sections = new ByteWriter(expectedBytes);
    }

    void addFailures(long more) {
        failures = Math.addExact(failures, more);
    }

    /** Writes a bucket's sorted pairs, and leaves their buffer empty. */
    void drain(int bucket, Pairs pairs) {
        long readings = sumUp(bucket, pairs);
        int size = pairs.size;
        payload.resize(0);
        if (size >= Pairs.LEAST_PACKED) {
            bucketSum.write(payload);
        }
        pairs.drainTo(payload);
        sections.putVarint(bucket).putVarint(size).putVarint(readings).putVarint(payload.size());
        sections.putRaw(payload.reserve(0), 0, payload.size());
        sum.add(bucketSum);
        count = Math.addExact(count, readings);
        pairCount += size;
    }

    /** Sets the bucket's sum and returns its readings. */
    private long sumUp(int bucket, Pairs pairs) {
        long readings = 0;
        long offsetSum = 0;
        for (int i = 0; i < pairs.size; i++) {
            readings += pairs.counts[i];
            offsetSum += pairs.counts[i] * pairs.offsets[i];
        }
        bucketSum.clear();
        bucketSum.addProduct(Buckets.lowest(bucket), readings);
        if (Long.numberOfLeadingZeros(readings) > Buckets.widthBits(bucket)) {
            bucketSum.addProduct(offsetSum, 1);
        } else {
            // The quick sum may have wrapped.
            for (int i = 0; i < pairs.size; i++) {
                bucketSum.addProduct(pairs.offsets[i], pairs.counts[i]);
            }
        }
        return readings;
    }

    /** Copies the section that a reader is at. */
    void copy(CountsReader reader) {
        reader.copySectionTo(sections, sum);
        count = Math.addExact(count, reader.readings());
        pairCount += reader.pairs();
    }

    boolean isEmpty() {
        return count == 0 && failures == 0;
    }

    byte[] toBytes() {
        return new CountsHeader(false, count, sum, failures, pairCount).followedBy(sections);
    }
}
