package io.surety.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.consensus.replica.Mail;
import io.surety.platform.Platform;
import io.surety.platform.sim.SimulatedDisk;
import io.surety.platform.sim.SimulatedMachine;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.SuretyException;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Simulated nodes that replicate one group, a client that keeps proposing, and the checks that always hold. */
final class TestCluster {
    static final List<String> FOUNDERS = List.of("a", "b", "c");

    /** One life of a node. */
    record Node(String id, Platform platform, Consensus consensus, Group<Long> group, Chain chain) {}

    /** A hash of every command so far. Each step is checked against the first replica to have taken it. */
    final class Chain implements ReplicatedMachine<Long> {
        long count;
        long hash;
        int restores;
        private long lastCommand;

        @Override
        public Long apply(long index, byte[] command) {
            long number = new ByteReader(command).getLong();
            hash = (hash + number) * 0x9E3779B97F4A7C15L + index;
            if (count == history.size()) {
                history.add(hash);
            }
            if (history.get((int) count) != hash) {
                throw new IllegalStateException("replicas disagree about entry " + index);
            }
            if (number <= lastCommand && ordered) {
                throw new IllegalStateException("command " + number + " was applied after " + lastCommand);
            }
            lastCommand = number;
            return ++count;
        }

        @Override
        public CompletableFuture<byte[]> snapshot() {
            ByteWriter out = new ByteWriter().putLong(count).putLong(hash).putBytes(new byte[snapshotBytes]);
            return CompletableFuture.completedFuture(out.toBytes());
        }

        @Override
        public CompletableFuture<Boolean> prepareFor(byte[] snapshot, String sender) {
            return CompletableFuture.completedFuture(new ByteReader(snapshot).getLong() >= leastCountTaken);
        }

        @Override
        public void restore(byte[] snapshot) {
            ByteReader in = new ByteReader(snapshot);
            count = in.getLong();
            hash = in.getLong();
            lastCommand = 0;
            restores++;
        }
    }

    final Simulation sim;
    final List<String> founders;
    final List<Throwable> refusals = new ArrayList<>();

    /** How many of each kind have arrived. */
    final Map<Class<?>, Integer> letters = new HashMap<>();

    /** Snapshots of fewer commands are declined, as if their files were gone. */
    long leastCountTaken;

    List<String> holders;
    int commandBytes = 200;
    int snapshotBytes = 100;
    long segmentBytes = 8 << 10;
    long snapshotAfterBytes = 16 << 10;
    /** Holds while there is only ever one leader to propose to. */
    boolean ordered;

    long acknowledged;
    long longestGapMs;
    private final Map<String, Node> nodes = new TreeMap<>();
    private final List<Long> history = new ArrayList<>();
    private final Map<Long, String> leadersByTerm = new HashMap<>();
    private final Map<Long, Node> open = new HashMap<>();
    private final Set<String> withNewDisks = new HashSet<>();
    private Set<String> lost = Set.of();
    private long lastAcknowledgedMs;
    private long commands;
    private long starts;
    private int intervalMs;

    TestCluster(long seed) {
        this(seed, FOUNDERS);
    }

    TestCluster(long seed, List<String> founders) {
        this.sim = new Simulation(seed);
        this.founders = founders;
        this.holders = founders;
    }

    /** Founds the group and starts the client. */
    TestCluster found() {
        founders.forEach(id -> start(id, true));
        startClient(10);
        awaitCurrent(founders);
        awaitProgress();
        return this;
    }

    Node start(String id, boolean brandNew) {
        Platform platform = machine(id).boot();
        Consensus consensus = new Consensus(
                platform,
                id,
                (to, lane, message) -> {
                    ByteWriter out = new ByteWriter().putString(id);
                    message.accept(out);
                    platform.network().send(to, lane, out.toBytes());
                },
                segmentBytes,
                snapshotAfterBytes);
        platform.network().listen((bytes, length) -> {
            ByteReader in = new ByteReader(bytes, 0, length);
            String from = in.getString();
            int start = in.skip(0);
            Mail.open(new ByteReader(bytes, start, length - start))
                    .letters()
                    .forEach(letter -> letters.merge(letter.message().getClass(), 1, Integer::sum));
            consensus.receive(from, in);
        });
        long generation = ++starts;
        consensus.setGenerations(() -> generation, (_, _) -> {});
        consensus.setLost(lost);
        Node node = open(id, platform, consensus, brandNew);
        consensus.deleteUnopened();
        return node;
    }

    /** Stops a node as its supervisor would, unless another fault gets there first. */
    void stop(String id) {
        CompletableFuture<Void> left = node(id).consensus().leave();
        for (int waitedMs = 0; waitedMs < 1000 && !left.isDone(); waitedMs++) {
            run(1);
        }
        machine(id).kill();
    }

