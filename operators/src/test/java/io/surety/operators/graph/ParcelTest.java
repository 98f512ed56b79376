package io.surety.operators.graph;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParcelTest {
    private static final StreamSchema SCHEMA = new StreamSchema(
            List.of(
                    new Column("ts", ColumnType.TIMESTAMP),
                    new Column("id", ColumnType.BIGINT),
                    new Column("note", ColumnType.VARCHAR)),
            0,
            List.of(1),
            -1,
            1,
            null,
            1_000,
            10_000,
            60_000);

    /** A derived partition that has logged half a slide relies on the cuts, also across an upgrade. */
    @ParameterizedTest
    @ValueSource(ints = {1, 4, 30})
    void wideRowsAreCutByHalvesWithoutBeingMadeAllAtOnce(int width) {
        Random random = new Random(width);
        ReadingBatch rows = new ReadingBatch(SCHEMA, 0);
        for (int left = 100_001; left > 0; left--) {
            int row = rows.addRow();
            rows.longs(1)[row] = random.nextLong();
            rows.strings(2)[row] = Long.toHexString(random.nextLong()).repeat(width);
        }
        List<Integer> halves = halves(rows, 0, rows.size()).toList();

        byte[] parcel = Parcel.encode(rows.size(), (from, to, _) -> {
            assertThat(to - from).isLessThan(16 * halves.getFirst()).isLessThan(rows.size() / 2);
            return slice(rows, from, to);
        });

        assertThat(Parcel.decode(SCHEMA, parcel)).map(ReadingBatch::size).isEqualTo(halves);
    }

    private static Stream<Integer> halves(ReadingBatch rows, int from, int to) {
        int middle = from + (to - from) / 2;
        return slice(rows, from, to).encode().length <= 256 << 10
                ? Stream.of(to - from)
                : Stream.concat(halves(rows, from, middle), halves(rows, middle, to));
    }

    private static ReadingBatch slice(ReadingBatch rows, int from, int to) {
        return rows.select(IntStream.range(from, to).toArray());
    }
}
