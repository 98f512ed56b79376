package io.surety.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.ingest.machine.TableExtracts;
import io.surety.ingest.replica.Partition;
import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.HashRange;
import io.surety.protocol.Rank;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Changes with ranks, against the rule as it is written, applied to a plain list of the saved ones. */
class TableOrderTest {
    private static final StreamSchema HOMES = new StreamSchema(
            List.of(
                    new Column("since", ColumnType.TIMESTAMP),
                    new Column("home", ColumnType.VARCHAR),
                    new Column("fuse", ColumnType.BIGINT)),
            0,
            List.of(1),
            -1,
            1_000_000_000,
            null,
            3000,
            30_000,
            10_000,
            StreamSchema.Kind.TABLE);

    private record Change(
            String home,
            long timeMs,
            @Nullable Long fuse,
            @Nullable Rank rank) {
        boolean isTombstone() {
            return rank != null && rank.kind() == Rank.Kind.TOMBSTONE;
        }

        boolean sharesTopicWith(Change other) {
            return rank != null
                    && other.rank != null
                    && rank.ofTopic()
                    && rank.source() == other.rank.source()
                    && home.equals(other.home);
        }

        long position() {
            return Objects.requireNonNull(rank).position();
        }

        long rankMs() {
            return rank == null || rank.ofTopic() ? timeMs : rank.position();
        }
    }

    private TestStream table = new TestStream(1, HOMES, 1);
    private final List<Change> saved = new ArrayList<>();

    /** The tombstones past the fence, saved or not, each with how many changes had been saved when the parent was shown it. */
    private final Map<Change, Integer> shownToParent = new HashMap<>();

    /** What each second showed when it had just closed. */
    private final TreeMap<Long, Map<String, Long>> shown = new TreeMap<>();

    private final long startMs = table.clockMs() / 1000 * 1000;
    private long offset;
    private long fence = Long.MAX_VALUE;

