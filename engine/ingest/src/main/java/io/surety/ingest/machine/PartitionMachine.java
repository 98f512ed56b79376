package io.surety.ingest.machine;

import io.surety.consensus.MachineHeap;
import io.surety.consensus.ReplicatedMachine;
import io.surety.ingest.PartitionListener;
import io.surety.ingest.PartitionSpec;
import io.surety.ingest.RefusedRows;
import io.surety.ingest.Room;
import io.surety.ingest.Stamp;
import io.surety.ingest.Timetable;
import io.surety.ingest.Timing;
import io.surety.ingest.hold.EarlyCloses;
import io.surety.ingest.log.ActiveIds;
import io.surety.ingest.log.Command;
import io.surety.ingest.log.Entry;
import io.surety.ingest.log.SentBatch;
import io.surety.protocol.Column;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Verdict;
import io.surety.protocol.bytes.ByteReader;
import io.surety.storage.MissingSlidesException;
import io.surety.storage.SlideLog;
import io.surety.storage.block.BlockStore;
import io.surety.storage.block.Spills;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A partition as its group and its leader see it. It tells its node what entries and snapshots do to its state. */
public final class PartitionMachine implements ReplicatedMachine<Object> {
    /** What applying an entry yields: a result for each command, which is the command itself if it has none. */
    public record Results(List<Object> byCommand) {}

    private final PartitionSpec spec;
    private final Supplier<SlideLog> log;
    private final PartitionListener listener;
    private final PartitionState state;
    private final EntryRunner runner;
    private final Footprint footprint;
    private final ActiveIds activeIds;
    private BiFunction<Spills.Range, String, CompletableFuture<Boolean>> spillsSecured =
            (_, _) -> CompletableFuture.completedFuture(false);

    /** The spills up to these are named by neither the last snapshot, nor the one before it. Not replicated. */
    private long unnamedByLast;

    private long unnamedByLastTwo;
    private long keptSpillsThrough;
    private boolean stopped;

    public PartitionMachine(
            PartitionSpec spec,
            Supplier<SlideLog> log,
            Supplier<SlideLog> spillLog,
            PartitionListener listener,
            long hashSeed) {
        this.spec = spec;
        this.log = log;
        this.listener = listener;
        state = new PartitionState(spec, log, spillLog, hashSeed);
        runner = new EntryRunner(state);
        footprint = new Footprint(state.store, listener::mostCachedBytes);
        activeIds = new ActiveIds(state.store);
        state.store.whenCached(this::reportSize);
    }

    public PartitionSpec spec() {
        return spec;
    }

    public BlockStore store() {
        return state.store;
    }

    public ActiveIds activeIds() {
        return activeIds;
    }

    public boolean lacksAnyOf(List<Column> nullable) {
        return nullable.size() > state.store.schema().nullableColumns().size();
    }

    /** Null unless it is a table's. */
    public @Nullable TableHistory table() {
        return state.table;
    }

    /** See {@link TopicOrder#verdictOn}. */
    public @Nullable Verdict verdictByRank(ReadingBatch rows, int row) {
        return state.table == null ? null : state.table.topics().verdictOn(rows, row, false);
    }

    /** What the next extract of a split's child must skip. */
    public int imported() {
        return state.imports.taken();
    }

    public Spills spills() {
        return state.spills;
    }

    /**
     * A stored snapshot must keep its spills, though their pages are back: after a restart it may be all that the other
     * replicas can be given. The last one may not have been stored yet.
     */
    public long spillsUnnamedThrough() {
        return unnamedByLastTwo;
    }

    public boolean needsRecall() {
        return state.spiller.wantsEarlyRecall(state.occupancy.room())
                || (state.spills.oldestSlide() <= state.store.closedThrough() + 1 && releaseAtMs() <= state.clockMs);
    }

    /** Whether an entry with this room would take readings off the heap. */
    public boolean canMakeRoom(Room room) {
        return state.spiller.canMakeRoom(room);
    }

