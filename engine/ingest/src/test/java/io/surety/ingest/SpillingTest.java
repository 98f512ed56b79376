package io.surety.ingest;

import static io.surety.ingest.TestStream.PLUGS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.surety.ingest.machine.PartitionMachine;
import io.surety.ingest.replica.Partition;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.storage.block.BlockStore;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Seconds that are open for a long {@code ahead}, with no {@code outage}. */
class SpillingTest {
    private static final StreamSchema SCHEMA =
            new StreamSchema(PLUGS.columns(), 0, List.of(1, 2), -1, 1_000_000_000, null, 5000, 86_400_000, 60_000);
    private static final int ROOM = 40_000;

    private final TestStream stream = new TestStream(1, SCHEMA, 1);
    private final Partition partition = stream.partitions.getFirst();
    private final PartitionMachine machine = (PartitionMachine) stream.groups.getFirst().machine;
    private final long start = stream.manualClockMs / 1000;

    /** In the last case a bit for each key would take more than a second's readings do. */
    @ParameterizedTest
    @CsvSource({"12, 8000, 8000", "200, 1000, 1000", "1500, 60, 60", "800, 100, 50000"})
    void moreThanTheRoomIsSavedFoundAgainAndClosed(int seconds, int readingsEach, int keys) {
        stream.room = new Room(Integer.MAX_VALUE, ROOM);
        for (int second = 0; second < seconds; second++) {
            assertThat(stream.send(readings(second, readingsEach, keys, 1))).isEqualTo(Verdicts.allSaved(readingsEach));
        }
        assertThat(partition.openBytes()).isLessThanOrEqualTo(Room.bytesOf(SCHEMA, 0, ROOM));
        for (int second = 0; second < seconds; second += seconds / 12) {
            assertThat(stream.send(readings(second, readingsEach, keys, 1)).count(Verdict.DUPLICATE))
                    .isEqualTo(readingsEach);
            assertThat(stream.send(readings(second, readingsEach, keys, 2)).count(Verdict.CONFLICT))
                    .isEqualTo(readingsEach);
        }

        int entries = stream.groups.getFirst().log.size();
        stream.advance((seconds + 10) * 1000L);
        stream.host.simulation().runFor(2_000);

        assertThat(partition.closedThrough()).isGreaterThan(start + seconds);
        assertThat(stream.groups.getFirst().log.size() - entries).isLessThan(10);
        assertThat(LongStream.rangeClosed(start + 1, start + seconds).map(stream::readingsIn))
                .containsOnly((long) readingsEach);
        Replay.check(stream, 0);
    }

    @Test
    void anOverloadSaysIfRowsMayHaveBeenSaved() {
        stream.room = new Room(10, ROOM);

        assertThatThrownBy(() -> stream.send(readings(0, 11, 11, 1))).hasMessageEndingWith(Verdicts.PARTLY_SAVED);
        assertThat(stream.readingsIn(start + 1)).isEqualTo(10);
    }

    @Test
    void nothingIsPackedWhileHalfOfTheRoomIsFree() {
        fillHalfOfTheRoom();

        assertThat(machine.store().looseRows()).isEqualTo(ROOM / 2);
    }

    @Test
    void anIdlePartitionSpillsForASmallerReplicaButRefusesNothingForIt() {
        fillHalfOfTheRoom();
        stream.room = stream.room.spillingFor(new Room(0, 1_000));
        stream.host.simulation().runFor(1_000);
        int entries = stream.groups.getFirst().log.size();
        stream.host.simulation().runFor(10_000);

        assertThat(stream.groups.getFirst().log)
                .as("no page goes back and forth")
                .hasSize(entries);
        assertThat(partition.openBytes()).isLessThan(Room.bytesOf(SCHEMA, 0, 1_000));
        assertThat(stream.send(readings(30, 5_000, 5_000, 1))).isEqualTo(Verdicts.allSaved(5_000));
        Replay.check(stream, 0);
    }

    /** Each page spans nearly all keys, as after a backlog that came in no order. Decoding a page allocates about 20 kB. */
    @Test
    void aResendDecodesNoPageForEachOfItsRows() {
        int keys = 50_000;
        int parts = 25;
        stream.send(readings(0, keys, keys, 1));
        ReadingBatch second = readings(1, keys, keys, 1);
        List<ReadingBatch> batches = IntStream.range(0, parts)
                .mapToObj(part -> second.select(IntStream.range(0, keys)
                        .filter(row -> row % parts == part)
                        .toArray()))
                .toList();
        for (ReadingBatch batch : batches) {
            stream.send(batch);
            assertThat(machine.store().packThrough(start + 2, false, BlockStore.Packing.KEY_LISTS))
                    .isTrue();
        }

        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        assertThat(stream.send(batches.getFirst()).count(Verdict.DUPLICATE)).isEqualTo(keys / parts);
        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(20 << 20);
    }

    private void fillHalfOfTheRoom() {
        stream.room = new Room(Integer.MAX_VALUE, ROOM);
        for (int second = 0; second < 20; second++) {
            stream.send(readings(second, ROOM / 40, ROOM / 40, 1));
        }
        stream.host.simulation().runFor(1_000);
    }

    private ReadingBatch readings(int second, int count, int keys, long load) {
        ReadingBatch batch = new ReadingBatch(SCHEMA, count);
        while (batch.size() < count) {
            int row = batch.addRow();
            batch.longs(0)[row] = (start + second) * 1000 + row * 37L % 1000;
            batch.longs(1)[row] = ((long) second * count + row) % keys;
            batch.longs(3)[row] = load + row * 7_919L % 100_000;
        }
        return batch;
    }
}
