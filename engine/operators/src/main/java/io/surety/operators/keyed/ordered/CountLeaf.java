package io.surety.operators.keyed.ordered;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import java.util.Arrays;

/**
 * Some hundred ascending values: their gaps and their counts, bit-packed, so close values take a few bits each. Changes are
 * appended after those, and the leaf is packed again only when their room is full. See journal/decisions/a-day-of-quantiles.md.
 */
final class CountLeaf implements CountNode {

    private static final int MAX_VALUES = 768;
    private static final int MAX_BYTES = 1_024;
    private static final int PACKED_BYTES_PER_SPARE_BYTE = 4;

    /** Two objects' headers, its fields, and its place in a branch. */
    private static final int OVERHEAD_BYTES = 72;

    private static final byte[] NO_BYTES = {};

    /** Working memory, shared by all leaves. */
    static final class Scratch {
        private final ByteWriter bytes = new ByteWriter();
        private final Entries changes = new Entries();
        private final Entries packed = new Entries();
        private final Entries merged = new Entries();
    }

    private byte[] bytes = NO_BYTES;
    private long first;
    private int packedValues;
    private int packedLength;
    private int length;

    @Override
    public void merge(Entries changes, int from, int to, Scratch scratch) {
        ByteWriter out = scratch.bytes;
        out.resize(0);
        int room = bytes.length - length;
        for (int i = from; i < to && out.size() <= room; i++) {
            out.putSigned(changes.values[i] - first).putSigned(changes.counts[i]);
        }
        if (out.size() <= room) {
            System.arraycopy(out.reserve(0), 0, bytes, length, out.size());
            length += out.size();
            return;
        }

        scratch.changes.size = 0;
        scratch.changes.addAll(changes, from, to);
        scratch.merged.size = 0;
        read(scratch.merged, scratch);
        pack(scratch.merged, 0, scratch.merged.size, out);
    }

    @Override
    public long readLeafAt(long rank, Entries out, Scratch scratch) {
        scratch.changes.size = 0;
        read(out, scratch);
        return 0;
    }

    @Override
    public boolean isOverfull() {
        return length == packedLength && (packedValues > MAX_VALUES || packedLength > MAX_BYTES);
    }

    @Override
    public CountLeaf copy() {
        CountLeaf copy = new CountLeaf();
        copy.bytes = bytes.clone();
        copy.first = first;
        copy.packedValues = packedValues;
        copy.packedLength = packedLength;
        copy.length = length;
        return copy;
    }

    @Override
    public long heapBytes() {
        return (long) OVERHEAD_BYTES + bytes.length;
    }

    @Override
    public Half split(Scratch scratch) {
        Entries all = scratch.packed;
        unpack(all);
        int middle = all.size / 2;
        CountLeaf upper = new CountLeaf();
        Half half = new Half(upper, all.values[middle], all.total(middle, all.size));
        upper.pack(all, middle, all.size, scratch.bytes);
        pack(all, 0, middle, scratch.bytes);
        return half;
    }

    /** Appends what the packed values come to with the appended changes, and with those that the scratch has in order. */
    private void read(Entries out, Scratch scratch) {
        Entries changes = scratch.changes;
        if (length > packedLength) {
            for (ByteReader in = new ByteReader(bytes, packedLength, length - packedLength); in.remaining() > 0; ) {
                changes.add(first + in.getSigned(), in.getSigned());
            }
            changes.sortAndNet();
        }
        unpack(scratch.packed);
        out.addSum(scratch.packed, changes);
    }

    private void unpack(Entries into) {
        into.resize(packedValues);
        long[] values = into.values;
        long[] counts = into.counts;
        ByteReader in = new ByteReader(bytes, 0, packedLength);
        PackedLongs.read(in, values, 0, packedValues);
        PackedLongs.read(in, counts, 0, packedValues);
        long value = first - 1;
        for (int i = 0; i < packedValues; i++) {
            value += values[i] + 1;
            values[i] = value;
            counts[i]++;
        }
    }

    /** Spoils those entries. Gaps and counts are packed less 1, so that a page of ones takes no bits. */
    private void pack(Entries entries, int from, int to, ByteWriter out) {
        long[] values = entries.values;
        long[] counts = entries.counts;
        first = from < to ? values[from] : 0;
        long previous = first - 1;
        for (int i = from; i < to; i++) {
            long value = values[i];
            values[i] = value - previous - 1;
            previous = value;
            counts[i]--;
        }
        out.resize(0);
        PackedLongs.writePlain(out, values, from, to - from);
        PackedLongs.writePlain(out, counts, from, to - from);

        packedValues = to - from;
        packedLength = out.size();
        length = packedLength;
        int spare = length / PACKED_BYTES_PER_SPARE_BYTE;
        // Leaves live long, so their arrays are dear garbage.
        if (Math.abs(bytes.length - length - spare) > spare / 3) {
            bytes = Arrays.copyOf(out.reserve(0), length + spare);
        } else {
            System.arraycopy(out.reserve(0), 0, bytes, 0, length);
        }
    }
}
