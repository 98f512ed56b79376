package io.surety.storage.block;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.platform.Buffers;
import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BlockFormatTest {
    private static final long SLIDE = -3;

    @Test
    void blocksHoldTheirReadingsInValueThenKeyOrder() {
        for (int seed = 0; seed < 300; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            int valueCount = random.nextInt(3);
            StreamSchema schema = schema(valueCount, random.nextBoolean());
            BlockColumns layout = BlockColumns.of(schema);
            ReadingBatch batch = randomReadings(random, schema, 1 + random.nextInt(seed % 3 == 0 ? 3000 : 40));
            List<long[]> expected = rows(batch);
            expected.sort(Comparator.<long[]>comparingLong(row -> valueCount > 0 ? row[2] : 0)
                    .thenComparingLong(row -> row[1]));

            PagedBlock sealed = seal(layout, batch);
            assertThat(rows(schema, sealed)).as("seed %d", seed).containsExactlyElementsOf(expected);
            assertThat(rows(schema, BlockFormat.decode(layout, SLIDE, sealed.bytes())))
                    .as("seed %d", seed)
                    .containsExactlyElementsOf(expected);
        }
    }

    @Test
    void aRangeOfValuesTouchesOnlyItsPages() {
        StreamSchema schema = schema(1, false);
        BlockColumns layout = BlockColumns.of(schema);
        for (int seed = 0; seed < 12; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            PagedBlock whole =
                    seal(layout, randomReadings(random, schema, seed < 2 ? 300_000 : 1 + random.nextInt(5000)));
            long[] values = whole.column(2);
            byte[] bytes = whole.bytes();
            BlockFormat.Parts parts =
                    (offset, length) -> Arrays.copyOfRange(bytes, offset, Math.min(bytes.length, offset + length));
            for (int trial = 0; trial < 30; trial++) {
                int first = random.nextInt(values.length);
                assertThat(BlockFormat.decode(layout, SLIDE, bytes).byRow(2).applyAsLong(first))
                        .as("seed %d", seed)
                        .isEqualTo(values[first]);
                long low = values[first] + random.nextInt(-1, 2);
                long high = values[Math.min(values.length - 1, first + random.nextInt(600))] + random.nextInt(-1, 2);
                Block part = BlockFormat.decodeBetween(layout, SLIDE, parts, low, high);
                int[] wanted = keysBetween(whole, low, high);
                assertThat(Arrays.mismatch(keysBetween(part, low, high), wanted))
                        .as("seed %d", seed)
                        .isEqualTo(-1);
                assertThat(part.size())
                        .as("seed %d", seed)
                        .isLessThanOrEqualTo(wanted.length + 2 * BlockFormat.PAGE_ROWS);
            }
        }
    }

    @Test
    void aColumnInPiecesIsTheWholeColumn() {
        StreamSchema schema = schema(2, false);
        PagedBlock block = seal(BlockColumns.of(schema), randomReadings(new SplittableRandom(1), schema, 5000));
        for (int column : new int[] {0, 2, 3}) {
            LongStream.Builder pieces = LongStream.builder();
            block.forEachPiece(
                    column, (values, count) -> Arrays.stream(values, 0, count).forEach(pieces));
            assertThat(pieces.build().toArray()).isEqualTo(block.column(column));
        }
    }

    private static int[] keysBetween(Block block, long low, long high) {
        long[] values = block.column(2);
        return IntStream.range(0, block.size())
                .filter(row -> values[row] >= low && values[row] <= high)
                .map(row -> block.keyIds()[row])
                .toArray();
    }

    /** Time, key, values and sequence, in that order. */
    static StreamSchema schema(int valueCount, boolean sequenced) {
        List<Column> columns = new ArrayList<>(List.of(new Column("ts", ColumnType.TIMESTAMP)));
        while (columns.size() < 2 + valueCount + (sequenced ? 1 : 0)) {
            columns.add(new Column("c" + columns.size(), ColumnType.BIGINT));
        }
        return new StreamSchema(columns, 0, List.of(1), sequenced ? 2 + valueCount : -1, 1, null, 0, 0, 0);
    }

    /** The key serves as its own id. */
    private static PagedBlock seal(BlockColumns layout, ReadingBatch batch) {
        SlideReadings readings = new SlideReadings(layout, SLIDE, new SpareColumns());
        for (int row = 0; row < batch.size(); row++) {
            readings.add((int) batch.longs(1)[row], batch, row);
        }
        return readings.seal(new Buffers());
    }

    private static ReadingBatch randomReadings(SplittableRandom random, StreamSchema schema, int rows) {
        ReadingBatch batch = new ReadingBatch(schema, rows);
        int keys = 1 + ((HashKeyTable.MAX_KEYS - 1) >> random.nextInt(22));
        int shift = random.nextInt(64);
        // A fleet fills most of its ids, and with a step of 1 some have two readings.
        int idStep = random.nextInt(3) == 0 ? 1 + random.nextInt(3) : 0;
        while (batch.size() < rows) {
            int row = batch.addRow();
            batch.longs(0)[row] = BlockColumns.startMs(SLIDE) + random.nextInt(1000);
            batch.longs(1)[row] = idStep > 0 ? (long) (rows - row) * idStep - random.nextInt(2) : random.nextInt(keys);
            for (int column = 2; column < schema.columns().size(); column++) {
                batch.longs(column)[row] = random.nextInt(3) == 0 ? 0 : random.nextLong() >> shift;
            }
        }
        return batch;
    }

    private static List<long[]> rows(ReadingBatch batch) {
        List<long[]> rows = new ArrayList<>();
        for (int row = 0; row < batch.size(); row++) {
            int at = row;
            rows.add(IntStream.range(0, batch.schema().columns().size())
                    .mapToLong(column -> batch.longs(column)[at])
                    .toArray());
        }
        return rows;
    }

    private static List<long[]> rows(StreamSchema schema, Block block) {
        return IntStream.range(0, block.size())
                .mapToObj(row -> IntStream.range(0, schema.columns().size())
                        .mapToLong(column -> column == 1 ? block.keyIds()[row] : block.column(column)[row])
                        .toArray())
                .toList();
    }
}
