package io.surety.ingest;

import static io.surety.ingest.TestStream.PLUGS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.ingest.log.Command;
import io.surety.ingest.log.Entry;
import io.surety.ingest.log.SentBatch;
import io.surety.ingest.machine.PartitionMachine;
import io.surety.ingest.machine.Ruling;
import io.surety.platform.sim.SingleMachine;
import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.SlideLog;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An open second takes as much heap as many readings, however few it has. */
class SparseSecondsTest implements PartitionListener {
    private static final long HEAP_BYTES = 8 << 20;
    private static final long WEEK_SECONDS = 7 * 86_400;
    private static final int SECONDS = 40_000;

    private final SingleMachine host = new SingleMachine(1);
    private final SlideLog log = SlideLog.open(host.disk(), "blocks", host.loop());
    private StreamSchema schema = schemaOf(1);
    private long clockMs = WEEK_SECONDS * 1000;
    private long chargedBytes;
    private Room smallestRoom = Room.MOST;

    @ParameterizedTest
    @CsvSource({"1, 1, 0", "1, 1, 2000", "1, 5, 0", "1, 17, 2000", "20, 1, 0", "20, 1, 2000", "20, 17, 2000"})
    void whatIsSavedFitsTheRoomAndIsCharged(int values, int readingsEach, int readingsClosed) {
        schema = schemaOf(values);
        List<PartitionMachine> only = new ArrayList<>(List.of(machine()));
        // The arrays of open seconds grow toward the size of the last that closed.
        send(only.getFirst(), 0, 1, readingsClosed);
        clockMs += 1000;
        Ruling.Judged ruling = send(only.getFirst(), 1, ReadingBatch.MAX_ROWS / readingsEach, readingsEach);
        only.getFirst().shrinkIfIdle();

        long with = liveBytes();
        only.clear();
        long measured = with - liveBytes();

        assertThat(measured).isBetween(HEAP_BYTES / 3, HEAP_BYTES);
        assertThat(chargedBytes).isBetween(measured, 2 * measured);
        assertThat(ruling.findings()).allMatch(Ruling.Finding.NO_ROOM::equals);
    }

    @ParameterizedTest
    @CsvSource({"1, 5", "1, 40", "20, 17"})
    void soAreSecondsThatHaveSpilled(int values, int readingsEach) {
        schema = schemaOf(values);
        List<PartitionMachine> only = new ArrayList<>(List.of(machine()));
        send(only.getFirst(), 1, ReadingBatch.MAX_ROWS / readingsEach, readingsEach);
        smallestRoom = new Room(0, 0);
        send(only.getFirst(), 0, 1, 1);
        assertThat(only.getFirst().spills().needed().through()).isPositive();
        only.getFirst().shrinkIfIdle();

        long with = liveBytes();
        only.clear();

        assertThat(chargedBytes).isBetween(with - liveBytes(), HEAP_BYTES);
    }

    @Test
    void aReplicaThatStartsFromASnapshotRefusesTheSameRows() {
        PartitionMachine leader = machine();
        assertThat(send(leader, 0, SECONDS / 4, 1).findings()).isEmpty();
        PartitionMachine replica = machine();
        replica.restore(host.await(leader.snapshot()));

        assertThat(send(replica, 0, SECONDS, 1).findings())
                .contains(Ruling.Finding.NO_ROOM)
                .isEqualTo(send(leader, 0, SECONDS, 1).findings());
    }

    @Test
    void secondsThatCloseGiveTheirRoomBack() {
        PartitionMachine machine = machine();
        int refused = send(machine, 0, SECONDS, 1).findings().size();
        clockMs += SECONDS * 1000L;

        assertThat(send(machine, SECONDS, SECONDS, 1).findings().size())
                .isPositive()
                .isEqualTo(refused);
    }

