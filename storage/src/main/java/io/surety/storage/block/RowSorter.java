package io.surety.storage.block;

import static io.surety.storage.block.SlideReadings.MILLISECOND_BITS;

import io.surety.platform.Buffers;
import java.util.Arrays;

/** Orders a slide's rows by value, then key id, then arrival, with a radix sort whose buffers it keeps. */
final class RowSorter {
    private static final int MAX_DIGIT_BITS = 11;
    private static final int MIN_DIGIT_BITS = 4;
    private static final int MAX_IDS_A_ROW = 4;

    /** Buffers are given up once so many slides in a row have needed under a quarter of them. */
    private static final int MAX_SMALL_SLIDES = 256;

    /** No stamp or row number has all its bits set. */
    private static final long NO_ROW = -1;

    private final int[] offsets = new int[2 << MAX_DIGIT_BITS];

    /** As in {@link SortedRows}. */
    private long[] entries = {};

    private long[] spare = {};
    private int smallSlides;

    private RowSorter() {}

    static RowSorter of(Buffers buffers) {
        return buffers.of(RowSorter.class, RowSorter::new);
    }

    /** The result lasts until the next call. The first of the columns is the value, if there is one. */
    SortedRows sort(int[] stamps, long[][] columns, boolean hasValue, int size) {
        int maxId = 0;
        for (int row = 0; row < size; row++) {
            maxId = Math.max(maxId, stamps[row] >>> MILLISECOND_BITS);
        }
        long[] values = hasValue ? columns[0] : new long[size];
        long min = Long.MAX_VALUE;
        long max = Long.MIN_VALUE;
        for (int row = 0; row < size; row++) {
            min = Math.min(min, values[row]);
            max = Math.max(max, values[row]);
        }
        int bits = size == 0 ? 0 : bitsOf(max - min);
        boolean whole = columns.length == (hasValue ? 1 : 0) && bits <= Integer.SIZE;
        boolean placed = whole && size <= maxId + 1 && maxId / MAX_IDS_A_ROW <= size;
        reserve(placed ? maxId + 1 : size, size);

        int least = placed ? placeByKey(stamps, values, min, size, maxId + 1) : -1;
        if (least < 0) {
            sortByKey(stamps, values, min, size, bitsOf(maxId), whole);
            least = bits > Integer.SIZE ? 0 : setLeastAside(size, size);
        }
        sortEntries(least, size, Integer.SIZE, Math.min(bits, Integer.SIZE));
        if (bits > Integer.SIZE) {
            for (int i = 0; i < size; i++) {
                int row = (int) entries[i];
                entries[i] = (values[row] - min) >>> Integer.SIZE << Integer.SIZE | row;
            }
            sortEntries(0, size, Integer.SIZE, bits - Integer.SIZE);
        }
        return whole
                ? new SortedRows.Whole(entries, columns.length, min)
                : new SortedRows.Numbered(entries, stamps, columns);
    }

    private void reserve(int places, int size) {
        smallSlides = places < entries.length / 4 ? smallSlides + 1 : 0;
        if (entries.length < places || smallSlides == MAX_SMALL_SLIDES) {
            entries = new long[places + places / 8];
        }
        if (spare.length <= size || smallSlides == MAX_SMALL_SLIDES) {
            spare = new long[size + size / 8 + 1];
        }
    }

    /** Sorts by key in one step, by putting each row at its key's place. Answers as {@link #setLeastAside}. */
    private int placeByKey(int[] stamps, long[] values, long min, int size, int idLimit) {
        long[] places = entries;
        Arrays.fill(places, 0, idLimit, NO_ROW);
        for (int row = 0; row < size; row++) {
            places[stamps[row] >>> MILLISECOND_BITS] = entryOf(values[row] - min, stamps[row]);
        }
        return setLeastAside(idLimit, size);
    }

    private void sortByKey(int[] stamps, long[] values, long min, int size, int idBits, boolean whole) {
        if (whole) {
            for (int row = 0; row < size; row++) {
                entries[row] = entryOf(values[row] - min, stamps[row]);
            }
            sortEntries(0, size, MILLISECOND_BITS, idBits);
            return;
        }
        for (int row = 0; row < size; row++) {
            entries[row] = entryOf(stamps[row] >>> MILLISECOND_BITS, row);
        }
        sortEntries(0, size, Integer.SIZE, idBits);
        for (int i = 0; i < size; i++) {
            int row = (int) entries[i];
            entries[i] = entryOf(values[row] - min, row);
        }
    }

    /**
     * Closes the gaps among so many places, and moves the rows with the least value, often over half of them, to the
     * front. Returns their number, or -1 if rows are lacking, since some key had two.
     */
    private int setLeastAside(int places, int size) {
        long[] front = entries;
        long[] others = spare;
        int least = 0;
        int rest = 0;
        for (int i = 0; i < places; i++) {
            long entry = front[i];
            front[least] = entry;
            others[rest] = entry;
            int isLeast = (int) (((entry >>> Integer.SIZE) - 1) >>> 63);
            least += isLeast;
            rest += (int) ((Integer.toUnsignedLong((int) entry + 1) - 1) >>> 63) ^ isLeast ^ 1;
        }
        if (least + rest < size) {
            return -1;
        }
        System.arraycopy(others, 0, front, least, rest);
        return least;
    }

    /** A stable sort of entries[from, to) by so many bits, from the bit {@code lowest} up. */
    private void sortEntries(int from, int to, int lowest, int bits) {
        int widest = Math.clamp(bitsOf(to - from), MIN_DIGIT_BITS, MAX_DIGIT_BITS);
        // Digits go in pairs, which are counted together and leave the entries where they were.
        for (int done = 0, rounds = Math.ceilDiv(bits, 2 * widest); rounds > 0; rounds--) {
            int width = Math.ceilDiv(bits - done, rounds);
            int lowBits = width / 2;
            sortByDigits(from, to, lowest + done, lowBits, width - lowBits);
            done += width;
        }
    }

    private void sortByDigits(int from, int to, int shift, int lowBits, int highBits) {
        int lowMask = (1 << lowBits) - 1;
        int highMask = (1 << highBits) - 1;
        int highStart = lowMask + 1;
        int[] counts = offsets;
        long[] unsorted = entries;
        Arrays.fill(counts, 0, highStart + highMask + 1, 0);
        for (int i = from; i < to; i++) {
            int digits = (int) (unsorted[i] >>> shift);
            counts[digits & lowMask]++;
            counts[highStart + (digits >>> lowBits & highMask)]++;
        }
        distribute(entries, spare, from, to, shift, lowMask, 0);
        distribute(spare, entries, from, to, shift + lowBits, highMask, highStart);
    }

    /** The digit's counts start at offsets[first]. */
    private void distribute(long[] source, long[] target, int from, int to, int shift, int mask, int first) {
        int[] next = offsets;
        for (int digit = first, start = from; digit <= first + mask; digit++) {
            int count = next[digit];
            next[digit] = start;
            start += count;
        }
        for (int i = from; i < to; i++) {
            long entry = source[i];
            target[next[first + ((int) (entry >>> shift) & mask)]++] = entry;
        }
    }

    private static long entryOf(long sortKey, int stampOrRow) {
        return sortKey << Integer.SIZE | Integer.toUnsignedLong(stampOrRow);
    }

    private static int bitsOf(long number) {
        return Long.SIZE - Long.numberOfLeadingZeros(number);
    }
}
