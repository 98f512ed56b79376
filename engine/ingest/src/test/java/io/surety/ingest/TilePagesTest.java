package io.surety.ingest;

import static io.surety.ingest.TestStream.PLUGS;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.surety.ingest.log.Command;
import io.surety.ingest.log.Entry;
import io.surety.ingest.machine.PartitionMachine;
import io.surety.ingest.replica.Partition;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.protocol.numbered.NumberedWriter;
import io.surety.storage.block.Block;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Dense seconds that stay open until they crowd the room. A long lateness stands for a hold. */
class TilePagesTest {
    private static final StreamSchema SCHEMA =
            new StreamSchema(PLUGS.columns(), 0, List.of(1, 2), -1, 1_000_000_000, null, 100_000, 10_000, 600_000);
    private static final int KEYS = 20_000;
    private static final int SECONDS = 40;
    private static final int ROOM = 120_000;

    private final TestStream stream = new TestStream(1, SCHEMA, 1);
    private final Partition partition = stream.partitions.getFirst();
    private final PartitionMachine machine = (PartitionMachine) stream.groups.getFirst().machine;
    private final long start = stream.manualClockMs / 1000;

    @Test
    void aSecondIsNotPackedWhileItFills() {
        stream.room = new Room(Integer.MAX_VALUE, ROOM);
        for (int second = 0; second < SECONDS; second++) {
            for (int part = 0; part < 4; part++) {
                int each = part;
                stream.send(readings(second, key -> key % 4 == each, 1));
            }
            assertThat(machine.store().packedRowsIn(start + second + 1)).isZero();
            assertThat(machine.store().packedRowsIn(start + second - 2)).isZero();
            stream.advance(1_000);
        }

        assertThat(machine.spills().oldestSlide()).isLessThan(start + SECONDS);
    }

    /** Decoding the pages that a resend of one key in 100 touches would allocate over 30 bytes for each of the second's keys. */
    @Test
    void aResendDecodesNoPage() {
        hold(SECONDS, _ -> true);
        int packed = IntStream.range(0, 16)
                .filter(second -> machine.store().packedRowsIn(start + second + 1) > 0)
                .findFirst()
                .orElseThrow();
        ReadingBatch resend = readings(packed, key -> key % 100 == 0, 1);
        stream.send(resend);

        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        assertThat(stream.send(resend).count(Verdict.DUPLICATE)).isEqualTo(resend.size());
        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(15L * KEYS);
    }

    /** The cluster reaches the level of tile pages before the hold, in it, or not at all. */
    @ParameterizedTest
    @ValueSource(ints = {0, SECONDS / 2, SECONDS})
    void stragglersAndResendsGetTheirVerdictsAndTheBlocksAreWhole(int secondsAtFirstLevel) {
        hold(secondsAtFirstLevel, SECONDS, key -> key % 7 != 0);
        assertThat(machine.state()[0])
                .isEqualTo((byte) (secondsAtFirstLevel < SECONDS ? Formats.VERSION : Formats.FIRST_LEVELS_VERSION));
        for (int second = 0; second < SECONDS; second++) {
            ReadingBatch mixed = readings(second, key -> key % 7 == 0 || key % 50 == 1, 1);
            Verdicts verdicts = stream.send(mixed);
            for (int row = 0; row < mixed.size(); row++) {
                assertThat(verdicts.of(row))
                        .isEqualTo(mixed.longs(1)[row] % 7 == 0 ? Verdict.SAVED : Verdict.DUPLICATE);
            }
            assertThat(stream.send(readings(second, key -> key % 100 == 0, 2)).count(Verdict.CONFLICT))
                    .isEqualTo(KEYS / 100);
        }
        stream.advance(110_000);
        stream.host.simulation().runFor(5_000);

        int[] keyIds = partition.blocks().read(start + 1).keyIds();
        for (int second = 0; second < SECONDS; second++) {
            Block block = partition.blocks().read(start + second + 1);
            assertThat(block.keyIds()).hasSize(KEYS).isEqualTo(keyIds);
            assertThat(LongStream.of(block.column(3)).sum())
                    .isEqualTo(Arrays.stream(readings(second, _ -> true, 1).longs(3), 0, KEYS)
                            .sum());
        }
        Replay.check(stream, 0);
    }

    @Test
    void aBatchKeepsItsIdsThoughSecondsHaveSpilled() {
        hold(SECONDS, _ -> true);
        assertThat(machine.spills().oldestSlide()).isLessThan(start + SECONDS);
        ReadingBatch live = readings(SECONDS, _ -> true, 1);
        int[] ids = IntStream.range(0, KEYS)
                .map(row -> machine.store().keys().find(live, row))
                .toArray();
        byte[] sent = new NumberedWriter(SCHEMA)
                .write(live, ids, machine.store().keys().proofOf(ids, KEYS))
                .bytes();

        assertThat(stream.host.await(partition.ingest(sent)).verdicts()).isEqualTo(Verdicts.allSaved(KEYS));
        assertThat(stream.groups.getFirst().log)
                .flatMap(entry -> Entry.decode(entry).commands())
                .as("the sender's own bytes are logged")
                .anyMatch(command -> command instanceof Command.Ingest ingest && Arrays.equals(ingest.batch(), sent));
    }

    private void hold(int seconds, IntPredicate reports) {
        hold(0, seconds, reports);
    }

    private void hold(int secondsAtFirstLevel, int seconds, IntPredicate reports) {
        stream.room = new Room(Integer.MAX_VALUE, ROOM);
        for (int second = 0; second < seconds; second++) {
            stream.entryVersion = second < secondsAtFirstLevel ? Formats.FIRST_LEVELS_VERSION : Formats.VERSION;
            assertThat(stream.send(readings(second, reports, 1)).refused()).isZero();
            stream.advance(1_000);
        }
    }

    private ReadingBatch readings(int second, IntPredicate reports, long load) {
        ReadingBatch batch = new ReadingBatch(SCHEMA, 16);
        IntStream.range(0, KEYS).filter(reports).forEach(key -> {
            int row = batch.addRow();
            batch.longs(0)[row] = (start + second) * 1000;
            batch.longs(1)[row] = key;
            batch.longs(3)[row] = load + (key + second) * 7_919L % 10_000_000;
        });
        return batch;
    }
}
