package io.surety.operators.counts;

import io.surety.kernels.Kernels;
import io.surety.protocol.bytes.BitPacking;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.storage.HeapSize;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A counter for each value of one bucket, sliced by bit: plane p is a bitmap of the counters' bits p. So one operation on
 * words adds 64 counters, where {@link Pairs} take several for each value. See journal/decisions/counts-in-planes.md.
 */
final class Planes {
    private static final int NARROWEST_BITS = 6;
    private static final int WIDEST_BITS = 16;

    /** Pairs take about seven, so this trades some bytes in the sparser buckets for time. */
    private static final int MOST_BITS_A_PAIR = 24;

    private static final int OBJECT_BYTES = 32;

    /** Plane after plane. */
    private long[] bits = LongArrays.EMPTY_ARRAY;

    /** Working memory of a plane's size. */
    private long[] spare = LongArrays.EMPTY_ARRAY;

    private int words;
    private int depth;

    /** Whether a section of so many pairs, whose greatest count has so many bits, is stored as planes. */
    static boolean suit(int bucket, int pairs, int depth) {
        int widthBits = Buckets.widthBits(bucket);
        return fit(widthBits)
                && pairs >= Pairs.LEAST_PACKED
                && (long) depth << widthBits <= (long) MOST_BITS_A_PAIR * pairs;
    }

    private static boolean fit(int widthBits) {
        return widthBits >= NARROWEST_BITS && widthBits <= WIDEST_BITS;
    }

    int depth() {
        return depth;
    }

    int words() {
        return words;
    }

    void clear(int widthBits) {
        if (!fit(widthBits)) {
            throw new MalformedBytesException("a bucket of " + widthBits + " bits cannot have planes");
        }
        words = 1 << (widthBits - NARROWEST_BITS);
        depth = 0;
    }

    /** Replaces the counts by pairs[from, to). */
    void set(int widthBits, Pairs pairs, int from, int to) {
        clear(widthBits);
        deepen(pairs.depth(from, to));
        for (int plane = 0; plane < depth; plane++) {
            for (int i = from; i < to; i++) {
                bits[plane * words + (int) (pairs.offsets[i] >>> 6)] |=
                        (pairs.counts[i] >>> plane & 1) << pairs.offsets[i];
            }
        }
    }

    /** Replaces the counts by unsigned bytes. */
    void set(int widthBits, byte[] counters, int from) {
        clear(widthBits);
        bits = LongArrays.grow(bits, Byte.SIZE * words, 0);
        Kernels kernels = Kernels.best();
        long[] plane = spare();
        do {
            var _ = kernels.markAny(counters, from, 1 << widthBits, (byte) (1 << depth), plane);
            System.arraycopy(plane, 0, bits, depth++ * words, words);
        } while (kernels.markAny(counters, from, 1 << widthBits, (byte) (-1 << depth), plane) > 0);
    }

    /** Adds another's counts, or subtracts them if {@code sign} is -1. If one would be negative it throws, and is damaged. */
    void add(Planes other, int sign) {
        deepen(other.depth);
        long[] carries = other.spare();
        Arrays.fill(carries, 0, words, 0);
        // A borrow is the carry of adding to the complement.
        long flip = sign < 0 ? -1 : 0;
        boolean carrying = false;
        int plane = 0;
        for (; plane < other.depth; plane++) {
            carrying = addPlane(bits, other.bits, plane * words, words, flip, carries);
        }
        for (; carrying; plane++) {
            if (plane == depth && sign < 0) {
                throw CountNode.negativeCount();
            }
            deepen(plane + 1);
            carrying = carryInto(bits, plane * words, words, flip, carries);
        }
        if (sign < 0) {
            dropEmptyPlanes();
        }
    }

    /** Sparse pairs nearly all count 1, and seldom meet, so the branches here are foreseen. */
    void add(Pairs pairs) {
        for (int i = 0; i < pairs.size; i++) {
            int word = (int) (pairs.offsets[i] >>> 6);
            int place = (int) pairs.offsets[i] & 63;
            long carry = pairs.counts[i];
            for (int plane = 0; carry != 0; plane++) {
                deepen(plane + 1);
                long own = bits[plane * words + word];
                bits[plane * words + word] = own ^ ((carry & 1) << place);
                carry = (carry + (own >>> place & 1)) >>> 1;
            }
        }
    }

    private void dropEmptyPlanes() {
        int end = depth * words;
        while (end > 0 && bits[end - 1] == 0) {
            end--;
        }
        depth = Math.ceilDiv(end, words);
        if (depth * words < bits.length / 2) {
            bits = LongArrays.trim(bits, depth * words);
        }
    }

    private static boolean addPlane(long[] sums, long[] terms, int start, int words, long flip, long[] carries) {
        long any = 0;
        for (int word = 0; word < words; word++) {
            long own = sums[start + word];
            long term = terms[start + word];
            long carry = carries[word];
            sums[start + word] = own ^ term ^ carry;
            carry = (term & carry) | ((own ^ flip) & (term | carry));
            carries[word] = carry;
            any |= carry;
        }
        return any != 0;
    }

