package io.surety.storage.block;

import io.surety.kernels.IntKernels;
import io.surety.kernels.Kernels;
import io.surety.kernels.Marks;
import io.surety.protocol.bytes.BitLoops;
import io.surety.protocol.bytes.BitPacking;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;

/**
 * Encodes about a thousand numbers so that kernels can decode them. Equal values give equal bytes, and their number is not
 * stored. An object is only working memory.
 *
 * <pre>
 * column = width, base, each value less the base in so many bits
 *        | ZEROS, a bitmap of the rows that are not 0, their column</pre>
 *
 * The other first bytes are free for kinds that wrap a column in the same way, such as a bitmap of nulls, or a list of texts
 * that it indexes.
 */
public final class TileColumn {
    static final int ZEROS = Long.SIZE + 1;

    /** Where a value is among a column's bytes. */
    static final class Spot {
        private long base;
        private int start;
        private int width;
        private int index;

        /** Makes it a zero that takes no bytes. */
        void clear() {
            base = 0;
            start = 0;
            width = 0;
            index = 0;
        }

        int firstByte() {
            return start + (int) ((long) index * width / Byte.SIZE);
        }

        long read(byte[] bytes) {
            return width == 0 ? base : base + BitLoops.packedAt(bytes, start, width, index);
        }
    }

    private final long[] extremes = new long[2];
    private long[] kept = LongArrays.EMPTY_ARRAY;
    private int[] keptInts = IntArrays.EMPTY_ARRAY;
    private long[] marks = LongArrays.EMPTY_ARRAY;

    /** Writes the first {@code count} values, of which there is at least one. */
    public void write(ByteWriter out, long[] values, int count) {
        Kernels kernels = Kernels.best();
        kernels.extremes(values, 0, count, extremes);
        if (mayHaveZeros()) {
            fit(count);
            int others = kernels.markOthers(values, count, 0, marks);
            if (bitmapPays(count - others, count)) {
                BitPacking.pack(out.putByte(ZEROS), marks, 0, Marks.wordsOf(count), 0, Long.SIZE);
                kernels.extremes(kept, 0, kernels.compress(values, count, marks, kept), extremes);
                writePlain(out, kept, others);
                return;
            }
        }
        writePlain(out, values, count);
    }

    /** Gives the same bytes sooner. The values need {@link IntKernels#SPARE} places. */
    public void write(ByteWriter out, int[] values, int count) {
        IntKernels kernels = IntKernels.best();
        kernels.extremes(values, count, extremes);
        int words = Marks.wordsOf(count);
        marks = LongArrays.grow(marks, words, 0);
        if (!mayHaveZeros() || !bitmapPays(kernels.markBetween(values, count, 0, 0, marks), count)) {
            writePlain(out, values, count);
            return;
        }
        Marks.invert(marks, count);
        BitPacking.pack(out.putByte(ZEROS), marks, 0, words, 0, Long.SIZE);
        keptInts = IntArrays.grow(keptInts, count + IntKernels.SPARE, 0);
        int others = kernels.compress(values, count, marks, 0, keptInts, 0);
        kernels.extremes(keptInts, others, extremes);
        writePlain(out, keptInts, others);
    }

    /** Whether the column that was written from some place on has only zeros. */
    static boolean isZeros(ByteWriter out, int start) {
        return out.reserve(0)[start] == 0 && out.reserve(0)[start + 1] == 0;
    }

    public void read(ByteReader in, long[] into, int count) {
        int kind = in.getByte();
        if (kind == ZEROS) {
            int others = readMarks(in, count);
            fit(count);
            readPlain(in, in.getByte(), kept, others);
            Kernels.best().expand(kept, marks, 0, into, count);
        } else {
            readPlain(in, kind, into, count);
        }
    }

    void skip(ByteReader in, int count) {
        int kind = in.getByte();
        int others = kind == ZEROS ? readMarks(in, count) : count;
        int width = kind == ZEROS ? in.getByte() : kind;
        var _ = in.getSigned();
        in.skip(BitLoops.packedBytes(others, width));
    }

    /** Skips a column, and finds where one of its values is. */
    static void locate(ByteReader in, int count, int row, Spot into) {
        int width = in.getByte();
        int index = row;
        int others = count;
        if (width == ZEROS) {
            others = 0;
            for (int word = 0; word < Marks.wordsOf(count); word++) {
                long marks = in.getLong();
                if (word == row >>> 6) {
                    index = (marks & 1L << row) == 0 ? -1 : others + Long.bitCount(marks & ((1L << row) - 1));
                }
                others += Long.bitCount(marks);
            }
            width = in.getByte();
        }
        if (!BitLoops.isWidth(width)) {
            throw new MalformedBytesException("a column has a width of " + width);
        }
        long base = in.getSigned();
        int at = in.skip(BitLoops.packedBytes(others, width));
        into.clear();
        if (index >= 0) {
            into.base = base;
            into.start = at;
            into.width = width;
            into.index = index;
        }
    }

    private boolean mayHaveZeros() {
        return extremes[0] <= 0 && extremes[1] >= 0 && width() > 1;
    }

    /** A bitmap slows decoding, so it must save twice its size. */
    private boolean bitmapPays(int zeros, int count) {
        return (long) zeros * width() > 2L * Long.SIZE * Marks.wordsOf(count);
    }

    private int width() {
        return BitLoops.widthOf(extremes[1] - extremes[0]);
    }

    private void writePlain(ByteWriter out, long[] values, int count) {
        BitPacking.pack(out.putByte(width()).putSigned(extremes[0]), values, 0, count, extremes[0], width());
    }

    private void writePlain(ByteWriter out, int[] values, int count) {
        out.putByte(width()).putSigned(extremes[0]);
        IntKernels.best().append(out, values, count, (int) extremes[0], width());
    }

    private static void readPlain(ByteReader in, int width, long[] into, int count) {
        BitPacking.unpack(in, into, 0, count, in.getSigned(), width);
    }

    private int readMarks(ByteReader in, int count) {
        marks = LongArrays.grow(marks, Marks.wordsOf(count), 0);
        return readMarks(in, count, marks);
    }

    /** Returns how many rows are marked. */
    static int readMarks(ByteReader in, int count, long[] marks) {
        int marked = 0;
        for (int word = 0; word < Marks.wordsOf(count); word++) {
            marks[word] = in.getLong();
            marked += Long.bitCount(marks[word]);
        }
        if (count % Long.SIZE != 0 && marks[count / Long.SIZE] >>> count != 0) {
            throw new MalformedBytesException("a column's bitmap does not fit its " + count + " values");
        }
        return marked;
    }

    private void fit(int count) {
        if (kept.length < count + Kernels.SPARE_LONGS) {
            kept = new long[Math.max(count, kept.length + kept.length / 4) + Kernels.SPARE_LONGS];
        }
        marks = LongArrays.grow(marks, Marks.wordsOf(count), 0);
    }
}
