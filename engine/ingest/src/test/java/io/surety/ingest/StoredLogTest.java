package io.surety.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.ingest.log.Command;
import io.surety.ingest.log.Entry;
import io.surety.ingest.log.LoanReply;
import io.surety.ingest.log.LoanRequest;
import io.surety.ingest.log.Tally;
import io.surety.ingest.machine.PartitionMachine;
import io.surety.ingest.machine.Ruling;
import io.surety.ingest.replica.Partition;
import io.surety.protocol.HashRange;
import io.surety.protocol.Outage;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Verdicts;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.SlideLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each log was written by the last build with its format. A line has an entry and what that build made of it, or its snapshot. */
class StoredLogTest {
    @Test
    void aLogWithChangesOfEveryTermAndLoansAcrossClosesReplaysToTheVerdictsThatItGave() throws IOException {
        assertThat(replay("format-4.log", 2, false)).contains("FUTURE", "DEFERRED", "DUPLICATE", "OVER_RATE");
    }

    /** Its fleet falls silent as it goes live, while young, while small, and at last while large enough to be held. */
    @Test
    void aLogWithSilencesReplaysToTheVerdictsThatItGave() throws IOException {
        var _ = replay("format-4-silences.log", 1, false);
    }

    @Test
    void soDoesOneWhoseEntriesHoldSecondsWithNoLoggedClose() throws IOException {
        assertThat(replay("format-5-holds.log", 2, false)).contains("DEFERRED", "OVER_RATE");
    }

    @Test
    void soDoesOneWhoseHoldSpillsAndFillsTheRoom() throws IOException {
        assertThat(replay("format-5-spills.log", 1, false)).contains("NO_ROOM");
    }