    /** Stops a node, and takes away its disk, which it returns. */
    SimulatedDisk.Copy empty(String id) {
        machine(id).kill();
        SimulatedDisk.Copy real = machine(id).disk().copy();
        machine(id).disk().wipe();
        withNewDisks.add(id);
        return real;
    }

    Node open(String id, Platform platform, Consensus consensus, boolean brandNew) {
        Chain chain = new Chain();
        Group<Long> group = consensus.open(
                new GroupSpec("g", founders, brandNew, holders, () -> !withNewDisks.contains(id)),
                chain,
                platform.workerLoop(0));
        group.onLeaderChange(() -> {
            GroupStatus status = group.status();
            if (id.equals(status.leader()) && !id.equals(leadersByTerm.computeIfAbsent(status.term(), _ -> id))) {
                throw new IllegalStateException("two leaders in term " + status.term());
            }
        });
        nodes.put(id, new Node(id, platform, consensus, group, chain));
        return nodes.get(id);
    }

    SimulatedMachine machine(String id) {
        return sim.machine(id);
    }

    Node node(String id) {
        return nodes.get(id);
    }

    List<Node> running() {
        return nodes.values().stream().filter(node -> machine(node.id()).isUp()).toList();
    }

    Optional<Node> findLeader() {
        return running().stream()
                .filter(node -> node.group().leads())
                .max((x, y) -> Long.compare(
                        x.group().status().term(), y.group().status().term()));
    }

    String leader() {
        await("a leader", () -> findLeader().isPresent());
        return findLeader().orElseThrow().id();
    }

    List<String> followers() {
        String leader = leader();
        return node(leader).group().status().members().stream()
                .filter(id -> !id.equals(leader))
                .toList();
    }

    long term() {
        return node(leader()).group().status().term();
    }

    void declareLost(String id) {
        lost = Set.of(id);
        running().forEach(node -> node.consensus().setLost(lost));
    }

    void steer(List<String> members, String preferred) {
        running().forEach(node -> node.group().steer(members, preferred));
    }

    void startClient(int everyMs) {
        boolean stopped = intervalMs == 0;
        intervalMs = everyMs;
        if (stopped) {
            proposeAndRepeat();
        }
    }

    void stopClient() {
        intervalMs = 0;
        run(500);
    }

    private void proposeAndRepeat() {
        if (intervalMs > 0) {
            // Deposed leaders are offered commands too, for as long as they believe that they lead.
            running().stream().filter(node -> node.group().leads()).forEach(this::propose);
            sim.schedule(intervalMs, this::proposeAndRepeat);
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The callback only records the outcome.
    void propose(Node node) {
        byte[] command = new ByteWriter()
                .putLong(++commands)
                .putBytes(new byte[commandBytes])
                .toBytes();
        CompletableFuture<Long> result = node.group().propose(command);
        long number = commands;
        open.put(number, node);
        result.whenComplete((count, failure) -> {
            open.remove(number);
            if (failure == null) {
                acknowledged = Math.max(acknowledged, count);
                longestGapMs = Math.max(longestGapMs, sim.elapsedMs() - lastAcknowledgedMs);
                lastAcknowledgedMs = sim.elapsedMs();
            } else {
                refusals.add(failure);
            }
        });
    }

    void run(long ms) {
        sim.runFor(ms);
        sim.requireNoHalt();
    }

    void await(String what, BooleanSupplier condition) {
        for (long deadlineMs = sim.elapsedMs() + 60_000; !condition.getAsBoolean(); run(5)) {
            if (sim.elapsedMs() > deadlineMs) {
                throw new AssertionError("seed " + sim.seed() + ": gave up waiting for " + what + ": "
                        + running().stream()
                                .map(node -> node.id() + " " + node.chain().count + " "
                                        + node.group().status())
                                .toList());
            }
        }
    }

    void awaitProgress() {
        long goal = history.size() + 3L;
        await("progress", () -> acknowledged >= goal);
    }

    void awaitCurrent(List<String> ids) {
        await(ids + " to be current", () -> ids.stream().allMatch(this::isCurrentVoter));
    }

    boolean isCurrentVoter(String id) {
        GroupStatus status = node(id).group().status();
        return status.waitingFor() == null && status.members().contains(id);
    }

    /** Every command that was ever applied anywhere, acknowledged ones included, must end up on all these nodes. */
    void assertConverges(List<String> ids) {
        awaitProgress();
        stopClient();

        awaitCurrent(ids);
        await("every proposal to end", () -> open.values().stream().noneMatch(running()::contains));
        await("equal states", () -> ids.stream().allMatch(id -> node(id).chain().count == history.size()));
        for (String id : ids) {
            assertThat(node(id).chain().hash).as("seed %d", sim.seed()).isEqualTo(history.getLast());
        }
        assertThat(refusals)
                .allMatch(failure -> failure instanceof SuretyException refusal
                        && refusal.code().retryable());
    }
}
