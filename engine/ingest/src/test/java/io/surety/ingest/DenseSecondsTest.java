package io.surety.ingest;

import static io.surety.ingest.TestStream.PLUGS;
import static org.assertj.core.api.Assertions.assertThat;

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
import io.surety.storage.SlideLog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Seconds with many readings: their verdicts, and the heap that they are charged. */
class DenseSecondsTest implements PartitionListener {
    static final StreamSchema SCHEMA = new StreamSchema(
            Stream.concat(PLUGS.columns().stream().limit(3), Stream.of(new Column("load", ColumnType.BIGINT)))
                    .toList(),
            0,
            List.of(1, 2),
            -1,
            1_000_000_000,
            null,
            5000,
            10_000,
            60_000);
    private static final int KEYS = 100_000;

    private final SingleMachine host = new SingleMachine(1);
    private Room room = Room.MOST;
    private long clockMs = 5_000;
    private long floor = Long.MIN_VALUE;
    private long chargedBytes;
    private int logs;

    @ParameterizedTest
    @CsvSource({"0, 7, 7", "999, 7, 13", "999, 99999999999, 20"})
    void theChargeCoversTheHeapAndFollowsWhatTheReadingsNeed(int millisecond, long load, int mostBytesEach) {
        List<PartitionMachine> only = new ArrayList<>(List.of(machine()));
        for (int second = 0; second < 7; second++) {
            ReadingBatch batch = batchOf(second * 1000L + millisecond, KEYS, row -> row, _ -> load);
            assertThat(apply(only.getFirst(), entryOf(only.getFirst(), batch))).isEmpty();
        }
        assertThat(only.getFirst().openBytes()).isLessThan(7L * KEYS * mostBytesEach);
        long agreedBytes = only.getFirst().openBytes() + Room.bytesOf(SCHEMA, KEYS, 0);

        long with = SparseSecondsTest.liveBytes();
        only.clear();
        long measured = with - SparseSecondsTest.liveBytes();

        assertThat(chargedBytes).isBetween(measured, agreedBytes);
        assertThat(agreedBytes).isLessThan(2 * measured);
    }

