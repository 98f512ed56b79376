package io.surety.ingest;

import io.surety.consensus.ReplicatedMachine;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.keys.NumberedBatch;
import io.surety.storage.SlideLog;
import io.surety.storage.block.BlockStore;
import io.surety.storage.block.OpenSlides;
import io.surety.storage.block.SlideReadings;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A partition's replicated state: the clock, the readings and the allowances. Entries alone change it. */
final class PartitionMachine implements ReplicatedMachine<Object> {
    /** A long hold ends over several entries, each of which keeps the loop for some milliseconds. */
    private static final int MOST_UNPACKED_AN_ENTRY = 1 << 19;

    /** Held slides are spilled once they have so many readings on the heap, or a sixteenth of the room. */
    private static final int HELD_ROWS_TO_SPILL = 1 << 19;

    /** And otherwise every so many seconds. */
    private static final int SLIDES_BETWEEN_SPILLS = 8;

    /** Under a long lateness, slides older than that are spilled once they have so many, or a quarter of the room. */
    private static final int OLD_ROWS_TO_SPILL = 1 << 22;

    /** Ample for a row to go through the log, be looked for in the spills, and go through the log again. */
    private static final int SECOND_ENTRY_MS = 2_000;

    private static final String SNAPSHOT = "a partition's snapshot";

    /** What applying an entry yields: a result for each command, which is the command itself if it has none. */
    record Results(List<Object> byCommand) {}

    private final PartitionSpec spec;
    private final Supplier<SlideLog> log;
    private final Supplier<SlideLog> spills;
    private final Partition.Listener listener;
    private final BlockStore store;
    private final Tenure tenure;
    private final Cutoffs cutoffs;
    private final Holds holds;
    private final Allowances allowances;
    private final Judge judge;
    private final Footprint footprint;
    private long clockMs;
    private long tableName = NumberedBatch.NO_TABLE;
    private long unpackedInEntry;
    private long spentAtLastSnapshot;
    private boolean stopped;

    PartitionMachine(
            PartitionSpec spec,
            Supplier<SlideLog> log,
            Supplier<SlideLog> spills,
            Partition.Listener listener,
            long hashSeed) {
        this.spec = spec;
        this.log = log;
        this.spills = spills;
        this.listener = listener;
        store = new BlockStore(spec.schema(), log, spills, spec.origin(), hashSeed);
        tenure = new Tenure(spec);
        cutoffs = new Cutoffs(spec);
        holds = new Holds(store, cutoffs);
        allowances = new Allowances(spec, store, tenure, holds);
        judge = new Judge(spec, store, allowances, tenure, cutoffs, holds);
        footprint = new Footprint(store);
        // By the time of a split, the lateness may be far shorter than the first one.
        clockMs = spec.origin() * 1000 + (spec.child() ? 0 : spec.schema().latenessMs());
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
                : Math.min(cutoffs.dueThrough(atMs), tenure.through());
    }

    /** When a slide that is due, but still open, will close if no more readings come. Long.MAX_VALUE if there is none. */
    long releaseAtMs() {
        return closableThrough(clockMs) > store.closedThrough() ? holds.releaseAtMs() : Long.MAX_VALUE;
    }

    @Nullable
    Hold hold() {
        return releaseAtMs() == Long.MAX_VALUE ? null : holds.current();
    }

    Timing timing() {
        return cutoffs.timing();
    }

    Timetable timetable() {
        return cutoffs.timetable();
    }

    /** The newest slide that a batch which arrives at this time is sure to be too late for. */
    long closedOrDueThrough(long arrivalMs) {

        boolean mayStayOpen = timing().outage() != null || releaseAtMs() != Long.MAX_VALUE;
        return mayStayOpen ? store.closedThrough() : Math.max(store.closedThrough(), closableThrough(arrivalMs));
    }

    /** The spills to search before a batch is proposed, since their slides might close before a second entry. */
    Searched spillsAboutToClose(long arrivalMs) {
        OpenSlides open = store.open();
        if (open.lastSpill() > 0) {
            long after = closableThrough(arrivalMs);
            long through = closableThrough(arrivalMs + SECOND_ENTRY_MS);
            if (open.hasSpilled(after, through)) {
                return new Searched(open.lastSpill(), after, through);
            }
        }
        return Searched.NOTHING;
    }

    long clockMs() {
        return clockMs;
    }

    /** The newest slide that closed at least {@code remember} before a time. */
    long forgottenThrough(long atMs) {
        return cutoffs.forgottenThrough(atMs);
    }

    /** Key ids must keep their meaning in every block that a resend can be checked against. */
    long safeFloor(long floor) {
        return Math.min(floor, forgottenThrough(clockMs));
    }

    /** Whether a closed slide can no longer tell a resend from a new reading. */
    boolean hasForgotten(long slide, long arrivalMs) {
        // The floor starts at the origin, before which nothing was saved.
        return slide <= forgottenThrough(Math.max(arrivalMs, clockMs))
                || (slide <= store.floor() && slide > spec.origin());
    }

