package io.surety.protocol.bytes;

import java.util.Arrays;

/**
 * Bit-packs a column of numbers. The one column codec of batches, blocks, counts and rows. Equal values give equal bytes.
 *
 * <p>Each page of 128 values starts with a tag. A dense page packs either the values or the steps between them, less
 * the smallest. A sparse page is a bitmap and then a dense page of the marked values; the unmarked ones equal a common
 * value, or their successor. Arithmetic wraps, so all 64 bits survive.
 */
public final class PackedLongs {
    public static final int PAGE = 128;

    // The tags of dense pages have the width added.
    private static final int FRAME = 0;
    private static final int DELTA = 65;
    private static final int COMMON = 130;
    private static final int RUNS = 131;

    /** A bitmap slows decoding, so it must save somewhat more than it takes. */
    private static final int BITMAP_COST_BITS = PAGE + 32;

    private static final int SAMPLES = 8;
    private static final int REPEAT_SAMPLES = 24;

    private PackedLongs() {}

    /** Writes values[from, from + count). The count is not stored. */
    public static void write(ByteWriter out, long[] values, int from, int count) {
        long previous = 0;
        for (int start = from, end = from + count; start < end; start += PAGE) {
            int size = Math.min(PAGE, end - start);
            writePage(out, values, start, size, previous);
            previous = values[start + size - 1];
        }
    }

    /** As {@link #write}, for small numbers with no pattern, where looking for one takes longer than packing does. */
    public static void writePlain(ByteWriter out, long[] values, int from, int count) {
        long previous = 0;
        for (int start = from, end = from + count; start < end; start += PAGE) {
            int size = Math.min(PAGE, end - start);
            writePlainPage(out, values, start, size, previous);
            previous = values[start + size - 1];
        }
    }

    /** One page of {@link #writePlain}. See {@link #writePage}. */
    public static void writePlainPage(ByteWriter out, long[] values, int from, int size, long previous) {
        long bits = 0;
        for (int i = from; i < from + size; i++) {
            bits |= values[i];
        }
        writeFrame(out, 0, BitLoops.widthOf(bits), values, from, size, previous);
    }

    /** Reads the length of a column that is still to come, so that no damaged one makes its reader allocate much. */
    public static int readCount(ByteReader in) {
        return in.getCount(mostValuesIn(in.remaining()));
    }

    /** A page takes at least a byte. */
    public static int mostValuesIn(int bytes) {
        return (int) Math.min(Integer.MAX_VALUE, (long) bytes * PAGE);
    }

    /**
     * Reads {@code count} values, written by one call of {@link #write}, into values[from...].
     *
     * @throws MalformedBytesException if the bytes are not such a column
     */
    public static void read(ByteReader in, long[] values, int from, int count) {
        long previous = 0;
        for (int start = from, end = from + count; start < end; start += PAGE) {
            int size = Math.min(PAGE, end - start);
            var _ = readPage(in, values, start, size, previous);
            previous = values[start + size - 1];
        }
    }

    /** Passes over a column if all its values are 0, and says whether they are. */
    public static boolean skipIfZeros(ByteReader in, int count) {
        // Each such page is its tag and a base, both 0.
        int length = 2 * Math.ceilDiv(count, PAGE);
        int start = in.skip(0);
        if (length > in.remaining()) {
            return false;
        }
        for (int at = start; at < start + length; at++) {
            if (in.array()[at] != 0) {
                return false;
            }
        }
        var _ = in.skip(length);
        return true;
    }

    /** Passes over a column, and gives the values at some indexes, which ascend. Most pages without any are not decoded. */
    public static long[] readSome(ByteReader in, int count, int[] indexes) {
        long[] some = new long[indexes.length];
        long[] page = new long[PAGE];
        long previous = 0;
        for (int start = 0, next = 0; start < count; start += PAGE) {
            int size = Math.min(PAGE, count - start);
            int width = in.remaining() == 0 ? 0 : in.array()[in.skip(0)] - FRAME;
            if ((next == indexes.length || indexes[next] >= start + size)
                    && width > 0
                    && width < DELTA
                    && BitLoops.isWidth(width)) {
                var _ = in.getByte();
                long base = previous + in.getSigned();
                previous = base
                        + BitLoops.packedAt(in.array(), in.skip(BitLoops.packedBytes(size, width)), width, size - 1);
                continue;
            }
            var _ = readPage(in, page, 0, size, previous);
            previous = page[size - 1];
            for (; next < indexes.length && indexes[next] < start + size; next++) {
                some[next] = page[indexes[next] - start];
            }
        }
        return some;
    }

