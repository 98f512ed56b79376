package io.surety.protocol.keys;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.protocol.bytes.PackedLongs;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Some readings of one slide, packed in the order of their key ids. A sender makes a run, and the log and the open slide
 * keep its bytes as they are. Immutable.
 *
 * <pre>run = slide, rows, first id, last id less first, whether ids are a bitmap, 1 + common millisecond or 0, length, body
 * body = ids, milliseconds unless they are common, columns</pre>
 */
public final class Run {
    /** Decoded, so many stay in the processor's cache. */
    public static final int MAX_ROWS = 2048;

    /** With fewer, a run's header and object cost more than its readings. */
    public static final int WORTHWHILE_ROWS = 16;

    public static final int NO_COMMON_MS = -1;

    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int MAX_BITMAP_BITS_A_ROW = 12;
    private static final int LAST_MS = 999;

    /** The object, its array's header and its place in a list. */
    private static final int OVERHEAD_BYTES = 88;

    private final long slide;
    private final int rows;
    private final int firstId;
    private final int lastId;
    private final boolean bitmap;
    private final int commonMs;
    /** The body is bytes[start, start + length). */
    private final byte[] bytes;

    private final int start;
    private final int length;

    private Run(long slide, int rows, int firstId, int lastId, boolean bitmap, int commonMs, ByteReader body) {
        this.slide = slide;
        this.rows = rows;
        this.firstId = firstId;
        this.lastId = lastId;
        this.bitmap = bitmap;
        this.commonMs = commonMs;
        bytes = body.array();
        start = body.skip(0);
        length = body.remaining();
    }

    /** Packs rows whose ids never fall. A run ends at a wide gap in the ids, so that both sides can be bitmaps. */
    public static List<Run> allOf(long slide, KeyedRows rows) {
        List<Run> runs = new ArrayList<>();
        int[] ids = rows.ids();
        for (int from = 0, end; from < rows.size(); from = end) {
            int limit = Math.min(rows.size(), from + MAX_ROWS);
            boolean repeats = false;
            for (end = from + 1; end < limit; end++) {
                int gap = ids[end] - ids[end - 1];
                if (gap > 2 * Long.SIZE
                        && end - from >= WORTHWHILE_ROWS
                        && (long) gap * (end - from) > 32L * (ids[end - 1] - ids[from])) {
                    break;
                }
                repeats |= gap == 0;
            }
            runs.add(of(slide, rows, from, end - from, repeats));
        }
        return runs;
    }

    private static Run of(long slide, KeyedRows rows, int from, int count, boolean repeats) {
        int[] ids = rows.ids();
        int firstId = ids[from];
        int lastId = ids[from + count - 1];
        int words = (lastId >>> 6) - (firstId >>> 6) + 1;
        boolean bitmap = !repeats && words * Long.SIZE <= MAX_BITMAP_BITS_A_ROW * count;
        ByteWriter out = new ByteWriter(32 + count * (1 + 3 * rows.columnCount()));
        if (bitmap) {
            for (int word = firstId >>> 6, row = from; word <= lastId >>> 6; word++) {
                long bits = 0;
                for (; row < from + count && ids[row] >>> 6 == word; row++) {
                    bits |= 1L << ids[row];
                }
                out.putLong(bits);
            }
        } else {
            long[] offsets = new long[count];
            for (int row = 0; row < count; row++) {
                offsets[row] = (long) ids[from + row] - firstId;
            }
            PackedLongs.write(out, offsets, 0, count);
        }
        long[] milliseconds = rows.milliseconds();
        boolean common = Arrays.equals(milliseconds, from, from + count - 1, milliseconds, from + 1, from + count);
        PackedLongs.write(out, milliseconds, from, common ? 0 : count);
        for (int position = 0; position < rows.columnCount(); position++) {
            PackedLongs.write(out, rows.column(position), from, count);
        }
        return new Run(
                slide,
                count,
                firstId,
                lastId,
                bitmap,
                common ? (int) milliseconds[from] : NO_COMMON_MS,
                new ByteReader(out.reserve(0), 0, out.size()));
    }

    /** Reads only the header. A run from outside the cluster must then pass {@link #verify}. */
    public static Run read(ByteReader in) {
        long slide = in.getSigned();
        int rows = 1 + in.getCount(MAX_ROWS - 1);
        int firstId = in.getCount(KeyIndex.MAX_KEYS - 1);
        int lastId = firstId + in.getCount(KeyIndex.MAX_KEYS - 1 - firstId);
        boolean bitmap = in.getBoolean();
        int commonMs = in.getCount(LAST_MS + 1) - 1;
        int length = in.getCount(in.remaining());
        return new Run(
                slide, rows, firstId, lastId, bitmap, commonMs, new ByteReader(in.array(), in.skip(length), length));
    }

    /** The same in an array of its own, to be kept. Any other may hold on to a whole batch. */
    public Run copy() {
        byte[] own = Arrays.copyOfRange(bytes, start, start + length + Long.BYTES);
        return new Run(slide, rows, firstId, lastId, bitmap, commonMs, new ByteReader(own, 0, length));
    }

    public void write(ByteWriter out) {
        out.putSigned(slide)
                .putVarint(rows - 1L)
                .putVarint(firstId)
                .putVarint((long) lastId - firstId)
                .putBoolean(bitmap)
                .putVarint(commonMs + 1L)
                .putVarint(length)
                .putRaw(bytes, start, length);
    }

