package io.surety.kernels;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.ToLongFunction;

/**
 * One call of each kernel on random input. A drill allocates nothing, takes every branch of its kernel in time, so that
 * real input never sends it back to the interpreter, and returns a digest of the answer.
 */
final class Drills {
    /** Named as its kernel is. */
    record Drill(String name, ToLongFunction<Kernels> digest) {}

    private static final int MOST_PLANES = 6;

    private final Random random;
    private final int mostValues;
    private final long[] values;
    private final long[] answers;
    private final long[] marks;
    private final byte[] bytes;
    private final int[] halves;
    private final long[] planes = new long[2 * MOST_PLANES * Kernels.PLANE_WORDS];
    private final long[] plane = new long[Kernels.PLANE_WORDS];
    private final IntDrills ofInts;

    Drills(long seed, int mostValues) {
        this.mostValues = mostValues;
        random = new Random(seed);
        values = new long[mostValues + Kernels.SPARE_LONGS];
        halves = new int[values.length];
        answers = new long[values.length];
        marks = new long[Marks.wordsOf(mostValues)];
        ofInts = new IntDrills(random, mostValues);
        bytes = new byte[(mostValues + 1) * Long.BYTES + Kernels.SPARE_BYTES];
    }

    List<Drill> all() {
        return List.of(
                new Drill("extremes", this::extremes),
                new Drill("markOthers", this::markOthers),
                new Drill("markAny", this::markAny),
                new Drill("spread", this::spread),
                new Drill("narrow", this::narrow),
                new Drill("compress", this::compress),
                new Drill("expand", this::expand),
                new Drill("markBetween", this::markBetween),
                new Drill("addPlanes", this::addPlanes),
                new Drill("markAnyPlane", this::markAnyPlane),
                new Drill("unpack", this::unpack),
                new Drill("extremes", ofInts::extremes),
                new Drill("markWords", ofInts::markWords),
                new Drill("compress", ofInts::compress),
                new Drill("pack", ofInts::pack),
                new Drill("unpack", ofInts::unpack));
    }

    private long extremes(Kernels kernels) {
        int count = drawValues();
        kernels.extremes(values, random.nextInt(count + 1), count, answers);
        return digest(answers, 2);
    }

    private long markOthers(Kernels kernels) {
        int count = drawValues();
        return kernels.markOthers(values, count, values[0], marks) + digest(marks, Marks.wordsOf(count));
    }

    private long markAny(Kernels kernels) {
        int count = drawValues();
        for (int i = 0; i < count; i++) {
            bytes[3 + i] = (byte) (values[i] << (count % Byte.SIZE));
        }
        return kernels.markAny(bytes, 3, count, (byte) random.nextInt(), marks) + digest(marks, Marks.wordsOf(count));
    }

    private long spread(Kernels kernels) {
        for (int i = 0; i < 2 * Long.SIZE; i++) {
            answers[i] = i;
        }
        int target = random.nextInt(Long.SIZE + 1);
        kernels.spread(answers, random.nextInt(target + 1), random.nextLong(), target, -1);
        Arrays.fill(answers, 0, target, 0);
        return digest(answers, 2 * Long.SIZE);
    }

    private long narrow(Kernels kernels) {
        int count = drawValues();
        int from = random.nextInt(count + 1);
        values[random.nextInt(mostValues)] = Integer.MAX_VALUE + 1L;
        boolean fit = kernels.narrow(values, from, count, random.nextInt(2), halves, 0);
        for (int i = 0; i < count - from; i++) {
            answers[i] = halves[i];
        }
        return digest(answers, count - from) + (fit ? 1 : 0);
    }

    private long compress(Kernels kernels) {
        int count = drawValues();
        drawMarks(count);
        return digest(answers, kernels.compress(values, count, marks, answers));
    }

    private long expand(Kernels kernels) {
        int count = drawValues();
        drawMarks(count);
        kernels.expand(values, marks, random.nextLong(), answers, count);
        return digest(answers, count);
    }

    private long markBetween(Kernels kernels) {
        int count = drawValues();
        long low = random.nextBoolean() ? Long.MIN_VALUE : Math.min(values[0], values[1]);
        kernels.markBetween(values, count, low, Math.max(values[0], values[1]), marks);
        return digest(marks, Marks.wordsOf(count));
    }

    private long addPlanes(Kernels kernels) {
        int depth = drawPlanes();
        int start = MOST_PLANES * Kernels.PLANE_WORDS;
        int termWords = random.nextInt(depth + 1) * Kernels.PLANE_WORDS;
        boolean any = kernels.addPlanes(
                planes, 0, termWords, -random.nextInt(2), planes, start, start + depth * Kernels.PLANE_WORDS, plane);
        return digest(planes, planes.length) + digest(plane, plane.length) + (any ? 1 : 0);
    }

    private long markAnyPlane(Kernels kernels) {
        kernels.markAnyPlane(planes, Kernels.PLANE_WORDS, (1 + drawPlanes()) * Kernels.PLANE_WORDS, plane);
        return digest(plane, plane.length);
    }

    /** Returns how many to use. */
    private int drawPlanes() {
        long state = random.nextLong();
        for (int i = 0; i < planes.length; i++) {
            state = state * 0x5851F42D4C957F2DL + 1;
            planes[i] = state;
        }
        return random.nextInt(MOST_PLANES + 1);
    }

    private long unpack(Kernels kernels) {
        int count = random.nextInt(mostValues + 1);
        int width = Kernels.widthOf(Kernels.maskOf(random.nextInt(Long.SIZE)));
        int last = bytes.length - Kernels.packedBytes(count, width);
        random.nextBytes(bytes);
        answers[0] = 0;
        kernels.unpack(
                bytes,
                random.nextBoolean() ? last : random.nextInt(last),
                random.nextLong(),
                width,
                answers,
                1,
                1 + count);
        return digest(answers, 1 + count);
    }

    /** Draws some values of one width, and returns how many. */
    private int drawValues() {
        int count = random.nextInt(mostValues + 1);
        int shift = random.nextInt(Long.SIZE);
        long state = random.nextLong();
        for (int i = 0; i < count; i++) {
            state = state * 0x5851F42D4C957F2DL + 1;
            values[i] = state >> shift;
        }
        return count;
    }

    private void drawMarks(int count) {
        for (int first = 0; first < count; first += Long.SIZE) {
            marks[first >>> 6] = random.nextLong() & Kernels.maskOf(Math.min(Long.SIZE, count - first));
        }
    }

    static long digest(long[] numbers, int count) {
        long digest = count;
        for (int i = 0; i < count; i++) {
            digest = Long.rotateLeft(digest, 5) * 0x9E3779B97F4A7C15L + numbers[i];
        }
        return digest;
    }
}
