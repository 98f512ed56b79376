package io.surety.operators.keyed.index;

import io.surety.operators.keyed.aggregate.GroupedValues;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import io.surety.storage.HeapSize;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrays;

/** One value from each stride of readings. When it is full, the stride doubles. */
final class Sample {
    private static final int CAPACITY = 1024;

    private long[] values = {};
    private int size;
    private int strideBits;
    private long seen;
    private Ranking ranking = Ranking.EMPTY;
    private long seenWhenRanked;

    void offer(GroupedValues more) {
        int count = more.size();
        for (long next = nextPlace(); next < seen + count; next = nextPlace()) {
            values = LongArrays.grow(values, size + 1);
            values[size++] = more.valueAt((int) (next - seen));
            if (size == CAPACITY) {
                halve();
            }
        }
        seen += count;
    }

    long seen() {
        return seen;
    }

    /** Sorts again only once it has grown by a quarter, or after {@link #finish}. */
    Ranking ranking() {
        if (seen > seenWhenRanked + seenWhenRanked / 4) {
            ranking = new Ranking(values, size);
            seenWhenRanked = seen;
        }
        return ranking;
    }

    void finish() {
        seenWhenRanked = 0;
    }

    long heapBytes() {
        return HeapSize.of(values) + HeapSize.ofArray(Math.max(size, ranking.size()), Long.BYTES);
    }

    /** Scattered within the stride, since keys come in order and may have a pattern. */
    private long nextPlace() {
        long start = (long) size << strideBits;
        return start + (HashCommon.murmurHash3(start) & ((1L << strideBits) - 1));
    }

    private void halve() {
        size /= 2;
        strideBits++;
        for (int i = 0; i < size; i++) {
            values[i] = values[2 * i + (HashCommon.murmurHash3(i + CAPACITY * strideBits) & 1)];
        }
    }

    void write(ByteWriter out) {
        PackedLongs.write(out.putVarint(seen).putVarint(size), values, 0, size);
    }

    /** Nothing more can be offered to it. */
    static Sample read(ByteReader in) {
        Sample sample = new Sample();
        sample.seen = in.getVarint();
        sample.size = in.getCount(CAPACITY);
        sample.values = new long[sample.size];
        PackedLongs.read(in, sample.values, 0, sample.size);
        return sample;
    }
}
