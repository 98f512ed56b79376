package io.surety.storage.block;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.platform.Buffers;
import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.bytes.ByteReader;
import io.surety.storage.column.Parts;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BlockFormatTest {
    private static final long SLIDE = -3;
    private static final Buffers BUFFERS = new Buffers();

    @Test
    void blocksHoldTheirReadingsAndAnswerEverySearch() {
        for (int seed = 0; seed < 300; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            StreamSchema schema = schema(random.nextInt(3), random.nextBoolean());
            int rows = seed < 2 ? 300_000 : 1 + random.nextInt(seed % 2 == 0 ? 5000 : 300);
            ReadingBatch batch = randomReadings(random, schema, rows);
            byte[] bytes = encode(batch);
            check(batch, BlockFormat.decode(BlockColumns.of(schema), SLIDE, bytes), random);
            check(batch, BlockFormat.decode(BlockColumns.of(schema), SLIDE, new ExactParts(bytes)), random);
        }
    }

    @Test
    void aBlockOfTheFirstVersionOpensAndAnswersAlike() throws IOException {
        StreamSchema schema = schema(2, true);
        ReadingBatch batch = new ReadingBatch(schema, 600);
        for (long i = 0; i < 600; i++) {
            long[] cells = {-4000 + i * 7 % 1000, i * 13 % 500, i % 3 == 0 ? 0 : i * i % 977 - 100, -i, i / 500};
            int row = batch.addRow();
            IntStream.range(0, cells.length).forEach(column -> batch.longs(column)[row] = cells[column]);
        }
        try (InputStream stored = getClass().getResourceAsStream("version-1.block")) {
            byte[] bytes = stored.readAllBytes();
            assertThat(bytes[0]).isEqualTo((byte) 1);
            for (int seed = 0; seed < 20; seed++) {
                Parts parts = seed % 2 == 0 ? Parts.of(bytes) : new ExactParts(bytes);
                check(batch, BlockFormat.decode(BlockColumns.of(schema), SLIDE, parts), new SplittableRandom(seed));
            }
        }
    }

    @Test
    void aFleetTakesAboutTwoBytesAReadingAndANarrowSearchReadsATenthOfThem() {
        StreamSchema schema = schema(1, false);
        SplittableRandom random = new SplittableRandom(1);
        ReadingBatch batch = new ReadingBatch(schema, 100_000);
        for (int id = 0; id < 100_000; id++) {
            int row = batch.addRow();
            batch.longs(0)[row] = BlockColumns.startMs(SLIDE);
            batch.longs(1)[row] = id;
            batch.longs(2)[row] = random.nextInt(3) == 0 ? 0 : (long) Math.pow(2, random.nextDouble(10, 22));
        }
        ExactParts parts = new ExactParts(encode(batch));

        Block found = BlockFormat.decode(BlockColumns.of(schema), SLIDE, parts).between(2, 20_000, 22_000);

        assertThat(parts.bytes.length).isLessThan(24 * batch.size() / 10);
        assertThat(found.size()).isGreaterThan(500);
        assertThat(parts.read.cardinality()).isLessThan(parts.bytes.length / 10);
    }

    /** Gives no byte more than is asked for. */
    private static final class ExactParts implements Parts {
        final byte[] bytes;
        final BitSet read = new BitSet();

        ExactParts(byte[] bytes) {
            this.bytes = bytes;
        }

        @Override
        public ByteReader from(int offset, int length) {
            int end = (int) Math.min(bytes.length, (long) offset + length);
            read.set(offset, end);
            return new ByteReader(Arrays.copyOfRange(bytes, offset, end));
        }
    }

    private static void check(ReadingBatch batch, Block block, SplittableRandom random) {
        StreamSchema schema = batch.schema();
        List<long[]> rows = rows(batch);
        BitSet someKeys = new BitSet();
        random.ints(1 + random.nextInt(30), 0, rows.size()).forEach(row -> someKeys.set((int) rows.get(row)[1]));
        someKeys.set(random.nextInt(10_000));
        assertSame(
                rows(schema, block.ofKeys(someKeys)),
                rows.stream().filter(row -> someKeys.get((int) row[1])).toList());
        assertThat(idsOf(block.keys())).isEqualTo(sortedColumn(rows, 1));
        for (int column : IntStream.range(0, schema.columns().size())
                .filter(each -> each != 1)
                .toArray()) {
            long[] sorted = sortedColumn(rows, column);
            LongStream.Builder counted = LongStream.builder();
            LongStream.Builder distinct = LongStream.builder();
            block.countValues(
                    column,
                    (values, counts, size) -> IntStream.range(0, size).forEach(i -> {
                        distinct.add(values[i]);
                        LongStream.range(0, counts[i]).forEach(_ -> counted.add(values[i]));
                    }));
            assertThat(counted.build().toArray()).isEqualTo(sorted);
            assertThat(distinct.build().toArray())
                    .isEqualTo(Arrays.stream(sorted).distinct().toArray());
            assertThat(block.sample(column)).isNotEmpty().isSorted();
            assertThat(Arrays.stream(block.sample(column)).allMatch(value -> Arrays.binarySearch(sorted, value) >= 0))
                    .isTrue();

            long low =
                    random.nextInt(4) == 0 ? Long.MIN_VALUE : sorted[random.nextInt(sorted.length)] + random.nextInt(2);
            long high = random.nextInt(6) == 0 ? low : sorted[random.nextInt(sorted.length)] - random.nextInt(2);
            List<long[]> within = rows.stream()
                    .filter(row -> row[column] >= low && row[column] <= high)
                    .toList();
            assertThat(idsOf(block.keysBetween(column, low, high))).isEqualTo(sortedColumn(within, 1));
            assertSame(rows(schema, block.between(column, low, high)), within);
        }
        assertSame(rows(schema, block), rows);
    }

    private static void assertSame(List<long[]> actual, List<long[]> expected) {
        assertThat(actual.stream()
                        .sorted(Arrays::compare)
                        .flatMapToLong(Arrays::stream)
                        .toArray())
                .isEqualTo(expected.stream()
                        .sorted(Arrays::compare)
                        .flatMapToLong(Arrays::stream)
                        .toArray());
    }

    private static long[] sortedColumn(List<long[]> rows, int column) {
        return rows.stream().mapToLong(row -> row[column]).sorted().toArray();
    }

    private static long[] idsOf(KeySet keys) {
        long[] ids = IntStream.concat(
                        BitSet.valueOf(keys.bits()).stream(), Arrays.stream(keys.listed(), 0, keys.listedCount()))
                .asLongStream()
                .sorted()
                .toArray();
        assertThat(ids).hasSize(keys.size());
        return ids;
    }

    /** Time, key, values and sequence, in that order. */
    static StreamSchema schema(int valueCount, boolean sequenced) {
        List<Column> columns = new ArrayList<>(List.of(new Column("ts", ColumnType.TIMESTAMP)));
        while (columns.size() < 2 + valueCount + (sequenced ? 1 : 0)) {
            columns.add(new Column("c" + columns.size(), ColumnType.BIGINT));
        }
        return new StreamSchema(columns, 0, List.of(1), sequenced ? 2 + valueCount : -1, 1, null, 0, 0, 0);
    }

    /** The key serves as its own id. A key's first reading is in the bitmap, if there are enough of them. */
    private static byte[] encode(ReadingBatch batch) {
        BlockColumns layout = BlockColumns.of(batch.schema());
        List<long[]> ordered = new ArrayList<>();
        List<long[]> listed = new ArrayList<>();
        BitSet bits = new BitSet();
        for (long[] row : rows(batch)) {
            boolean first = batch.size() > 100 && !bits.get((int) row[1]);
            (first ? ordered : listed).add(row);
            bits.set((int) row[1], first || bits.get((int) row[1]));
        }
        ordered.sort(Comparator.comparingLong(row -> row[1]));
        ordered.addAll(listed);
        SlideRows rows = new SlideRows(
                ordered.size(),
                bits.toLongArray(),
                listed.stream().mapToInt(row -> (int) row[1]).toArray(),
                Arrays.stream(layout.stored())
                        .mapToObj(column ->
                                ordered.stream().mapToLong(row -> row[column]).toArray())
                        .toArray(long[][]::new),
                ordered.stream()
                        .mapToLong(row -> row[0] - BlockColumns.startMs(SLIDE))
                        .toArray());
        return BlockFormat.encode(layout, SLIDE, rows, BUFFERS);
    }

    private static ReadingBatch randomReadings(SplittableRandom random, StreamSchema schema, int rows) {
        ReadingBatch batch = new ReadingBatch(schema, rows);
        int keys = 1 + ((HashKeyTable.MAX_KEYS - 1) >> random.nextInt(22));
        int shift = random.nextInt(64);
        int kinds = 1 + random.nextInt(7);
        long tie = random.nextBoolean() ? 0 : random.nextLong() >> shift;
        // A fleet fills most of its ids, and with a step of 1 some have two readings.
        int idStep = random.nextInt(3) == 0 ? 1 + random.nextInt(3) : 0;
        while (batch.size() < rows) {
            int row = batch.addRow();
            batch.longs(0)[row] = BlockColumns.startMs(SLIDE) + random.nextInt(1000);
            batch.longs(1)[row] = idStep > 0 ? (long) (rows - row) * idStep - random.nextInt(2) : random.nextInt(keys);
            for (int column = 2; column < schema.columns().size(); column++) {
                batch.longs(column)[row] = switch (random.nextInt(kinds)) {
                    case 0, 3 -> random.nextLong() >> shift;
                    case 1, 4, 5 -> tie;
                    case 2 -> random.nextInt(50);
                    default -> random.nextBoolean() ? Long.MIN_VALUE : Long.MAX_VALUE;
                };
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
