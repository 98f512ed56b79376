package io.surety.kernels;

import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.L2I;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.MAX;
import static jdk.incubator.vector.VectorOperators.MIN;
import static jdk.incubator.vector.VectorOperators.NE;
import static jdk.incubator.vector.VectorOperators.OR;
import static jdk.incubator.vector.VectorOperators.XOR;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/**
 * Every use of the Vector API, for vectors of four or eight longs. A kernel leaves what does not fill a vector to its
 * twin. No vector is passed to a method, where it would be boxed unless the method were inlined.
 */
final class VectorKernels extends Kernels {
    private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_PREFERRED;
    private static final int LANES = LONGS.length();
    private static final VectorSpecies<Integer> HALF_INTS = LANES == 8 ? IntVector.SPECIES_256 : IntVector.SPECIES_128;

    private static final Lanes PACKING = new Lanes(LANES);
    private static final Fours FOURS = new Fours();
    private static final IntKernels OF_INTS = new VectorIntKernels();

    /** Vectors of other sizes gain too little or are untried. */
    static Kernels ifSuited() {
        return LANES == 4 || LANES == 8 ? new VectorKernels() : SCALAR;
    }

    @Override
    IntKernels ints() {
        return OF_INTS;
    }

    @Override
    public void extremes(long[] values, int from, int to, long[] into) {
        if (to - from < LANES) {
            super.extremes(values, from, to, into);
            return;
        }
        LongVector least = LongVector.fromArray(LONGS, values, to - LANES);
        LongVector greatest = least;
        for (int i = from; i < to - LANES; i += LANES) {
            LongVector next = LongVector.fromArray(LONGS, values, i);
            least = least.min(next);
            greatest = greatest.max(next);
        }
        if (LANES == 8) {
            into[0] = least.reduceLanes(MIN);
            into[1] = greatest.reduceLanes(MAX);
        } else {
            // AVX2 has no such reduction.
            into[0] = Math.min(Math.min(least.lane(0), least.lane(1)), Math.min(least.lane(2), least.lane(3)));
            into[1] = Math.max(
                    Math.max(greatest.lane(0), greatest.lane(1)), Math.max(greatest.lane(2), greatest.lane(3)));
        }
    }

    @Override
    public int markOthers(long[] values, int count, long common, long[] marks) {
        int whole = count & -Long.SIZE;
        int marked = 0;
        long word = 0;
        for (int i = 0; i < whole; i += LANES) {
            long bits =
                    LongVector.fromArray(LONGS, values, i).compare(NE, common).toLong();
            word = (word >>> LANES) | (bits << (Long.SIZE - LANES));
            marks[i >>> 6] = word;
            marked += Long.bitCount(bits);
        }
        return marked + markOthersFrom(whole, values, count, common, marks);
    }

    @Override
    public int markAny(byte[] bytes, int at, int count, byte bits, long[] marks) {
        int whole = count & -Long.SIZE;
        int marked = 0;
        for (int i = 0; i < whole; i += Long.SIZE) {
            long word = ByteVector.fromArray(BYTES, bytes, at + i)
                    .and(bits)
                    .compare(NE, (byte) 0)
                    .toLong();
            if (LANES == 4) {
                word |= ByteVector.fromArray(BYTES, bytes, at + i + 32)
                                .and(bits)
                                .compare(NE, (byte) 0)
                                .toLong()
                        << 32;
            }
            marks[i >>> 6] = word;
            marked += Long.bitCount(word);
        }
        return marked + markAnyFrom(whole, bytes, at, count, bits, marks);
    }

    @Override
    public int compress(long[] values, int count, long[] marks, long[] into) {
        int whole = count & -Long.SIZE;
        int kept = 0;
        for (int i = 0; i < whole; i += LANES) {
            long bits = (marks[i >>> 6] >>> i) & ((1 << LANES) - 1);
            LongVector next = LongVector.fromArray(LONGS, values, i);
            if (LANES == 8) {
                next.compress(VectorMask.fromLong(LONGS, bits)).intoArray(into, kept);
            } else {
                IntVector.fromArray(INTS, FOURS.compressing, 8 * (int) bits)
                        .selectFrom(next.reinterpretAsInts())
                        .reinterpretAsLongs()
                        .intoArray(into, kept);
            }
            kept += Long.bitCount(bits);
        }
        return compressFrom(whole, kept, values, count, marks, into);
    }

