package io.surety.operators.counts;

import io.surety.protocol.bytes.ByteWriter;

/**
 * Encodes one slide's counts: a {@link CountsHeader}, then a section for each bucket that has readings, in order.
 *
 * <pre>section = bucket, pairs, readings, length of the rest, [sum, unless the pairs are few], pairs or planes</pre>
 *
 * A section's bytes depend on its own pairs alone, so it can be copied or passed over without decoding.
 */
final class CountsWriter {
    /** Comes before {@link Planes}, where {@link Pairs} have a width. */
    static final int PLANES = Long.SIZE + 1;

    private final Planes sparePlanes = new Planes();
    private final Pairs sparePairs = new Pairs();
    private final ByteWriter sections;
    private final ByteWriter payload = new ByteWriter();
    private final WideSum sum = new WideSum();
    private final WideSum bucketSum = new WideSum();
    private long count;
    private long pairCount;
    private long failures;

    CountsWriter(int expectedBytes) {
        this(new ByteWriter(expectedBytes));
    }

    /** The buffer is overwritten. */
    CountsWriter(ByteWriter buffer) {
        sections = buffer;
        sections.resize(0);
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
        if (Planes.suit(bucket, size, 1) && Planes.suit(bucket, size, pairs.depth(0, size))) {
            sparePlanes.set(Buckets.widthBits(bucket), pairs, 0, size);
            sparePlanes.write(payload.putByte(PLANES));
            pairs.size = 0;
        } else {
            pairs.drainTo(payload);
        }
        endSection(bucket, size, readings, bucketSum);
    }

    /** Writes the same bytes as their pairs would give, of which there are so many. */
    void write(int bucket, Planes planes, int size) {
        if (!Planes.suit(bucket, size, planes.depth())) {
            planes.appendTo(sparePairs);
            drain(bucket, sparePairs);
            return;
        }
        long readings = planes.total();
        bucketSum.clear();
        bucketSum.addProduct(Buckets.lowest(bucket), readings);
        bucketSum.addProduct(planes.offsetSum(), 1);
        write(bucket, planes, size, readings, bucketSum);
    }

    /** The same for planes that {@link Planes#suit}, and whose totals are known. */
    void write(int bucket, Planes planes, int size, long readings, WideSum ofValues) {
        payload.resize(0);
        ofValues.write(payload);
        planes.write(payload.putByte(PLANES));
        endSection(bucket, size, readings, ofValues);
    }

    private void endSection(int bucket, int size, long readings, WideSum ofValues) {
        sections.putVarint(bucket).putVarint(size).putVarint(readings).putVarint(payload.size());
        sections.putRaw(payload.reserve(0), 0, payload.size());
        sum.add(ofValues);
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
        return new CountsHeader(count, sum, failures, pairCount).before(sections.reserve(0), 0, sections.size());
    }
}
