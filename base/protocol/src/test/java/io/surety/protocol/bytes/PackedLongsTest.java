package io.surety.protocol.bytes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PackedLongsTest {
    @Test
    void everyShapeOfColumnComesBack() {
        for (int seed = 0; seed < 20_000; seed++) {
            long[] values = randomColumn(new SplittableRandom(seed));
            long[] padded = new long[values.length + 5];
            System.arraycopy(values, 0, padded, 3, values.length);
            ByteWriter out = new ByteWriter(0);
            if (seed % 4 == 0) {
                PackedLongs.writePlain(out, padded, 3, values.length);
            } else {
                PackedLongs.write(out, padded, 3, values.length);
            }

            ByteReader in = new ByteReader(out.toBytes());
            long[] read = new long[padded.length];
            PackedLongs.read(in, read, 3, values.length);
            assertThat(Arrays.mismatch(read, padded)).as("seed %d", seed).isEqualTo(-1);
            assertThat(in.remaining()).as("seed %d", seed).isZero();
        }
    }

    @Test
    void regularColumnsAreSmall() {
        SplittableRandom random = new SplittableRandom(1);
        assertThat(bitsEach(LongStream.generate(() -> 1_800_000_000_000L))).isLessThan(0.2);
        assertThat(bitsEach(LongStream.iterate(-5, value -> value + 1000))).isLessThan(0.5);
        assertThat(bitsEach(LongStream.generate(() -> random.nextInt(10) < 7 ? 42 : random.nextInt(1 << 20))))
                .isLessThan(8.5);
        assertThat(bitsEach(random.longs()
                        .flatMap(home -> LongStream.generate(() -> home).limit(8))))
                .isLessThan(10);
    }

    @Test
    void damagedBytesAreRefusedOrReadWithinBounds() {
        int refused = 0;
        for (int seed = 0; seed < 20_000; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            long[] values = randomColumn(random);
            byte[] bytes = encode(values);
            bytes = Arrays.copyOf(bytes, Math.max(1, bytes.length + random.nextInt(-2, 40)));
            bytes[random.nextInt(Math.min(bytes.length, 1 + random.nextInt(60)))] = (byte) random.nextInt();
            try {
                PackedLongs.read(new ByteReader(bytes), values, 0, values.length);
            } catch (MalformedBytesException _) {
                refused++;
            }
        }
        assertThat(refused).isPositive();
    }

    private static long[] randomColumn(SplittableRandom random) {
        long[] values = new long[random.nextInt(random.nextBoolean() ? 20 : 400)];
        int shift = random.nextInt(64);
        long base = random.nextBoolean() ? random.nextLong() : 0;
        boolean stepping = random.nextBoolean();
        double common = random.nextBoolean() ? random.nextDouble() : 0;
        double repeats = random.nextBoolean() ? random.nextDouble() : 0;
        long previous = base;
        for (int i = 0; i < values.length; i++) {
            long fresh = (stepping ? previous : base) + (random.nextLong() >> shift);
            previous = random.nextDouble() < common ? base : random.nextDouble() < repeats ? previous : fresh;
            values[i] = previous;
        }
        return values;
    }

    private static double bitsEach(LongStream values) {
        return encode(values.limit(12_800).toArray()).length * 8 / 12_800.0;
    }

    private static byte[] encode(long[] values) {
        ByteWriter out = new ByteWriter();
        PackedLongs.write(out, values, 0, values.length);
        return out.toBytes();
    }
}