    /** One replica reuses the arrays of closed seconds, and the other has none. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aReplicaThatStartsFromAnySnapshotChargesAndRefusesTheSame(int seed) {
        Random random = new Random(seed);
        PartitionMachine leader = machine();
        int refusals = 0;
        int tiled = 0;
        for (int step = 0; step < 150; step++) {
            PartitionMachine replica = machine();
            replica.restore(leader.state());
            room = new Room(Integer.MAX_VALUE, random.nextInt(8) == 0 ? 3_000 : 1 << 20);
            clockMs += random.nextInt(500);
            long most = 1L << (18 * random.nextInt(3));
            int first = random.nextInt(3_000);
            ReadingBatch batch = batchOf(
                    (clockMs / 1000 - random.nextInt(3)) * 1000 + random.nextInt(2),
                    1 + random.nextInt(3_000),
                    random.nextBoolean() ? row -> (long) first + row : _ -> random.nextInt(6_000),
                    _ -> random.nextInt(500) == 0 ? random.nextLong(most) : 0);
            byte[] entry = entryOf(leader, batch);

            List<Ruling.Finding> findings = apply(leader, entry);
            assertThat(apply(replica, entry)).isEqualTo(findings);
            assertThat(replica.openBytes()).isEqualTo(leader.openBytes());
            assertThat(replica.state()).isEqualTo(leader.state());
            refusals += findings.contains(Ruling.Finding.NO_ROOM) ? 1 : 0;
            tiled += Long.signum(leader.store().denseBytes());
        }
        assertThat(refusals).isPositive();
        assertThat(tiled).isGreaterThan(100);
    }

    /** Only one replica is sealed for snapshots and previews, so the other knows less of its keys' newest times. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void verdictsAreTrueAndAlikeWheneverAReplicaSeals(int seed) {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        PartitionMachine lazy = machine();
        PartitionMachine eager = machine();
        Map<List<Long>, Long> saved = new HashMap<>();
        List<ReadingBatch> sent = new ArrayList<>();
        Set<Ruling.Finding> met = new HashSet<>();
        for (int step = 0; step < 200; step++) {
            room = new Room(Integer.MAX_VALUE, seed % 3 == 0 && random.nextInt(8) == 0 ? 9_000 : 1 << 20);
            clockMs += step % 50 == 49 ? 50_000 : random.nextInt(300);
            floor = clockMs / 1000 - 7;
            sent.add(
                    step > 5 && random.nextInt(4) == 0
                            ? sent.get(step - 1 - random.nextInt(5))
                            : unevenBatch(random, 100 * step, seed % 2 == 0));
            ReadingBatch batch = sent.getLast();
            batch.longs(3)[random.nextInt(batch.size())]++;
            byte[] entry = entryOf(random.nextBoolean() ? lazy : eager, batch);

            Map<List<Long>, Ruling.Finding> findings = findingsOf(lazy, entry);
            assertThat(findingsOf(eager, entry)).isEqualTo(findings);
            assertThat(eager.openBytes()).isEqualTo(lazy.openBytes());
            assertThat(eager.store().keys().digest())
                    .isEqualTo(lazy.store().keys().digest());
            for (int row = 0; row < batch.size(); row++) {
                Ruling.Finding finding = findings.get(identityOf(batch, row));
                Long load = saved.get(identityOf(batch, row));
                if (finding == null) {
                    assertThat(saved.put(identityOf(batch, row), batch.longs(3)[row]))
                            .isNull();
                } else if (finding == Ruling.Finding.DUPLICATE || finding == Ruling.Finding.CONFLICT) {
                    assertThat(load == batch.longs(3)[row]).isEqualTo(finding == Ruling.Finding.DUPLICATE);
                } else if (finding != Ruling.Finding.CLOSED && finding != Ruling.Finding.ELSEWHERE) {
                    assertThat(load).isNull();
                }
                met.add(finding);
            }
            if (random.nextBoolean()) {
                eager.restore(eager.state());
            }
        }
        assertThat(eager.state()).isEqualTo(lazy.state());
        assertThat(met).contains(Ruling.Finding.DUPLICATE, Ruling.Finding.CONFLICT);
        assertThat(lazy.store().keys().reuses()).isPositive();
    }

    /** Mostly of one second, from a fleet that moves on. Its identities differ. */
    private ReadingBatch unevenBatch(Random random, int firstKey, boolean withBusyKeys) {
        long startMs = (clockMs / 1000 - (random.nextInt(4) == 0 ? random.nextInt(6) : 0)) * 1000;
        long[] identities = random.longs(1 + random.nextInt(2_000))
                .map(_ -> withBusyKeys && random.nextInt(5) == 0
                        ? 1000L * random.nextInt(5) + random.nextInt(1000)
                        : 1000L * (firstKey + 5 + random.nextInt(9_000)) + (random.nextInt(300) == 0 ? 1 : 0))
                .distinct()
                .toArray();
        if (random.nextBoolean()) {
            Arrays.sort(identities);
        }
        ReadingBatch batch = batchOf(
                startMs,
                identities.length,
                row -> identities[row] / 1000,
                _ -> random.nextInt(9_000) == 0 ? random.nextLong() : random.nextInt(2));
        for (int row = 0; row < batch.size(); row++) {
            batch.longs(0)[row] += identities[row] % 1000 - (random.nextInt(500) == 0 ? 1000 : 0);
        }
        return batch;
    }

    private static Map<List<Long>, Ruling.Finding> findingsOf(PartitionMachine machine, byte[] entry) {
        var results = (PartitionMachine.Results) machine.apply(0, entry);
        Ruling.Judged judged = (Ruling.Judged) results.byCommand().getLast();
        Map<List<Long>, Ruling.Finding> findings = new HashMap<>();
        for (int row = 0; row < judged.findings().size(); row++) {
            findings.put(identityOf(judged.unsaved(), row), judged.findings().get(row));
        }
        return findings;
    }

    private static List<Long> identityOf(ReadingBatch batch, int row) {
        return List.of(batch.longs(2)[row], batch.longs(0)[row]);
    }

