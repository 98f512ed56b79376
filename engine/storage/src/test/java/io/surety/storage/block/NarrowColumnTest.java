package io.surety.storage.block;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.kernels.IntKernels;
import io.surety.kernels.Marks;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NarrowColumnTest {
    @Test
    void intsGiveTheBytesOfLongsAndAreFoundAgain() {
        Random random = new Random(1);
        NarrowColumn column = new NarrowColumn();
        int narrow = 0;
        for (int round = 0; round < 600; round++) {
            int rows = 1 + random.nextInt(1_300);
            int[] values = draw(random, rows);
            ByteWriter ofInts = new ByteWriter();
            ByteWriter ofLongs = new ByteWriter();
            new TileColumn().write(ofInts, values, rows);
            new TileColumn().write(ofLongs, Arrays.stream(values).asLongStream().toArray(), rows);
            assertThat(ofInts.toBytes()).isEqualTo(ofLongs.toBytes());

            if (column.read(new ByteReader(ofInts.toBytes()), rows)) {
                narrow++;
                assertThat(IntStream.range(0, rows).map(column::get).toArray()).isEqualTo(Arrays.copyOf(values, rows));
                assertFinds(column, values, rows, random.nextBoolean() ? Long.MIN_VALUE : values[0], values[rows / 2]);
            }
        }
        assertThat(narrow).isBetween(400, 599);
    }

    private static int[] draw(Random random, int rows) {
        int shift = random.nextInt(Integer.SIZE);
        int zerosInFour = random.nextInt(4);
        return random.ints(rows + IntKernels.SPARE)
                .map(bits -> random.nextInt(4) < zerosInFour ? 0 : bits >> shift)
                .toArray();
    }

    private static void assertFinds(NarrowColumn column, int[] values, int rows, long low, long high) {
        int[] expected = IntStream.range(0, rows)
                .filter(row -> values[row] >= low && values[row] <= high)
                .toArray();
        assertThat(BitSet.valueOf(Arrays.copyOf(column.markBetween(low, high), Marks.wordsOf(rows))).stream()
                        .toArray())
                .isEqualTo(expected);

        int[] picked = new int[1 + values.length];
        int[] ids = new int[picked.length];
        int end = column.pick(low, high, IntStream.range(-7, values.length).toArray(), 7, picked, ids, 1);
        assertThat(Arrays.stream(ids, 1, end).sorted().toArray()).isEqualTo(expected);
        assertThat(IntStream.range(1, end)).allMatch(i -> picked[i] == values[ids[i]]);
    }
}
