package io.surety.operators.graph;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.operators.keyed.OutOfRoomException;
import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.HashRange;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.storage.Span;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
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

    /** Rows are skipped by their count, so a new leader may get them in the other way. */
    @ParameterizedTest
    @ValueSource(ints = {1, 300_000, Integer.MAX_VALUE})
    void pagesHaveTheBatchesOfTheWholeShare(int pageBytes) {
        ParcelWriter writer = new ParcelWriter(SCHEMA, _ -> {});
        writer.add(rowsThatShareTexts());
        HashRange keys = HashRange.ALL.part(1, 3);
        for (byte[] parcel :
                List.of(Objects.requireNonNull(writer.finish()), Parcel.encode(List.of(rowsThatShareTexts())))) {
            Parcel.Stored stored =
                    (from, length) -> Arrays.copyOfRange(parcel, from, Math.min(parcel.length, from + length));
            List<byte[]> paged = new ArrayList<>();
            for (int offset = 0; offset != Parcel.Page.END; ) {
                Parcel.Page page = Parcel.pageWithin(keys, stored, offset, pageBytes, SCHEMA);
                paged.addAll(Parcel.batchesOf(page.parcel()));
                offset = page.nextOffset();
            }
            Span whole = Parcel.within(keys, new Span(0, 1, List.of(new Span.Item(1, parcel))), SCHEMA);
            assertThat(paged)
                    .containsExactlyElementsOf(
                            Parcel.batchesOf(whole.items().getFirst().value()));
        }
    }

    @Test
    void aWriterAsksAsSharedTextsBecomeCopies() {
        ParcelWriter writer = new ParcelWriter(SCHEMA, bytes -> {
            if (bytes > 3 << 20) {
                throw new OutOfRoomException();
            }
        });
        writer.add(rowsThatShareTexts());

        assertThatThrownBy(writer::finish).isInstanceOf(OutOfRoomException.class);
        assertThat(writer.heapBytes()).isLessThan(3 << 20);
    }

    /** 8 MB once they are written. */
    private static ReadingBatch rowsThatShareTexts() {
        List<String> texts = IntStream.range(1_000, 3_000)
                .mapToObj(n -> Integer.toString(n).repeat(100))
                .toList();
        ReadingBatch rows = new ReadingBatch(SCHEMA, 0);
        for (int id = 0; id < 20_000; id++) {
            int row = rows.addRow();
            rows.longs(1)[row] = id;
            rows.strings(2)[row] = texts.get(id % texts.size());
        }
        return rows;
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
