package io.surety.storage.block;

import io.surety.kernels.IntKernels;
import io.surety.kernels.Marks;
import io.surety.protocol.bytes.BitLoops;
import io.surety.protocol.bytes.ByteReader;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * A {@link TileColumn} whose numbers fit ints, decoded no further than that. Zeros that were left out stay out, since moving a
 * bit to each row's place costs far less than moving its value.
 */
public final class NarrowColumn {
    private int[] kept = IntArrays.EMPTY_ARRAY;
    private long[] keptRows = LongArrays.EMPTY_ARRAY;
    private long[] ofKept = LongArrays.EMPTY_ARRAY;
    private long[] ofRows = LongArrays.EMPTY_ARRAY;
    private int keptCount;
    private int rows;
    private long leastKept;

    /** Says whether the numbers fit. If not, it holds nothing of use. */
    boolean read(ByteReader in, int count) {
        if (kept.length < count + IntKernels.SPARE) {
            kept = new int[count + count / 8 + IntKernels.SPARE];
            keptRows = new long[Marks.wordsOf(kept.length) + 1];
            ofKept = new long[keptRows.length];
            ofRows = new long[keptRows.length];
        }
        int kind = in.getByte();
        rows = count;
        keptCount = kind == TileColumn.ZEROS ? TileColumn.readMarks(in, count, keptRows) : count;
        int width = kind == TileColumn.ZEROS ? in.getByte() : kind;
        if (width >= Integer.SIZE) {
            return false;
        }
        long base = in.getSigned();
        if (base < Integer.MIN_VALUE || base > Integer.MAX_VALUE - BitLoops.maskOf(width)) {
            return false;
        }
        leastKept = base;
        if (width == 0) {
            Arrays.fill(kept, 0, keptCount, (int) base);
        } else {
            int at = in.skip(BitLoops.packedBytes(keptCount, width));
            IntKernels.best().unpack(in.array(), at, (int) base, width, kept, keptCount);
        }
        return true;
    }

    /** The numbers, less any of the zeros, with {@link IntKernels#SPARE} places. */
    public int[] kept() {
        return kept;
    }

    public int keptCount() {
        return keptCount;
    }

    /** Copies what belongs to the rows of the {@link #kept} numbers, if those are not all. */
    void pickKept(int[] ofRows, int[] into) {
        var _ = IntKernels.best().compress(ofRows, rows, keptRows, 0, into, 0);
    }

    public int get(int row) {
        if (keptCount == rows) {
            return kept[row];
        }
        return (keptRows[row >>> 6] & 1L << row) == 0 ? 0 : kept[Marks.countBefore(keptRows, row)];
    }

    /** Marks the rows in [low, high]. The answer holds until the next call, and has two words to spare. */
    public long[] markBetween(long low, long high) {
        long[] marks = markKept(low, high);
        if (keptCount < rows && low <= 0 && high >= 0) {
            markLeftOut(marks);
        }
        return marks;
    }

    /**
     * Copies the numbers in [low, high] to {@code values[at...]} in no order, and their rows' ids, plus a number, to the same
     * places of {@code ids}. Returns where they end. Those arrays need room for every row, and {@link IntKernels#SPARE}.
     */
    public int pick(long low, long high, int[] idsOfRows, int plus, int[] values, int[] ids, int at) {
        IntKernels kernels = IntKernels.best();
        long[] marks = markKept(low, high);
        int end = kernels.compress(kept, keptCount, ofKept, 0, values, at);
        var _ = kernels.compress(idsOfRows, end == at ? 0 : rows, marks, plus, ids, at);
        if (keptCount == rows || low > 0 || high < 0) {
            return end;
        }
        Arrays.fill(values, end, end + rows - keptCount, 0);
        Arrays.fill(marks, 0);
        markLeftOut(marks);
        return kernels.compress(idsOfRows, rows, marks, plus, ids, end);
    }

    private long[] markKept(long low, long high) {
        if (high < leastKept) {
            Arrays.fill(ofKept, 0);
            return ofKept;
        }
        var _ = IntKernels.best().markBetween(kept, keptCount, low, high, ofKept);
        if (keptCount == rows) {
            return ofKept;
        }
        Marks.spread(ofKept, keptRows, Marks.wordsOf(rows), ofRows);
        return ofRows;
    }

    private void markLeftOut(long[] marks) {
        int words = Marks.wordsOf(rows);
        for (int word = 0; word < words; word++) {
            marks[word] |= ~keptRows[word];
        }
        marks[words - 1] &= -1L >>> -rows;
    }
}
