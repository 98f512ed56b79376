package io.surety.operators.counts;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.PackedLongs;
import io.surety.storage.HeapSize;

/**
 * Adds encoded pairs to flat counters. Merging and every window spend most of their time here, so it works in 32 bits,
 * and in passes that are simple enough to be vectorised.
 */
final class HistogramDecoder {
    private long[] packed = {};
    private int[] gaps = {};
    private int[] changes = {};

    /**
     * Adds what one call of {@link Pairs#drainTo} wrote, times a sign. The counts must fit, and the histogram's length
     * be a power of two.
     *
     * @return a negative number if some counter turned negative
     */
    int add(int[] histogram, ByteReader in, int pairs, int sign) {
        if (packed.length < pairs) {
            packed = new long[pairs + pairs / 2];
            gaps = new int[packed.length];
            changes = new int[packed.length];
        }
        int countBits = pairs < Pairs.LEAST_PACKED ? Pairs.TOO_WIDE_TO_PACK : in.getByte();
        if (countBits == Pairs.TOO_WIDE_TO_PACK) {
            for (int i = 0; i < pairs; i++) {
                gaps[i] = (int) in.getVarint();
                changes[i] = sign * (int) in.getVarint();
            }
            return scatter(histogram, 0, pairs);
        }
        int first = (int) in.getVarint();
        PackedLongs.read(in, packed, 0, pairs);
        split(pairs, countBits, sign);
        return scatter(histogram, first - 1, pairs);
    }

    private void split(int pairs, int countBits, int sign) {
        long[] from = packed;
        int[] toGaps = gaps;
        int[] toChanges = changes;
        int countMask = (int) (1L << countBits) - 1;
        for (int i = 0; i < pairs; i++) {
            toGaps[i] = (int) (from[i] >>> countBits) + 1;
            toChanges[i] = (((int) from[i] & countMask) + 1) * sign;
        }
    }

    private int scatter(int[] histogram, int start, int pairs) {
        int[] steps = gaps;
        int[] added = changes;
        int signs = 0;
        for (int i = 0, offset = start; i < pairs; i++) {
            offset += steps[i];
            // The mask spares a check of the bounds.
            int place = offset & (histogram.length - 1);
            histogram[place] += added[i];
            signs |= histogram[place];
        }
        return signs;
    }

    long heapBytes() {
        return 2 * HeapSize.of(packed);
    }
}
