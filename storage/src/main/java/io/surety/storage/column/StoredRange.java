package io.surety.storage.column;

import static io.surety.storage.column.PackedNumbers.LONG;

import io.surety.protocol.bytes.ByteReader;
import java.util.Arrays;

/**
 * The rows of a column whose values lie in [low, high]: which rows they are, and then their values, in the rows' order.
 *
 * @param offset where its bytes start
 * @param listBytes how many of them say which rows it has
 */
record StoredRange(long low, long high, int rows, Form form, int offset, int listBytes) {
    static final int LONGEST_GAP = 255;

    enum Form {
        /** It has every row of the column. */
        ALL,
        BITMAP,
        /** A byte for each row: how far it is past the one before. A byte of 0 passes over the longest gap. */
        GAPS
    }

    int end() {
        return Math.addExact(offset + listBytes, Math.multiplyExact(rows, PackedNumbers.widthOf(low, high)));
    }

    boolean overlaps(long first, long last) {
        return rows > 0 && first <= last && first <= high && last >= low;
    }

    boolean liesIn(long first, long last) {
        return first <= low && last >= high;
    }

    /** One read serves both its rows and its values. */
    ByteReader read(Parts parts) {
        return parts.from(offset, end() - offset + PackedNumbers.PADDING);
    }

    PackedNumbers values(ByteReader bytes) {
        return new PackedNumbers(bytes.array(), bytes.skip(0) + listBytes, PackedNumbers.widthOf(low, high), low);
    }

    /** Its rows in order, in an array that may be longer. */
    int[] list(ByteReader bytes) {
        int[] listed = new int[rows + 1];
        switch (form) {
            case ALL -> Arrays.setAll(listed, row -> row);
            case BITMAP -> {
                long[] bitmap = new long[listBytes / Long.BYTES];
                addAll(bytes, bitmap);
                Bitmaps.list(bitmap, listed, 0, rows);
            }
            case GAPS -> {
                byte[] gaps = bytes.array();
                for (int at = bytes.skip(0), end = at + listBytes, row = -1, count = 0; at < end; at++) {
                    int gap = gaps[at] & 0xFF;
                    int passes = (gap - 1) >> 31;
                    row += gap + (passes & LONGEST_GAP);
                    listed[count] = row;
                    count += 1 + passes;
                }
            }
        }
        return listed;
    }

    /** Adds its rows to a bitmap. */
    void addAll(ByteReader bytes, long[] into) {
        byte[] list = bytes.array();
        int start = bytes.skip(0);
        switch (form) {
            case ALL -> Bitmaps.fill(into, rows);
            case BITMAP -> {
                for (int word = 0; word < listBytes / Long.BYTES; word++) {
                    into[word] |= (long) LONG.get(list, start + word * Long.BYTES);
                }
            }
            case GAPS -> {
                for (int at = start, row = -1; at < start + listBytes; at++) {
                    int gap = list[at] & 0xFF;
                    int passes = (gap - 1) >> 31;
                    row += gap + (passes & LONGEST_GAP);
                    into[row >>> 6] |= (1L + passes) << row;
                }
            }
        }
    }

    /** Sets the values of those wanted rows that it has. They are in ascending order. */
    void fillIn(ByteReader bytes, int[] wanted, long[] into) {
        byte[] list = bytes.array();
        PackedNumbers values = values(bytes);
        // How many of its rows come before list[at].
        int before = 0;
        int at = bytes.skip(0);
        int start = at;
        int end = at + listBytes;
        int row = -1;
        for (int i = 0; i < wanted.length; i++) {
            int target = wanted[i];
            if (form == Form.ALL) {
                into[i] = values.get(target);
            } else if (form == Form.BITMAP) {
                for (; at < start + target / Long.SIZE * Long.BYTES; at += Long.BYTES) {
                    before += Long.bitCount((long) LONG.get(list, at));
                }
                long word = (long) LONG.get(list, at);
                if ((word >>> target & 1) != 0) {
                    into[i] = values.get(before + Long.bitCount(word & ((1L << target) - 1)));
                }
            } else {
                for (; row < target && at < end; at++) {
                    int gap = list[at] & 0xFF;
                    int passes = (gap - 1) >> 31;
                    row += gap + (passes & LONGEST_GAP);
                    before += 1 + passes;
                }
                if (row == target && list[at - 1] != 0) {
                    into[i] = values.get(before - 1);
                }
            }
        }
    }

    /** Those of its rows whose values lie in [first, last]. */
    RangedColumn.Found find(ByteReader bytes, long first, long last) {
        int[] listed = list(bytes);
        long[] found = new long[rows + 1];
        return new RangedColumn.Found(
                values(bytes).select(rows, Math.max(first, low), Math.min(last, high), listed, found), listed, found);
    }
}
