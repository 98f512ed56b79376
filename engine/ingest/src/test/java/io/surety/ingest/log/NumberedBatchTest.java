package io.surety.ingest.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.ingest.Formats;
import io.surety.ingest.PartitionListener;
import io.surety.ingest.PartitionSpec;
import io.surety.ingest.Room;
import io.surety.ingest.Stamp;
import io.surety.ingest.TestSpills;
import io.surety.ingest.machine.PartitionMachine;
import io.surety.ingest.machine.Ruling;
import io.surety.platform.sim.SingleMachine;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.numbered.NumberedFormat;
import io.surety.protocol.numbered.NumberedWriter;
import io.surety.protocol.numbered.Proof;
import io.surety.storage.SlideLog;
import io.surety.storage.block.Block;
import io.surety.storage.block.HashKeyTable;
import io.surety.workload.PlugStream;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class NumberedBatchTest implements PartitionListener {
    private static final StreamSchema SCHEMA = PlugStream.SCHEMA;
    private static final long START = 1_800_000_000;

    private final SingleMachine host = new SingleMachine(1);
    private final SlideLog log = SlideLog.open(host.disk(), "blocks", host.loop());
    private final PartitionMachine machine =
            new PartitionMachine(new PartitionSpec(SCHEMA, 0, 1, START - 10), () -> log, TestSpills::unwanted, this, 1);

    @Test
    void knownKeysTakeNoRoomInTheLog() {
        long[] plugs = new SplittableRandom(1).longs(5000).toArray();
        Command.Ingest first = commandFor(START, plugs);
        apply(List.of(first), START, Long.MIN_VALUE);

        assertThat(commandFor(START + 1, plugs).batch().length).isLessThan(first.batch().length / 50);
    }

    @Test
    void idsThatMayHavePassedToOtherKeysAreNotTrusted() {
        apply(List.of(commandFor(START, 1, 2, 3)), START, Long.MIN_VALUE);
        Command.Ingest overtaken = commandFor(START + 1, 1, 2, 3);
        long later = START + 100_000;
        apply(List.of(), later, Long.MAX_VALUE);
        apply(List.of(commandFor(later, 7, 8, 9)), later, Long.MIN_VALUE);
        assertThat(machine.store().keys().reuses()).isEqualTo(3);

        assertThat(apply(List.of(overtaken), later, Long.MIN_VALUE)).containsExactly(new Ruling.Outdated());
    }

    @Test
    void rowsKeepTheirKeysThroughGapsSwapsStrangersAndReuse() {
        SplittableRandom random = new SplittableRandom(2);
        for (long step = 0; step < 200; step++) {
            long second = START + step * 100;
            int skipOneIn = 2 << random.nextInt(8);
            long[] plugs = LongStream.range(step * 10, step * 10 + 1000)
                    .filter(_ -> random.nextInt(skipOneIn) > 0)
                    .toArray();
            for (int swaps = random.nextInt(1 << random.nextInt(10)); swaps > 0; swaps--) {
                int one = random.nextInt(plugs.length);
                int other = random.nextInt(plugs.length);
                long plug = plugs[one];
                plugs[one] = plugs[other];
                plugs[other] = plug;
            }
            apply(List.of(commandFor(second, plugs)), second + 50, Long.MAX_VALUE);

            Block block = machine.store().read(second + 1);
            HashKeyTable keys = machine.store().keys();
            assertThat(IntStream.range(0, block.size())
                            .mapToLong(row -> keys.longPart(block.keyIds()[row], 1))
                            .sorted()
                            .toArray())
                    .isEqualTo(LongStream.of(plugs).sorted().toArray());
        }
        assertThat(machine.store().keys().reuses()).isGreaterThan(1000);
    }

    @Test
    void aSendersOwnBytesAreLoggedIfTheirIdsAreItsKeys() {
        apply(List.of(commandFor(START, 1, 2, 3)), START, Long.MIN_VALUE);
        byte[] honest = numbered(START + 1, 2, 0, 3, 1);

        assertThat(machine.ingestOf(load(honest, START), Stamp.NOW, START * 1000, 0)
                        .batch())
                .isSameAs(honest);
        assertStale(numbered(START + 1, 2, 0, 1, 3), START);
        assertStale(numbered(START + 1, 3, 0, 4, 1), START);
    }

    @Test
    void anIdThatIsAboutToBeFreedGivesWayToItsKeyAndAFreedOneIsStale() {
        apply(List.of(commandFor(START, 1, 2)), START, Long.MIN_VALUE);
        var _ = load(numbered(START + 1, 0, 1, 1, 2), START);
        long later = START + 100_000;
        apply(List.of(commandFor(later, 2)), later, Long.MIN_VALUE);
        byte[] sent = numbered(later + 1, 0, 1, 1, 2);
        byte[] logged =
                machine.ingestOf(load(sent, later), Stamp.NOW, later * 1000, 0).batch();
        assertThat(ReadingBatch.decode(SCHEMA, NumberedFormat.strangersOf(logged))
                        .keyOf(0))
                .containsExactly(0L, 1L);

        apply(List.of(), later, Long.MAX_VALUE);
        assertThat(machine.store().keys().reuses()).isOne();
        assertStale(sent, later);
    }

    /** Two rows, of plugs below 7. */
    private static byte[] numbered(long second, int id, int otherId, long plug, long otherPlug) {
        ReadingBatch batch = new ReadingBatch(SCHEMA, 2);
        batch.resize(2);
        Arrays.fill(batch.longs(SCHEMA.timeColumn()), second * 1000);
        long home = Proof.fold(Proof.SEED, 0);
        long proof = Proof.of(Proof.fold(home, plug), id) + Proof.of(Proof.fold(home, otherPlug), otherId);
        return new NumberedWriter(SCHEMA)
                .write(batch, new int[] {id, otherId}, proof)
                .bytes();
    }

    private SentBatch load(byte[] sent, long second) {
        return new SentBatch(SCHEMA).load(sent, machine.activeIds(), machine.activeAfter(second * 1000));
    }

    private void assertStale(byte[] sent, long second) {
        assertThatThrownBy(() -> load(sent, second)).hasMessageContaining("send its keys");
    }

    private Command.Ingest commandFor(long second, long... plugs) {
        ReadingBatch batch = new ReadingBatch(SCHEMA, plugs.length);
        for (long plug : plugs) {
            int row = batch.addRow();
            batch.longs(SCHEMA.timeColumn())[row] = second * 1000;
            batch.longs(SCHEMA.keyColumns().get(0))[row] = plug / 7;
            batch.longs(SCHEMA.keyColumns().get(1))[row] = plug;
        }
        return machine.ingestOf(new SentBatch(SCHEMA).load(batch.encode()), Stamp.NOW, second * 1000, 0);
    }

    private List<Object> apply(List<Command> commands, long second, long floor) {
        byte[] entry = new Entry(
                        Formats.VERSION,
                        List.of(),
                        false,
                        Room.MOST,
                        commands,
                        second * 1000,
                        floor,
                        Long.MAX_VALUE,
                        List.of())
                .encode(0);
        return ((PartitionMachine.Results) machine.apply(0, entry)).byCommand();
    }

    @Override
    public void slidesClosed() {}

    @Override
    public void restored() {}
}