    private static boolean carryInto(long[] sums, int start, int words, long flip, long[] carries) {
        long any = 0;
        for (int word = 0; word < words; word++) {
            long own = sums[start + word];
            long carry = carries[word];
            sums[start + word] = own ^ carry;
            carry &= own ^ flip;
            carries[word] = carry;
            any |= carry;
        }
        return any != 0;
    }

    /** How many values occur. */
    int pairs() {
        long[] occurring = occurring();
        int pairs = 0;
        for (int word = 0; word < words; word++) {
            pairs += Long.bitCount(occurring[word]);
        }
        return pairs;
    }

    long total() {
        return countIn(0, words, -1);
    }

    /** Of each count times its offset. It cannot overflow at a depth that {@link #suit}s. */
    long offsetSum() {
        int wordBits = Integer.numberOfTrailingZeros(words);
        long sum = 0;
        for (int i = 0; i < depth * words; i++) {
            long word = bits[i];
            // Each mask has the places with one bit of an offset.
            int offsets = Long.bitCount(word & 0xAAAAAAAAAAAAAAAAL)
                    + 2 * Long.bitCount(word & 0xCCCCCCCCCCCCCCCCL)
                    + 4 * Long.bitCount(word & 0xF0F0F0F0F0F0F0F0L)
                    + 8 * Long.bitCount(word & 0xFF00FF00FF00FF00L)
                    + 16 * Long.bitCount(word & 0xFFFF0000FFFF0000L)
                    + 32 * Long.bitCount(word >>> Integer.SIZE)
                    + Long.SIZE * (i & (words - 1)) * Long.bitCount(word);
            sum += (long) offsets << (i >>> wordBits);
        }
        return sum;
    }

    long countAtMost(long offset) {
        int word = (int) (offset >>> 6);
        return countIn(0, word, -1) + countIn(word, word + 1, -1L >>> ~offset);
    }

    /** For a rank from 1 to the {@link #total}. */
    long offsetAtRank(long rank) {
        long left = rank;
        int word = 0;
        for (int half = words / 2; half > 0; half /= 2) {
            long count = countIn(word, word + half, -1);
            if (count < left) {
                left -= count;
                word += half;
            }
        }
        int place = 0;
        for (int half = Long.SIZE / 2; half > 0; half /= 2) {
            place += countIn(word, word + 1, (1L << (place + half)) - 1) < left ? half : 0;
        }
        return (long) word * Long.SIZE + place;
    }

    void appendTo(Pairs pairs) {
        pairs.reserve(pairs());
        long[] occurring = occurring();
        for (int word = 0; word < words; word++) {
            for (long left = occurring[word]; left != 0; left &= left - 1) {
                int place = Long.numberOfTrailingZeros(left);
                long count = 0;
                for (int plane = 0; plane < depth; plane++) {
                    count |= (bits[plane * words + word] >>> place & 1) << plane;
                }
                pairs.append((long) word * Long.SIZE + place, count);
            }
        }
    }

    void write(ByteWriter out) {
        BitPacking.pack(out.putVarint(depth), bits, 0, depth * words, 0, Long.SIZE);
    }

    void read(int widthBits, ByteReader in) {
        clear(widthBits);
        int planes = in.getCount(Long.SIZE - 1);
        int length = planes * words * Long.BYTES;
        ByteBuffer stored = ByteBuffer.wrap(in.array(), in.skip(length), length);
        bits = LongArrays.ensureCapacity(bits, planes * words, 0);
        stored.order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().get(bits, 0, planes * words);
        depth = planes;
    }

    long heapBytes() {
        return OBJECT_BYTES + HeapSize.of(bits) + HeapSize.of(spare);
    }

    /** Of some places in each of the words [from, to). */
    private long countIn(int from, int to, long places) {
        long count = 0;
        for (int plane = 0; plane < depth; plane++) {
            int ones = 0;
            for (int i = plane * words + from, end = plane * words + to; i < end; i++) {
                ones += Long.bitCount(bits[i] & places);
            }
            count += (long) ones << plane;
        }
        return count;
    }

    private long[] occurring() {
        long[] any = spare();
        Arrays.fill(any, 0, words, 0);
        for (int start = 0; start < depth * words; start += words) {
            for (int word = 0; word < words; word++) {
                any[word] |= bits[start + word];
            }
        }
        return any;
    }

    private long[] spare() {
        spare = LongArrays.ensureCapacity(spare, words, 0);
        return spare;
    }

    private void deepen(int planes) {
        if (planes > depth) {
            bits = LongArrays.ensureCapacity(bits, planes * words, depth * words);
            Arrays.fill(bits, depth * words, planes * words, 0);
            depth = planes;
        }
    }
}