    public long slide() {
        return slide;
    }

    public int rows() {
        return rows;
    }

    public int firstId() {
        return firstId;
    }

    public int lastId() {
        return lastId;
    }

    /** Whether no key has two readings, and {@link #word} may be used. */
    public boolean isBitmap() {
        return bitmap;
    }

    /** The bits of the 64 ids from {@code 64 * index} on. That word must hold the first id, the last, or lie between. */
    public long word(int index) {
        return (long) LONG.get(bytes, start + (index - (firstId >>> 6)) * Long.BYTES);
    }

    /** The millisecond of the slide that all its readings have, or {@link #NO_COMMON_MS}. */
    public int commonMs() {
        return commonMs;
    }

    /** Of a {@link #copy}. */
    public int heapBytes() {
        return OVERHEAD_BYTES + length;
    }

    /** Whether it has the very bytes of another, as a run that is sent again does. */
    public boolean isCopyOf(Run other) {
        return firstId == other.firstId
                && lastId == other.lastId
                && rows == other.rows
                && slide == other.slide
                && bitmap == other.bitmap
                && commonMs == other.commonMs
                && Arrays.equals(bytes, start, start + length, other.bytes, other.start, other.start + other.length);
    }

    /** Replaces what the rows held. */
    public KeyedRows decode(KeyedRows into) {
        readColumns(readStamps(into), into, 0);
        return into;
    }

    /** Decodes all but the ids into rows that exist, from {@code at} on. Common milliseconds may be left out. */
    public void decodeValues(KeyedRows into, int at, boolean withCommonMs) {
        ByteReader in = body();
        if (bitmap) {
            in.skip(bitmapBytes());
        } else {
            PackedLongs.read(in, into.milliseconds(), at, rows);
        }
        if (withCommonMs || commonMs == NO_COMMON_MS) {
            readMilliseconds(in, into, at);
        }
        readColumns(in, into, at);
    }

    /** Like {@link #decode}, for the ids and milliseconds alone. */
    public KeyedRows decodeStamps(KeyedRows into) {
        var _ = readStamps(into);
        return into;
    }

    /** Like {@link #decode}, but throws {@link MalformedBytesException} unless the run is what its header says. */
    public KeyedRows verify(KeyedRows into) {
        if (bitmap) {
            verifyBitmap(body());
        }
        ByteReader in = readStamps(into);
        readColumns(in, into, 0);
        require(in.remaining() == 0, "bytes after its last column");
        if (!bitmap || commonMs == NO_COMMON_MS) {
            verifyStamps(into.ids(), into.milliseconds());
        }
        return into;
    }

    private void verifyBitmap(ByteReader in) {
        int count = 0;
        for (int word = firstId >>> 6; word <= lastId >>> 6; word++) {
            count += Long.bitCount(in.getLong());
        }
        require(
                count == rows
                        && Long.lowestOneBit(word(firstId >>> 6)) == 1L << firstId
                        && Long.highestOneBit(word(lastId >>> 6)) == 1L << lastId,
                "a bitmap that does not match its header");
    }

    private void verifyStamps(int[] ids, long[] milliseconds) {
        long negative = milliseconds[0] | LAST_MS - milliseconds[0];
        for (int row = 1; row < rows; row++) {
            negative |= milliseconds[row] | LAST_MS - milliseconds[row] | (long) ids[row] - ids[row - 1];
        }
        require(
                negative >= 0 && ids[0] == firstId && ids[rows - 1] == lastId,
                "ids out of order, or a wrong millisecond");
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new MalformedBytesException("a run has " + otherwise);
        }
    }

    /** Returns a reader that is at the columns. */
    private ByteReader readStamps(KeyedRows into) {
        ByteReader in = body();
        int[] ids = into.resize(rows).ids();
        long[] milliseconds = into.milliseconds();
        if (bitmap) {
            readBitmap(in, ids);
        } else {
            PackedLongs.read(in, milliseconds, 0, rows);
            for (int row = 0; row < rows; row++) {
                ids[row] = firstId + (int) milliseconds[row];
            }
        }
        readMilliseconds(in, into, 0);
        return in;
    }

    private void readMilliseconds(ByteReader in, KeyedRows into, int at) {
        if (commonMs == NO_COMMON_MS) {
            PackedLongs.read(in, into.milliseconds(), at, rows);
        } else {
            Arrays.fill(into.milliseconds(), at, at + rows, commonMs);
        }
    }

    private void readColumns(ByteReader in, KeyedRows into, int at) {
        for (int position = 0; position < into.columnCount(); position++) {
            PackedLongs.read(in, into.column(position), at, rows);
        }
    }

    private ByteReader body() {
        return new ByteReader(bytes, start, length);
    }

    private int bitmapBytes() {
        return ((lastId >>> 6) - (firstId >>> 6) + 1) * Long.BYTES;
    }

    private void readBitmap(ByteReader in, int[] ids) {
        in.skip(bitmapBytes());
        if (lastId - firstId == rows - 1) {
            for (int row = 0; row < rows; row++) {
                ids[row] = firstId + row;
            }
            return;
        }
        for (int word = firstId >>> 6, row = 0; word <= lastId >>> 6; word++) {
            for (long bits = word(word); bits != 0; bits &= bits - 1) {
                ids[row++] = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
            }
        }
    }
}
