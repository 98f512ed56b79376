package io.surety.ingest;

import static io.surety.ingest.TestStream.PLUGS;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.ingest.log.Command;
import io.surety.ingest.log.Entry;
import io.surety.ingest.machine.PartitionMachine;
import io.surety.platform.sim.SingleMachine;
import io.surety.protocol.HashRange;
import io.surety.protocol.ReadingBatch;
import io.surety.storage.SlideLog;
import io.surety.storage.block.HashKeyTable;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** 0.3.0 committed imports without counting their keys, so a log may hold any. */
class ImportedKeysTest implements PartitionListener {
    private static final int ROWS = 100_000;
    private static final long FULL_AT = HashKeyTable.MAX_KEYS / ROWS;

    private final SingleMachine host = new SingleMachine(1);

    @Test
    void anImportPastTheSendersLimitIsTakenWhileThereAreIdsAndThenWaitsForSome() {
        SlideLog blocks = SlideLog.open(host.disk(), "blocks", host.loop());
        PartitionMachine machine = new PartitionMachine(
                new PartitionSpec(PLUGS, 0, HashRange.ALL, 0, 0, true), () -> blocks, TestSpills::unwanted, this, 1);
        for (long slide = 1; slide <= FULL_AT + 2; slide++) {
            importNewKeys(machine, slide, 0);
        }
        assertThat(machine.store().closedThrough()).isEqualTo(FULL_AT + 1);
        assertThat(machine.imported()).isZero();

        machine.restore(machine.state());
        assertThat(machine.store().keys().size()).isEqualTo(HashKeyTable.MAX_KEYS + ROWS);
        assertThat(plugsIn(machine, FULL_AT + 1)).isEqualTo(plugsOf(FULL_AT + 1));

        // The first of these frees the oldest slide's keys.
        importNewKeys(machine, FULL_AT + 2, 1);
        importNewKeys(machine, FULL_AT + 2, 1);
        assertThat(plugsIn(machine, FULL_AT + 2)).isEqualTo(plugsOf(FULL_AT + 2));
    }

    /** Senders fill a child's own slides, while its parent's last one has more keys than the ids that they must leave. */
    @Test
    @ExpectedToFail(
            value = "a child keeps only 194,303 ids for its parent's keys",
            withExceptions = AssertionError.class)
    void aFullChildStillImportsItsParentsLastSlides() {
        SlideLog blocks = SlideLog.open(host.disk(), "blocks", host.loop());
        PartitionMachine child = new PartitionMachine(
                new PartitionSpec(PLUGS, 0, HashRange.ALL, 0, 0, true), () -> blocks, TestSpills::unwanted, this, 1);
        for (long slide = 3; slide < 3 + FULL_AT; slide++) {
            ReadingBatch sent = batchOf(slide);
            for (int row = 0; row < ROWS; row++) {
                var _ = child.store().noteKey(sent, row);
            }
        }
        importNewKeys(child, 1, 0);
        importNewKeys(child, 2, 0);
        assertThat(child.store().closedThrough()).isEqualTo(2);
    }

    private static long[] plugsOf(long slide) {
        return LongStream.range(slide * ROWS, (slide + 1) * ROWS).toArray();
    }

    private static long[] plugsIn(PartitionMachine machine, long slide) {
        return Extract.wholeSlide(machine.store(), HashRange.ALL, slide).stream()
                .map(batch -> ReadingBatch.decode(PLUGS, batch))
                .flatMapToLong(batch -> Arrays.stream(batch.longs(2), 0, batch.size()))
                .sorted()
                .toArray();
    }

    private static ReadingBatch batchOf(long slide) {
        ReadingBatch batch = new ReadingBatch(PLUGS, ROWS);
        for (long plug : plugsOf(slide)) {
            int row = batch.addRow();
            batch.longs(0)[row] = slide * 1000 - 1;
            batch.longs(2)[row] = plug;
        }
        return batch;
    }

    private static void importNewKeys(PartitionMachine machine, long slide, long floor) {
        Command take = new Command.Import(
                new Extract(slide - 1, 0, slide, false, List.of(batchOf(slide).encode())));
        var _ = machine.apply(
                0,
                new Entry(
                                Formats.VERSION,
                                List.of(),
                                false,
                                Room.MOST,
                                List.of(take),
                                86_400_000,
                                floor,
                                Long.MAX_VALUE,
                                List.of())
                        .encode(0));
    }

    @Override
    public void slidesClosed() {}

    @Override
    public void restored() {}
}
