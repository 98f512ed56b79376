package io.surety.ingest;

import static io.surety.ingest.TestStream.PLUGS;
import static io.surety.ingest.TestStream.plugs;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.ingest.leader.Intake;
import io.surety.ingest.leader.Proposer;
import io.surety.ingest.log.Command;
import io.surety.ingest.log.Entry;
import io.surety.ingest.machine.PartitionMachine;
import io.surety.ingest.replica.Partition;
import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.storage.MissingSlidesException;
import io.surety.storage.SlideLog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Times here are simulated, and so exact. */
class PartitionTest {
    private final TestStream stream = new TestStream(1, PLUGS, 1);
    private final Partition partition = stream.partitions.getFirst();
    private final FakeGroup group = stream.groups.getFirst();
    private final long now = stream.clockMs();

    @Test
    void refusalsSayWhyAndAddNoKeys() {
        stream.send(plugs(new long[] {now, 1, 1, 5}));
        Verdicts verdicts = stream.send(plugs(
                new long[] {now, 1, 1, 6},
                new long[] {now - 6000, 2, 1, 0},
                new long[] {now - 100_000, 3, 1, 0},
                new long[] {now * 1000, 4, 1, 0},
                new long[] {now, 5, 1, 1_000_000_000},
                new long[] {Long.MIN_VALUE, 6, 1, 0}));
        assertThat(verdicts.runs().stream().map(run -> run.verdict().wireName() + ": " + run.detail()))
                .containsExactly(
                        "conflict: a reading with this key and time is already saved with other values",
                        "late: its second has closed; the stream's lateness is 5s",
                        "late: its second closed longer ago than the stream remembers (1m), so an earlier send may have counted",
                        "future: ts: +59009-09-24T08:00:00Z is more than 10s past the stream's clock, which shows 2027-01-15T08:00:00Z",
                        "invalid: load: the value does not fit DECIMAL(9,3)",
                        "invalid: ts: the time is out of range");
        assertThat(partition.blocks().keys().idLimit()).isEqualTo(1);
    }

    @Test
    void aKeyThatIsEmptyOrHasOuterSpacesIsInvalid() {
        StreamSchema meters = new StreamSchema(
                List.of(new Column("ts", ColumnType.TIMESTAMP), new Column("meter", ColumnType.VARCHAR)),
                0,
                List.of(1),
                -1,
                1_000_000_000,
                null,
                5000,
                10_000,
                60_000);
        ReadingBatch batch = new ReadingBatch(meters, 0);
        for (String key : List.of("M 17 ", "late", "", "M 17", "M 17")) {
            int row = batch.addRow();
            batch.longs(0)[row] = key.equals("late") ? now - 9000 : now;
            batch.strings(1)[row] = key;
        }
        TestStream named = new TestStream(1, meters, 1);

        assertThat(IntStream.range(0, batch.size()).mapToObj(named.send(batch)::of))
                .containsExactly(Verdict.INVALID, Verdict.LATE, Verdict.INVALID, Verdict.SAVED, Verdict.DUPLICATE);
        assertThat(named.send(batch.select(new int[] {0})).runs().getFirst().detail())
                .isEqualTo("meter: the text has outer spaces");
    }

    @Test
    void aKeySentToTheWrongPartitionIsInvalid() {
        TestStream two = new TestStream(1, PLUGS, 2);
        ReadingBatch batch = plugs(new long[] {now, 1, 1, 5}, new long[] {now - 9000, 1, 1, 5});
        Partition other = two.partitions.get(1 - batch.partitionOf(0, 2));
        assertThat(two.host.await(other.ingest(batch.encode())).verdicts().count(Verdict.INVALID))
                .isEqualTo(2);
    }

