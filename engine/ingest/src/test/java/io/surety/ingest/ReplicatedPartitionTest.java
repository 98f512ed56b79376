package io.surety.ingest;

import static io.surety.ingest.TestStream.PLUGS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.consensus.Consensus;
import io.surety.consensus.GroupSpec;
import io.surety.ingest.log.Command;
import io.surety.ingest.log.Entry;
import io.surety.ingest.machine.PartitionMachine;
import io.surety.ingest.replica.Partition;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdicts;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.SlideLog;
import io.surety.storage.block.Block;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three replicas on the real consensus and slide logs, under a wall clock, losing power one at a time. */
class ReplicatedPartitionTest {
    private static final List<String> NODES = List.of("a", "b", "c");
    private static final int ROWS = 50;

    private record Replica(Loop loop, Partition partition, SlideLog log) {
        CompletableFuture<Verdicts> send(byte[] batch) {
            CompletableFuture<Verdicts> reply = new CompletableFuture<>();
            loop.execute(() -> loop.when(
                    partition.ingest(batch).thenApply(Receipt::verdicts),
                    reply::complete,
                    reply::completeExceptionally));
            return reply;
        }
    }

    @Test
    void acknowledgedReadingsAreInEveryCopyOfTheirBlockOnce() {
        for (int seed = 0; seed < 10; seed++) {
            new Run(seed).run();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLeaderThatWasLeftWithOtherKeysSavesNothingThatTheOthersLack(boolean fromSnapshots) {
        Run run = new Run(1);
        String leader = run.upgrade();
        run.giveAnotherKey(leader);
        if (fromSnapshots) {
            run.commitEmptyEntry(Formats.VERSION);
            run.machines.values().forEach(machine -> machine.restore(machine.state()));
        }

        CompletableFuture<Verdicts> reply = run.send(leader, 1);
        run.sim.runFor(5_000);

        assertThat(reply).isCompletedExceptionally();
        assertThat(((SuretyException) reply.exceptionNow()).code().retryable()).isTrue();
        run.machines.forEach((node, machine) -> {
            assertThat(machine.flaw() == null).isEqualTo(node.equals(leader));
            assertThat(machine.store().keys().size()).isEqualTo(node.equals(leader) ? 1 : 0);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneFollowerThatDiffersOrIsDownHoldsUpNoBatchAfterTheUpgrade(boolean down) {
        Run run = new Run(1);
        String leader = run.upgrade();
        String follower = NODES.get((NODES.indexOf(leader) + 1) % NODES.size());
        if (down) {
            run.sim.machine(follower).powerLoss();
        } else {
            run.giveAnotherKey(follower);
        }

        CompletableFuture<Verdicts> first = run.send(leader, 1);
        CompletableFuture<Verdicts> conflicting = run.send(leader, 2);
        run.sim.runFor(100);

        assertThat(first).isCompletedWithValue(Verdicts.allSaved(1));
        assertThat(conflicting).isCompletedWithValueMatching(verdicts -> verdicts.refused() == 1);
        PartitionMachine machine = requireNonNull(run.machines.get(leader));
        machine.restore(machine.state());
        assertThat(machine.isUnchecked()).as("a restart repeats the check").isFalse();
    }

    private static final class Run implements PartitionContext, PartitionListener {
        private final Simulation sim;
        private final String label;
        private final Map<String, Replica> replicas = new TreeMap<>();
        private final Map<String, PartitionMachine> machines = new TreeMap<>();
        private final Map<Long, List<Long>> acknowledged = new TreeMap<>();

        Run(int seed) {
            sim = new Simulation(seed);
            label = "seed " + seed;
        }

        void run() {
            NODES.forEach(node -> start(node, true));
            for (int batch = 0; batch < 200; batch++) {
                if (batch % 25 == 24) {
                    String node = NODES.get(sim.random().nextInt(NODES.size()));
                    sim.schedule(
                            sim.random().nextInt(4), () -> sim.machine(node).powerLoss());
                    sim.schedule(5 + sim.random().nextInt(1500), () -> start(node, false));
                }
                sendUntilJudged(batch);
                sim.runFor(100);
            }
            sim.runFor(10_000);
            sim.requireNoHalt();
            assertThat(acknowledged.size()).as(label).isGreaterThan(15);
            acknowledged.forEach(this::checkCopies);
        }

        /** Returns the leader of a group whose last entry is an earlier release's. No second closes for a while. */
        String upgrade() {
            NODES.forEach(node -> start(node, true));
            sim.runFor(5_000);
            Partition any = requireNonNull(replicas.get("a")).partition;
            long closed = any.closedThrough();
            sim.runUntil(() -> any.closedThrough() > closed, 2_000);
            commitEmptyEntry(Formats.WITNESSES - 1);
            return leader();
        }

        private String leader() {
            return requireNonNull(
                    requireNonNull(replicas.get("a")).partition.group().status().leader());
        }

        void commitEmptyEntry(int version) {
            byte[] entry = new Entry(
                            version,
                            List.of(),
                            true,
                            Room.MOST,
                            List.of(new Command.Sync()),
                            clockMs(),
                            floor(),
                            Long.MAX_VALUE,
                            List.of())
                    .encode(0);
            entry[0] = (byte) version;
            var _ = requireNonNull(replicas.get(leader())).partition.group().propose(entry);
            sim.runFor(50);
        }

        void giveAnotherKey(String node) {
            requireNonNull(machines.get(node)).store().addAll(TestStream.plugs(new long[] {clockMs(), 301, 1, 1}));
        }

        CompletableFuture<Verdicts> send(String node, long load) {
            return requireNonNull(replicas.get(node))
                    .send(TestStream.plugs(new long[] {clockMs(), 9_000, 1, load})
                            .encode());
        }

        /** A replica that was restored from a snapshot has a hole, which only a cluster repairs. */
        private void checkCopies(long slide, List<Long> loads) {
            List<Replica> holders = replicas.values().stream()
                    .filter(replica -> replica.log.heldThrough(slide - 1) >= slide)
                    .toList();
            assertThat(holders).as(label).isNotEmpty();
            for (Replica holder : holders) {
                Block block = holder.partition.blocks().read(slide);
                assertThat(Arrays.stream(block.column(3), 0, block.size())
                                .sorted()
                                .boxed()
                                .toList())
                        .as(label)
                        .isEqualTo(loads);
                assertThat(holder.log.get(slide))
                        .as(label)
                        .isEqualTo(holders.getFirst().log.get(slide));
            }
        }

        private void sendUntilJudged(long batch) {
            long timeMs = sim.nowMs();
            long[][] rows = new long[ROWS][];
            Arrays.setAll(rows, row -> new long[] {timeMs, row, batch % 7, batch * ROWS + row});
            byte[] encoded = TestStream.plugs(rows).encode();
            for (int attempt = 0; attempt < 3000; attempt++) {
                Replica replica = replicas.get(NODES.get(attempt % NODES.size()));
                CompletableFuture<Verdicts> reply = replica.send(encoded);
                sim.runUntil(reply::isDone, 100);
                if (reply.isCompletedExceptionally()) {
                    assertThat(((SuretyException) reply.exceptionNow()).code().retryable())
                            .as(label)
                            .isTrue();
                    sim.runFor(5);
                } else if (reply.isDone()) {
                    List<Long> loads =
                            acknowledged.computeIfAbsent(StreamSchema.slideOf(timeMs), _ -> new ArrayList<>());
                    assertThat(reply.join().refused()).as(label).isZero();
                    Arrays.stream(rows).forEach(row -> loads.add(row[3]));
                    return;
                }
            }
            throw new AssertionError(label + ": no replica took batch " + batch);
        }

        private void start(String node, boolean brandNew) {
            Platform platform = sim.machine(node).boot();
            Consensus.Transport transport = (to, lane, message) -> {
                ByteWriter out = new ByteWriter().putString(node);
                message.accept(out);
                platform.network().send(to, lane, out.toBytes());
            };
            Consensus consensus = new Consensus(platform, node, transport, 4 << 10, 4 << 10);
            platform.network().listen((bytes, length) -> {
                ByteReader in = new ByteReader(bytes, 0, length);
                consensus.receive(in.getString(), in);
            });
            Loop loop = platform.workerLoop(0);
            SlideLog log = SlideLog.open(platform.disk(), "blocks", loop);
            PartitionSpec spec = new PartitionSpec(PLUGS, 0, 1, PLUGS.closedThrough(Simulation.START_MS));
            GroupSpec group = new GroupSpec("partition", NODES, brandNew);
            Partition partition = new Partition(
                    platform, loop, spec, this, () -> log, new TestSpills(TestSpills::unwanted), this, machine -> {
                        machines.put(node, (PartitionMachine) machine);
                        return consensus.open(group, machine, loop);
                    });
            replicas.put(node, new Replica(loop, partition, log));
        }

        @Override
        public long clockMs() {
            return sim.nowMs();
        }

        @Override
        public boolean wallClock() {
            return true;
        }

        @Override
        public List<Terms> terms() {
            return List.of();
        }

        @Override
        public long floor() {
            return Long.MIN_VALUE;
        }

        @Override
        public List<Integer> partitionsAfter(long slide) {
            return List.of(0);
        }

        @Override
        public CompletableFuture<byte[]> borrow(int partition, byte[] request) {
            throw new AssertionError("a stream with no max_rate never borrows");
        }

        @Override
        public void slidesClosed() {}

        @Override
        public void restored() {}
    }
}
