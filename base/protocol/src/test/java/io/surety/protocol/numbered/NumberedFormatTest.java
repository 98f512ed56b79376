package io.surety.protocol.numbered;

import static io.surety.protocol.numbered.NumberedFormat.NO_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.bytes.MalformedBytesException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class NumberedFormatTest {
    private static final StreamSchema SCHEMA = new StreamSchema(
            List.of(
                    new Column("plug", ColumnType.VARCHAR),
                    new Column("load", ColumnType.BIGINT),
                    new Column("ts", ColumnType.TIMESTAMP)),
            2,
            List.of(0),
            -1,
            1,
            null,
            0,
            0,
            0);

    private final SplittableRandom random = new SplittableRandom(1);
    private final NumberedWriter writer = new NumberedWriter(SCHEMA);
    private final ReadingBatch read = new ReadingBatch(SCHEMA, 0);
    private final ReadingBatch strangers = new ReadingBatch(SCHEMA, 0);
    private final int[] readIds = new int[ReadingBatch.MAX_ROWS];

    @Test
    void rowsComeBackBySecondAndIdWithStrangersLastAndTiesInOrder() {
        for (int draw = 0; draw < 400; draw++) {
            int rows = 1 + random.nextInt(1 << random.nextInt(13));
            long spanMs = 1L << random.nextInt(63);
            int idLimit = 1 << random.nextInt(NumberedFormat.ID_BITS + 1);
            int strangerOneIn = 2 << random.nextInt(12);
            ReadingBatch batch = batchOf(random.longs(rows, -spanMs, spanMs).toArray());
            int[] ids = IntStream.range(0, rows)
                    .map(row -> row > 0 && random.nextInt(strangerOneIn) == 0 ? NO_ID : random.nextInt(idLimit))
                    .toArray();
            NumberedWriter.Written written = writer.write(batch, ids, draw);
            new NumberedFormat(SCHEMA).read(written.bytes(), read, readIds, strangers);

            int[] order = IntStream.range(0, rows)
                    .boxed()
                    .sorted(Comparator.<Integer>comparingLong(row ->
                                    ids[row] == NO_ID ? Long.MAX_VALUE : Math.floorDiv(batch.longs(2)[row], 1000))
                            .thenComparingInt(row -> ids[row]))
                    .mapToInt(Integer::intValue)
                    .toArray();
            assertThat(IntStream.range(0, rows).map(written.sourceRow()).toArray())
                    .isEqualTo(order);
            ReadingBatch sorted = batch.select(order);
            int numbered = written.numbered();
            assertThat(Arrays.copyOf(read.longs(1), read.size())).isEqualTo(sorted.longs(1));
            assertThat(Arrays.copyOf(read.longs(2), rows)).isEqualTo(sorted.longs(2));
            assertThat(Arrays.copyOfRange(read.strings(0), numbered, rows))
                    .isEqualTo(Arrays.copyOfRange(sorted.strings(0), numbered, rows));
            assertThat(Arrays.copyOf(readIds, numbered))
                    .isEqualTo(IntStream.of(order)
                            .map(row -> ids[row])
                            .filter(id -> id != NO_ID)
                            .toArray());
            assertThat(NumberedFormat.requireOrder(read.longs(2), readIds, numbered))
                    .isEqualTo(IntStream.of(ids).max().orElseThrow());
            assertThat(NumberedFormat.proofOf(written.bytes())).isEqualTo(draw);
            assertThat(NumberedFormat.slidesOf(SCHEMA, written.bytes()))
                    .hasSameSizeAs(batch.slides())
                    .isEqualTo(sorted.slides());
        }
    }

    @Test
    void aShuffledThirtiethOfAFleetTakesUnderNineBitsAnId() {
        int[] ids = random.ints(0, 300_000).distinct().limit(10_000).toArray();
        ReadingBatch batch = batchOf(new long[ids.length]);
        Arrays.fill(batch.longs(1), 0);

        assertThat(writer.write(batch, ids, 0).bytes().length * 8.0 / ids.length)
                .isLessThan(9);
    }

    @Test
    void wholeSecondsCanBeCutOffButNotTheLast() {
        ReadingBatch batch =
                batchOf(LongStream.range(0, 300).map(row -> 10 * row).toArray());
        int[] ids = IntStream.range(0, 300).map(row -> row == 0 ? NO_ID : row).toArray();
        byte[] bytes = writer.write(batch, ids, 0).bytes();
        assertThat(IntStream.of(98, 99, 198, 300).map(limit -> NumberedFormat.mostToCut(bytes, limit)))
                .containsExactly(0, 99, 99, 199);

        new NumberedFormat(SCHEMA).read(NumberedFormat.cut(bytes, 199), read, readIds, strangers);
        assertThat(Arrays.copyOf(readIds, 100)).isEqualTo(Arrays.copyOfRange(ids, 200, 300));
        assertThat(Arrays.copyOf(read.longs(1), read.size()))
                .isEqualTo(LongStream.concat(LongStream.range(200, 300), LongStream.of(0))
                        .toArray());
    }

    @Test
    void rowsOutOfOrderAreMalformed() {
        for (int[] ids : List.of(new int[] {2, 1}, new int[] {-1, 0}, new int[] {1, Integer.MIN_VALUE})) {
            assertThatThrownBy(() -> NumberedFormat.requireOrder(new long[2], ids, 2))
                    .isInstanceOf(MalformedBytesException.class);
        }
        assertThatThrownBy(() -> NumberedFormat.requireOrder(new long[] {1000, 999}, new int[] {0, 1}, 2))
                .isInstanceOf(MalformedBytesException.class);
    }

    @Test
    void damagedBytesAreReadOrCalledMalformed() {
        int[] ids = random.ints(300, NO_ID, 20).toArray();
        byte[] whole = writer.write(batchOf(random.longs(300, 0, 3000).toArray()), ids, 0)
                .bytes();
        int refused = 0;
        for (int draw = 0; draw < 20_000; draw++) {
            byte[] damaged = Arrays.copyOf(whole, draw % 10 == 0 ? 2 + random.nextInt(2 * whole.length) : whole.length);
            damaged[1 + random.nextInt(damaged.length - 1)] = (byte) random.nextInt();
            try {
                new NumberedFormat(SCHEMA).read(damaged, read, readIds, strangers);
                assertThat(read.size()).isEqualTo(ReadingBatch.rowCount(damaged));
            } catch (MalformedBytesException _) {
                refused++;
            }
        }
        assertThat(refused).isGreaterThan(2_000);
    }

    private static ReadingBatch batchOf(long[] timesMs) {
        ReadingBatch batch = new ReadingBatch(SCHEMA, timesMs.length);
        for (long timeMs : timesMs) {
            int row = batch.addRow();
            batch.strings(0)[row] = "plug " + row;
            batch.longs(1)[row] = row;
            batch.longs(2)[row] = timeMs;
        }
        return batch;
    }
}
