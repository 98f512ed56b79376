package io.surety.operators.keyed.ordered;

import io.surety.kernels.Kernels;
import io.surety.storage.HeapSize;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Each group's values in the order that they came, packed a chunk at a time. Nothing is ever searched or sorted. */
final class ValueQueues {
    /** The newest values of so many groups are interleaved, so a slide writes whole cache lines. */
    private static final int NEIGHBOURS = 32;

    // A chunk's bytes: its count, its width, its least value, and then the values less that one.
    private static final int WIDTH = 1;
    private static final int LEAST = 2;
    private static final int HEAD = LEAST + Long.BYTES;

    private static final byte[] NONE = {};
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final int chunkSize;
    private final long[] chunk = new long[GroupValues.LARGEST_CHUNK];
    private final long[] extremes = new long[2];
    private final byte[] packed = new byte[HEAD + GroupValues.LARGEST_CHUNK * Long.BYTES + Kernels.SPARE_BYTES];
    private long[] newest = {};
    private int[] newestCounts = {};
    private int[] sizes = {};
    // A group's chunks may begin with values that have expired.
    private byte[][] chunks = {};
    private int[] ends = {};
    private int[] packedCounts = {};
    private long chunkBytes;

    ValueQueues(int chunkSize) {
        this.chunkSize = chunkSize;
    }

    static int bytesPerGroup(int chunkSize) {
        return chunkSize * Long.BYTES + 4 * Integer.BYTES + HeapSize.REFERENCE + HeapSize.ARRAY_HEADER;
    }

    void copyFrom(ValueQueues other) {
        System.arraycopy(other.newest, 0, newest, 0, newest.length);
        newestCounts = other.newestCounts.clone();
        sizes = other.sizes.clone();
        Arrays.setAll(chunks, group -> other.chunks[group].clone());
        ends = other.ends.clone();
        packedCounts = other.packedCounts.clone();
        chunkBytes = other.chunkBytes;
    }

    void grow(int groupLimit) {
        int before = chunks.length;
        newest = Arrays.copyOf(newest, Math.multiplyExact(groupLimit + NEIGHBOURS, chunkSize));
        newestCounts = Arrays.copyOf(newestCounts, groupLimit);
        sizes = Arrays.copyOf(sizes, groupLimit);
        chunks = Arrays.copyOf(chunks, groupLimit);
        Arrays.fill(chunks, before, groupLimit, NONE);
        ends = Arrays.copyOf(ends, groupLimit);
        packedCounts = Arrays.copyOf(packedCounts, groupLimit);
    }

    long growingBytes() {
        return chunkBytes;
    }

    int size(int group) {
        return sizes[group];
    }

    void add(int group, long value) {
        newest[placeOf(group, newestCounts[group]++)] = value;
        sizes[group]++;
        // First chunks differ in size, or every group would pack in the same slide.
        if (newestCounts[group] >= (ends[group] > 0 ? chunkSize : chunkSize - group / NEIGHBOURS % chunkSize)) {
            pack(group);
        }
    }

    void removeOldest(int group) {
        if (--sizes[group] == 0) {
            clear(group);
        }
    }

    void clear(int group) {
        chunkBytes -= chunks[group].length;
        chunks[group] = NONE;
        newestCounts[group] = 0;
        sizes[group] = 0;
        ends[group] = 0;
        packedCounts[group] = 0;
    }

    /** Copies out all of a group's values. */
    void read(int group, long[] into) {
        byte[] bytes = chunks[group];
        int next = sizes[group] - packedCounts[group] - newestCounts[group];
        for (int at = 0; at < ends[group]; at += lengthAt(bytes, at)) {
            int count = bytes[at];
            int expired = Math.max(0, -next);
            if (expired < count) {
                Kernels.best()
                        .unpack(
                                bytes,
                                at + HEAD,
                                (long) LONG.get(bytes, at + LEAST),
                                bytes[at + WIDTH],
                                chunk,
                                0,
                                count);
                System.arraycopy(chunk, expired, into, next + expired, count - expired);
            }
            next += count;
        }
        for (int i = Math.max(0, -next); i < newestCounts[group]; i++) {
            into[next + i] = newest[placeOf(group, i)];
        }
    }

    private void pack(int group) {
        int count = newestCounts[group];
        for (int i = 0; i < count; i++) {
            chunk[i] = newest[placeOf(group, i)];
        }
        Kernels.best().extremes(chunk, 0, count, extremes);
        packed[0] = (byte) count;
        packed[WIDTH] = (byte) Kernels.widthOf(extremes[1] - extremes[0]);
        LONG.set(packed, LEAST, extremes[0]);
        Kernels.pack(chunk, 0, count, extremes[0], packed[WIDTH], packed, HEAD);
        int length = lengthAt(packed, 0);
        if (ends[group] + length > chunks[group].length) {
            makeRoom(group, length);
        }
        System.arraycopy(packed, 0, chunks[group], ends[group], length);
        ends[group] += length;
        packedCounts[group] += count;
        newestCounts[group] = 0;
    }

    private void makeRoom(int group, int length) {
        byte[] bytes = chunks[group];
        int start = 0;
        while (start < ends[group] && packedCounts[group] + newestCounts[group] - bytes[start] >= sizes[group]) {
            packedCounts[group] -= bytes[start];
            start += lengthAt(bytes, start);
        }
        int kept = ends[group] - start;
        int wanted = kept + kept / 8 + length;
        boolean fits = wanted <= bytes.length + kept / 16 && wanted >= bytes.length * 3 / 4;
        chunks[group] = fits ? bytes : new byte[wanted];
        System.arraycopy(bytes, start, chunks[group], 0, kept);
        chunkBytes += chunks[group].length - bytes.length;
        ends[group] = kept;
    }

    private static int lengthAt(byte[] bytes, int at) {
        return HEAD + Kernels.packedBytes(bytes[at], bytes[at + WIDTH]);
    }

    private int placeOf(int group, int index) {
        return (group & -NEIGHBOURS) * chunkSize + index * NEIGHBOURS + (group & (NEIGHBOURS - 1));
    }
}
