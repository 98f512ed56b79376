package io.surety.storage.block;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * The key ids that have a packed reading in a slide: a bit for each id, or a sorted list where that is smaller. With bits
 * alone, packing a few readings of a large fleet would take more heap than it frees. Immutable.
 */
final class PackedKeys {
    static final PackedKeys NONE = new PackedKeys(LongArrays.EMPTY_ARRAY, IntArrays.EMPTY_ARRAY);

    private final long[] bits;
    private final int[] list;

    private PackedKeys(long[] bits, int[] list) {
        this.bits = bits;
        this.list = list;
    }

    boolean contains(int id) {
        return id / Long.SIZE < bits.length
                ? (bits[id / Long.SIZE] & 1L << id) != 0
                : Arrays.binarySearch(list, id) >= 0;
    }

    void markIn(long[] marks) {
        for (int word = 0; word < bits.length; word++) {
            marks[word] |= bits[word];
        }
        for (int id : list) {
            marks[id / Long.SIZE] |= 1L << id;
        }
    }

    long heapBytes() {
        return (long) bits.length * Long.BYTES + (long) list.length * Integer.BYTES;
    }

    PackedKeys with(int[] ascendingIds, boolean mayList) {
        BitSet all = BitSet.valueOf(bits);
        int greatest = Math.max(ascendingIds[ascendingIds.length - 1], list.length == 0 ? 0 : list[list.length - 1]);
        long mostIds = (long) all.cardinality() + list.length + ascendingIds.length;
        IntStream others = IntStream.concat(IntStream.of(list), IntStream.of(ascendingIds));
        if (mayList && mostIds * Integer.SIZE < greatest) {
            return ofList(IntStream.concat(all.stream(), others).sorted().distinct());
        }
        others.forEach(all::set);
        return new PackedKeys(all.toLongArray(), IntArrays.EMPTY_ARRAY);
    }

    /** @param marks a bit for each id */
    PackedKeys with(long[] marks) {
        BitSet all = BitSet.valueOf(marks);
        all.or(BitSet.valueOf(bits));
        IntStream.of(list).forEach(all::set);
        return (long) all.cardinality() * Integer.SIZE < all.length()
                ? ofList(all.stream())
                : new PackedKeys(all.toLongArray(), IntArrays.EMPTY_ARRAY);
    }

    /** A list ends with a 0, which the last word of bits never is. */
    void write(ByteWriter out) {
        long[] words = list.length == 0
                ? bits
                : Arrays.copyOf(IntStream.of(list).asLongStream().toArray(), list.length + 1);
        PackedLongs.write(out.putVarint(words.length), words, 0, words.length);
    }

    static PackedKeys read(ByteReader in) {
        long[] words = new long[PackedLongs.readCount(in)];
        PackedLongs.read(in, words, 0, words.length);
        if (words.length == 0) {
            return NONE;
        }
        return words[words.length - 1] == 0
                ? ofList(Arrays.stream(words, 0, words.length - 1).mapToInt(id -> (int) id))
                : new PackedKeys(words, IntArrays.EMPTY_ARRAY);
    }

    private static PackedKeys ofList(IntStream ids) {
        return new PackedKeys(LongArrays.EMPTY_ARRAY, ids.toArray());
    }
}