    @Override
    public void expand(long[] values, long[] marks, long common, long[] into, int count) {
        int whole = count & -Long.SIZE;
        int taken = 0;
        for (int i = 0; i < whole; i += LANES) {
            long bits = (marks[i >>> 6] >>> i) & ((1 << LANES) - 1);
            LongVector next = LongVector.fromArray(LONGS, values, taken).sub(common);
            LongVector expanded = LANES == 8
                    ? next.expand(VectorMask.fromLong(LONGS, bits))
                    : IntVector.fromArray(INTS, FOURS.expanding, 8 * (int) bits)
                            .selectFrom(next.reinterpretAsInts())
                            .reinterpretAsLongs()
                            .and(LongVector.fromArray(LONGS, FOURS.marked, 4 * (int) bits));
            expanded.add(common).intoArray(into, i);
            taken += Long.bitCount(bits);
        }
        expandFrom(whole, taken, values, marks, common, into, count);
    }

    @Override
    public boolean narrow(long[] values, int from, int to, long base, int[] into, int at) {
        LongVector lost = LongVector.zero(LONGS);
        int i = from;
        for (; i <= to - LANES; i += LANES) {
            LongVector next = LongVector.fromArray(LONGS, values, i).sub(base);
            ((IntVector) next.convertShape(L2I, HALF_INTS, 0)).intoArray(into, at + i - from);
            lost = lost.or(next.sub(Integer.MIN_VALUE));
        }
        boolean restFit = super.narrow(values, i, to, base, into, at + i - from);
        return lost.reduceLanes(OR) >>> Integer.SIZE == 0 && restFit;
    }

    @Override
    public void markBetween(long[] values, int count, long low, long high, long[] marks) {
        int whole = count & -Long.SIZE;
        long shift = Long.MIN_VALUE - low;
        long outside = 0;
        for (int i = 0; i < whole; i += LANES) {
            long bits = LongVector.fromArray(LONGS, values, i)
                    .add(shift)
                    .compare(GT, high + shift)
                    .toLong();
            outside = (outside >>> LANES) | (bits << (Long.SIZE - LANES));
            marks[i >>> 6] = ~outside;
        }
        markBetweenFrom(whole, values, count, low, high, marks);
    }

    @Override
    public boolean addPlanes(
            long[] terms, int from, int to, long flip, long[] sums, int start, int end, long[] carries) {
        long any = 0;
        for (int word = 0; word < PLANE_WORDS; word += LANES) {
            any |= addColumn(terms, from + word, to, flip, sums, start + word, end, carries, word);
        }
        return any != 0;
    }

    private static long addColumn(
            long[] terms, int from, int to, long flip, long[] sums, int start, int end, long[] carries, int word) {
        LongVector carry = LongVector.zero(LONGS);
        // Stepping by a variable keeps the compiler from unrolling, whose set-up takes longer than these few planes do.
        int step = carries.length;
        int at = start;
        for (int source = from; source < to; source += step, at += step) {
            LongVector own = LongVector.fromArray(LONGS, sums, at);
            LongVector term = LongVector.fromArray(LONGS, terms, source);
            own.lanewise(XOR, term).lanewise(XOR, carry).intoArray(sums, at);
            carry = term.and(carry).or(own.lanewise(XOR, flip).and(term.or(carry)));
        }
        for (; at < end; at += step) {
            LongVector own = LongVector.fromArray(LONGS, sums, at);
            own.lanewise(XOR, carry).intoArray(sums, at);
            carry = carry.and(own.lanewise(XOR, flip));
        }
        carry.intoArray(carries, word);
        return carry.compare(NE, 0).toLong();
    }