    @Test
    void aFewWideRowsAmongNarrowOnesPassTheRoomByOneRowAtMost() {
        PartitionMachine machine = machine();
        assertThat(apply(machine, entryOf(machine, batchOf(0, KEYS, row -> row, _ -> 0))))
                .isEmpty();
        room = new Room(Integer.MAX_VALUE, 80_000);
        // In one entry, so that nothing is packed between them.
        List<ReadingBatch> batches = new ArrayList<>();
        for (long timeMs = 1000; timeMs <= 9000; timeMs += 1000) {
            batches.add(batchOf(timeMs, KEYS / 2, row -> 2L * row, _ -> 0));
            batches.add(batchOf(timeMs + 1, KEYS / 1024, row -> 1024L * row + 1, _ -> Long.MAX_VALUE));
            batches.add(batchOf(timeMs + 2, KEYS / 2, row -> 2L * row + 1, _ -> 0));
        }

        assertThat(apply(machine, entryOf(machine, batches.toArray(ReadingBatch[]::new))))
                .contains(Ruling.Finding.NO_ROOM);
        assertThat(machine.openBytes() - Room.bytesOf(SCHEMA, 0, room.openReadings()))
                .isBetween(0L, (long) Room.bytesPerOpenReading(SCHEMA));
    }

    @Test
    void shuffledRowsAreAllPlacedAfterAFullSecond() {
        PartitionMachine machine = machine();
        assertThat(apply(machine, entryOf(machine, batchOf(0, KEYS, row -> row, _ -> 1))))
                .isEmpty();
        for (long from = 0; from < KEYS; from += 1000) {
            long first = from;
            ReadingBatch batch = batchOf(1000, 1000, row -> (first + row) * 7_919 % KEYS, _ -> 1);
            assertThat(apply(machine, entryOf(machine, batch))).isEmpty();
        }

        assertThat(machine.store().listedRows()).isEqualTo(machine.store().listedRowsThrough(1));
    }

    /** A sixth of ten million plugs, in what a node with 4 GB allows it beside the main job's tasks. */
    @Test
    void aLargeFleetIsNeitherRefusedNorPacked() {
        int keys = 17 * KEYS;
        PartitionMachine machine = machine();
        for (int second = 0; second < 7; second++) {
            for (long from = 0; from < keys; from += KEYS) {
                long first = from;
                room = Room.within(SCHEMA, 300_000_000, machine.store().keys().weight(), keys);
                ReadingBatch batch = batchOf(second * 1000L, KEYS, row -> first + row, row -> row);
                assertThat(apply(machine, entryOf(machine, batch))).isEmpty();
            }
        }

        assertThat(machine.store().looseRows()).isEqualTo(7L * keys);
        assertThat(machine.canMakeRoom(room)).isFalse();
        assertThat(chargedBytes).isLessThan(150_000_000);
    }

    private PartitionMachine machine() {
        SlideLog blocks = SlideLog.open(host.disk(), "blocks-" + logs++, host.loop());
        SlideLog spills = SlideLog.open(host.disk(), "spills-" + logs++, host.loop());
        return new PartitionMachine(new PartitionSpec(SCHEMA, 0, 1, 0), () -> blocks, () -> spills, this, logs);
    }

    static ReadingBatch batchOf(long timeMs, int rows, IntToLongFunction key, IntToLongFunction load) {
        ReadingBatch batch = new ReadingBatch(SCHEMA, rows);
        while (batch.size() < rows) {
            int row = batch.addRow();
            batch.longs(0)[row] = timeMs;
            batch.longs(2)[row] = key.applyAsLong(row);
            batch.longs(3)[row] = load.applyAsLong(row);
        }
        return batch;
    }

    private byte[] entryOf(PartitionMachine leader, ReadingBatch... batches) {
        List<Command> commands = Stream.of(batches)
                .<Command>map(batch ->
                        leader.ingestOf(new SentBatch(SCHEMA).load(batch.encode()), Stamp.NOW, clockMs, Long.MAX_VALUE))
                .toList();
        return new Entry(Formats.VERSION, List.of(), false, room, commands, clockMs, floor, Long.MAX_VALUE, List.of())
                .encode(0);
    }

    /** Returns the findings of the last batch. */
    private static List<Ruling.Finding> apply(PartitionMachine machine, byte[] entry) {
        var results = (PartitionMachine.Results) machine.apply(0, entry);
        return ((Ruling.Judged) results.byCommand().getLast()).findings();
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
