package io.surety.ingest.machine;

import io.surety.consensus.ReplicatedMachine;
import io.surety.ingest.Extract;
import io.surety.ingest.Formats;
import io.surety.ingest.PartitionListener;
import io.surety.ingest.PartitionSpec;
import io.surety.ingest.RefusedRows;
import io.surety.ingest.Room;
import io.surety.ingest.Stamp;
import io.surety.ingest.Timetable;
import io.surety.ingest.Timing;
import io.surety.ingest.format5.OldHolds;
import io.surety.ingest.hold.EarlyCloses;
import io.surety.ingest.hold.EarlySlide;
import io.surety.ingest.log.Command;
import io.surety.ingest.log.Entry;
import io.surety.ingest.log.LoanReply;
import io.surety.ingest.log.SentBatch;
import io.surety.protocol.Column;
import io.surety.protocol.Outage;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.MissingSlidesException;
import io.surety.storage.SlideLog;
import io.surety.storage.block.BlockStore;
import io.surety.storage.block.Spills;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A partition's replicated state: the clock, the readings and the allowances. Entries alone change it. */
public final class PartitionMachine implements ReplicatedMachine<Object> {
    /** What applying an entry yields: a result for each command, which is the command itself if it has none. */
    public record Results(List<Object> byCommand) {}

    private final PartitionSpec spec;
    private final Supplier<SlideLog> log;
    private final PartitionListener listener;
    private final BlockStore store;
    private final Spills spills;
    private final Tenure tenure;
    private final Cutoffs cutoffs;
    private final Holds holds;
    private final EarlyCloses early;
    private final Allowances allowances;
    private final AwaitedLoans loans = new AwaitedLoans();
    private final @Nullable TableHistory table;
    private final Occupancy occupancy;
    private final Judge judge;
    private final Spiller spiller;
    private final Footprint footprint;
    private final Agreement agreement;
    private final Closes closes;
    private final Imports imports;
    private BiFunction<Spills.Range, String, CompletableFuture<Boolean>> spillsSecured =
            (_, _) -> CompletableFuture.completedFuture(false);

    /** The spills up to these are named by neither the last snapshot, nor the one before it. Not replicated. */
    private long unnamedByLast;