    @Test
    void malformedBatchesFailAloneAndHaltNothing() {
        byte[] good = fleet(now, 300).encode();
        assertFails(partition.ingest(new byte[0]), ErrorCode.BAD_REQUEST);
        assertFails(partition.ingest(new byte[Intake.MAX_BATCH_BYTES + 1]), ErrorCode.TOO_LARGE);
        assertFails(partition.lend(new byte[] {9}), ErrorCode.BAD_REQUEST);
        var truncated = partition.ingest(Arrays.copyOf(good, good.length - 1));
        var whole = partition.ingest(good);
        assertFails(truncated, ErrorCode.BAD_REQUEST);
        assertThat(stream.host.await(whole).verdicts()).isEqualTo(Verdicts.allSaved(300));
        for (int trial = 0; trial < 2000; trial++) {
            byte[] damaged = good.clone();
            damaged[stream.random.nextInt(damaged.length)] = (byte) stream.random.nextInt();
            Throwable failure = stream.host.await(partition.ingest(damaged).handle((_, thrown) -> thrown));
            assertThat(failure == null || ((SuretyException) failure).code() == ErrorCode.BAD_REQUEST)
                    .isTrue();
        }
    }

    @Test
    void lateRowsGetTheirVerdictsWithoutTheLog() {
        stream.send(plugs(new long[] {now, 1, 1, 5}, new long[] {now + 1000, 1, 1, 5}));
        stream.advance(7000);
        int entries = group.log.size();
        Verdicts verdicts = stream.send(plugs(
                new long[] {now + 1000, 1, 1, 6}, new long[] {now, 1, 1, 5}, new long[] {now + 1, 1, 1, 5}, new long[] {
                    now, 2, 1, 5
                }));
        assertThat(IntStream.range(0, 4).mapToObj(verdicts::of))
                .containsExactly(Verdict.CONFLICT, Verdict.DUPLICATE, Verdict.LATE, Verdict.LATE);
        assertThat(group.log).hasSize(entries);
    }

    @Test
    void aBatchThatIsAllLateIsAnsweredAsItsRowsAreBesideADuplicate() {
        stream.send(fleet(now, 3000));
        stream.advance(7000);
        ReadingBatch batch = fleet(now + 1000, 4000);
        Verdicts alone = stream.send(batch);

        batch.addRow(fleet(now, 1), 0);
        Verdicts beside = stream.send(batch);

        assertThat(alone.count(Verdict.LATE)).isEqualTo(4000);
        assertThat(alone.runs()).containsExactly(beside.runs().getFirst());
        assertThat(beside.of(4000)).isEqualTo(Verdict.DUPLICATE);
    }

    @Test
    void aFewLateRowsAmongManyGetTheSameVerdicts() {
        stream.send(plugs(new long[] {now, 1, 1, 5}, new long[] {now + 1000, 1, 1, 5}));
        stream.advance(6000);
        // The second slide is due, and only this batch's entry closes it.
        stream.manualClockMs += 1000;
        ReadingBatch late = plugs(
                new long[] {now + 1000, 1, 1, 6},
                new long[] {now, 1, 1, 5},
                new long[] {now + 1001, 1, 1, 5},
                new long[] {now, -1, 1, 5});
        ReadingBatch batch = fleet(now + 7000, 3000);
        IntStream.range(0, late.size()).forEach(row -> batch.addRow(late, row));

        Verdicts verdicts = stream.send(batch);

        assertThat(verdicts.count(Verdict.SAVED)).isEqualTo(3000);
        assertThat(IntStream.range(3000, 3004).mapToObj(verdicts::of))
                .containsExactly(Verdict.CONFLICT, Verdict.DUPLICATE, Verdict.LATE, Verdict.LATE);
        Replay.check(stream, 0);
    }

    @Test
    void aClosedSlideAnswersAlikeHoweverOftenItIsSearched() {
        stream.send(fleet(now + 7, 3000));
        stream.advance(7000);
        for (int plug = 0; plug < 3000; plug += 299) {
            long load = plug % 3 * 1001L;
            Verdicts verdicts = stream.send(plugs(
                    new long[] {now + 7, plug / 7, plug % 7, load},
                    new long[] {now + 7, plug / 7, plug % 7, load + 1},
                    new long[] {now + 6, plug / 7, plug % 7, load}));
            assertThat(IntStream.range(0, 3).mapToObj(verdicts::of))
                    .containsExactly(Verdict.DUPLICATE, Verdict.CONFLICT, Verdict.LATE);
        }
    }

