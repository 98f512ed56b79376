package io.surety.storage.column;

/** Counts equal values: in a flat histogram where they lie close, and otherwise by sorting. It keeps its buffers. */
public final class ValueCounter {
    /** An empty place in a histogram costs about this many times less than sorting a value. */
    private static final int PLACES_PER_VALUE = 4;

    private static final int PIECE = 1024;

    /** Takes distinct values in ascending order, a piece at a time. It must not keep the arrays. */
    public interface Sink {
        void accept(long[] values, long[] counts, int size);
    }

    private final RadixSorter sorter = new RadixSorter();
    private int[] histogram = {};
    private long[] unpacked = {};
    private long[] distinct = {};
    private long[] counts = {};

    /** May reorder the values. */
    public void count(long[] values, int size, Sink sink) {
        long least = Long.MAX_VALUE;
        long greatest = Long.MIN_VALUE;
        for (int i = 0; i < size; i++) {
            least = Math.min(least, values[i]);
            greatest = Math.max(greatest, values[i]);
        }
        count(values, size, least, greatest, sink);
    }

    void count(PackedNumbers values, int size, long greatest, Sink sink) {
        unpacked = unpacked.length < size ? new long[size + size / 4] : unpacked;
        count(values.copy(size, unpacked), size, values.least(), greatest, sink);
    }

    private void count(long[] values, int size, long least, long greatest, Sink sink) {
        if (size == 0) {
            return;
        }
        if (distinct.length <= Math.min(size, PIECE)) {
            distinct = new long[Math.min(2 * size, PIECE) + 1];
            counts = new long[distinct.length];
        }
        if (Long.compareUnsigned(greatest - least, (long) PLACES_PER_VALUE * size) < 0) {
            countInHistogram(values, size, least, Math.toIntExact(greatest - least + 1), sink);
        } else {
            countRuns(sorter.sort(values, size, least, greatest, 0), size, sink);
        }
    }

    private void countInHistogram(long[] values, int size, long least, int places, Sink sink) {
        histogram = histogram.length < places ? new int[places] : histogram;
        int[] seen = histogram;
        for (int i = 0; i < size; i++) {
            seen[(int) (values[i] - least)]++;
        }
        for (int from = 0; from < places; from += PIECE) {
            int found = 0;
            // Which places are empty cannot be predicted, so each is written, and kept only if it is not.
            for (int place = from, to = Math.min(places, from + PIECE); place < to; place++) {
                int count = seen[place];
                seen[place] = 0;
                distinct[found] = least + place;
                counts[found] = count;
                found += -count >>> 31;
            }
            if (found > 0) {
                sink.accept(distinct, counts, found);
            }
        }
    }

    private void countRuns(long[] sorted, int size, Sink sink) {
        for (int from = 0, to; from < size; from = to) {
            to = Math.min(size, from + PIECE);
            while (to < size && sorted[to] == sorted[to - 1]) {
                to++;
            }
            int last = 0;
            long previous = sorted[from];
            // Nor can the end of a run, so each value overwrites its run's.
            for (int i = from; i < to; i++) {
                long step = sorted[i] - previous;
                last += (int) ((step | -step) >>> 63);
                previous = sorted[i];
                distinct[last] = previous;
                counts[last] = i + 1L - from;
            }
            for (int i = last; i > 0; i--) {
                counts[i] -= counts[i - 1];
            }
            sink.accept(distinct, counts, last + 1);
        }
    }
}
