package io.surety.ingest;

import io.surety.consensus.ReplicatedMachine;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.SlideLog;
import io.surety.storage.block.BlockStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A partition's replicated state: the clock, the readings and the allowances. Entries alone change it. */
final class PartitionMachine implements ReplicatedMachine<Object> {
    private static final int SNAPSHOT_VERSION = 3;

    /** What applying an entry yields: a result for each command, which is the command itself if it has none. */
    record Results(List<Object> byCommand) {}

    private final PartitionSpec spec;
    private final Supplier<SlideLog> log;
    private final Partition.Listener listener;
    private final BlockStore store;
    private final Tenure tenure;
    private final Allowances allowances;
    private final Judge judge;
    private final Footprint footprint;
    private long clockMs;
    private boolean stopped;

    PartitionMachine(PartitionSpec spec, Supplier<SlideLog> log, Partition.Listener listener, long hashSeed) {
        this.spec = spec;
        this.log = log;
        this.listener = listener;
        store = new BlockStore(spec.schema(), log, spec.origin(), hashSeed);
        tenure = new Tenure(spec);
        allowances = new Allowances(spec, store, tenure);
        judge = new Judge(spec, store, allowances, tenure);
        footprint = new Footprint(store);
        clockMs = closeTimeMs(spec.origin());
    }

    PartitionSpec spec() {
        return spec;
    }

    BlockStore store() {
        return store;
    }

    Allowances allowances() {
        return allowances;
    }

    Tenure tenure() {
        return tenure;
    }

    /** How far a clock lets this partition close: not past its fence, and not at all until its imports are in. */
    long closableThrough(long atMs) {
        return store.closedThrough() < tenure.after()
                ? store.closedThrough()
                : Math.min(spec.schema().closedThrough(atMs), tenure.through());
    }

    /** The newest slide that a batch which arrives at this time is too late for. */
    long closedOrDueThrough(long arrivalMs) {
        return Math.max(store.closedThrough(), closableThrough(arrivalMs));
    }

    long clockMs() {
        return clockMs;
    }

    long closeTimeMs(long slide) {
        return slide * 1000 + spec.schema().latenessMs();
    }

    /** The newest slide that closed at least {@code remember} before a time. */
    long forgottenThrough(long atMs) {
        return spec.schema().closedThrough(atMs - spec.schema().rememberMs());
    }

    /** Key ids must keep their meaning in every block that a resend can be checked against. */
    long safeFloor(long floor) {
        return Math.min(floor, forgottenThrough(clockMs));
    }

    /**
     * At the leader, makes the command for a client's batch. Earlier entries have earlier stamps, so they cannot raise the
     * floor past what is forgotten by its arrival; one more slide allows for a clock that steps back.
     */
    Command.Ingest ingestOf(SentBatch sent, long enteredMs, long arrivalMs) {
        long activeAfter = Math.max(store.floor(), forgottenThrough(Math.max(clockMs, arrivalMs)) + 1);
        return new Command.Ingest(enteredMs, arrivalMs, judge.number(sent, activeAfter));
    }

    /** The group is about to be deleted, and the block log may already be closed. */
    void stop() {
        stopped = true;
    }

    @Override
    public Object apply(long index, byte[] encoded) {
        List<Object> results = new ArrayList<>();
        if (stopped) {
            return new Results(results);
        }
        Entry entry = Entry.decode(encoded);
        long closedBefore = store.closedThrough();
        allowances.learnLimits(entry.limits());
        judge.keepWithin(entry.room());
        for (Command command : entry.commands()) {
            results.add(run(command));
        }
        advanceClock(entry.clockMs());
        store.raiseFloor(safeFloor(entry.floor()));
        reportSize();
        if (store.closedThrough() > closedBefore) {
            listener.slidesClosed();
        }
        return new Results(results);
    }

    @Override
    public CompletableFuture<byte[]> snapshot() {
        if (stopped) {
            return new CompletableFuture<>();
        }
        ByteWriter out = new ByteWriter()
                .putByte(SNAPSHOT_VERSION)
                .putSigned(store.closedThrough())
                .putSigned(clockMs);
        tenure.write(out);
        allowances.write(out);
        store.write(out);
        byte[] snapshot = out.toBytes();
        return log.get().force().thenApply(_ -> snapshot);
    }

    @Override
    public CompletableFuture<Boolean> prepareFor(byte[] snapshot, String sender) {
        return stopped
                ? CompletableFuture.completedFuture(false)
                : listener.maySkipTo(open(snapshot).getSigned(), sender);
    }

    @Override
    public void restore(byte[] snapshot) {
        if (stopped) {
            return;
        }
        ByteReader in = open(snapshot);
        var _ = in.getSigned();
        clockMs = in.getSigned();
        tenure.restore(in);
        allowances.restore(in);
        store.restore(in);
        judge.recount();
        reportSize();
        listener.restored();
    }

    void shrinkIfIdle() {
        footprint.shrinkIfIdle();
        reportSize();
    }

    private void reportSize() {
        listener.resized(footprint.bytes(judge.openReadings()), store.keys().weight());
    }

    /** A snapshot starts with its newest closed slide. */
    private static ByteReader open(byte[] snapshot) {
        ByteReader in = new ByteReader(snapshot);
        Formats.requireVersion(in, SNAPSHOT_VERSION, "a partition's snapshot");
        return in;
    }

    private Object run(Command command) {
        switch (command) {
            case Command.Ingest(long enteredMs, long arrivalMs, byte[] batch) -> {
                advanceClock(arrivalMs);
                return judge.judge(batch, enteredMs, clockMs);
            }
            case Command.Lend lend -> {
                return allowances.lend(lend);
            }
            case Command.Receive(LoanReply reply) -> allowances.receive(reply);
            case Command.AskedAll(List<Long> slides) -> slides.forEach(allowances::askedAll);
            case Command.Fence(long atLeast) -> {
                return tenure.fence(Math.max(atLeast, newestInUse()));
            }
            case Command.Inherit(long parentFence) -> tenure.inherit(parentFence);
            case Command.Import(Extract extract) -> takeIn(extract);
            case Command.Sync _ -> {
                return newestInUse();
            }
        }
        return command;
    }

    private long newestInUse() {
        return Math.max(store.newestSlide(), allowances.newestDealings());
    }

    private void takeIn(Extract extract) {
        if (extract.after() == store.closedThrough() && extract.skipped() == store.rowsIn(extract.after() + 1)) {
            extract.batches().forEach(batch -> store.addAll(ReadingBatch.decode(spec.schema(), batch)));
            store.closeThrough(extract.through());
            judge.recount();
        }
    }

    private void advanceClock(long stampMs) {
        clockMs = Math.max(clockMs, stampMs);
        long due = closableThrough(clockMs);
        if (due > store.closedThrough()) {
            judge.slidesClosed(store.closeThrough(due));
            allowances.forgetClosed();
        }
    }
}
