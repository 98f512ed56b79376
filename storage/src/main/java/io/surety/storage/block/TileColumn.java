package io.surety.storage.block;

import io.surety.kernels.Kernels;
import io.surety.protocol.bytes.BitLoops;
import io.surety.protocol.bytes.BitPacking;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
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
    private static final int ZEROS = Long.SIZE + 1;

    private final long[] extremes = new long[2];
    private long[] kept = LongArrays.EMPTY_ARRAY;
    private long[] marks = LongArrays.EMPTY_ARRAY;

    /** Writes the first {@code count} values, of which there is at least one. */
    public void write(ByteWriter out, long[] values, int count) {
        Kernels kernels = Kernels.best();
        kernels.extremes(values, 0, count, extremes);
        if (extremes[0] <= 0 && extremes[1] >= 0 && width() > 1) {
            fit(count);
            int others = kernels.markOthers(values, count, 0, marks);
            // A bitmap slows decoding, so it must save twice its size.
            if ((long) (count - others) * width() > 2L * Long.SIZE * wordsOf(count)) {
                BitPacking.pack(out.putByte(ZEROS), marks, 0, wordsOf(count), 0, Long.SIZE);
                kernels.extremes(kept, 0, kernels.compress(values, count, marks, kept), extremes);
                writePlain(out, kept, others);
                return;
            }
        }
        writePlain(out, values, count);
    }

    static void writeZeros(ByteWriter out) {
        out.putByte(0).putSigned(0);
    }

    public void read(ByteReader in, long[] into, int count) {
        int kind = in.getByte();
        if (kind == ZEROS) {
            int others = readMarks(in, count);
            readPlain(in, in.getByte(), kept, others);
            Kernels.best().expand(kept, marks, 0, into, count);
        } else {
            readPlain(in, kind, into, count);
        }
    }

    /** Like {@link #read}, but may leave out zeros. Returns how many values it kept. */
    int readWithoutZeros(ByteReader in, long[] into, int count) {
        int kind = in.getByte();
        int others = kind == ZEROS ? readMarks(in, count) : count;
        readPlain(in, kind == ZEROS ? in.getByte() : kind, into, others);
        return others;
    }

    void skip(ByteReader in, int count) {
        int kind = in.getByte();
        int others = kind == ZEROS ? readMarks(in, count) : count;
        int width = kind == ZEROS ? in.getByte() : kind;
        var _ = in.getSigned();
        in.skip(BitLoops.packedBytes(others, width));
    }

    private int width() {
        return BitLoops.widthOf(extremes[1] - extremes[0]);
    }

    private void writePlain(ByteWriter out, long[] values, int count) {
        BitPacking.pack(out.putByte(width()).putSigned(extremes[0]), values, 0, count, extremes[0], width());
    }

    private static void readPlain(ByteReader in, int width, long[] into, int count) {
        BitPacking.unpack(in, into, 0, count, in.getSigned(), width);
    }

    /** Returns how many rows are marked. */
    private int readMarks(ByteReader in, int count) {
        fit(count);
        int marked = 0;
        for (int word = 0; word < wordsOf(count); word++) {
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
            marks = new long[wordsOf(kept.length)];
        }
    }

    private static int wordsOf(int count) {
        return Math.ceilDiv(count, Long.SIZE);
    }
}