    @Test
    void aRowThatIsDueToCloseWaitsForTheBatchesAheadOfIt() {
        var first = partition.ingest(fleet(now, 5000).encode());
        stream.manualClockMs += 6000;
        ReadingBatch again = fleet(now, 10_000);
        again.addRow(fleet(now + 6000, 1), 0);
        int entries = group.log.size();
        Verdicts verdicts = stream.send(again);
        assertThat(stream.host.await(first).verdicts()).isEqualTo(Verdicts.allSaved(5000));
        assertThat(Stream.of(Verdict.DUPLICATE, Verdict.LATE, Verdict.SAVED).map(verdicts::count))
                .containsExactly(5000, 5000, 1);
        assertThat(Entry.decode(group.log.get(entries)).commands().getLast())
                .isInstanceOfSatisfying(
                        Command.Ingest.class,
                        onTime -> assertThat(onTime.batch()).hasSizeLessThan(100));
    }

    @Test
    void anIdleLeaderClosesEachSlideWhenItIsDue() {
        stream.wall = true;
        stream.host.runFor(3500);
        assertThat(stream.closeTimesMs).hasSize(3).allMatch(ms -> ms % 1000 <= FakeGroup.COMMIT_MS + 1);
        assertThat(group.log).hasSize(3);

        group.setLeads(false);
        stream.host.runFor(4000);
        assertFails(partition.ingest(fleet(now, 1).encode()), ErrorCode.UNAVAILABLE);
        assertThat(group.log).hasSize(3);
        group.setLeads(true);
        stream.host.runFor(FakeGroup.COMMIT_MS + 2);
        assertThat(partition.closedThrough()).isEqualTo(PLUGS.closedThrough(stream.clockMs()));
    }

    @Test
    void manySendersShareEntriesAndLingeringMakesNoneLate() {
        stream.wall = true;
        List<CompletableFuture<Verdicts>> replies = new ArrayList<>();
        for (int plug = 0; plug < 2000; plug++) {
            long lastOpenMs = stream.clockMs() - PLUGS.latenessMs();
            replies.add(stream.start(plugs(new long[] {lastOpenMs, 1, plug, 0})));
            stream.host.runFor(1);
        }
        assertThat(replies).allMatch(reply -> stream.host.await(reply).equals(Verdicts.allSaved(1)));
        assertThat(group.log.size()).isLessThan(2000 / Proposer.LINGER_MS + 10);
    }

    @Test
    void aLoneSenderSeldomLingers() {
        for (int plug = 0; plug < 200; plug++) {
            stream.send(plugs(new long[] {now, 1, plug, 0}));
        }
        assertThat(stream.host.simulation().elapsedMs()).isLessThan(200 * (FakeGroup.COMMIT_MS + 2));
    }

    @Test
    void aFullQueueIsOverloadedUntilItDrains() {
        byte[] batch = fleet(now, ReadingBatch.MAX_ROWS).encode();
        List<CompletableFuture<Receipt>> replies = new ArrayList<>();
        while (replies.size() < Intake.MAX_WAITING_ROWS / ReadingBatch.MAX_ROWS) {
            replies.add(partition.ingest(batch));
        }
        assertFails(partition.ingest(batch), ErrorCode.OVERLOADED);
        stream.host.await(replies.getLast());
        assertThat(stream.host.await(partition.ingest(batch)).verdicts().count(Verdict.DUPLICATE))
                .isEqualTo(ReadingBatch.MAX_ROWS);
    }

    /** Readings that are alone in their seconds are too few to spill. */
    @Test
    void fullOpenSlidesAreOverloadedUntilOneCloses() {
        stream.room = new Room(Integer.MAX_VALUE, 12);
        for (int second = 0; second < 12; second++) {
            assertThat(stream.send(fleet(now - 5000 + second * 1000L, 1))).isEqualTo(Verdicts.allSaved(1));
        }
        byte[] oneMore = fleet(now + 1, 1).encode();
        assertFails(partition.ingest(oneMore), ErrorCode.OVERLOADED);
        stream.advance(1000);
        assertThat(stream.host.await(partition.ingest(oneMore)).verdicts()).isEqualTo(Verdicts.allSaved(1));
    }

