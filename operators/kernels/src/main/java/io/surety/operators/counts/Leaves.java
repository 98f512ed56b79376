package io.surety.operators.counts;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.HeapSize;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Reads and writes the leaves of {@link ValueTree}s. A leaf is one array: packed pairs, and then a log of changes in
 * the room that is left. So a change is usually one append, and many share the cost of packing the leaf again.
 *
 * <pre>leaf = where the log ends, number of pairs, pairs, (value less the leaf's origin, change of its count)...</pre>
 */
final class Leaves {
    static final int MOST_PAIRS = 512;

    private static final VarHandle END = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int START = Character.BYTES;
    private static final int LEAST_LOG_BYTES = 24;
    private static final int MOST_LOG_BYTES_PER_PAIR = 4;
    private static final double LOG_SCALE = 0.7;
    /** Both numbers at their longest. */
    private static final int MAX_CHANGE_BYTES = 20;

    /** Has no room for a log, so it is never written to. */
    static final byte[] EMPTY = {START + 1, 0, 0};

    static final int LEAST_BYTES = HeapSize.ARRAY_HEADER + LEAST_LOG_BYTES + MAX_CHANGE_BYTES;

    private final ByteWriter out = new ByteWriter();
    private final Pairs packed = new Pairs();
    private final Pairs changes = new Pairs();
    private final Pairs merged = new Pairs();
    private final Pairs running = new Pairs();
    /** The leaf that {@code running} is of. A search asks one leaf many times. */
    private byte[] runningOf = EMPTY;

    private int[] runs = {};

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads.
    private int fetched;

    static long heapBytes(byte[] leaf) {
        return leaf == EMPTY ? 0 : HeapSize.of(leaf);
    }

    long heapBytes() {
        return packed.heapBytes() + changes.heapBytes() + merged.heapBytes() + running.heapBytes() + HeapSize.of(runs);
    }

    /** After a leaf has taken very many changes at once. */
    void trim() {
        changes.trim();
        merged.trim();
    }

    /** Room for two numbers about each of so many leaves. */
    int[] runs(int leaves) {
        runs = IntArrays.grow(runs, 2 * leaves, 0);
        return runs;
    }

    /** Brings the end of a leaf's log into the cache. Calls in a row wait for memory together, where appends would in turn. */
    void fetch(byte[] leaf) {
        fetched += leaf[(char) END.get(leaf, 0) - 1];
    }

    /** Appends pairs[from, to) to a leaf's log, if there is room for them all. */
    boolean log(byte[] leaf, long origin, Pairs pairs, int from, int to) {
        int end = (char) END.get(leaf, 0);
        for (int i = from; i < to; i++) {
            if (end > leaf.length - MAX_CHANGE_BYTES) {
                return false;
            }
            end = putSigned(leaf, putSigned(leaf, end, pairs.offsets[i] - origin), pairs.counts[i]);
        }
        END.set(leaf, 0, (char) end);
        forget(leaf);
        return true;
    }

    private static int putSigned(byte[] leaf, int position, long value) {
        int at = position;
        long rest = (value << 1) ^ (value >> 63);
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
            leaf[at++] = (byte) (rest | 0x80);
        }
        leaf[at] = (byte) rest;
        return at + 1;
    }

    Pairs read(byte[] leaf, long origin) {
        return takeWith(leaf, origin, changes, 0, 0);
    }

    /** A leaf's pairs, with more[from, to) applied. */
    Pairs takeWith(byte[] leaf, long origin, Pairs more, int from, int to) {
        ByteReader in = new ByteReader(leaf);
        int unused = leaf.length - (char) END.get(leaf, in.skip(START));
        packed.size = 0;
        packed.appendFrom(in, in.getCount(MOST_PAIRS));
        changes.size = 0;
        while (in.remaining() > unused) {
            changes.append(origin + in.getSigned(), in.getSigned());
        }
        if (changes.size == 0) {
            return merged.setToSum(packed, more, from, to);
        }
        changes.appendAll(more, from, to);
        changes.sortAndNet();
        return merged.setToSum(packed, changes, 0, changes.size);
    }

    /** A leaf's values, each with the leaf's readings up to it. */
    Pairs runningTotals(byte[] leaf, long origin) {
        if (leaf != runningOf || leaf == EMPTY) {
            running.size = 0;
            Pairs pairs = read(leaf, origin);
            running.appendAll(pairs, 0, pairs.size);
            running.accumulate();
            runningOf = leaf;
        }
        return running;
    }

    /** Packs pairs[from, to), into the old array if that leaves about the right room for a log. */
    byte[] pack(Pairs pairs, int from, int to, byte[] old) {
        packed.size = 0;
        packed.appendAll(pairs, from, to);
        out.resize(START);
        packed.drainTo(out.putVarint(to - from));
        // A leaf's changes follow its readings, and each repacking costs its pairs. This gives the least work for the
        // room.
        int logBytes = MAX_CHANGE_BYTES
                + Math.clamp(
                        (long) (LOG_SCALE * Math.sqrt((double) pairs.total(from, to) * (to - from))),
                        LEAST_LOG_BYTES,
                        LEAST_LOG_BYTES + MOST_LOG_BYTES_PER_PAIR * (to - from));
        int room = old.length - out.size();
        byte[] leaf = room >= logBytes * 3 / 4 && room <= logBytes * 3 / 2 ? old : new byte[out.size() + logBytes];
        System.arraycopy(out.reserve(0), 0, leaf, 0, out.size());
        END.set(leaf, 0, (char) out.size());
        forget(old);
        return leaf;
    }

    static void write(ByteWriter out, byte[] leaf) {
        int end = (char) END.get(leaf, 0);
        out.putVarint(leaf.length).putVarint(end).putRaw(leaf, 0, end);
    }

    static byte[] readStored(ByteReader in) {
        byte[] leaf = new byte[in.getCount(Character.MAX_VALUE)];
        int end = in.getCount(leaf.length);
        System.arraycopy(in.array(), in.skip(end), leaf, 0, end);
        return leaf;
    }

    private void forget(byte[] leaf) {
        if (leaf == runningOf) {
            runningOf = EMPTY;
        }
    }
}