    /** A random number that tells this partition's key ids from any other's, even in another cluster. */
    long tableName() {
        return tableName;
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
        long dueBefore = cutoffs.dueThrough(clockMs);
        unpackedInEntry = 0;
        allowances.learn(entry.terms());
        cutoffs.follow(allowances.terms(), entry.wallClock(), Math.max(clockMs, entry.clockMs()), closedBefore);
        judge.keepWithin(entry.room());
        for (Command command : entry.commands()) {
            results.add(run(command));
        }
        advanceClock(entry.clockMs());
        if (holds.any()) {
            holds.noteGains(clockMs);
        }
        spill(dueBefore, entry.room());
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
        Partition.Reach reach = reach();
        // Sized at once, since doubling would take several times the heap that the state does.
        ByteWriter out = new ByteWriter(Math.toIntExact(
                        64 + store.open().heapBytes() + store.keys().writtenBytes()))
                .putByte(Formats.VERSION)
                .putSigned(reach.closedThrough())
                .putVarint(reach.spentSpills())
                .putVarint(reach.lastSpill())
                .putLong(tableName)
                .putSigned(clockMs);
        tenure.write(out);
        allowances.write(out);
        cutoffs.write(out);
        holds.write(out);
        store.write(out);
        byte[] snapshot = out.toBytes();
        CompletableFuture<Void> forced = log.get().force();
        if (reach.lastSpill() > 0) {
            forced = CompletableFuture.allOf(forced, spills.get().force());
        }
        return forced.thenApply(_ -> {
            // Until this snapshot is stored, a peer may be sent the one before it, and must find that one's spills.
            if (spentAtLastSnapshot > 0 && !stopped) {
                spills.get().dropThrough(spentAtLastSnapshot);
            }
            spentAtLastSnapshot = reach.spentSpills();
            return snapshot;
        });
    }

    @Override
    public CompletableFuture<Boolean> prepareFor(byte[] snapshot, String sender) {
        ByteReader in = new ByteReader(snapshot);
        Partition.Reach reach = readReach(in, Formats.readVersion(in, SNAPSHOT));
        return stopped ? CompletableFuture.completedFuture(false) : listener.maySkipTo(reach, sender);
    }

    @Override
    public void restore(byte[] snapshot) {
        if (stopped) {
            return;
        }
        ByteReader in = new ByteReader(snapshot);
        int version = Formats.readVersion(in, SNAPSHOT);
        var _ = readReach(in, version);
        tableName = version > Formats.OLDEST_VERSION ? in.getLong() : NumberedBatch.NO_TABLE;
        clockMs = in.getSigned();
        tenure.restore(in);
        allowances.restore(in, version);
        if (version > Formats.OLDEST_VERSION) {
            cutoffs.restore(in, allowances.terms());
            holds.restore(in);
        }
        cutoffs.advance(clockMs);
        store.restore(in, version > Formats.OLDEST_VERSION);
        judge.recount();
        reportSize();
        listener.restored();
    }

    private static Partition.Reach readReach(ByteReader in, int version) {
        boolean spills = version > Formats.OLDEST_VERSION;
        return new Partition.Reach(in.getSigned(), spills ? in.getVarint() : 0, spills ? in.getVarint() : 0);
    }

    Partition.Reach reach() {
        return new Partition.Reach(
                store.closedThrough(), store.open().spentSpills(), store.open().lastSpill());
    }

    void shrinkIfIdle() {
        footprint.shrinkIfIdle();
        reportSize();
    }

    private void spill(long dueBefore, Room room) {
        long due = cutoffs.dueThrough(clockMs);
        long held = Math.min(due, tenure.through());
        long old = StreamSchema.slideOf(clockMs) - SLIDES_BETWEEN_SPILLS;
        OpenSlides open = store.open();
        if (holds.any()
                && (due / SLIDES_BETWEEN_SPILLS != dueBefore / SLIDES_BETWEEN_SPILLS
                        || open.heapRowsThrough(held) >= Math.min(HELD_ROWS_TO_SPILL, room.openReadings() / 16))) {
            open.spill(Long.MIN_VALUE, held);
            judge.recount();
        }
        // The leader may have searched the spills of these slides already.
        long closing = cutoffs.dueThrough(clockMs + SECOND_ENTRY_MS);
        // The release's entries, which name no table, must meet the same lack of room when they are replayed.
        if (tableName != NumberedBatch.NO_TABLE
                && old > closing
                && open.heapRowsThrough(old) - open.heapRowsThrough(closing)
                        >= Math.min(OLD_ROWS_TO_SPILL, room.openReadings() / 4)) {
            open.spill(closing, old);
            judge.recount();
        }
    }

    private void reportSize() {
        listener.resized(footprint.bytes(judge.openReadings()), store.keys().weight());
    }

    private Object run(Command command) {
        switch (command) {
            case Command.Ingest ingest -> {
                tableName = tableName == NumberedBatch.NO_TABLE ? ingest.tableName() : tableName;
                advanceClock(ingest.arrivalMs());
                return judge.judge(ingest, clockMs);
            }
            case Command.ReleasedIngest ingest -> {
                advanceClock(ingest.arrivalMs());
                return judge.judge(ingest, clockMs);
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
        return Math.max(Math.max(store.closedThrough(), store.open().newest()), allowances.newestDealings());
    }

    private void takeIn(Extract extract) {
        if (extract.after() == store.closedThrough() && extract.skipped() == store.rowsIn(extract.after() + 1)) {
            extract.batches().forEach(batch -> store.addAll(ReadingBatch.decode(spec.schema(), batch)));
            close(extract.through());
        }
    }

    private void advanceClock(long stampMs) {
        clockMs = Math.max(clockMs, stampMs);
        cutoffs.advance(clockMs);
        long due = closableThrough(clockMs);
        while (store.closedThrough() < due && unpackedInEntry < MOST_UNPACKED_AN_ENTRY) {
            long through = holds.releasedThrough(due, clockMs);
            if (through == store.closedThrough()) {
                break;
            }
            through = store.open().oldestSpilled(through);
            SlideReadings last = store.open().get(through);
            unpackedInEntry += last == null ? 0 : last.spilledRows();
            close(through);
            allowances.forgetClosed();
        }
        holds.cameDue(Math.min(cutoffs.dueThrough(clockMs), tenure.through()));
    }

    private void close(long through) {
        if (through > store.closedThrough()) {
            holds.closing(through);
            store.closeThrough(through);
        }
        judge.recount();
    }
}
