package io.surety.ingest;

import static io.surety.ingest.DenseSecondsTest.SCHEMA;
import static io.surety.ingest.DenseSecondsTest.batchOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.consensus.model.Position;
import io.surety.consensus.store.CopiedLog;
import io.surety.ingest.log.Command;
import io.surety.ingest.log.Entry;
import io.surety.ingest.log.SentBatch;
import io.surety.ingest.machine.PartitionMachine;
import io.surety.platform.sim.SingleMachine;
import io.surety.protocol.ReadingBatch;
import io.surety.storage.SlideLog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A partition's state follows from its log alone, and a replica that differs all the same does no harm. */
class ReplicasAgreeTest implements PartitionListener {
    private static final int KEYS = 6_000;
    private static final int KEYS_AHEAD = 300;

    private final SingleMachine host = new SingleMachine(1);
    private Room room = Room.MOST;
    private long clockMs = 5_000;
    private long floor = Long.MIN_VALUE;
    private long index;
    private int logs;
    private final List<SlideLog> blockLogs = new ArrayList<>();
    private final SortedMap<Long, byte[]> replicasLog = new TreeMap<>();
    private final PartitionMachine leader = machine();
    private final PartitionMachine replica = machine();

    /** Sparse seconds fill by tiny batches and large ones, with rows that a later second has overtaken, and some spill. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void aReplicaThatKeepsRestartingMatchesOneThatRunsOn(int seed) {
        Random random = new Random(seed);
        commit(ingest(batchOf(clockMs, KEYS, row -> row, _ -> 1)), leader, replica);
        int recalls = 0;
        for (int round = 0; round < 150; round++) {
            clockMs += 2_000;
            floor = leader.store().closedThrough();
            commit(ingest(batchOf(clockMs + 5_000, KEYS_AHEAD, row -> row, _ -> 1)), leader, replica);
            for (int step = 0; step < 4; step++) {
                replica.restore(replica.state());
                int first = step == 1 ? KEYS_AHEAD : 1_024 + random.nextInt(KEYS - 2_000);
                int rows = 1 + random.nextInt(step > 0 ? 600 : 150);
                int overtaken = step > 1 ? 1 + random.nextInt(2) : -1;
                long timeMs = clockMs + 2_000 + step;
                IntToLongFunction key = row ->
                        row < overtaken ? 1_000 + row : row == overtaken ? random.nextInt(KEYS_AHEAD) : first + row;
                commit(ingest(batchOf(timeMs, rows, key, _ -> random.nextLong())), leader, replica);
            }
            if (round % 10 == 0) {
                spillAt(leader, replica);
            }
            recalls += recallAll();

            assertThat(Arrays.equals(replica.state(), leader.state()))
                    .as("the same state after round %d", round)
                    .isTrue();
        }
        assertThat(recalls).isPositive();
    }

    /** As release 0.3.0 could leave them. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplicaWithOtherSpillsClosesTheSameBlocks(boolean leaderSpills) {
        fillSeconds(0);
        spillAt(replica);
        fillSeconds(1);
        if (leaderSpills) {
            spillAt(leader, replica);
        }
        clockMs += 30_000;
        commit(new Command.Sync(), leader, replica);
        assertThat(recallAll() > 0).isEqualTo(leaderSpills);
        commit(new Command.Sync(), leader, replica);

        assertThat(replica.flaw()).isNull();
        assertThat(replica.store().closedThrough()).isEqualTo(leader.store().closedThrough());
        for (long slide = 6; slide < 12; slide++) {
            assertThat(leader.store().sizeOf(slide)).isEqualTo(600);
            assertThat(blockLogs.getLast().get(slide))
                    .isEqualTo(blockLogs.getFirst().get(slide));
        }
    }

    @Test
    void untilThenItKnowsThatTheyAreFinal() {
        fillSeconds(0);
        spillAt(replica);
        assertThat(replica.finalThrough()).isLessThanOrEqualTo(replica.store().closedThrough());
        clockMs += 30_000;
        commit(new Command.Sync(), leader, replica);

        assertThat(replica.finalThrough())
                .isEqualTo(leader.store().closedThrough())
                .isGreaterThan(replica.store().closedThrough());
    }

    @Test
    void aReplicaWhoseIdsNameOtherKeysStopsBeforeItSavesUnderThem() {
        commit(ingest(batchOf(clockMs, 2, row -> row, _ -> 1)), leader);
        index--;
        commit(replica.ingestOf(sent(batchOf(clockMs, 2, row -> 1 - row, _ -> 1)), Stamp.NOW, clockMs, 0), replica);

        commit(ingest(batchOf(clockMs + 1_000, 1, _ -> 0, _ -> 1)), leader, replica);

        assertThat(leader.flaw()).isNull();
        assertThat(replica.flaw()).contains("other readings or keys");
        assertThat(replica.store().looseRows()).isEqualTo(2);
        assertThat(replica.snapshot()).isNotDone();
    }

    @Test
    void aCopyOfItsLogStopsThereToo() {
        aReplicaWhoseIdsNameOtherKeysStopsBeforeItSavesUnderThem();
        PartitionMachine copy = machine();

        new CopiedLog(new Position(1, index), null, replicasLog).replayInto(copy);

        assertThat(copy.flaw()).isEqualTo(replica.flaw());
        assertThat(copy.store().looseRows()).isEqualTo(2);
    }

    private void fillSeconds(int millisecond) {
        Random random = new Random(millisecond);
        for (long second = 5; second < 11; second++) {
            commit(
                    ingest(batchOf(second * 1000 + millisecond, 300, row -> row, _ -> random.nextLong())),
                    leader,
                    replica);
        }
    }

    private void spillAt(PartitionMachine... replicas) {
        room = new Room(Integer.MAX_VALUE, 100);
        commit(new Command.Sync(), replicas);
        room = Room.MOST;
    }

    private int recallAll() {
        int recalls = 0;
        for (; leader.needsRecall(); recalls++) {
            commit(leader.recall(Long.MAX_VALUE), leader, replica);
        }
        return recalls;
    }

    private PartitionMachine machine() {
        SlideLog blocks = SlideLog.open(host.disk(), "blocks-" + logs++, host.loop());
        SlideLog spills = SlideLog.open(host.disk(), "spills-" + logs++, host.loop());
        blockLogs.add(blocks);
        return new PartitionMachine(new PartitionSpec(SCHEMA, 0, 1, 0), () -> blocks, () -> spills, this, logs);
    }

    private Command ingest(ReadingBatch batch) {
        return leader.ingestOf(sent(batch), Stamp.NOW, clockMs, Long.MAX_VALUE);
    }

    private static SentBatch sent(ReadingBatch batch) {
        return new SentBatch(SCHEMA).load(batch.encode());
    }

    private void commit(Command command, PartitionMachine... replicas) {
        Command testimony = replicas.length > 1 ? leader.testimony() : null;
        List<Command> commands = testimony == null ? List.of(command) : List.of(testimony, command);
        byte[] entry = new Entry(
                        Formats.VERSION, List.of(), false, room, commands, clockMs, floor, Long.MAX_VALUE, List.of())
                .encode(0);
        index++;
        for (PartitionMachine each : replicas) {
            each.apply(index, entry);
        }
        if (List.of(replicas).contains(replica)) {
            replicasLog.put(index, entry);
        }
    }

    @Override
    public void slidesClosed() {}

    @Override
    public void restored() {}
}