    @Test
    void soDoThoseOfASplitThatASilenceCrosses() throws IOException {
        var _ = replay("format-5-parent.log", 1, false);
        var _ = replay("format-5-child.log", 1, true);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBackfillThatGoesLiveAfterTheUpgradeHoldsTheGap(boolean syncsFirst) throws IOException {
        TestStream stream = backfilled();
        long gap = stream.manualClockMs / 1000 + 2;
        if (syncsFirst) {
            stream.advance(0);
        }
        stream.limits.add(new Terms(gap + 10, 0, Timing.of(TestStream.PLUGS, new Outage(0.95, 120_000))));
        stream.wall = true;
        stream.host.simulation().runFor(3_000);

        for (long slide = gap; slide <= stream.clockMs() / 1000; slide++) {
            long timeMs = slide * 1000 - 1;
            ReadingBatch batch = TestStream.plugs(LongStream.range(0, 30)
                    .mapToObj(plug -> new long[] {timeMs, plug, plug, 1})
                    .toArray(long[][]::new));
            assertThat(stream.send(batch)).isEqualTo(Verdicts.allSaved(30));
        }
        Replay.check(stream, 0);
    }

    /** Its key ids may name other keys at another replica, which must find that out before it uses them. */
    @Test
    void theFirstBatchAfterTheUpgradeFollowsAnOutcomeThatEveryReplicaCanCheck() throws IOException {
        TestStream stream = backfilled();
        List<byte[]> log = stream.groups.getFirst().log;
        int before = log.size();

        var _ = stream.send(TestStream.plugs(new long[] {stream.manualClockMs, 1, 1, 1}));

        assertThat(log.stream().skip(before).map(entry -> Entry.decode(entry).commands()))
                .filteredOn(commands -> commands.stream().anyMatch(Command.Ingest.class::isInstance))
                .singleElement()
                .matches(commands -> commands.getFirst() instanceof Command.Witness witness
                        && witness.outcomes().getLast().index() > before);
    }

    /** That build forgot a closed slide's loans, so the same allowance could be lent twice. */
    @Test
    void slidesThatClosedBeforeTheUpgradeLendNothing() throws IOException {
        TestStream stream = backfilled();
        Partition partition = stream.partitions.getFirst();
        long closed = partition.closedThrough();
        stream.limits.add(new Terms(closed, 1_000, stream.limits.getFirst().timing()));
        stream.advance(1_000);

        ByteWriter request = new ByteWriter();
        List<LoanRequest.Ask> asks = LongStream.of(closed, closed + 1)
                .mapToObj(slide -> new LoanRequest.Ask(slide, 1_000, 10, new Tally()))
                .toList();
        new LoanRequest(1, true, asks).write(request);
        LoanReply reply = LoanReply.read(new ByteReader(stream.host.await(partition.lend(request.toBytes()))));
        assertThat(reply.statements()).extracting(LoanReply.Statement::slide).containsExactly(closed + 1);
    }

    /** That build sent a slide's readings by value, so as many of them by key are not the same ones. */
    @Test
    void aSlideThatWasImportedInPartBeginsAgainAfterTheUpgrade() throws IOException {
        TestStream stream = new TestStream(1, TestStream.PLUGS, 1);
        long origin = stream.specs.getFirst().origin();
        PartitionSpec spec = new PartitionSpec(TestStream.PLUGS, 1, HashRange.ALL, origin, origin, true);
        SlideLog log = SlideLog.open(stream.host.disk(), "replay", stream.host.loop());
        PartitionMachine child = new PartitionMachine(spec, () -> log, TestSpills::unwanted, stream, 0);
        child.apply(
                0,
                Base64.getDecoder()
                        .decode(linesOf("format-5-child.log").getFirst().split(" ", 2)[0]));
        long after = child.store().closedThrough();
        ReadingBatch part = TestStream.plugs(new long[] {after * 1000, 1, 1, 1});
        child.store().addAll(part);
        child.restore(child.state());

        child.apply(1, entryOf(new Command.Import(new Extract(after, 1, after + 1, false, List.of()))));
        assertThat(child.store().closedThrough()).isEqualTo(after);
        assertThat(child.store().rowsIn(after + 1)).isZero();

        child.apply(2, entryOf(new Command.Import(new Extract(after, 0, after, true, List.of(part.encode())))));
        child.restore(child.state());
        child.apply(3, entryOf(new Command.Import(new Extract(after, 1, after + 1, false, List.of()))));
        assertThat(child.store().sizeOf(after + 1)).isOne();
    }

    private static byte[] entryOf(Command command) {
        return new Entry(
                        Formats.VERSION, List.of(), false, Room.MOST, List.of(command), 0, 0, Long.MAX_VALUE, List.of())
                .encode(0);
    }

    /** With the entries that have a manual clock, which is a minute behind the wall's. */
    private static TestStream backfilled() throws IOException {
        TestStream stream = new TestStream(1, TestStream.PLUGS, 1);
        for (String line : linesOf("format-4-silences.log")) {
            byte[] entry = Base64.getDecoder().decode(line.split(" ", 2)[0]);
            if (Entry.decode(entry).wallClock()) {
                break;
            }
            var _ = stream.host.await(stream.groups.getFirst().propose(entry));
            stream.manualClockMs = Entry.decode(entry).clockMs();
            stream.limits.addAll(Entry.decode(entry).terms());
        }
        stream.host
                .simulation()
                .runFor(stream.manualClockMs + 60_000 - stream.host.simulation().nowMs());
        assertThat(stream.groups.getFirst().log)
                .allMatch(entry -> Entry.decode(entry).version() == 4);
        return stream;
    }

    private static List<String> linesOf(String file) throws IOException {
        return Files.readAllLines(Path.of("src/test/stored", file));
    }

    /** Once straight through, and once with a restart at each stored snapshot, and from one of this build's every few entries. */
    private static String replay(String file, int partitions, boolean child) throws IOException {
        List<String> lines = linesOf(file);
        for (boolean restarts : List.of(false, true)) {
            TestStream stream = new TestStream(1, TestStream.PLUGS, partitions);
            long origin = stream.specs.getFirst().origin();
            PartitionSpec spec = child
                    ? new PartitionSpec(TestStream.PLUGS, 1, HashRange.ALL.part(0, 2), origin, origin, true)
                    : stream.specs.getFirst();
            SlideLog log = SlideLog.open(stream.host.disk(), "replay", stream.host.loop());
            SlideLog spills = SlideLog.open(stream.host.disk(), "replay-spills", stream.host.loop());
            PartitionMachine machine = new PartitionMachine(spec, () -> log, () -> spills, stream, 0);
            for (int index = 0; index < lines.size(); index++) {
                String[] parts = lines.get(index).split(" ", 2);
                byte[] bytes = Base64.getDecoder().decode(parts[0]);
                boolean stored = parts[1].equals("snapshot");
                if (!stored) {
                    assertThat(outcome(machine, index, bytes))
                            .as("line %d", index)
                            .isEqualTo(parts[1]);
                }
                if (restarts && (stored || index % 7 == 0)) {
                    byte[] snapshot = stored ? bytes : stream.host.await(machine.snapshot());
                    machine = new PartitionMachine(spec, () -> log, () -> spills, stream, 0);
                    machine.restore(snapshot);
                }
            }
        }
        return String.join("", lines);
    }

    private static String outcome(PartitionMachine machine, int index, byte[] entry) {
        StringBuilder text = new StringBuilder();
        for (Object result : ((PartitionMachine.Results) machine.apply(index, entry)).byCommand()) {
            if (result instanceof Ruling.Judged judged) {
                text.append(Arrays.toString(judged.rows())).append(judged.findings());
            }
        }
        return text + " closed " + machine.store().closedThrough() + " floor "
                + machine.store().floor();
    }
}
