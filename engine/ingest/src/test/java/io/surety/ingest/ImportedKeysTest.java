package io.surety.ingest;

import static io.surety.ingest.TestStream.PLUGS;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.ingest.log.Command;
import io.surety.ingest.log.Entry;
import io.surety.ingest.log.SentBatch;
import io.surety.ingest.machine.PartitionMachine;
import io.surety.ingest.machine.Ruling;
import io.surety.platform.sim.SingleMachine;
import io.surety.protocol.HashRange;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.SlideLog;
import io.surety.storage.block.HashKeyTable;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** 0.3.0 committed imports without counting their keys, so a log may hold any. */
class ImportedKeysTest implements PartitionListener {
    private static final int ROWS = 100_000;
    private static final long FULL_AT = HashKeyTable.MAX_KEYS / ROWS;

    private final SingleMachine host = new SingleMachine(1);
    private int version = Formats.VERSION;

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

    /** Senders give a child and its parent all the keys that they take, in either order, with more to come from the parent than senders must leave ids for. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFullChildStillImportsItsParentsLastSlides(boolean parentGoesOn) {
        PartitionMachine parent = machine(false);
        PartitionMachine child = machine(true);
        var _ = run(parent, new Command.Fence(1));
        var _ = run(child, new Command.Inherit(1));
        int atParent = send(parent, 1, 0) + send(parent, 1, 1);
        int atChild = 0;
        for (int fleet = 10; fleet < 10 + FULL_AT - (parentGoesOn ? 3 : 0); fleet++) {
            atChild += send(child, 2, fleet);
            Object lease = run(
                    parent, new Command.GrantKeys(HashRange.ALL, child.leases().wanted()));
            var _ = run(child, new Command.TakeKeys((Integer) lease));
        }
        parent.restore(parent.state());
        child.restore(child.state());
        for (int fleet = 2; fleet < 6; fleet++) {
            atParent += send(parent, 1, fleet);
            atChild += send(child, 2, 100 + fleet);
        }
        assertThat(atParent + atChild).isEqualTo(HashKeyTable.MAX_IDS);

        var _ = run(parent, new Command.Sync(), 6_500);
        Extract last = Extract.of(parent.store(), HashRange.ALL, 0, 0, 1, Integer.MAX_VALUE);
        var _ = run(child, new Command.Import(last), 6_500);
        assertThat(child.store().closedThrough()).isEqualTo(1);
        assertThat(plugsIn(child, 1)).hasSize(atParent).isEqualTo(plugsIn(parent, 1));
    }

    @Test
    @ExpectedToFail(value = "the two have more keys than ids can number", withExceptions = AssertionError.class)
    void aChildThatWasFilledWithoutLeasesStillImportsItsParentsLastSlide() {
        PartitionMachine parent = machine(false);
        PartitionMachine child = machine(true);
        version = Formats.KEY_LEASES - 1;
        var _ = run(parent, new Command.Fence(1));
        var _ = run(child, new Command.Inherit(1));
        int saved = send(parent, 1, 0) + send(parent, 1, 1);
        for (int fleet = 10; fleet < 10 + FULL_AT; fleet++) {
            saved += send(child, 2, fleet);
        }
        if (saved != HashKeyTable.MAX_KEYS + 2 * ROWS) {
            throw new IllegalStateException("only " + saved + " keys were saved");
        }

        version = Formats.VERSION;
        var _ = run(parent, new Command.Sync(), 6_500);
        Extract last = Extract.of(parent.store(), HashRange.ALL, 0, 0, 1, Integer.MAX_VALUE);
        var _ = run(child, new Command.Import(last), 6_500);
        assertThat(child.store().closedThrough()).isEqualTo(1);
    }

    @Test
    void aLeaseCostsNeitherASiblingNorTheParentsOtherKeysAnything() {
        PartitionMachine parent = machine(false);
        HashRange lower = HashRange.ALL.part(0, 2);
        HashRange upper = HashRange.ALL.part(1, 2);
        boolean inLower = lower.contains(batchOf(1).hashOf(0));
        var _ = run(parent, new Command.Fence(1));
        assertThat(send(parent, 1, 0)).isEqualTo(ROWS);

        assertThat(run(parent, new Command.GrantKeys(inLower ? upper : lower, Integer.MAX_VALUE)))
                .isEqualTo(HashKeyTable.MAX_IDS);
        assertThat(send(parent, 1, 1)).isEqualTo(ROWS);
        assertThat(run(parent, new Command.GrantKeys(inLower ? lower : upper, Integer.MAX_VALUE)))
                .isEqualTo(HashKeyTable.MAX_IDS - 2 * ROWS);
    }

    private PartitionMachine machine(boolean child) {
        SlideLog blocks = SlideLog.open(host.disk(), child ? "child" : "parent", host.loop());
        return new PartitionMachine(
                new PartitionSpec(PLUGS, 0, HashRange.ALL, 0, 0, child), () -> blocks, TestSpills::unwanted, this, 1);
    }

    /** Sends a reading of each key of a fleet, and returns how many are saved. */
    private int send(PartitionMachine machine, long slide, int fleet) {
        ReadingBatch batch = batchOf(fleet);
        Arrays.fill(batch.longs(0), slide * 1000 - 1);
        Command.Ingest ingest = version < Formats.SORTED_BATCHES
                ? new Command.Ingest(Stamp.NOW, 5_000, OldBatches.ofStrangers(batch), 0, 0)
                : machine.ingestOf(new SentBatch(PLUGS).load(batch.encode()), Stamp.NOW, 5_000, 0);
        Ruling.Judged ruling = (Ruling.Judged) run(machine, ingest);
        return ROWS - ruling.rows().length;
    }

    private Object run(PartitionMachine machine, Command command) {
        return run(machine, command, 5_000);
    }

    private Object run(PartitionMachine machine, Command command, long clockMs) {
        return run(machine, command, clockMs, 0);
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

    private void importNewKeys(PartitionMachine machine, long slide, long floor) {
        Command take = new Command.Import(
                new Extract(slide - 1, 0, slide, false, List.of(batchOf(slide).encode())));
        var _ = run(machine, take, 86_400_000, floor);
    }

    private Object run(PartitionMachine machine, Command command, long clockMs, long floor) {
        Entry entry = new Entry(
                version, List.of(), false, Room.MOST, List.of(command), clockMs, floor, Long.MAX_VALUE, List.of());
        byte[] encoded = entry.encode(0);
        // The last two versions lay these entries out alike.
        encoded[0] = (byte) version;
        if (version < Formats.SORTED_BATCHES && command instanceof Command.Ingest) {
            // It had no activeAfter, which is the byte before the entry's last three longs.
            int at = encoded.length - 3 * Long.BYTES - 1;
            encoded = new ByteWriter()
                    .putRaw(encoded, 0, at)
                    .putRaw(encoded, at + 1, 3 * Long.BYTES)
                    .toBytes();
        }
        return ((PartitionMachine.Results) machine.apply(0, encoded))
                .byCommand()
                .getFirst();
    }

    @Override
    public void slidesClosed() {}

    @Override
    public void restored() {}
}
