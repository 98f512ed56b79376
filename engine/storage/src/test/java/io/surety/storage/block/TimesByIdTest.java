package io.surety.storage.block;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimesByIdTest {
    /** The clock passes many bases. With the longer steps, keys are left so far behind that ints will not do. */
    @ParameterizedTest
    @CsvSource({
        "1800000000000, 5000000, true",
        "-3000000000, 2000000, true",
        "0, 400000000, false",
        "-4611686018427387904, 3000000000000000, false"
    })
    void itIsAnArrayOfLongs(long firstMs, long mostStepMs, boolean staysSmall) {
        Random random = new Random(mostStepMs);
        TimesById times = new TimesById();
        long[] expected = {};
        long nowMs = firstMs;
        for (int step = 0; step < 3_000; step++) {
            nowMs += random.nextLong(mostStepMs);
            if (step % 500 == 0) {
                int known = expected.length;
                expected = Arrays.copyOf(expected, 130 + random.nextInt(200));
                Arrays.fill(expected, Math.min(known, expected.length), expected.length, TimesById.FREE);
                times.resize(expected.length);
            }
            int[] stamps = new int[10];
            for (int row = 0; row < stamps.length; row++) {
                int id = (10 * step + row) % expected.length;
                stamps[row] = ListedRows.stampOf(id, 100L * row);
                expected[id] = Math.max(expected[id], nowMs + 100L * row);
            }
            times.raiseAll(stamps, stamps.length, nowMs);
            int id = random.nextInt(expected.length);
            expected[id] = random.nextInt(3) == 0 ? TimesById.FREE + random.nextInt(2) : nowMs + 2_000;
            times.set(id, expected[id]);

            long[] all = expected;
            long fromMs = nowMs - (random.nextLong() >> random.nextInt(12, 64));
            assertThat(IntStream.range(0, all.length).mapToLong(times::get).toArray())
                    .isEqualTo(all);
            assertThat(BitSet.valueOf(times.markFrom(fromMs, all.length)).stream()
                            .toArray())
                    .isEqualTo(IntStream.range(0, all.length)
                            .filter(each -> all[each] >= fromMs)
                            .toArray());
            times = step % 100 == 99 ? restored(times, all) : times;
        }
        assertThat(times.heapBytes() < (long) Long.BYTES * expected.length).isEqualTo(staysSmall);
    }

    private static TimesById restored(TimesById times, long[] expected) {
        ByteWriter out = new ByteWriter();
        times.write(out, expected.length);
        ByteWriter plain = new ByteWriter();
        PackedLongs.write(plain, expected, 0, expected.length);
        assertThat(out.toBytes()).isEqualTo(plain.toBytes());

        TimesById copy = new TimesById();
        copy.resize(expected.length);
        copy.read(new ByteReader(out.toBytes()), expected.length);
        return copy;
    }
}