    @Test
    void batchesThatAreInFlightTogetherOpenOneShareOfTheFreeHeapAndResendsSaveTheRest() {
        TestStream stream = new TestStream(1, schema, 1);
        stream.shareOfFreeBytes = 1 << 20;
        long first = stream.manualClockMs / 1000 - SECONDS;
        List<ReadingBatch> batches = List.of(batchOf(first, 3_000, 1), batchOf(first + 3_000, 3_000, 1));
        var replies = batches.stream().map(stream::start).toList();

        assertThat(stream.host.await(replies.getFirst())).isEqualTo(Verdicts.allSaved(3_000));
        assertThatThrownBy(() -> stream.host.await(replies.getLast())).hasMessageContaining("as the heap allows");
        Verdicts resent = stream.send(batches.getLast());
        assertThat(resent.count(Verdict.DUPLICATE)).isBetween(1, 1_000);
        assertThat(resent.count(Verdict.DUPLICATE) + resent.count(Verdict.SAVED))
                .isEqualTo(3_000);
        Replay.check(stream, 0);
    }

    @Test
    void anEntryOfAnEarlierReleaseSavesWhatItDidThen() {
        PartitionMachine machine = machine();
        ByteWriter out = new ByteWriter().putByte(Formats.SETTLED_TERMS - 1);
        Formats.writeTerms(out, List.of());
        out.putBoolean(false).putInt(room().keys()).putInt(room().openReadings());
        out.putVarint(1).putByte(Command.Ingest.TAG).putLong(clockMs).putLong(clockMs);
        out.putBytes(OldBatches.ofStrangers(batchOf(0, SECONDS, 1)));
        machine.apply(0, out.putLong(clockMs).putLong(Long.MIN_VALUE).toBytes());

        assertThat(machine.store().looseRows()).isEqualTo(SECONDS);
        assertThat(send(machine, SECONDS, 1, 1).findings()).containsExactly(Ruling.Finding.NO_ROOM);
    }

    private static StreamSchema schemaOf(int values) {
        List<Column> columns = new ArrayList<>(PLUGS.columns());
        for (int value = 1; value < values; value++) {
            columns.add(new Column("v" + value, ColumnType.BIGINT));
        }
        return new StreamSchema(columns, 0, List.of(1, 2), -1, 1_000_000_000, null, WEEK_SECONDS * 1000, 0, 0);
    }

    private PartitionMachine machine() {
        return new PartitionMachine(new PartitionSpec(schema, 0, 1, 0), () -> log, () -> log, this, 0);
    }

    private Room room() {
        return Room.within(schema, HEAP_BYTES, 0, Integer.MAX_VALUE).spillingFor(smallestRoom);
    }

    private ReadingBatch batchOf(long firstSecond, int seconds, int readingsEach) {
        ReadingBatch batch = new ReadingBatch(schema, seconds * readingsEach);
        while (batch.size() < seconds * readingsEach) {
            int row = batch.addRow();
            batch.longs(0)[row] = (firstSecond + row / readingsEach) * 1000;
            batch.longs(2)[row] = row % readingsEach;
        }
        return batch;
    }

    private Command.Ingest commandOf(PartitionMachine machine, long firstSecond, int seconds, int readingsEach) {
        ReadingBatch batch = batchOf(firstSecond, seconds, readingsEach);
        return machine.ingestOf(new SentBatch(schema).load(batch.encode()), Stamp.NOW, clockMs, 0);
    }

    private Ruling.Judged send(PartitionMachine machine, long firstSecond, int seconds, int readingsEach) {
        List<Command> commands = List.of(commandOf(machine, firstSecond, seconds, readingsEach));
        Entry entry = new Entry(
                Formats.VERSION,
                List.of(),
                false,
                room(),
                commands,
                clockMs,
                Long.MIN_VALUE,
                Long.MAX_VALUE,
                List.of());
        var results = (PartitionMachine.Results) machine.apply(0, entry.encode(0));
        return (Ruling.Judged) results.byCommand().getFirst();
    }

    static long liveBytes() {
        ManagementFactory.getMemoryMXBean().gc();
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getCollectionUsage() != null)
                .mapToLong(pool -> pool.getCollectionUsage().getUsed())
                .sum();
    }

    @Override
    public void resized(long heapBytes, int keys) {
        chargedBytes = heapBytes;
    }

    @Override
    public void slidesClosed() {}

    @Override
    public void restored() {}
}