    /** Undoes {@link #writePage}. If it says true, the values are all equal. */
    public static boolean readPage(ByteReader in, long[] values, int from, int size, long previous) {
        int tag = in.getByte();
        if (tag == COMMON || tag == RUNS) {
            readSparse(in, tag, values, from, size, previous);
        } else {
            readDense(in, tag, values, from, size, previous);
        }
        return tag == FRAME;
    }

    /** One page, given the last value before it, or 0. Only a column's last page may have fewer than {@link #PAGE}. */
    public static void writePage(ByteWriter out, long[] values, int from, int size, long previous) {
        if (isConstant(values, from, size)) {
            writeFrame(out, values[from], 0, values, from, size, previous);
            return;
        }
        Spread spread = Spread.of(values, from, size);
        int denseBits = size * spread.bestWidth();
        if (denseBits > BITMAP_COST_BITS && hasRepeats(values, from, size)) {
            long common = commonValue(values, from, size);
            int uncommon = 0;
            int runs = 1;
            for (int i = from; i < from + size; i++) {
                uncommon += differs(values[i], common);
            }
            for (int i = from + 1; i < from + size; i++) {
                runs += differs(values[i], values[i - 1]);
            }
            int commonBits = uncommon * spread.frameWidth;
            int runsBits = runs * spread.bestWidth();
            if (Math.min(commonBits, runsBits) + BITMAP_COST_BITS < denseBits) {
                writeSparse(out, commonBits <= runsBits ? COMMON : RUNS, common, values, from, size, previous);
                return;
            }
        }
        writeDense(out, spread, values, from, size, previous);
    }

    private static boolean isConstant(long[] values, int from, int size) {
        return values[from] == values[from + size - 1]
                && Arrays.equals(values, from, from + size - 1, values, from + 1, from + size);
    }

    /** Whether any of the first few values equals one of the two before it. If none does, a bitmap is unlikely to pay. */
    private static boolean hasRepeats(long[] values, int from, int size) {
        for (int i = from + 2; i < from + Math.min(size, REPEAT_SAMPLES); i++) {
            if (values[i] == values[i - 1] || values[i] == values[i - 2]) {
                return true;
            }
        }
        return false;
    }

    /** The most frequent of a few samples, or 0 if none repeats. */
    private static long commonValue(long[] values, int from, int size) {
        int stride = size / SAMPLES;
        long common = 0;
        int mostRepeats = 0;
        for (int i = 0; i < SAMPLES / 2; i++) {
            long sample = values[from + i * stride];
            int repeats = 0;
            for (int j = i + 1; j < SAMPLES; j++) {
                repeats += 1 - differs(sample, values[from + j * stride]);
            }
            if (repeats > mostRepeats) {
                mostRepeats = repeats;
                common = sample;
            }
        }
        return common;
    }

    /** 1 or 0, with no branch to mispredict. */
    private static int differs(long a, long b) {
        long bits = a ^ b;
        return (int) ((bits | -bits) >>> 63);
    }

    private static void writeSparse(
            ByteWriter out, int tag, long common, long[] values, int from, int size, long previous) {
        out.putByte(tag);
        if (tag == COMMON) {
            out.putSigned(common);
        }
        long[] marked = new long[size];
        int count = 0;
        for (int word = 0; word < size; word += Long.SIZE) {
            long bitmap = 0;
            for (int i = word; i < Math.min(size, word + Long.SIZE); i++) {
                long value = values[from + i];
                int mark = tag == COMMON
                        ? differs(value, common)
                        : i == size - 1 ? 1 : differs(value, values[from + i + 1]);
                bitmap |= (long) mark << i;
                marked[count] = value;
                count += mark;
            }
            out.putLong(bitmap);
        }
        writeDense(out, Spread.of(marked, 0, count), marked, 0, count, previous);
    }