    @Test
    void aLeaderThatMissedAChangeOfTheClockGivesNoVerdict() {
        stream.advance(1000);
        assertThat(stream.send(fleet(now, 1))).isEqualTo(Verdicts.allSaved(1));
        stream.manualClockMs -= 1000;
        assertFails(partition.ingest(fleet(now + 1, 1).encode()), ErrorCode.UNAVAILABLE);
    }

    @Test
    void oneSecondTakesAQuarterOfTheRoomAtMost() {
        stream.room = new Room(1000, 40);
        assertFails(partition.ingest(fleet(now, 11).encode()), ErrorCode.OVERLOADED);
        assertThat(stream.send(fleet(now, 10)).count(Verdict.DUPLICATE)).isEqualTo(10);
        assertThat(stream.send(fleet(now + 1000, 10))).isEqualTo(Verdicts.allSaved(10));
    }

    @Test
    void newKeysWaitForHeapWhileKnownOnesCarryOn() {
        stream.room = new Room(10, 1000);
        assertThat(stream.send(fleet(now, 10))).isEqualTo(Verdicts.allSaved(10));
        assertFails(partition.ingest(fleet(now + 1, 11).encode()), ErrorCode.OVERLOADED);
        assertThat(stream.send(fleet(now + 2, 10))).isEqualTo(Verdicts.allSaved(10));
        stream.room = new Room(11, 1000);
        Verdicts resent = stream.send(fleet(now + 1, 11));
        assertThat(resent.count(Verdict.DUPLICATE)).isEqualTo(10);
        assertThat(resent.of(10)).isEqualTo(Verdict.SAVED);
    }

    @Test
    void aMissingBlockGivesNoVerdict() {
        for (int second = 0; second < 9; second++) {
            stream.send(fleet(now + second * 1000L, 10));
        }
        stream.advance(20_000);
        SlideLog intact = stream.logs.set(0, SlideLog.open(stream.host.disk(), "empty", stream.host.loop()));
        assertFails(partition.ingest(fleet(now, 10).encode()), ErrorCode.UNAVAILABLE);
        assertThatThrownBy(() -> partition.blocks().nextBlock(0)).isInstanceOf(MissingSlidesException.class);
        stream.logs.set(0, intact);
        assertThat(stream.send(fleet(now, 10)).count(Verdict.DUPLICATE)).isEqualTo(10);
    }

    @Test
    void aSnapshotsBlocksSurvivePowerLoss() {
        stream.send(fleet(now, 1000));
        stream.advance(6000);
        byte[] snapshot = stream.host.await(group.machine.snapshot());
        stream.host.powerCycle();
        SlideLog log = SlideLog.open(stream.host.disk(), "blocks-0", stream.host.loop());
        PartitionMachine restarted =
                new PartitionMachine(stream.specs.getFirst(), () -> log, TestSpills::unwanted, stream, 0);
        restarted.restore(snapshot);
        assertThat(restarted.store().read(restarted.store().nextBlock(0)).size())
                .isEqualTo(1000);
    }

    @Test
    void stoppingFailsWhatWaits() {
        var reply = partition.ingest(fleet(now, 1).encode());
        partition.stop();
        assertFails(reply, ErrorCode.UNAVAILABLE);
        assertFails(partition.sync(), ErrorCode.UNAVAILABLE);
    }

    private static ReadingBatch fleet(long timeMs, int plugs) {
        long[][] rows = new long[plugs][];
        Arrays.setAll(rows, plug -> new long[] {timeMs, plug / 7, plug % 7, plug % 3 * 1001L});
        return plugs(rows);
    }

    private void assertFails(CompletableFuture<?> reply, ErrorCode code) {
        assertThatThrownBy(() -> stream.host.await(reply))
                .isInstanceOfSatisfying(
                        SuretyException.class,
                        failure -> assertThat(failure.code()).isEqualTo(code));
    }
}
