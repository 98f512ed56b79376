package io.surety.operators.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.operators.expression.Failure;
import io.surety.operators.stage.Row;
import io.surety.operators.stage.Rows;
import io.surety.protocol.ColumnType;
import io.surety.protocol.HashRange;
import io.surety.query.plan.KeyedPlan;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ItemShareTest {
    @Test
    void cutsAnyItemDownToTheRowsOfItsShare() {
        for (int seed = 0; seed < 300; seed++) {
            Random random = new Random(seed);
            List<KeyedPlan.Feed> feeds = Stream.generate(() -> feed(random))
                    .limit(1 + random.nextInt(2))
                    .toList();
            KeyedPlan plan = new KeyedPlan(List.of(), feeds);
            HashRange share = HashRange.ALL.part(0, 1 + random.nextInt(40));
            ItemShare cutter = new ItemShare(plan, share);
            for (int turn = 0; turn < 3; turn++) {
                RowChanges item = new RowChanges(
                        random.nextBoolean(),
                        random.nextInt(1_000),
                        feeds.stream()
                                .map(_ -> random.nextInt(4) == 0 ? "failed" : "")
                                .toList(),
                        feeds.stream()
                                .map(feed -> new RowChanges.Delta(
                                        rows(random, feed, feed.columns().size()), rows(random, feed, feed.keyCount())))
                                .toList(),
                        new TreeMap<>(random.nextBoolean() ? Map.of() : Map.of(7L, 2)));

                RowChanges cut = RowChanges.decode(plan, cutter.cut(item.encode(plan)));

                List<RowChanges.Delta> wanted = IntStream.range(0, feeds.size())
                        .mapToObj(feed -> where(
                                item.feeds().get(feed),
                                row -> !RowKeys.within(feeds.get(feed), share, Rows.from(List.of(row)))
                                        .isEmpty()))
                        .toList();
                assertThat(cut.encode(plan))
                        .as("seed %d", seed)
                        .isEqualTo(
                                new RowChanges(item.base(), item.rowCount(), item.failures(), wanted, item.withheld())
                                        .encode(plan));
            }
        }
    }

    private static RowChanges.Delta where(RowChanges.Delta delta, Predicate<Row> test) {
        return new RowChanges.Delta(
                delta.upserted().stream().filter(test).toList(),
                delta.removedKeys().stream().filter(test).toList());
    }

    private static KeyedPlan.Feed feed(Random random) {
        List<ColumnType> columns = Stream.generate(() -> random.nextBoolean() ? ColumnType.BIGINT : ColumnType.VARCHAR)
                .limit(4)
                .toList();
        return new KeyedPlan.Feed(0, List.of(), columns, 2, random.nextInt(2));
    }

    private static List<Row> rows(Random random, KeyedPlan.Feed feed, int width) {
        int shift = random.nextInt(Long.SIZE);
        int oddOneIn = random.nextBoolean() ? 8 : Integer.MAX_VALUE;
        return Stream.generate(() -> {
                    Row row = new Row(width);
                    for (int column = 0; column < width; column++) {
                        boolean text = feed.columns().get(column).equals(ColumnType.VARCHAR);
                        switch (column == feed.routingColumn() ? -1 : random.nextInt(oddOneIn)) {
                            case 0 -> row.setNull(column);
                            case 1 -> row.setFailed(column, Failure.DIVISION_BY_ZERO, null);
                            case 2 -> row.setFailed(column, Failure.OVERFLOW, text ? null : BigInteger.TEN.pow(20));
                            default -> {
                                var _ = text
                                        ? row.set(column, "ä" + random.nextInt(99))
                                        : row.set(column, random.nextLong() >> shift);
                            }
                        }
                    }
                    return row;
                })
                .limit(random.nextInt(3) * (long) random.nextInt(200))
                .toList();
    }
}
