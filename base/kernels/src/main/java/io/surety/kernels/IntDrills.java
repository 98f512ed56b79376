package io.surety.kernels;

import java.util.Random;

/** The {@link Drills} of {@link IntKernels}. */
final class IntDrills {
    private final Random random;
    private final int mostValues;
    private final int[] values;
    private final int[] answers;
    private final long[] marks;
    private final byte[] bytes;

    IntDrills(Random random, int mostValues) {
        this.random = random;
        this.mostValues = mostValues;
        values = new int[mostValues + IntKernels.SPARE];
        answers = new int[1 + values.length];
        marks = new long[2 + mostValues / Long.SIZE];
        bytes = new byte[1 + mostValues * Integer.BYTES + IntKernels.SPARE];
    }

    long extremes(Kernels kernels) {
        kernels.ints().extremes(values, draw(random.nextInt(), drawWidth()), marks);
        return Drills.digest(marks, 2);
    }

    long markWords(Kernels kernels) {
        int count = draw(random.nextInt(), drawWidth());
        long low = random.nextBoolean() ? Long.MIN_VALUE : values[0];
        return kernels.ints().markBetween(values, count, low, values[1], marks)
                + Drills.digest(marks, Marks.wordsOf(count));
    }

    long compress(Kernels kernels) {
        int count = draw(0, drawWidth());
        var _ = IntKernels.SCALAR.markBetween(values, count, 0, values[0], marks);
        answers[0] = 0;
        return digest(kernels.ints().compress(values, count, marks, random.nextInt(), answers, 1));
    }

    long pack(Kernels kernels) {
        int base = random.nextInt();
        int width = drawWidth();
        int count = draw(base, width);
        kernels.ints().pack(values, count, base, width, bytes, 1);
        long digest = 0;
        for (int i = Kernels.packedBytes(count, width); i > 0; i--) {
            digest = 257 * digest + bytes[i];
        }
        return digest;
    }

    long unpack(Kernels kernels) {
        int width = drawWidth();
        int count = draw(0, Integer.SIZE);
        for (int i = 0; i < bytes.length; i++) {
            bytes[i] = (byte) (values[i / Integer.BYTES] >>> (Byte.SIZE * i));
        }
        int last = bytes.length - Kernels.packedBytes(count, width);
        kernels.ints()
                .unpack(
                        bytes,
                        random.nextBoolean() ? last : random.nextInt(last),
                        random.nextInt(),
                        width,
                        answers,
                        count);
        return digest(count);
    }

    private int drawWidth() {
        return 1 + random.nextInt(Integer.SIZE);
    }

    /** Draws values that pass a base by so many bits, with others in the spare places, and returns how many. */
    private int draw(int base, int width) {
        int count = random.nextInt(mostValues + 1);
        long state = random.nextLong();
        for (int i = 0; i < values.length; i++) {
            state = state * 0x5851F42D4C957F2DL + 1;
            values[i] = base + (int) (state >>> (i < count ? -width : Integer.SIZE));
        }
        return count;
    }

    private long digest(int count) {
        long digest = count;
        for (int i = 0; i < count; i++) {
            digest = digest * 0x9E3779B97F4A7C15L + answers[i];
        }
        return digest;
    }
}