    /** What it remembers of the slides past its fence. */
    public RefusedRows refusedPastFence() {
        return state.cutoffs.refusals().rowsPast(state.tenure.through());
    }

    /** At the leader. Throws {@link MissingSlidesException} if its copy of a spill awaits repair. */
    public Command.Recall recall(long mostBytes) {
        return state.spiller.recall(finalThrough(), mostBytes);
    }

    /** The slides up to this one close with the readings that they have, at the latest once those are recalled. */
    public long finalThrough() {
        return Math.min(closableThrough(state.clockMs), state.cutoffs.lateThrough());
    }

    /** At the leader, what must come first in its next entry, since that may end a backfill. Null for nothing. */
    public @Nullable Command preamble() {
        return state.holds.recount(spec.origin());
    }

    /** At the leader, what lets the other replicas check themselves against it. It must come first in an entry. */
    public @Nullable Command testimony() {
        return state.agreement.testimony();
    }

    /** Whether no majority has compared what an earlier release left. Its key ids may then name other keys elsewhere. */
    public boolean isUnchecked() {
        return state.agreement.isUnchecked();
    }

    @Override
    public @Nullable String flaw() {
        return state.agreement.flaw();
    }

    @Override
    public MachineHeap heap() {
        return listener.heap();
    }

    /** The heap that the keys and open readings of a snapshot need, by its first bytes. */
    public static long bytesNeededBy(byte[] snapshotStart) {
        return SnapshotHead.read(new ByteReader(snapshotStart)).neededBytes();
    }

    @Override
    public void keepFilesOf(byte[] snapshot) {
        keptSpillsThrough = SnapshotHead.read(new ByteReader(snapshot)).spills().through();
    }

    /** The last spill on this node's disk that is known to be of the group's history. */
    public long ownSpillsThrough() {
        return Math.max(keptSpillsThrough, state.spills.needed().through());
    }

    public Allowances allowances() {
        return state.allowances;
    }

    public KeyLeases leases() {
        return state.leases;
    }

    public Tenure tenure() {
        return state.tenure;
    }

    /** How far a clock lets this partition close: not past its fence, and not at all until its imports are in. */
    public long closableThrough(long atMs) {
        return state.closableThrough(atMs);
    }

    /** When a slide that is due, but still open, will close with no word from the leader. Long.MAX_VALUE if there is none. */
    public long releaseAtMs() {
        return closableThrough(state.clockMs) > state.store.closedThrough()
                ? state.holds.releaseAtMs()
                : Long.MAX_VALUE;
    }

    public Holds holds() {
        return state.holds;
    }

    public EarlyCloses early() {
        return state.early;
    }

    /** Whether the next slide to close early is its parent's. */
    public boolean wantsEarlyImport() {
        return state.imports.wantsEarly();
    }

    /** Whether a slide is the next to close early, and has every reading that came in time for it. */
    public boolean mayCloseEarly(long slide) {
        return state.mayCloseEarly(slide);
    }

    /** The newest slide that takes no more readings, whether or not it has closed yet. */
    public long lateThrough() {
        return state.cutoffs.lateThrough();
    }

    public Timing timing() {
        return state.cutoffs.timing();
    }

    public Timetable timetable() {
        return state.cutoffs.timetable();
    }

    /** The newest slide that a batch which arrives at this time is sure to be too late for. */
    public long closedOrDueThrough(long arrivalMs) {

        boolean mayStayOpen = timing().outage() != null || releaseAtMs() != Long.MAX_VALUE;
        return mayStayOpen
                ? state.store.closedThrough()
                : Math.max(state.store.closedThrough(), closableThrough(arrivalMs));
    }

    public long clockMs() {
        return state.clockMs;
    }

    /** The newest slide that closed at least {@code remember} before a time. */
    public long forgottenThrough(long atMs) {
        return state.cutoffs.forgottenThrough(atMs);
    }

    /** Key ids must keep their meaning in every block that a resend can be checked against. */
    public long safeFloor(long floor) {
        return state.safeFloor(floor);
    }

