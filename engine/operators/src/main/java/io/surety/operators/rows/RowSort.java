package io.surety.operators.rows;

import io.surety.operators.expression.Vector;
import io.surety.operators.stage.Rows;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * Puts rows in the order of their keys. It is a stable radix sort on 64 bits of a column at a time, so keys are seldom
 * compared, and the bits that they all share cost one pass.
 */
final class RowSort {
    /** While it runs. */
    static final int BYTES_PER_ROW = 2 * (Integer.BYTES + Long.BYTES);

    private static final int OVERRIDDEN = -1;
    private static final int FEW = 24;
    private static final int MOST_BITS = 11;
    private static final int CHARS_PER_DIGEST = 3;
    /** A character plus 1, or 0 past the end. */
    private static final int CHAR_BITS = Character.SIZE + 1;

    private static final int MOST_DIGESTED_CHARS = 48;
    private static final long NO_VALUE = Long.MAX_VALUE;

    private final Rows rows;
    private final int keyCount;
    private final int[] order;
    private final long[] digests;
    private final int[] spareOrder;
    private final long[] spareDigests;

    private RowSort(Rows rows, int keyCount) {
        this.rows = rows;
        this.keyCount = keyCount;
        order = new int[rows.size()];
        Arrays.setAll(order, index -> index);
        digests = new long[order.length];
        spareOrder = new int[order.length];
        spareDigests = new long[order.length];
    }

    /** The index of each key's last row, in the order of the keys. */
    static int[] lastOfEachKey(Rows rows, int keyCount) {
        RowSort sort = new RowSort(rows, keyCount);
        sort.sort(0, rows.size(), 0, 0);
        int count = 0;
        for (int index : sort.order) {
            sort.spareOrder[count] = index;
            count += index == OVERRIDDEN ? 0 : 1;
        }
        return IntArrays.trim(sort.spareOrder, count);
    }

    /** These rows are alike before a column, and before a character of it. */
    private void sort(int from, int to, int column, int firstChar) {
        if (to - from < 2) {
            return;
        }
        if (column == keyCount) {
            Arrays.fill(order, from, to - 1, OVERRIDDEN);
            return;
        }
        Vector cells = rows.column(column);
        if (cells.isText() && (to - from <= FEW / 4 || firstChar >= MOST_DIGESTED_CHARS)) {
            sortByComparing(from, to);
            return;
        }
        for (int at = from; at < to; at++) {
            digests[at] = digestOf(cells, order[at], firstChar);
        }
        sortByDigest(from, to);
        for (int first = from, end = from + 1; first < to; first = end++) {
            long digest = digests[first];
            while (end < to && digests[end] == digest) {
                end++;
            }
            if (end - first > 1 && digest == NO_VALUE) {
                sortByComparing(first, end);
            } else if (end - first > 1) {
                boolean goesOn = cells.isText() && Long.numberOfTrailingZeros(digest) < CHAR_BITS;
                sort(first, end, goesOn ? column : column + 1, goesOn ? firstChar + CHARS_PER_DIGEST : 0);
            }
        }
    }

    private static long digestOf(Vector cells, int row, int firstChar) {
        if (!cells.hasValue(row)) {
            return NO_VALUE;
        } else if (!cells.isText()) {
            return cells.numbers()[row];
        }
        String text = cells.texts()[row];
        long digest = 0;
        for (int at = firstChar; at < firstChar + CHARS_PER_DIGEST; at++) {
            digest = digest << CHAR_BITS | (at < text.length() ? text.charAt(at) + 1 : 0);
        }
        return digest;
    }

    private void sortByComparing(int from, int to) {
        System.arraycopy(order, from, spareOrder, from, to - from);
        IntArrays.mergeSort(order, from, to, (one, other) -> rows.compare(one, rows, other, keyCount), spareOrder);
        for (int at = from; at < to - 1; at++) {
            order[at] = rows.compare(order[at], rows, order[at + 1], keyCount) == 0 ? OVERRIDDEN : order[at];
        }
    }

    private void sortByDigest(int from, int to) {
        deal(from, to);
        for (int next = from + 1; next < to; next++) {
            long digest = digests[next];
            int index = order[next];
            int at = next;
            for (; at > from && digests[at - 1] > digest; at--) {
                digests[at] = digests[at - 1];
                order[at] = order[at - 1];
            }
            digests[at] = digest;
            order[at] = index;
        }
    }

    /** Leaves each row within a few places of its own. */
    private void deal(int from, int to) {
        if (to - from <= FEW) {
            return;
        }
        long least = digests[from];
        long most = least;
        boolean sorted = true;
        for (int at = from + 1; at < to; at++) {
            sorted &= digests[at - 1] <= digests[at];
            least = Math.min(least, digests[at]);
            most = Math.max(most, digests[at]);
        }
        if (sorted) {
            return;
        }
        int bits = Math.min(MOST_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(to - from));
        int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(most - least) - bits);
        int[] ends = new int[(1 << bits) + 1];
        for (int at = from; at < to; at++) {
            ends[(int) ((digests[at] - least) >>> shift) + 1]++;
        }
        ends[0] = from;
        for (int pile = 1; pile < ends.length; pile++) {
            ends[pile] += ends[pile - 1];
        }
        for (int at = from; at < to; at++) {
            int place = ends[(int) ((digests[at] - least) >>> shift)]++;
            spareDigests[place] = digests[at];
            spareOrder[place] = order[at];
        }
        System.arraycopy(spareDigests, from, digests, from, to - from);
        System.arraycopy(spareOrder, from, order, from, to - from);
        for (int pile = 0, start = from; shift > 0 && start < to; start = ends[pile++]) {
            deal(start, ends[pile]);
        }
    }
}
