package io.surety.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.protocol.bytes.MalformedBytesException;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadingBatchTest {
    private static final StreamSchema SCHEMA = new StreamSchema(
            List.of(
                    new Column("ts", ColumnType.TIMESTAMP),
                    new Column("site", ColumnType.VARCHAR),
                    new Column("level", ColumnType.BIGINT)),
            0,
            List.of(1),
            -1,
            1_000_000_000,
            null,
            5000,
            10_000,
            600_000);

    @Test
    void rowsSurviveEncodingAndSplitting() {
        for (int rows : new int[] {0, 1, 129, 5000}) {
            ReadingBatch batch = randomBatch(new SplittableRandom(rows), rows);
            int seen = 0;
            for (ReadingBatch.Part part : batch.split(7)) {
                ReadingBatch decoded =
                        ReadingBatch.decode(SCHEMA, part.readings().encode());
                assertThat(part.sourceRows()).isSorted().hasSize(decoded.size());
                for (int row = 0; row < decoded.size(); row++, seen++) {
                    assertThat(row(decoded, row)).isEqualTo(row(batch, part.sourceRows()[row]));
                    assertThat(decoded.partitionOf(row, 7)).isEqualTo(part.partition());
                }
            }
            assertThat(seen).isEqualTo(rows);
        }
    }

    @Test
    void damagedBatchesAreOnlyEverMalformed() {
        SplittableRandom random = new SplittableRandom(1);
        byte[] whole = randomBatch(random, 40).encode();
        for (int length = 0; length <= whole.length + 1; length++) {
            byte[] resized = Arrays.copyOf(whole, length);
            if (length != whole.length) {
                assertThatThrownBy(() -> ReadingBatch.decode(SCHEMA, resized))
                        .isInstanceOf(MalformedBytesException.class);
            }
        }
        for (int trial = 0; trial < 20_000; trial++) {
            byte[] damaged = whole.clone();
            damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();
            try {
                assertThat(ReadingBatch.decode(SCHEMA, damaged).size()).isEqualTo(ReadingBatch.rowCount(damaged));
            } catch (MalformedBytesException refusal) {
                assertThat(refusal).message().isNotBlank();
            }
        }
    }

    @Test
    void routingSpreadsRegularKeysEvenly() {
        for (long stride : new long[] {1, 6, 1L << 32}) {
            int[] numbers = new int[6];
            int[] texts = new int[6];
            for (long key = 0; key < 60_000; key++) {
                numbers[Routing.equalRangeOf(Routing.hashOf(key * stride), 6)]++;
                texts[Routing.equalRangeOf(Routing.hashOf("home-" + key * stride), 6)]++;
            }
            assertThat(IntStream.concat(Arrays.stream(numbers), Arrays.stream(texts)))
                    .allMatch(count -> Math.abs(count - 10_000) < 400);
        }
    }

    @Test
    void routingNeverChanges() {
        // SplitMix64's first output for the seed 0 is 0xE220A8397B1DCDAF, and FNV-1a of "a" is 0xAF63DC4C8601EC8C.
        assertThat(Routing.hashOf(0x9E3779B97F4A7C15L)).isEqualTo(0xE220A839L);
        assertThat(Routing.hashOf("a")).isEqualTo(Routing.hashOf(0xAF63DC4C8601EC8CL));
    }

    private static ReadingBatch randomBatch(SplittableRandom random, int rows) {
        ReadingBatch batch = new ReadingBatch(SCHEMA, 0);
        while (batch.size() < rows) {
            int row = batch.addRow();
            batch.longs(0)[row] = 1_800_000_000_000L + random.nextInt(2000);
            batch.strings(1)[row] = "Zürich-" + random.nextInt(50);
            batch.longs(2)[row] = random.nextBoolean() ? 0 : random.nextLong();
        }
        return batch;
    }

    private static List<Object> row(ReadingBatch batch, int row) {
        return List.of(batch.longs(0)[row], batch.strings(1)[row], batch.longs(2)[row]);
    }
}