    /** At the leader, makes the command for a client's batch. */
    public Command.Ingest ingestOf(SentBatch sent, Stamp stamp, long arrivalMs, long searchedSpills) {
        long activeAfter = activeAfter(arrivalMs);
        return new Command.Ingest(stamp, arrivalMs, sent.encode(activeIds, activeAfter), searchedSpills, activeAfter);
    }

    /**
     * The slide past which a key needs a reading, for a batch to name it by its id. Earlier entries have earlier stamps, so
     * they cannot raise the floor past what is forgotten by its arrival; one more slide allows for a clock that steps back.
     */
    public long activeAfter(long arrivalMs) {
        return Math.max(state.store.floor(), forgottenThrough(Math.max(state.clockMs, arrivalMs)) + 1);
    }

    /** Names who copies the spills of another replica's snapshot, given that replica. Until then none is taken. */
    public void secureSpillsBy(BiFunction<Spills.Range, String, CompletableFuture<Boolean>> copier) {
        spillsSecured = copier;
    }

    /** The group is about to be deleted, and the block log may already be closed. */
    public void stop() {
        stopped = true;
    }

    @Override
    public Object apply(long index, byte[] encoded) {
        if (stopped || flaw() != null) {
            return new Results(List.of());
        }
        Entry entry = Entry.decode(encoded);
        long closedBefore = state.store.closedThrough();
        long earlyBefore = state.early.through();
        runner.keepInStep(entry);
        if (flaw() != null) {
            return new Results(List.of());
        }
        List<Object> results = runner.run(index, entry);
        reportSize();
        if (state.store.closedThrough() > closedBefore) {
            listener.slidesClosed();
        } else if (state.early.through() > earlyBefore) {
            listener.slideClosedEarly();
        }
        return new Results(results);
    }

    @Override
    public CompletableFuture<byte[]> snapshot() {
        if (stopped || flaw() != null) {
            return new CompletableFuture<>();
        }
        byte[] snapshot = state();
        unnamedByLastTwo = unnamedByLast;
        unnamedByLast = state.spills.needed().after();
        return log.get().force().thenCombine(state.spills.force(), (_, _) -> snapshot);
    }

    @Override
    public byte[] comparedState() {
        return state();
    }

    /** The bytes of a snapshot that is not to be stored here. */
    public byte[] state() {
        return state.toBytes();
    }

    @Override
    public CompletableFuture<Boolean> prepareFor(byte[] snapshot, String sender) {
        SnapshotHead head = SnapshotHead.read(new ByteReader(snapshot));
        return listener.mayGrowBy(head.neededBytes() - state.neededBytes())
                .thenCompose(fits -> fits && !stopped
                        ? spillsSecured.apply(head.spills(), sender)
                        : CompletableFuture.completedFuture(false))
                .thenCompose(secured -> secured && !stopped
                        ? listener.maySkipTo(head.closedThrough(), sender)
                        : CompletableFuture.completedFuture(false));
    }

    @Override
    public void restore(byte[] snapshot) {
        if (stopped) {
            return;
        }
        ByteReader in = new ByteReader(snapshot);
        SnapshotHead head = SnapshotHead.read(in);
        unnamedByLast = head.spills().after();
        unnamedByLastTwo = unnamedByLast;
        state.restore(head, in);
        reportSize();
        listener.restored();
    }

    public void shrinkIfIdle() {
        footprint.shrinkIfIdle();
        reportSize();
    }

    public long openBytes() {
        return Room.bytesOf(state.store.schema(), 0, state.occupancy.openWeight()) + state.occupancy.tableBytes();
    }

    private void reportSize() {
        if (stopped) {
            return;
        }
        // A split partition's keys still take their bytes, but count against the share for keys at its children alone.
        boolean retired = state.store.closedThrough() >= state.tenure.through();
        listener.resized(
                footprint.bytes(state.occupancy.chargedWeight())
                        + state.allowances.heapBytes()
                        + state.occupancy.tableBytes()
                        + state.early.heapBytes()
                        + state.holds.habits().heapBytes(),
                retired ? 0 : state.store.keys().weight());
    }
}
