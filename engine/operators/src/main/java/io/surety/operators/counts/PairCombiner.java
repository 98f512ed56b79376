package io.surety.operators.counts;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** Sums one bucket's pairs from many slides or partitions, at a cost a pair that does not depend on how many. */
final class PairCombiner {
    /** Past this many words of bitmap for each pair, sorting is quicker. */
    private static final int MAX_WORDS_PER_PAIR = 8;

    private final Pairs input = new Pairs();
    private long lowest = Long.MAX_VALUE;
    private long highest;
    private long[] present = {};
    private int[] presentBefore = {};

    /** Takes in the section that a reader is at. */
    void add(CountsReader reader) {
        int start = input.size;
        reader.appendPairsTo(input);
        lowest = Math.min(lowest, input.offsets[start]);
        highest = Math.max(highest, input.offsets[input.size - 1]);
    }

    /** Replaces {@code output} with the sorted sum of what was added, and starts again. */
    void drainTo(Pairs output) {
        output.size = 0;
        if (input.size == 0) {
            return;
        }
        long words = ((highest - lowest) >>> 6) + 1;
        if (words <= (long) MAX_WORDS_PER_PAIR * input.size) {
            placeByBitmap(Math.toIntExact(words), output);
        } else {
            sort(output);
        }
        input.size = 0;
        lowest = Long.MAX_VALUE;
        highest = 0;
    }

    /** Marks the values that occur. The marks below a value then give its place, with no comparison to mispredict. */
    private void placeByBitmap(int words, Pairs output) {
        if (present.length < words) {
            present = new long[Math.max(words, 2 * present.length)];
            presentBefore = new int[present.length];
        }
        Arrays.fill(present, 0, words, 0);
        for (int i = 0; i < input.size; i++) {
            long bit = input.offsets[i] - lowest;
            present[(int) (bit >>> 6)] |= 1L << bit;
        }
        int distinct = 0;
        for (int word = 0; word < words; word++) {
            presentBefore[word] = distinct;
            distinct += Long.bitCount(present[word]);
        }
        output.reserve(distinct);
        output.size = distinct;
        Arrays.fill(output.counts, 0, distinct, 0);
        for (int i = 0; i < input.size; i++) {
            long bit = input.offsets[i] - lowest;
            int word = (int) (bit >>> 6);
            int place = presentBefore[word] + Long.bitCount(present[word] & ((1L << bit) - 1));
            output.offsets[place] = input.offsets[i];
            output.counts[place] += input.counts[i];
        }
    }

    private void sort(Pairs output) {
        LongArrays.radixSort(input.offsets, input.counts, 0, input.size);
        for (int i = 0; i < input.size; i++) {
            if (i > 0 && input.offsets[i] == input.offsets[i - 1]) {
                output.counts[output.size - 1] += input.counts[i];
            } else {
                output.append(input.offsets[i], input.counts[i]);
            }
        }
    }
}