    static LongStream seeds() {
        // In the last two, a refused tombstone stands between a parent's changes.
        return LongStream.concat(LongStream.rangeClosed(1, Long.getLong("seeds", 16)), LongStream.of(326, 356));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everySecondFollowsTheRuleThroughReplaysRestartsAndASplit(long seed) {
        table = new TestStream(seed, HOMES, 1);
        RandomGenerator random = table.random;
        List<Change> topic = new ArrayList<>();
        int splitAt = random.nextInt(20, 90);
        for (int round = 0; round < 130; round++) {
            List<Change> poll = IntStream.range(0, random.nextInt(7))
                    .mapToObj(_ -> randomRecord(random))
                    .toList();
            topic.addAll(poll);
            send(poll);
            if (random.nextInt(4) == 0) {
                replay(topic.subList(Math.max(0, topic.size() - random.nextInt(40)), topic.size()));
            }
            if (random.nextInt(4) == 0) {
                send(randomLoadOrOrdinary(random));
            }
            if (round == splitAt) {
                split(0);
            }
            if (random.nextInt(10) == 0) {
                restart();
            }
            advance(random.nextInt(1, 1500));
        }
        advance(40_000);
        List<Change> inEffect = saved.stream()
                .filter(change -> !isVoid(change))
                .sorted(Comparator.comparingLong(Change::timeMs))
                .toList();
        shown.forEach((slide, rows) -> assertThat(rows).as("slide %d", slide).isEqualTo(truthAt(inEffect, slide)));
        assertThat(inEffect).hasSizeBetween(100, saved.size() - 20);
    }

    private Change randomRecord(RandomGenerator random) {
        String home = "h" + random.nextInt(4);
        String source = random.nextInt(12) == 0 ? "moved" : "topic";
        boolean deletes = random.nextInt(3) == 0;
        long timeMs = table.clockMs() + random.nextInt(-3_500, random.nextInt(15) == 0 ? 33_000 : 3_000);
        return new Change(
                home,
                deletes && random.nextBoolean() ? timeMs : timeMs / 1000 * 1000,
                deletes ? null : random.nextLong(3),
                Rank.ofRecord(source, offset++, deletes && random.nextInt(8) > 0));
    }

    private List<Change> randomLoadOrOrdinary(RandomGenerator random) {
        Rank rank = random.nextBoolean() ? Rank.ofLoad(table.clockMs()) : null;
        long timeMs = table.clockMs() + (rank == null ? random.nextInt(-2_000, 4_000) : random.nextInt(1, 30_000));
        return IntStream.range(0, 8)
                .filter(_ -> random.nextInt(rank == null ? 4 : 2) == 0)
                .mapToObj(home -> new Change("h" + home, timeMs, random.nextInt(3) == 0 ? null : timeMs, rank))
                .toList();
    }

    /** What was saved is a duplicate for as long as the table remembers. A refused record may be saved now. */
    private void replay(List<Change> records) {
        List<Boolean> known = records.stream()
                .map(each -> saved.contains(each) && each.timeMs > table.clockMs() - HOMES.rememberMs())
                .toList();
        List<Verdict> verdicts = send(records);
        IntStream.range(0, records.size())
                .filter(known::get)
                .forEach(row -> assertThat(verdicts.get(row)).isEqualTo(Verdict.DUPLICATE));
    }

    @Test
    void aTombstoneBetweenTwoRowsKeepsTheFirstFromComingBack() {
        assertThat(send(row(5000, 1), tombstone(6000), row(4000, 2))).containsOnly(Verdict.SAVED);
        assertThat(fusesAt(3, 4, 5, 6, 7)).containsExactly(null, 2L, 2L, 2L, 2L);
    }

    @Test
    void evenIfASplitsChildHasIt() {
        split(5);
        assertThat(send(row(5000, 1), tombstone(6000), row(4000, 2))).containsOnly(Verdict.SAVED);
        assertThat(fusesAt(3, 4, 5, 6, 7)).containsExactly(null, 2L, 2L, 2L, 2L);
    }

    @Test
    void aChildsRowCanComeAgainAfterItsParentsTombstone() {
        split(5);
        assertThat(send(row(7000, 1), tombstone(5000), row(7000, 1))).containsOnly(Verdict.SAVED);
        assertThat(fusesAt(6, 7, 8)).containsExactly(null, 1L, 1L);
    }

    @Test
    void aRefusedTombstoneThatIsReplayedChangesNoClosedSecond() {
        List<Change> topic = List.of(row(5000, 1), tombstone(35_000), row(4000, 2));
        assertThat(send(topic)).containsExactly(Verdict.SAVED, Verdict.FUTURE, Verdict.SAVED);
        advance(10_000);
        assertThat(send(topic)).containsExactly(Verdict.DUPLICATE, Verdict.CONFLICT, Verdict.DUPLICATE);
        assertThat(fusesAt(4, 5, 36)).containsExactly(2L, 1L, 1L);
    }

    @Test
    void aNewRowTakesAVoidOnesPlaceAndEachKeepsItsVerdictAfterTheClose() {
        List<Change> topic = List.of(row(2000, 4), tombstone(2500), row(2000, 5), row(2000, 4), row(2000, 5));
        assertThat(send(topic))
                .containsExactly(Verdict.SAVED, Verdict.SAVED, Verdict.SAVED, Verdict.CONFLICT, Verdict.DUPLICATE);
        for (int round = 0; round < 2; round++) {
            assertThat(send(topic))
                    .containsExactly(
                            Verdict.DUPLICATE,
                            Verdict.DUPLICATE,
                            Verdict.DUPLICATE,
                            Verdict.CONFLICT,
                            Verdict.DUPLICATE);
            advance(8_000);
        }
        assertThat(fusesAt(2)).containsExactly(5L);
    }

    @Test
    void aRowThatWouldHaveTakenAPlaceIsLateAndNoDuplicate() {
        send(row(2000, 4), tombstone(2500));
        advance(8_000);
        assertThat(send(row(2000, 4))).containsExactly(Verdict.LATE);
    }

    @Test
    void anOffsetThatIsGivenOutAgainIsRefusedIfItWouldBeVoid() {
        offset = 900;
        send(tombstone(1000));
        offset = 0;
        assertThat(send(row(2000, 4))).containsExactly(Verdict.CONFLICT);
    }

    @Test
    void timesDecideBetweenTwoPartitionsOfATopic() {
        send(row(3000, 4), new Change("a", startMs + 2500, null, Rank.ofRecord("moved", 9, true)));
        assertThat(fusesAt(3)).containsExactly(4L);
    }

    @Test
    void aRowOfNullsIsNoTombstone() {
        send(new Change("a", startMs + 5000, null, Rank.ofRecord("topic", offset++, false)), row(2000, 4));
        assertThat(fusesAt(4, 5)).containsExactly(4L, null);
    }

    @Test
    void aKilledLoadUndoesNoLaterChangeButAPlannedOneDoes() {
        send(loaded(0, 20_000, 1), ordinary(25_000, 3L));
        advance(2000);
        send(ordinary(2000, 2L));
        assertThat(fusesAt(2, 20, 25)).containsExactly(2L, 2L, 3L);
    }

    @Test
    void norALaterLoadNorADeletionThatTheFloorHasPassed() {
        send(loaded(0, 29_000, 1), loaded(500, 28_000, 2));
        send(ordinary(1000, null));
        send(loaded(0, 27_000, 3));
        assertThat(fusesAt(27, 28, 29)).containsOnlyNulls();
    }

    @Test
    void aChangeThatEqualsAVoidRowOfALoadCounts() {
        send(loaded(0, 9000, 1), ordinary(2000, 2L));
        assertThat(send(ordinary(9000, 1L))).containsExactly(Verdict.DUPLICATE);
        assertThat(fusesAt(8, 9, 30)).containsExactly(2L, 1L, 1L);
    }

    @Test
    void aRecordsSecondCopyAtTheVeryTimeOfALoadIsCancelledWithTheFirst() {
        send(new Change("b", startMs + 9000, 1L, Rank.ofLoad(startMs)));
        send(row(9000, 4), row(9000, 4), tombstone(8000));
        assertThat(fusesAt(8, 9)).containsOnlyNulls();
    }

    @Test
    void onlyABatchWithARankHasTheNewFormat() {
        ReadingBatch batch = batchOf(List.of(ordinary(0, 1L), tombstone(0)));
        assertThat(batch.encode()[0]).isEqualTo((byte) 2);
        batch.truncate(1);
        assertThat(batch.encode())
                .startsWith(1)
                .isEqualTo(batchOf(List.of(ordinary(0, 1L))).encode());
        assertThat(batch.rankOf(batch.addRow())).isNull();
    }

    @Test
    void ranksGiveBackTheirRoom() {
        Partition partition = table.partitions.getFirst();
        send(IntStream.range(0, 3_000)
                .mapToObj(home -> new Change("h" + home, startMs + 1000, null, Rank.ofRecord("topic", home, true)))
                .toList());
        long mostBytes = partition.openBytes();
        advance(300_000);
        assertThat(partition.openBytes()).isLessThan(mostBytes / 100);
    }

    @Test
    void aSenderCannotDeclareARowVoid() {
        assertThatThrownBy(
                        () -> send(new Change("a", startMs, 1L, Rank.ofLoad(0).voided())))
                .hasMessageContaining("only the table decides");
    }

    private Change row(long atMs, long fuse) {
        return new Change("a", startMs + atMs, fuse, Rank.ofRecord("topic", offset++, false));
    }

    private Change tombstone(long atMs) {
        return new Change("a", startMs + atMs, null, Rank.ofRecord("topic", offset++, true));
    }

    private Change loaded(long beganMs, long atMs, long fuse) {
        return new Change("a", startMs + atMs, fuse, Rank.ofLoad(startMs + beganMs));
    }

    private Change ordinary(long atMs, @Nullable Long fuse) {
        return new Change("a", startMs + atMs, fuse, null);
    }

    /** At the ends of some seconds from the start. */
    private List<@Nullable Long> fusesAt(long... seconds) {
        advance(45_000);
        return LongStream.of(seconds)
                .mapToObj(second -> shown.get(startMs / 1000 + second + 1).get("a"))
                .toList();
    }

    private boolean isVoid(Change change) {
        return isVoidByTopic(change)
                || saved.stream()
                        .anyMatch(other -> other.home.equals(change.home)
                                && other.timeMs <= change.timeMs
                                && other.rankMs() > change.rankMs()
                                && !isVoidByTopic(other));
    }

    private boolean isVoidByTopic(Change change) {
        List<Change> later = saved.stream()
                .filter(other -> other.sharesTopicWith(change) && other.position() >= change.position())
                .toList();
        return later.stream()
                .anyMatch(other -> other.position() > change.position()
                        && other.timeMs <= change.timeMs
                        && Stream.concat(later.stream(), knownToParentBefore(other, change))
                                .anyMatch(each -> each.isTombstone() && each.position() <= other.position()));
    }

    private Stream<Change> knownToParentBefore(Change newer, Change older) {
        return shownToParent.keySet().stream()
                .filter(each -> each.sharesTopicWith(older) && each.position() > older.position())
                .filter(each ->
                        StreamSchema.slideOf(older.timeMs) <= fence && shownToParent.get(each) <= saved.indexOf(newer));
    }

    private static Map<String, Long> truthAt(List<Change> inEffect, long slide) {
        Map<String, Long> rows = new HashMap<>();
        inEffect.stream()
                .filter(change -> change.timeMs < slide * 1000)
                .forEachOrdered(change -> rows.compute(change.home, (_, _) -> change.fuse));
        return rows;
    }

    private List<Verdict> send(Change... changes) {
        return send(List.of(changes));
    }

    /** As a node shares a batch out during a split. */
    private List<Verdict> send(List<Change> changes) {
        List<Change> pastFence = changes.stream()
                .filter(each -> each.isTombstone() && StreamSchema.slideOf(each.timeMs) > fence)
                .toList();
        ingest(0, pastFence);
        pastFence.forEach(each -> shownToParent.putIfAbsent(each, saved.size()));
        Verdict[] verdicts = new Verdict[changes.size()];
        for (int owner = 0; owner < table.partitions.size(); owner++) {
            int wanted = owner;
            int[] rows = IntStream.range(0, changes.size())
                    .filter(row -> ownerOf(changes.get(row)) == wanted)
                    .toArray();
            Receipt receipt =
                    ingest(owner, IntStream.of(rows).mapToObj(changes::get).toList());
            assertThat(receipt.elsewhere()).isEmpty();
            IntStream.range(0, rows.length)
                    .forEach(row -> verdicts[rows[row]] = receipt.verdicts().of(row));
        }
        IntStream.range(0, changes.size())
                .filter(row -> verdicts[row] == Verdict.SAVED)
                .forEach(row -> saved.add(changes.get(row)));
        return List.of(verdicts);
    }

    /** A child answers for its parent's slides once it has them all. */
    private int ownerOf(Change change) {
        return StreamSchema.slideOf(change.timeMs) > fence
                        || table.partitions.getLast().closedThrough() > fence
                ? 1
                : 0;
    }

    private static ReadingBatch batchOf(List<Change> changes) {
        ReadingBatch batch = new ReadingBatch(HOMES, 0);
        for (Change change : changes) {
            int row = batch.addRow();
            batch.longs(0)[row] = change.timeMs;
            batch.strings(1)[row] = change.home;
            batch.setNull(row, 2);
            if (change.fuse != null) {
                batch.longs(2)[row] = change.fuse;
            }
            batch.setRank(row, change.rank);
        }
        return batch;
    }

    private Receipt ingest(int partition, List<Change> changes) {
        ReadingBatch batch = batchOf(changes);
        Receipt receipt = table.host.await(table.partitions.get(partition).ingest(batch.encode()));
        // The first copy of a row that was once in the future.
        if (!receipt.sentBack().isEmpty()) {
            ReadingBatch refused = batch.select(
                    receipt.sentBack().stream().mapToInt(Integer::intValue).toArray());
            table.host.await(table.partitions.get(partition).forgetRefusals(refused.encode()));
            Receipt again = table.host.await(table.partitions.get(partition).ingest(refused.encode()));
            return new Receipt(receipt.verdicts(), receipt.sentBack(), List.of()).followedBy(again);
        }
        return receipt;
    }

    /** The parent keeps at least the seconds up to one from the start. */
    private void split(long second) {
        Partition parent = table.partitions.getFirst();
        Partition child = table.add(new PartitionSpec(
                HOMES, 1, HashRange.ALL, parent.floor(), table.specs.getFirst().origin(), true));
        fence = table.host.await(parent.fence(startMs / 1000 + second + 1));
        table.host.await(child.inherit(fence));
        takeIn();
    }

    private void takeIn() {
        Partition parent = table.partitions.getFirst();
        Partition child = table.partitions.getLast();
        while (child.closedThrough() < parent.closedThrough()) {
            table.host.await(child.takeIn(parent.extract(
                    HashRange.ALL,
                    child.closedThrough(),
                    child.imported(),
                    parent.closedThrough(),
                    1 + table.random.nextInt(200),
                    child.closedThrough() == table.specs.getLast().origin())));
        }
    }

    private void restart() {
        for (FakeGroup group : table.groups) {
            byte[] snapshot = table.host.await(group.machine.snapshot());
            group.machine.restore(snapshot);
            assertThat(group.machine.comparedState()).isEqualTo(snapshot);
        }
    }

    /** A second at a time, since the floor follows. Every closed second that any partition has must show what it first did. */
    private void advance(long ms) {
        for (long left = ms; left > 0; left -= 1000) {
            table.floor = table.partitions.getLast().closedThrough() - 2;
            table.advance(Math.min(left, 1000));
            takeIn();
            for (Partition partition : table.partitions) {
                long closed = partition.closedThrough();
                for (long slide = partition.floor() + 1; slide <= closed; slide++) {
                    Map<String, Long> rows = read(partition, table.random.nextLong(partition.floor(), slide), slide);
                    assertThat(rows).as("slide %d", slide).isEqualTo(shown.computeIfAbsent(slide, _ -> rows));
                }
            }
        }
    }

    /** As a join does that starts after one slide. */
    private static Map<String, Long> read(Partition partition, long after, long through) {
        Map<String, Long> fuses = new HashMap<>();
        int skipped = 0;
        for (long at = after; at < through; ) {
            Extract extract = partition.extract(HashRange.ALL, at, skipped, through, 300, at == after);
            for (byte[] bytes : extract.batches()) {
                ReadingBatch rows = ReadingBatch.decode(HOMES, bytes).inEffect();
                IntStream.range(0, rows.size())
                        .forEach(row -> fuses.compute(
                                rows.strings(1)[row],
                                (_, _) -> rows.deletesKey(row) ? null : (Long) rows.longs(2)[row]));
            }
            at = extract.through();
            skipped = TableExtracts.bucketsGiven(HOMES, extract);
        }
        return fuses;
    }
}
