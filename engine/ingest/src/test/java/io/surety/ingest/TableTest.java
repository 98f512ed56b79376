package io.surety.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.ingest.machine.TableExtracts;
import io.surety.ingest.replica.Partition;
import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.HashRange;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Routing;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table's partition, against a plain list of the rows that it has saved. */
class TableTest {
    private static final StreamSchema HOMES = new StreamSchema(
            List.of(
                    new Column("since", ColumnType.TIMESTAMP),
                    new Column("home", ColumnType.BIGINT),
                    new Column("feeder", ColumnType.VARCHAR),
                    new Column("fuse", ColumnType.BIGINT),
                    new Column("rate", ColumnType.decimal(3, 1))),
            0,
            List.of(1),
            -1,
            1_000_000_000,
            null,
            5000,
            10_000,
            20_000,
            StreamSchema.Kind.TABLE);

    private record Home(
            long sinceMs,
            long home,
            String feeder,
            @Nullable Long fuse) {}

    private final List<Home> saved = new ArrayList<>();
    private TestStream table = new TestStream(1, HOMES, 1);

    @Test
    void textsAndNullsTellADuplicateFromAConflictBeforeAndAfterTheClose() {
        long nowMs = table.clockMs();
        table.send(batchOf(List.of(new Home(nowMs, 1, "north", null), new Home(nowMs, 2, "", Long.MIN_VALUE))));
        ReadingBatch again = batchOf(List.of(
                new Home(nowMs, 1, "north", null),
                new Home(nowMs, 1, "south", null),
                new Home(nowMs, 1, "north", 0L),
                new Home(nowMs, 1, "", null),
                new Home(nowMs, 2, "", null),
                new Home(nowMs, 2, "", Long.MIN_VALUE)));
        for (int round = 0; round < 2; round++) {
            Verdicts verdicts = table.send(again);
            assertThat(IntStream.range(0, again.size()).mapToObj(verdicts::of))
                    .containsExactly(
                            Verdict.DUPLICATE,
                            Verdict.CONFLICT,
                            Verdict.CONFLICT,
                            Verdict.CONFLICT,
                            Verdict.CONFLICT,
                            Verdict.DUPLICATE);
            table.advance(10_000);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void eachKeysNewestRowOutlivesTheFloorASnapshotAndASplit(long seed) {
        table = new TestStream(seed, HOMES, 1);
        Partition parent = table.partitions.getFirst();
        for (int round = 0; round < 120; round++) {
            sendSome(round == 0 ? 3_000 : table.random.nextInt(60));
            table.floor = parent.closedThrough() - 40;
            table.advance(table.random.nextInt(4_000));
        }
        table.groups
                .getFirst()
                .machine
                .restore(table.host.await(table.groups.getFirst().machine.snapshot()));
        long origin = parent.floor();
        assertThat(origin).isGreaterThan(table.specs.getFirst().origin() + 100);

        HashRange half = HashRange.ALL.part(1, 2);
        Partition child = table.add(
                new PartitionSpec(HOMES, 1, half, origin, table.specs.getFirst().origin(), true));
        while (child.closedThrough() < parent.closedThrough()) {
            Extract next = parent.extract(
                    half,
                    child.closedThrough(),
                    child.imported(),
                    parent.closedThrough(),
                    1 + table.random.nextInt(2_000),
                    child.closedThrough() == origin);
            table.host.await(child.takeIn(next));
            table.host.await(child.takeIn(next));
        }
        for (long slide = origin; slide < parent.closedThrough(); slide += 7) {
            assertThat(read(parent, slide, slide + 1)).isEqualTo(truth(HashRange.ALL, slide + 1));
            assertThat(read(child, slide, child.closedThrough()))
                    .isNotEmpty()
                    .isEqualTo(truth(half, child.closedThrough()));
        }
    }

    @Test
    void replacedRowsGiveBackTheirRoom() {
        Partition partition = table.partitions.getFirst();
        table.floor = Long.MAX_VALUE;
        long mostBytes = 0;
        for (int round = 0; round < 400; round++) {
            sendSome(round < 20 ? 2_000 : 0);
            table.advance(1_000);
            mostBytes = Math.max(mostBytes, partition.openBytes());
        }
        assertThat(partition.openBytes()).isPositive().isLessThan(mostBytes / 10);
    }

    @Test
    void aFullTableTakesSomeDeletionsAndThenHasRoomAgain() {
        table.floor = Long.MAX_VALUE;
        table.send(homes(0, 3_000, "a long name ".repeat(20)));
        advanceSeconds(400);
        table.room =
                new Room(0, (int) (table.partitions.getFirst().openBytes() / Room.bytesPerOpenReading(HOMES) * 9 / 10));
        assertThatThrownBy(() -> table.send(homes(5_000, 5_001, "new"))).hasMessageContaining("delete rows");

        assertThat(table.send(homes(0, 1_500, "")).runs()).allMatch(run -> run.verdict() == Verdict.SAVED);
        var machine = table.groups.getFirst().machine;
        machine.restore(table.host.await(machine.snapshot()));
        assertThatThrownBy(() -> table.send(homes(1_500, 3_000, ""))).hasMessageContaining("delete rows");

        advanceSeconds(400);
        table.room = new Room(10_000, table.room.openReadings());
        assertThat(table.send(homes(5_000, 5_001, "new")).of(0)).isEqualTo(Verdict.SAVED);
    }

    /** A logged batch has only an id for a key that its leader knew. */
    @Test
    void textKeysThatCameOneByOneCanBeChangedTogether() {
        StreamSchema byFeeder = new StreamSchema(
                HOMES.columns(), 0, List.of(2), -1, 1_000_000_000, null, 5000, 10_000, 20_000, StreamSchema.Kind.TABLE);
        table = new TestStream(1, byFeeder, 1);
        ReadingBatch changes = new ReadingBatch(byFeeder, 0);
        for (int feeder = 0; feeder < 4; feeder++) {
            int row = changes.addRow();
            changes.longs(0)[row] = table.clockMs();
            changes.strings(2)[row] = "feeder " + feeder;
            assertThat(table.send(changes.select(new int[] {row})).of(0)).isEqualTo(Verdict.SAVED);
            // The first is then a duplicate, so that the second is judged by itself.
            changes.longs(0)[row] += feeder;
        }
        byFeeder.valueColumns().forEach(column -> changes.setNull(1, column));

        assertThat(table.send(changes).count(Verdict.SAVED)).isEqualTo(3);
    }

    private void advanceSeconds(int count) {
        IntStream.range(0, count).forEach(_ -> table.advance(1_000));
    }

    /** Each is on a feeder of its own, unless that has no name. */
    private ReadingBatch homes(int from, int to, String feeder) {
        return batchOf(IntStream.range(from, to)
                .mapToObj(home -> new Home(table.clockMs(), home, feeder.isEmpty() ? "" : feeder + home, null))
                .toList());
    }

    private void sendSome(int count) {
        List<Home> homes = Stream.generate(() -> new Home(
                        table.clockMs() + table.random.nextInt(-7_000, 3_000),
                        table.random.nextInt(1_500),
                        table.random.nextBoolean() ? "" : "f" + table.random.nextInt(9),
                        table.random.nextBoolean() ? null : table.random.nextLong()))
                .limit(count)
                .toList();
        Verdicts verdicts = table.send(batchOf(homes));
        IntStream.range(0, count)
                .filter(row -> verdicts.of(row) == Verdict.SAVED)
                .forEach(row -> saved.add(homes.get(row)));
    }

    private Map<Long, Home> truth(HashRange keys, long slide) {
        return applied(saved.stream()
                .filter(home -> home.sinceMs < slide * 1000 && keys.contains(Routing.hashOf(home.home)))
                .sorted(Comparator.comparingLong(Home::sinceMs)));
    }

    /** The base as of one slide, with the changes up to another. */
    private Map<Long, Home> read(Partition partition, long after, long through) {
        Stream.Builder<Home> rows = Stream.builder();
        int skipped = 0;
        for (long at = after; at < through; ) {
            Extract extract = partition.extract(
                    HashRange.ALL, at, skipped, through, 1 + table.random.nextInt(9_000), at == after);
            for (byte[] bytes : extract.batches()) {
                ReadingBatch batch = ReadingBatch.decode(HOMES, bytes);
                for (int row = 0; row < batch.size(); row++) {
                    rows.add(new Home(
                            batch.longs(0)[row],
                            batch.longs(1)[row],
                            batch.strings(2)[row],
                            batch.isNull(row, 3) ? null : batch.longs(3)[row]));
                }
            }
            at = extract.through();
            skipped = TableExtracts.bucketsGiven(HOMES, extract);
        }
        return applied(rows.build());
    }

    private static Map<Long, Home> applied(Stream<Home> inOrder) {
        Map<Long, Home> newest = new HashMap<>();
        inOrder.forEachOrdered(
                home -> newest.compute(home.home, (_, _) -> home.feeder.isEmpty() && home.fuse == null ? null : home));
        return newest;
    }

    private static ReadingBatch batchOf(List<Home> homes) {
        ReadingBatch batch = new ReadingBatch(HOMES, 0);
        for (Home home : homes) {
            int row = batch.addRow();
            batch.longs(0)[row] = home.sinceMs;
            batch.longs(1)[row] = home.home;
            batch.strings(2)[row] = home.feeder;
            batch.setNull(row, 3);
            batch.setNull(row, 4);
            if (home.fuse != null) {
                batch.longs(3)[row] = home.fuse;
            }
        }
        return batch;
    }
}