    private static void readSparse(ByteReader in, int tag, long[] values, int from, int size, long previous) {
        long common = tag == COMMON ? in.getSigned() : 0;
        long low = in.getLong();
        long high = size > Long.SIZE ? in.getLong() : 0;
        int count = Long.bitCount(low) + Long.bitCount(high);
        if (count == 0 || (size % Long.SIZE != 0 && (size > Long.SIZE ? high : low) >>> size != 0)) {
            throw new MalformedBytesException("a page's bitmap does not fit its " + size + " values");
        }
        readDense(in, in.getByte(), values, from, count, previous);
        // Spreading backwards overwrites only values that have been moved already.
        int middle = from + Long.bitCount(low);
        if (tag == COMMON) {
            spreadMarked(values, high, middle, from + Long.SIZE, size - Long.SIZE, common);
            spreadMarked(values, low, from, from, Math.min(size, Long.SIZE), common);
        } else {
            spreadRuns(values, high, middle, from + Long.SIZE, size - Long.SIZE);
            spreadRuns(values, low, from, from, Math.min(size, Long.SIZE));
        }
    }

    private static void spreadMarked(long[] values, long bitmap, int source, int target, int size, long common) {
        if (size == Long.SIZE) {
            BitLoops.inUse().spread(values, source, bitmap, target, common);
        } else if (size > 0) {
            BitLoops.spreadSome(values, source, bitmap, target, size, common);
        }
    }

    private static void spreadRuns(long[] values, long bitmap, int source, int target, int size) {
        for (int i = size - 1; i >= 0; i--) {
            values[target + i] = values[source + Long.bitCount(bitmap & ((1L << i) - 1))];
        }
    }

    private static void writeDense(ByteWriter out, Spread spread, long[] values, int from, int size, long previous) {
        if (spread.frameWidth <= spread.deltaWidth) {
            writeFrame(out, spread.min, spread.frameWidth, values, from, size, previous);
        } else {
            out.putByte(DELTA + spread.deltaWidth)
                    .putSigned(values[from] - previous)
                    .putSigned(spread.minDelta);
            BitPacking.packDeltas(out, values, from + 1, size - 1, spread.minDelta, spread.deltaWidth);
        }
    }

    private static void writeFrame(
            ByteWriter out, long base, int width, long[] values, int from, int size, long previous) {
        out.putByte(FRAME + width).putSigned(base - previous);
        BitPacking.pack(out, values, from, size, base, width);
    }

    private static void readDense(ByteReader in, int tag, long[] values, int from, int size, long previous) {
        if (tag < DELTA) {
            BitPacking.unpack(in, values, from, size, previous + in.getSigned(), tag - FRAME);
        } else if (tag < COMMON) {
            long value = previous + in.getSigned();
            values[from] = value;
            BitPacking.unpack(in, values, from + 1, size - 1, in.getSigned(), tag - DELTA);
            for (int i = from + 1; i < from + size; i++) {
                value += values[i];
                values[i] = value;
            }
        } else {
            throw new MalformedBytesException("a page has the unknown tag " + tag);
        }
    }

    /** How many bits a page's values need, as they are and as steps. */
    private record Spread(long min, int frameWidth, long minDelta, int deltaWidth) {
        static Spread of(long[] values, int from, int size) {
            long min = values[from];
            long max = min;
            for (int i = from + 1; i < from + size; i++) {
                min = Math.min(min, values[i]);
                max = Math.max(max, values[i]);
            }
            int frameWidth = BitLoops.widthOf(max - min);
            // A few steps are usually enough to show that steps are no narrower.
            long minDelta = Long.MAX_VALUE;
            long maxDelta = Long.MIN_VALUE;
            int sampled = from + Math.min(size, SAMPLES);
            for (int i = from + 1; i < sampled; i++) {
                minDelta = Math.min(minDelta, values[i] - values[i - 1]);
                maxDelta = Math.max(maxDelta, values[i] - values[i - 1]);
            }
            int end = BitLoops.widthOf(maxDelta - minDelta) >= frameWidth ? sampled : from + size;
            for (int i = sampled; i < end; i++) {
                minDelta = Math.min(minDelta, values[i] - values[i - 1]);
                maxDelta = Math.max(maxDelta, values[i] - values[i - 1]);
            }
            return new Spread(min, frameWidth, minDelta, BitLoops.widthOf(maxDelta - minDelta));
        }

        int bestWidth() {
            return Math.min(frameWidth, deltaWidth);
        }
    }
}