    @Override
    public void markAnyPlane(long[] planes, int from, int to, long[] marks) {
        for (int word = 0; word < PLANE_WORDS; word += LANES) {
            LongVector any = LongVector.zero(LONGS);
            for (int at = from + word; at < to; at += marks.length) {
                any = any.or(LongVector.fromArray(LONGS, planes, at));
            }
            any.intoArray(marks, word);
        }
    }

    @Override
    public void spread(long[] values, int source, long bitmap, int target, long common) {
        int taken = source + Long.bitCount(bitmap);
        for (int i = Long.SIZE - LANES; i >= 0; i -= LANES) {
            long bits = (bitmap >>> i) & ((1 << LANES) - 1);
            taken -= Long.bitCount(bits);
            LongVector next = LongVector.fromArray(LONGS, values, taken).sub(common);
            LongVector expanded = LANES == 8
                    ? next.expand(VectorMask.fromLong(LONGS, bits))
                    : IntVector.fromArray(INTS, FOURS.expanding, 8 * (int) bits)
                            .selectFrom(next.reinterpretAsInts())
                            .reinterpretAsLongs()
                            .and(LongVector.fromArray(LONGS, FOURS.marked, 4 * (int) bits));
            expanded.add(common).intoArray(values, target + i);
        }
    }

    @Override
    public void unpack(byte[] bytes, int at, long base, int width, long[] into, int from, int to) {
        int whole = 0;
        if (width > 0 && width <= Lanes.WIDEST) {
            int room = Math.max(0, bytes.length - at - BYTES.length());
            int groups = (to - from) >>> 3;
            whole = 8 * ((long) groups * width <= room ? groups : room / width);
            long mask = maskOf(width);
            for (int i = 0; i < whole; i += LANES) {
                int lane = width * 8 + (i & 7);
                IntVector packed = ByteVector.fromArray(BYTES, bytes, at + (i >>> 3) * width)
                        .reinterpretAsInts();
                IntVector.fromArray(INTS, PACKING.sources, 2 * lane)
                        .selectFrom(packed)
                        .reinterpretAsLongs()
                        .lanewise(LSHR, LongVector.fromArray(LONGS, PACKING.shifts, lane))
                        .and(mask)
                        .add(base)
                        .intoArray(into, from + i);
            }
        }
        for (int i = whole; i < to - from; i++) {
            into[from + i] = base + packedAt(bytes, at, width, i);
        }
    }

    /**
     * Eight values of w bits take w bytes, and each lies within two adjacent ints. For each width and each of the eight,
     * these are the ints and the bits to shift out. Ints can be permuted on AVX2, where bytes cannot.
     */
    private static final class Lanes {
        static final int WIDEST = Integer.SIZE;

        final int[] sources = new int[(WIDEST + 1) * 16];
        final long[] shifts = new long[(WIDEST + 1) * 8];

        Lanes(int longs) {
            for (int lane = 0; lane < shifts.length; lane++) {
                int bit = (lane / 8) * (lane % 8);
                sources[2 * lane] = bit / Integer.SIZE;
                sources[2 * lane + 1] = Math.min(bit / Integer.SIZE + 1, 2 * longs - 1);
                shifts[lane] = bit % Integer.SIZE;
            }
        }
    }

    /**
     * For each way to mark four longs, how to permute their ints, and the marks as whole lanes. AVX2 has no masks, and the JVM
     * makes one from bits by PDEP, which some processors take very long for.
     */
    private static final class Fours {
        final int[] compressing = new int[16 * 8];
        final int[] expanding = new int[16 * 8];
        final long[] marked = new long[16 * 4];

        Fours() {
            for (int half = 0; half < compressing.length; half++) {
                int bits = half / 8;
                int lane = half % 8 / 2;
                if ((bits >>> lane & 1) != 0) {
                    int kept = 2 * Integer.bitCount(bits & ((1 << lane) - 1)) + half % 2;
                    compressing[8 * bits + kept] = half % 8;
                    expanding[half] = kept;
                    marked[half / 2] = -1;
                }
            }
        }
    }
}
