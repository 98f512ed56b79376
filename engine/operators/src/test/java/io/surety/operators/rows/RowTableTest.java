package io.surety.operators.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.operators.stage.Changes;
import io.surety.operators.stage.Row;
import io.surety.operators.stage.Rows;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowTableTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rowsAndChangesStayInKeyOrderAsKeysComeAndGo(boolean text) {
        SplittableRandom random = new SplittableRandom(1);
        RowTable table = new RowTable(2);
        Map<Row, Row> model = new TreeMap<>();
        for (int count : new int[] {10, 20_000, 3, 300, 300, 300, 300, 9_000, 0, 50, 30_000, 100}) {
            Map<Row, Row> before = new TreeMap<>(model);
            Changes.Builder changes = new Changes.Builder();
            for (int i = 0; i < count; i++) {
                Row row = rowOf(random.nextLong(-3_000, 3_000), text)
                        .set(1, random.nextLong(4))
                        .set(2, random.nextLong(3) << (count % 61));
                boolean leaves = random.nextInt(3) == 0;
                changes.replace(leaves ? model.remove(row.key(2)) : model.put(row.key(2), row), leaves ? null : row);
            }
            table.apply(changes.build());
            if (count % 3 == 0) {
                assertThat(table.rows()).isEqualTo(model.values().stream().toList());
            }

            RowTable.Taken taken = table.takeChanges(true);

            RowChanges.Delta delta = taken.changes();
            assertThat(taken.replaced())
                    .isEqualTo(before.values().stream()
                            .filter(row -> !row.equals(model.get(row.key(2))))
                            .toList());
            Row prefix = rowOf(random.nextLong(-3, 3), text).key(1);
            assertThat(table.taken()
                            .piecesStartingWith(Rows.from(List.of(prefix)))
                            .flatMap(List::stream))
                    .containsExactlyElementsOf(model.values().stream()
                            .filter(row -> prefix.compareTo(row) == 0)
                            .toList());
            assertThat(delta.upserted())
                    .isEqualTo(model.values().stream()
                            .filter(row -> !row.equals(before.get(row.key(2))))
                            .toList());
            assertThat(delta.removedKeys())
                    .isEqualTo(before.keySet().stream()
                            .filter(key -> !model.containsKey(key))
                            .toList());
            assertThat(table.rows()).isEqualTo(model.values().stream().toList());
        }
    }

    /** Items are in key order, but a reader does not depend on it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sortedRowsTakeRowsInAnyOrderAndGiveTheirHeapBack(boolean text) {
        SplittableRandom random = new SplittableRandom(2);
        SortedRows rows = new SortedRows(1);
        long emptyBytes = rows.heapBytes();
        Map<Row, Row> model = new TreeMap<>();
        for (int round = 0; round < 200; round++) {
            long bound = 1L << (round / 4);
            List<Row> some = random.longs(random.nextInt(300), -2_000, 2_000)
                    .mapToObj(key -> rowOf(key, text).set(1, random.nextLong(-bound, bound)))
                    .toList();
            if (round % 3 == 0) {
                assertThat(rows.remove(Rows.from(some)))
                        .isEqualTo(some.stream()
                                .flatMap(row -> Stream.ofNullable(model.remove(row.key(1))))
                                .toList());
            } else {
                var _ = rows.put(Rows.from(some), false);
                some.forEach(row -> model.put(row.key(1), row));
            }
            assertThat(Rows.concat(rows.pieces().toList())).isEqualTo(List.copyOf(model.values()));
        }

        assertThat(rows.remove(Rows.from(List.copyOf(model.values())))).hasSize(model.size());
        assertThat(rows.heapBytes()).isEqualTo(emptyBytes);
    }

    @Test
    void rowsThatComeAndGoBetweenTakesLeaveNothing() {
        RowTable table = new RowTable(1);
        for (long round = 0; round < 200; round++) {
            Rows some = Rows.from(LongStream.range(1_000 * round, 1_000 * (round + 1))
                    .mapToObj(key -> new Row(1).set(0, key))
                    .toList());
            table.apply(Changes.of(some, 1));
            table.apply(Changes.of(some, -1));
            if (table.isCluttered()) {
                table.compact();
            }
            assertThat(table.heapBytes()).isLessThan(300_000);
        }
    }

    @Test
    void textsSortAsStringsDoWhateverTheyShare() {
        SplittableRandom random = new SplittableRandom(3);
        List<Row> rows = Stream.generate(() -> new Row(1)
                        .set(
                                0,
                                "x".repeat(random.nextBoolean() ? 0 : 100)
                                        + random.ints(random.nextInt(8), 0, 3)
                                                .mapToObj(List.of("\0", "a", "\uFFFF")::get)
                                                .collect(Collectors.joining())))
                .limit(5_000)
                .toList();

        assertThat(IntStream.of(RowSort.lastOfEachKey(Rows.from(rows), 1)))
                .containsExactlyElementsOf(
                        rows.stream().distinct().sorted().map(rows::lastIndexOf).toList());
    }

    private static Row rowOf(long first, boolean text) {
        Row row = new Row(3);
        return first == 0
                ? row.setNull(0)
                : text ? row.set(0, (first < 0 ? "\uFF21" : "") + first) : row.set(0, first << 52);
    }
}