    private long unnamedByLastTwo;
    private long clockMs;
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
        store = new BlockStore(spec.schema(), log, spec.origin(), hashSeed);
        spills = new Spills(store, spillLog);
        tenure = new Tenure(spec);
        cutoffs = new Cutoffs(spec);
        holds = new Holds(store, cutoffs, tenure);
        early = new EarlyCloses(store, spills, tenure::through);
        allowances = new Allowances(spec, store, tenure, holds, cutoffs);
        table = spec.schema().ofTable() ? new TableHistory(spec.schema()) : null;
        occupancy = new Occupancy(store, spills, allowances, cutoffs, table);
        judge = new Judge(spec, store, spills, allowances, tenure, cutoffs, holds, early, loans, occupancy, table);
        spiller = new Spiller(store, spills, occupancy, judge);
        footprint = new Footprint(store, listener::mostCachedBytes);
        agreement = new Agreement(store);
        closes = new Closes(store, spills, holds, cutoffs, allowances, judge);
        imports = new Imports(store, tenure, early, table, holds, closes, judge);
        store.whenCached(this::reportSize);
        // By the time of a split, the lateness may be far shorter than the first one.
        clockMs = spec.origin() * 1000 + (spec.child() ? 0 : spec.schema().latenessMs());
    }

    public PartitionSpec spec() {
        return spec;
    }

    public BlockStore store() {
        return store;
    }

    public boolean lacksAnyOf(List<Column> nullable) {
        return nullable.size() > store.schema().nullableColumns().size();
    }

    /** Null unless it is a table's. */
    public @Nullable TableHistory table() {
        return table;
    }

    /** What the next extract of a split's child must skip. */
    public int imported() {
        return imports.taken();
    }

    public Spills spills() {
        return spills;
    }

    /**
     * A stored snapshot must keep its spills, though their pages are back: after a restart it may be all that the other
     * replicas can be given. The last one may not have been stored yet.
     */
    public long spillsUnnamedThrough() {
        return unnamedByLastTwo;
    }

    public boolean needsRecall() {
        return spiller.wantsEarlyRecall(occupancy.room())
                || (spills.oldestSlide() <= store.closedThrough() + 1 && releaseAtMs() <= clockMs);
    }

    /** Whether an entry with this room would take readings off the heap. */
    public boolean canMakeRoom(Room room) {
        return spiller.canMakeRoom(room);
    }

    /** What it remembers of the slides past its fence. */
    public RefusedRows refusedPastFence() {
        return cutoffs.refusals().rowsPast(tenure.through());
    }

    /** At the leader. Throws {@link MissingSlidesException} if its copy of a spill awaits repair. */
    public Command.Recall recall(long mostBytes) {
        return spiller.recall(finalThrough(), mostBytes);
    }

    /** The slides up to this one close with the readings that they have, at the latest once those are recalled. */
    public long finalThrough() {
        return Math.min(closableThrough(clockMs), cutoffs.lateThrough());
    }

    /** At the leader, what must come first in its next entry, since that may end a backfill. Null for nothing. */
    public @Nullable Command preamble() {
        return holds.recount(spec.origin());
    }

    /** At the leader, what lets the other replicas check themselves against it. It must come first in an entry. */
    public @Nullable Command testimony() {
        return agreement.testimony();
    }

    @Override
    public @Nullable String flaw() {
        return agreement.flaw();
    }

    @Override
    public boolean isFull() {
        return listener.isFull();
    }

    @Override
    public boolean wouldBeFull(byte[] snapshot) {
        return listener.wouldBeFullWith(
                SnapshotHead.read(new ByteReader(snapshot)).neededBytes());
    }

    public Allowances allowances() {
        return allowances;
    }

    public Tenure tenure() {
        return tenure;
    }

    /** How far a clock lets this partition close: not past its fence, and not at all until its imports are in. */
    public long closableThrough(long atMs) {
        return store.closedThrough() < tenure.after()
                ? store.closedThrough()
                : Math.min(cutoffs.dueThrough(atMs), tenure.through());
    }

    /** When a slide that is due, but still open, will close with no word from the leader. Long.MAX_VALUE if there is none. */
    public long releaseAtMs() {
        return closableThrough(clockMs) > store.closedThrough() ? holds.releaseAtMs() : Long.MAX_VALUE;
    }

    public Holds holds() {
        return holds;
    }

    public EarlyCloses early() {
        return early;
    }

    /** Whether the next slide to close early is its parent's. */
    public boolean wantsEarlyImport() {
        return imports.wantsEarly();
    }

    /** Whether a slide is the next to close early, and has every reading that came in time for it. */
    public boolean mayCloseEarly(long slide) {
        return timing().closesEarly()
                && slide == early.through() + 1
                && tenure.owns(slide)
                && slide <= cutoffs.dueThrough(clockMs)
                && !loans.mayInclude(slide);
    }

    /** The newest slide that takes no more readings, whether or not it has closed yet. */
    public long lateThrough() {
        return cutoffs.lateThrough();
    }

    public Timing timing() {
        return cutoffs.timing();
    }

    public Timetable timetable() {
        return cutoffs.timetable();
    }

    /** The newest slide that a batch which arrives at this time is sure to be too late for. */
    public long closedOrDueThrough(long arrivalMs) {

        boolean mayStayOpen = timing().outage() != null || releaseAtMs() != Long.MAX_VALUE;
        return mayStayOpen ? store.closedThrough() : Math.max(store.closedThrough(), closableThrough(arrivalMs));
    }

    public long clockMs() {
        return clockMs;
    }

    /** The newest slide that closed at least {@code remember} before a time. */
    public long forgottenThrough(long atMs) {
        return cutoffs.forgottenThrough(atMs);
    }

    /** Key ids must keep their meaning in every block that a resend can be checked against. */
    public long safeFloor(long floor) {
        return Math.min(floor, forgottenThrough(clockMs));
    }

    /**
     * At the leader, makes the command for a client's batch. Earlier entries have earlier stamps, so they cannot raise the
     * floor past what is forgotten by its arrival; one more slide allows for a clock that steps back.
     */
    public Command.Ingest ingestOf(SentBatch sent, Stamp stamp, long arrivalMs, long searchedSpills) {
        long activeAfter = Math.max(store.floor(), forgottenThrough(Math.max(clockMs, arrivalMs)) + 1);
        return new Command.Ingest(stamp, arrivalMs, judge.number(sent, activeAfter), searchedSpills);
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
        List<Object> results = new ArrayList<>();
        if (stopped || flaw() != null) {
            return new Results(results);
        }
        Entry entry = Entry.decode(encoded);
        long closedBefore = store.closedThrough();
        long earlyBefore = early.through();
        keepInStep(entry);
        if (flaw() != null) {
            return new Results(results);
        }
        closes.beginEntry();
        if (store.widen(entry.nullable())) {
            judge.followColumns();
        }
        holds.follow(entry.version());
        imports.followTiles(entry.version() >= Formats.TILES);
        allowances.learn(entry.terms());
        long endMs = Math.max(clockMs, entry.clockMs());
        followTerms(entry, endMs);
        occupancy.follow(entry);
        judge.follow(entry);
        if (entry.version() >= Formats.ANY_SPILLS) {
            spiller.makeRoom(entry.room());
        }
        loans.answeredBefore(entry.answeredBeforeMs());
        for (Command command : entry.commands()) {
            results.add(run(command, endMs));
        }
        advanceClock(entry.clockMs());
        if (holds.any()) {
            if (holds.old() != null) {
                oldHolds().noteGains(clockMs);
            }
            spiller.stowHeld(Math.min(cutoffs.dueThrough(clockMs), tenure.through()), entry);
        }
        store.raiseFloor(safeFloor(entry.floor()));
        if (table != null) {
            table.follow(store.floor(), entry.room().isCrowdedBy(occupancy.usedRoom()));
        }
        if (entry.version() >= Formats.FREED_KEYS) {
            store.keys().freeThrough(store.floor());
        }
        early.forgetOld();
        agreement.note(index, judge.savedInEntry());
        reportSize();
        if (store.closedThrough() > closedBefore) {
            listener.slidesClosed();
        } else if (early.through() > earlyBefore) {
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
        unnamedByLast = spills.needed().after();
        return log.get().force().thenCombine(spills.force(), (_, _) -> snapshot);
    }

    @Override
    public byte[] comparedState() {
        return state();
    }

    /** The bytes of a snapshot that is not to be stored here. */
    public byte[] state() {
        ByteWriter out = new ByteWriter(Math.toIntExact(64 + store.likelyWrittenBytes() + spills.heapBytes()));
        new SnapshotHead(Formats.VERSION, neededBytes(), store.closedThrough(), spills.needed())
                .write(out)
                .putSigned(clockMs);
        tenure.write(out);
        allowances.write(out);
        cutoffs.write(out);
        holds.write(out);
        loans.write(out);
        store.write(out);
        spills.write(out);
        early.write(out);
        if (table != null) {
            table.write(out);
        }
        return out.toBytes();
    }

    @Override
    public CompletableFuture<Boolean> prepareFor(byte[] snapshot, String sender) {
        SnapshotHead head = SnapshotHead.read(new ByteReader(snapshot));
        return listener.mayGrowBy(head.neededBytes() - neededBytes())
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
        int version = head.version();
        unnamedByLast = head.spills().after();
        unnamedByLastTwo = unnamedByLast;
        clockMs = in.getSigned();
        tenure.restore(in);
        allowances.restore(in, version);
        cutoffs.restore(in, version, allowances.terms(), clockMs);
        holds.restore(in, version, head.closedThrough());
        loans.restore(in, version);
        store.restore(in, Formats.openKindsIn(version));
        if (version < Formats.SPILLS) {
            spills.clear();
        } else {
            spills.restore(in);
        }
        early.restore(in, version >= Formats.EARLY_CLOSES);
        if (table != null) {
            table.restore(in);
        }
        judge.followColumns();
        agreement.restored();
        reportSize();
        listener.restored();
    }

    public void shrinkIfIdle() {
        footprint.shrinkIfIdle();
        reportSize();
    }

    public long openBytes() {
        return Room.bytesOf(store.schema(), 0, occupancy.openWeight()) + occupancy.tableBytes();
    }

    /** The same at every replica. A free id weighs a quarter of a key, but takes up to three quarters of its heap. */
    private long neededBytes() {
        int freeIds = store.keys().idLimit() - store.keys().size();
        return Room.bytesOf(store.schema(), store.keys().weight() + freeIds / 2, occupancy.openWeight())
                + occupancy.tableBytes();
    }

    /** Does nothing at a replica that matches its leader. */
    private void keepInStep(Entry entry) {
        // Some replicas have closed every slide up to the floor.
        long closed = spills.oldestSlide() <= entry.floor() ? entry.floor() : Long.MIN_VALUE;
        if (!entry.commands().isEmpty() && entry.commands().getFirst() instanceof Command.Witness witness) {
            witness.outcomes().forEach(agreement::compare);
            closed = Math.max(closed, witness.outcomes().getLast().closedThrough());
        }
        if (flaw() == null && closed > store.closedThrough()) {
            try {
                closes.catchUp(Math.min(closed, closableThrough(clockMs)), clockMs);
            } catch (MissingSlidesException missing) {
                agreement.part("lacks readings that only it had spilled: " + missing.getMessage());
            }
        }
    }

    private void followTerms(Entry entry, long endMs) {
        boolean heldNothing = cutoffs.isLiveWithoutOutage();
        cutoffs.follow(entry.version(), allowances.terms(), entry.wallClock(), endMs, store.closedThrough());
        Outage outage = timing().outage();
        if (heldNothing && outage != null && !cutoffs.oldRules() && holds.old() != null) {
            oldHolds().outageAdded(outage, endMs);
        }
    }

    private OldHolds oldHolds() {
        return Objects.requireNonNull(holds.old(), "an entry has a command of an older format");
    }

    private void reportSize() {
        if (stopped) {
            return;
        }
        // A split partition's keys still take their bytes, but count against the share for keys at its children alone.
        boolean retired = store.closedThrough() >= tenure.through();
        listener.resized(
                footprint.bytes(occupancy.chargedWeight())
                        + allowances.heapBytes()
                        + occupancy.tableBytes()
                        + early.heapBytes()
                        + holds.habits().heapBytes(),
                retired ? 0 : store.keys().weight());
    }

    private Object run(Command command, long endMs) {
        switch (command) {
            case Command.Ingest ingest -> {
                advanceClock(ingest.arrivalMs());
                return judge.judge(ingest, clockMs);
            }
            case Command.Lend lend -> {
                return allowances.lend(lend, occupancy::hasRoom);
            }
            case Command.Close(long through) -> cutoffs.closeThrough(through, endMs);
            case Command.CloseEarly close -> {
                if (mayCloseEarly(close.slide()) && close.first() == (early.present() == null)) {
                    early.closeNext(close.fallen(), close.back(), clockMs);
                }
            }
            case Command.ImportEarly(EarlySlide slide) -> imports.takeIn(slide, clockMs);
            case Command.Settle settle ->
                Optional.ofNullable(early.present())
                        .ifPresent(hold -> hold.settle(settle.homes(), settle.quietSinceMs()));
            case Command.Remember(RefusedRows rows) -> rows.digests().forEach(judge::remember);
            case Command.Forget(RefusedRows rows) -> cutoffs.refusals().forget(rows);
            case Command.Receive(LoanReply reply) -> allowances.receive(reply);
            case Command.AskedAll(List<Long> slides) -> slides.forEach(allowances::askedAll);
            case Command.Fence(long atLeast) -> {
                return tenure.fence(Math.max(Math.max(atLeast, newestInUse()), newestAskedFor()));
            }
            case Command.Inherit(long parentFence) -> {
                tenure.inherit(parentFence);
                cutoffs.refusals().inherit(endMs);
            }
            case Command.Answer answer -> oldHolds().hearOfParentsSilence(answer.silentThrough());
            case Command.Foresee foresee -> oldHolds().foresee(foresee.sequel(), foresee.askedAtMs(), endMs);
            case Command.Recount recount -> holds.takeIn(recount);
            case Command.Await(long through) -> holds.backlog().holdThrough(through);
            case Command.ClosedEverywhere(long through) -> holds.closedEverywhere(through);
            case Command.Import(Extract extract) -> imports.takeIn(extract, clockMs);
            case Command.Recall(List<Spills.Returned> pages) -> {
                pages.forEach(spills::takeBack);
                judge.recount();
            }
            case Command.Witness _ -> {}
            case Command.Sync _ -> {
                // Past the clock too, so that no terms are settled for a time before a partition had heard of them.
                return Math.max(newestInUse(), StreamSchema.slideOf(endMs));
            }
        }
        return command;
    }

    private long newestInUse() {
        long newestLate = Math.max(cutoffs.newestLate(), early.through());
        return Math.max(Math.max(store.newestSlide(), newestLate), allowances.newestDealings());
    }

    /** A loan for a slide past the fence would be lost to everyone, and one may be on its way for any up to this. */
    private long newestAskedFor() {
        return cutoffs.oldRules()
                ? Long.MIN_VALUE
                : Math.max(loans.newest(), allowances.newestDealings() + Allowances.LOAN_SLIDES_AHEAD);
    }

    private void advanceClock(long stampMs) {
        clockMs = Math.max(clockMs, stampMs);
        cutoffs.advance(clockMs);
        long due = Math.min(Math.min(closableThrough(clockMs), loans.freeThrough()), spills.oldestSlide() - 1);
        closes.closeReleased(due, clockMs);
        holds.cameDue(Math.min(cutoffs.dueThrough(clockMs), tenure.through()), clockMs);
    }
}
