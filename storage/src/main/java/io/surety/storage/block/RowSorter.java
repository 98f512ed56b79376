package io.surety.storage.block;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Orders a slide's rows by value, then key id, then arrival, with a radix sort whose buffers it keeps. */
final class RowSorter {
    private static final int MAX_DIGIT_BITS = 11;
    private static final int MIN_DIGIT_BITS = 4;
    private static final int MAX_IDS_A_ROW = 4;

    /** Buffers larger than this are given up once slides are much smaller. */
    private static final int MIN_KEPT_ROWS = 1 << 17;

    private final int[] offsets = new int[1 << MAX_DIGIT_BITS];

    /** Each entry is 32 bits of sort key above a row number. */
    private long[] entries = new long[0];

    private long[] spare = new long[0];
    private int[] order = new int[0];
    private int[] rowByKey = new int[0];

    /** The rows in order, in an array that the next call reuses. */
    int[] sort(int[] stamps, long @Nullable [] values, int size) {
        if (order.length < size || order.length > Math.max(MIN_KEPT_ROWS, 4L * size)) {
            order = new int[size + size / 8];
            entries = new long[order.length];
            spare = new long[order.length];
        }
        sortByKey(stamps, size);
        int rest = values == null ? size : sortByValue(values, size);
        for (int i = 0; i < rest; i++) {
            order[size - rest + i] = (int) entries[i];
        }
        return order;
    }

    private void sortByKey(int[] stamps, int size) {
        int maxId = 0;
        for (int row = 0; row < size; row++) {
            maxId = Math.max(maxId, stamps[row] >>> SlideReadings.MILLISECOND_BITS);
        }
        if (size > maxId + 1 || maxId / MAX_IDS_A_ROW > size || !placeByKey(stamps, size, maxId + 1)) {
            for (int row = 0; row < size; row++) {
                entries[row] = (long) (stamps[row] >>> SlideReadings.MILLISECOND_BITS) << Integer.SIZE | row;
            }
            sortEntries(size, Integer.SIZE - Integer.numberOfLeadingZeros(maxId));
        }
    }

    /** Sorts in one step, by putting each row at its key's place. Says whether that worked: no key had two rows. */
    private boolean placeByKey(int[] stamps, int size, int idLimit) {
        if (rowByKey.length < idLimit) {
            rowByKey = new int[idLimit + idLimit / 8];
        }
        Arrays.fill(rowByKey, 0, idLimit, -1);
        for (int row = 0; row < size; row++) {
            rowByKey[stamps[row] >>> SlideReadings.MILLISECOND_BITS] = row;
        }
        int found = 0;
        for (int id = 0; id < idLimit; id++) {
            // The last id has a row, so this never writes past the rows.
            entries[found] = rowByKey[id];
            found += ~rowByKey[id] >>> 31;
        }
        return found == size;
    }

    /**
     * Moves the rows with the least value, often over half of them, straight into {@link #order}. Sorts the rest in
     * {@link #entries}, and returns how many they are.
     */
    private int sortByValue(long[] values, int size) {
        long min = Long.MAX_VALUE;
        long max = Long.MIN_VALUE;
        for (int row = 0; row < size; row++) {
            min = Math.min(min, values[row]);
            max = Math.max(max, values[row]);
        }
        int rest = 0;
        for (int i = 0; i < size; i++) {
            int row = (int) entries[i];
            long above = values[row] - min;
            order[i - rest] = row;
            entries[rest] = above << Integer.SIZE | row;
            rest += (int) ((above | -above) >>> 63);
        }
        int bits = Long.SIZE - Long.numberOfLeadingZeros(max - min);
        sortEntries(rest, Math.min(bits, Integer.SIZE));
        if (bits > Integer.SIZE) {
            for (int i = 0; i < rest; i++) {
                int row = (int) entries[i];
                entries[i] = (values[row] - min) >>> Integer.SIZE << Integer.SIZE | row;
            }
            sortEntries(rest, bits - Integer.SIZE);
        }
        return rest;
    }

    /** A stable sort by the lowest {@code bits} of the entries' sort keys. */
    private void sortEntries(int size, int bits) {
        int sizeBits = Integer.SIZE - Integer.numberOfLeadingZeros(size);
        int passes = Math.ceilDiv(bits, Math.clamp(sizeBits, MIN_DIGIT_BITS, MAX_DIGIT_BITS));
        for (int pass = 0; pass < passes; pass++) {
            int digitBits = Math.ceilDiv(bits, passes);
            if (pass * digitBits < bits) {
                distribute(size, Integer.SIZE + pass * digitBits, (1 << digitBits) - 1);
            }
        }
    }

    private void distribute(int size, int shift, int mask) {
        long[] from = entries;
        long[] to = spare;
        Arrays.fill(offsets, 0, mask + 1, 0);
        for (int i = 0; i < size; i++) {
            offsets[(int) (from[i] >>> shift) & mask]++;
        }
        for (int digit = 0, start = 0; digit <= mask; digit++) {
            int count = offsets[digit];
            offsets[digit] = start;
            start += count;
        }
        for (int i = 0; i < size; i++) {
            to[offsets[(int) (from[i] >>> shift) & mask]++] = from[i];
        }
        entries = to;
        spare = from;
    }
}
