package io.surety.ingest;

import io.surety.ingest.hold.RollCall;
import io.surety.ingest.replica.Partition;
import io.surety.platform.sim.SingleMachine;
import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.Outage;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdicts;
import io.surety.storage.SlideLog;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** All the partitions of a stream, on one simulated machine, with the context that a cluster would give them. */
final class TestStream implements PartitionContext, PartitionListener {
    /** Columns ts, home, plug and load. */
    static final StreamSchema PLUGS = new StreamSchema(
            List.of(
                    new Column("ts", ColumnType.TIMESTAMP),
                    new Column("home", ColumnType.BIGINT),
                    new Column("plug", ColumnType.BIGINT),
                    new Column("load", ColumnType.decimal(9, 3))),
            0,
            List.of(1, 2),
            -1,
            1_000_000_000,
            null,
            5000,
            10_000,
            60_000);

    final SingleMachine host;
    final RandomGenerator random;
    final List<PartitionSpec> specs = new ArrayList<>();
    final List<Partition> partitions = new ArrayList<>();
    final List<FakeGroup> groups = new ArrayList<>();
    final List<SlideLog> logs = new ArrayList<>();
    final List<TestSpills> spills = new ArrayList<>();
    final List<Terms> limits = new ArrayList<>();
    List<Column> nullable = List.of();
    final List<Long> closeTimesMs = new ArrayList<>();
    long manualClockMs;
    boolean wall;
    Room room = Room.MOST;
    long shareOfFreeBytes = Long.MAX_VALUE;
    long floor = Long.MIN_VALUE;
    long givenUpThrough = Long.MIN_VALUE;
    long fence = Long.MAX_VALUE;
    int entryVersion = Formats.VERSION;
    /** Null unless the fleet's one sender is enrolled. */
    Long declaredThrough;

    /** The chance that a loan request is lost, that its reply is, and that it arrives twice. */
    double loanFaults;

    int loanDelayMs;
    int loanRequests;
    int rollCalls;
    int largestLoanRequestBytes;

    TestStream(long seed, StreamSchema schema, int partitionCount) {
        host = new SingleMachine(seed);
        random = host.simulation().random();
        manualClockMs = host.simulation().nowMs();
        for (int number = 0; number < partitionCount; number++) {
            add(new PartitionSpec(schema, number, partitionCount, schema.closedThrough(manualClockMs)));
        }
    }

    /** Its number must be the next. */
    Partition add(PartitionSpec spec) {
        specs.add(spec);
        logs.add(SlideLog.open(host.disk(), "blocks-" + spec.partition(), host.loop()));
        SlideLog spillLog = SlideLog.open(host.disk(), "spills-" + spec.partition(), host.loop());
        spills.add(new TestSpills(() -> spillLog));
        partitions.add(new Partition(
                host.platform(),
                host.loop(),
                spec,
                this,
                () -> logs.get(spec.partition()),
                spills.getLast(),
                this,
                machine -> {
                    groups.add(new FakeGroup(host.loop(), machine));
                    return groups.getLast();
                }));
        return partitions.getLast();
    }

    /** Rows of ts, home, plug and load. */
    static ReadingBatch plugs(long[]... rows) {
        ReadingBatch batch = new ReadingBatch(PLUGS, rows.length);
        for (long[] values : rows) {
            int row = batch.addRow();
            for (int column = 0; column < values.length; column++) {
                batch.longs(column)[row] = values[column];
            }
        }
        return batch;
    }

    CompletableFuture<Verdicts> start(ReadingBatch batch) {
        CompletableFuture<Verdicts.Builder> all = CompletableFuture.completedFuture(new Verdicts.Builder());
        for (ReadingBatch.Part part : batch.split(partitions.size())) {
            all = all.thenCombine(
                    partitions.get(part.partition()).ingest(part.readings().encode()),
                    (verdicts, some) -> verdicts.scatter(some.verdicts(), part.sourceRows()));
        }
        return all.thenApply(verdicts -> verdicts.build(batch.size()));
    }

    Verdicts send(ReadingBatch batch) {
        return host.await(start(batch));
    }

    void advance(long ms) {
        manualClockMs += ms;
        partitions.forEach(partition -> host.await(partition.sync()));
    }

    long readingsIn(long slide) {
        return partitions.stream()
                .map(partition -> slide > partition.closedThrough()
                        ? partition.openSlide(slide)
                        : partition.blocks().read(slide))
                .mapToLong(block -> block == null ? 0 : block.size())
                .sum();
    }

    @Override
    public long clockMs() {
        return wall ? host.simulation().nowMs() : manualClockMs;
    }

    @Override
    public boolean wallClock() {
        return wall;
    }

    @Override
    public List<Column> nullable() {
        return nullable;
    }

    @Override
    public List<Terms> terms() {
        return limits;
    }

    @Override
    public Room room(int keys) {
        return room;
    }

    @Override
    public long shareOfFreeBytes() {
        return shareOfFreeBytes;
    }

    @Override
    public int entryVersion() {
        return entryVersion;
    }

    @Override
    public long givenUpThrough() {
        return givenUpThrough;
    }

    @Override
    public SenderProgress senders() {
        return declaredThrough == null
                ? SenderProgress.NONE
                : new SenderProgress(
                        limits.getLast().timing().outage().senders() == Outage.Senders.DECLARED,
                        new SenderProgress.Slowest("fleet", declaredThrough, true),
                        null);
    }

    @Override
    public long floor() {
        return floor;
    }

    @Override
    public List<Integer> partitionsAfter(long slide) {
        return IntStream.range(0, partitions.size()).boxed().toList();
    }

    @Override
    public CompletableFuture<byte[]> borrow(int partition, byte[] request) {
        loanRequests++;
        largestLoanRequestBytes = Math.max(largestLoanRequestBytes, request.length);
        CompletableFuture<byte[]> reply = new CompletableFuture<>();
        for (int copies = fault() ? 0 : fault() ? 2 : 1; copies > 0; copies--) {
            boolean replyLost = fault();
            host.loop()
                    .schedule(
                            loanDelayMs + random.nextInt(fault() ? 400 : 3),
                            () -> host.loop()
                                    .when(
                                            partitions.get(partition).lend(request),
                                            answer -> {
                                                if (!replyLost) {
                                                    reply.complete(answer);
                                                }
                                            },
                                            reply::completeExceptionally));
        }
        host.loop().schedule(1000, () -> reply.completeExceptionally(SuretyException.unavailable("no reply")));
        return reply;
    }

    @Override
    public CompletableFuture<RollCall.Answer> callRoll(int partition, RollCall call) {
        rollCalls++;
        return partitions.get(partition).answer(call);
    }

    @Override
    public long closedEverywhere() {
        return partitions.stream().mapToLong(Partition::closedThrough).min().orElseThrow();
    }

    @Override
    public long fence() {
        return fence;
    }

    @Override
    public List<Integer> heirs() {
        return specs.stream()
                .filter(PartitionSpec::child)
                .map(PartitionSpec::partition)
                .toList();
    }

    private boolean fault() {
        return random.nextDouble() < loanFaults;
    }

    @Override
    public void slidesClosed() {
        closeTimesMs.add(clockMs());
    }

    @Override
    public void restored() {}
}
