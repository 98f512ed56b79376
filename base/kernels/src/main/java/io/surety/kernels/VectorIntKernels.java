package io.surety.kernels;

import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.MAX;
import static jdk.incubator.vector.VectorOperators.MIN;

import java.util.stream.IntStream;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/** As {@link VectorKernels}, for vectors of eight or sixteen ints. */
final class VectorIntKernels extends IntKernels {
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_PREFERRED;
    private static final int LANES = INTS.length();
    private static final int[] LANE_NUMBERS = IntStream.range(0, LANES).toArray();

    /** For each width from 1 on, and each int of packed bits, the value that has its lowest bit. */
    private static final int[] FIRST_VALUES = IntStream.range(0, Integer.SIZE * LANES)
            .map(i -> i % LANES * Integer.SIZE / (i / LANES + 1))
            .toArray();

    /** For each way to mark eight ints, the marked lanes and then any. AVX2 cannot compress. */
    private static final int[] MARKED_LANES = new int[256 * 8];

    static {
        for (int bits = 0; bits < 256; bits++) {
            for (int left = bits, at = 8 * bits; left != 0; left &= left - 1) {
                MARKED_LANES[at++] = Integer.numberOfTrailingZeros(left);
            }
        }
    }

    @Override
    public void extremes(int[] values, int count, long[] into) {
        if (count < LANES) {
            super.extremes(values, count, into);
            return;
        }
        IntVector least = IntVector.fromArray(INTS, values, count - LANES);
        IntVector greatest = least;
        for (int i = 0; i < count - LANES; i += LANES) {
            IntVector next = IntVector.fromArray(INTS, values, i);
            least = least.min(next);
            greatest = greatest.max(next);
        }
        into[0] = least.reduceLanes(MIN);
        into[1] = greatest.reduceLanes(MAX);
    }

    @Override
    public void markWords(int[] values, int words, int low, int span, long[] marks) {
        int shift = Integer.MIN_VALUE - low;
        int most = span + Integer.MIN_VALUE;
        long outside = 0;
        // Four at a time, since the compiler's own unrolling does not pay on one tile.
        for (int i = 0; i < words * Long.SIZE; i += 4 * LANES) {
            long first = IntVector.fromArray(INTS, values, i)
                    .add(shift)
                    .compare(GT, most)
                    .toLong();
            long second = IntVector.fromArray(INTS, values, i + LANES)
                    .add(shift)
                    .compare(GT, most)
                    .toLong();
            long third = IntVector.fromArray(INTS, values, i + 2 * LANES)
                    .add(shift)
                    .compare(GT, most)
                    .toLong();
            long fourth = IntVector.fromArray(INTS, values, i + 3 * LANES)
                    .add(shift)
                    .compare(GT, most)
                    .toLong();
            long bits = first | (second << LANES) | (third << (2 * LANES)) | (fourth << (3 * LANES));
            outside = LANES == 16 ? bits : (outside >>> Integer.SIZE) | (bits << Integer.SIZE);
            marks[i >>> 6] = ~outside;
        }
    }

    @Override
    public int compress(int[] values, int count, long[] marks, int plus, int[] into, int at) {
        int end = at;
        for (int i = 0; i < count; i += LANES) {
            long bits = (marks[i >>> 6] >>> i) & ((1 << LANES) - 1);
            IntVector next = IntVector.fromArray(INTS, values, i).add(plus);
            if (LANES == 16) {
                next.compress(VectorMask.fromLong(INTS, bits)).intoArray(into, end);
            } else {
                IntVector.fromArray(INTS, MARKED_LANES, 8 * (int) bits)
                        .selectFrom(next)
                        .intoArray(into, end);
            }
            end += Long.bitCount(bits);
        }
        return end;
    }

    /** Each int of the answer gathers the few values that have bits in it. */
    @Override
    public void pack(int[] values, int count, int base, int width, byte[] bytes, int start) {
        IntVector firsts = IntVector.fromArray(INTS, FIRST_VALUES, (width - 1) * LANES);
        IntVector skipped =
                IntVector.fromArray(INTS, LANE_NUMBERS, 0).mul(Integer.SIZE).sub(firsts.mul(width));
        int mask = -1 >>> -width;
        int terms = 2 + (Integer.SIZE - 2) / width;
        for (int i = 0; i < count; i += LANES) {
            IntVector next = IntVector.fromArray(INTS, values, i).sub(base).and(mask);
            IntVector packed = firsts.selectFrom(next).lanewise(LSHR, skipped);
            // In two shifts, since one of 32 bits would do nothing.
            IntVector doubled = next.add(next);
            for (int term = 1; term < terms; term++) {
                IntVector shifts =
                        IntVector.broadcast(INTS, term * width - 1).sub(skipped).min(Integer.SIZE - 1);
                packed = packed.or(firsts.add(term).selectFrom(doubled).lanewise(LSHL, shifts));
            }
            packed.reinterpretAsBytes().intoArray(bytes, start + (i >>> 3) * width);
        }
        long bits = (long) count * width;
        bytes[start + (int) (bits >>> 3)] &= (byte) ((1 << (bits & 7)) - 1);
    }

    @Override
    public void unpack(byte[] bytes, int at, int base, int width, int[] into, int count) {
        IntVector bits = IntVector.fromArray(INTS, LANE_NUMBERS, 0).mul(width);
        IntVector lower = bits.lanewise(LSHR, 5);
        IntVector upper = lower.add(1);
        IntVector down = bits.and(Integer.SIZE - 1);
        IntVector up = bits.not().and(Integer.SIZE - 1);
        int mask = -1 >>> -width;
        int last = bytes.length - BYTES.length();
        int i = 0;
        for (int from = at; i < count && from <= last; i += LANES, from += LANES / 8 * width) {
            IntVector packed = ByteVector.fromArray(BYTES, bytes, from).reinterpretAsInts();
            lower.selectFrom(packed)
                    .lanewise(LSHR, down)
                    .or(upper.selectFrom(packed.add(packed)).lanewise(LSHL, up))
                    .and(mask)
                    .add(base)
                    .intoArray(into, i);
        }
        unpackFrom(i, bytes, at, base, width, into, count);
    }
}
