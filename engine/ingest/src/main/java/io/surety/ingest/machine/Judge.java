package io.surety.ingest.machine;

import io.surety.ingest.Formats;
import io.surety.ingest.PartitionSpec;
import io.surety.ingest.RefusedRows;
import io.surety.ingest.Room;
import io.surety.ingest.hold.EarlyCloses;
import io.surety.ingest.hold.SilentHold;
import io.surety.ingest.log.BatchBuffers;
import io.surety.ingest.log.Command;
import io.surety.ingest.log.Entry;
import io.surety.ingest.log.NumberedBatch;
import io.surety.ingest.machine.Ruling.Finding;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.storage.block.BlockStore;
import io.surety.storage.block.HashKeyTable;
import io.surety.storage.block.Homes;
import io.surety.storage.block.SlideReadings;
import io.surety.storage.block.Spills;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Saves a batch's readings or finds why not. Runs on every replica, for every reading. */
final class Judge {

    /** So many rows stay in the processor's cache from one pass over them to the next. */
    private static final int CACHED_ROWS = 4096;

    private final PartitionSpec spec;

    private final BlockStore store;
    private final Spills spills;
    private final Allowances allowances;
    private final Tenure tenure;
    private final KeyLeases leases;
    private final Cutoffs cutoffs;
    private final Holds holds;
    private final EarlyCloses early;
    private final Homes homes;
    private final AwaitedLoans loans;
    private final @Nullable TableHistory table;
    private final Occupancy occupancy;
    private final FutureRefusals refusals;

    private final BitSet keptDuplicates = new BitSet();
    private final SlideGates gates;
    private StreamSchema schema;
    private RowChecks checks;
    private long mostWeightOfTile;
    private NumberedBatch numbered;
    private ReadingBatch batch;
    private long savedInEntry;

    private int version = Formats.VERSION;

    private long clockMs;
    private long arrivalMs;

    /** A table's, if the batch's rows must be shown to it. They then all have their keys. */
    private @Nullable TopicOrder topics;

    Judge(
            PartitionSpec spec,
            BlockStore store,
            Spills spills,
            Allowances allowances,
            Tenure tenure,
            KeyLeases leases,
            Cutoffs cutoffs,
            Holds holds,
            EarlyCloses early,
            AwaitedLoans loans,
            Occupancy occupancy,
            @Nullable TableHistory table) {
        this.table = table;
        this.loans = loans;
        this.cutoffs = cutoffs;
        this.holds = holds;
        this.early = early;
        this.tenure = tenure;
        this.leases = leases;
        this.spec = spec;
        this.store = store;
        this.spills = spills;
        this.allowances = allowances;
        schema = spec.schema();
        homes = new Homes(schema);
        this.occupancy = occupancy;
        refusals = cutoffs.refusals();
        mostWeightOfTile = Room.weightOfDense(schema, store.mostBytesOfTile());
        checks = new RowChecks(schema);
        numbered = new NumberedBatch(schema);
        batch = numbered.readings();
        gates = new SlideGates(store, allowances, cutoffs, holds, early, loans, occupancy);
    }

    Ruling judge(Command.Ingest command, long clockMs) {
        HashKeyTable keys = store.keys();
        numbered = BatchBuffers.of(store.buffers(), schema).numbered();
        batch = numbered.readings();
        if (!numbered.load(command, version, keys, store.floor())) {
            return new Ruling.Outdated();
        }
        gates.beginBatch(command, version, clockMs);
        this.clockMs = clockMs;

        boolean allValid = checks.allValid(numbered);
        topics = table != null && table.topics().concerns(batch) ? table.topics() : null;
        if (!allValid || topics != null) {
            numbered.fillKeys(keys);
        }
        arrivalMs = command.arrivalMs();
        FutureRows future = new FutureRows(cutoffs, command.stamp(), clockMs, version, occupancy.room());
        RepeatSearch repeats = new RepeatSearch(store, spills, tenure, numbered, command.searchedSpills(), topics);
        int[] ids = numbered.ids();
        // The leader's ids cannot be reused during this batch, but those that are found here can.
        boolean findsAll = numbered.hasManyStrangers();
        IntArrayList rows = new IntArrayList();
        List<Finding> findings = new ArrayList<>();
        int stepRows = findsAll ? HashKeyTable.LOOKUP_ROWS : CACHED_ROWS;
        for (int from = 0; from < batch.size(); from += stepRows) {
            int count = Math.min(stepRows, batch.size() - from);
            if (findsAll) {
                keys.findAll(batch, from, count, ids);
            }
            long reuses = keys.reuses();
            repeats.beginStep(from + count);
            for (int row = from; row < from + count; row++) {
                int id = ids[row];
                if (id == HashKeyTable.ABSENT || (findsAll && keys.reuses() != reuses)) {
                    id = keys.find(batch, row);
                }
                Finding finding = allValid || checks.problem(batch, row) == null
                        ? judgeRow(row, id, future, repeats)
                        : Finding.BAD_VALUE;
                if (finding != null) {
                    rows.add(row);
                    findings.add(finding);
                } else if (allValid && !batch.hasRanks() && (!findsAll || keys.reuses() == reuses)) {
                    row = saveFollowing(row, from + count, future);
                }
            }
        }
        holds.judged(clockMs);
        int[] unsaved = rows.toIntArray();
        savedInEntry += batch.size() - unsaved.length;
        if (table != null) {
            int[] saved = IntStream.range(0, batch.size())
                    .filter(row -> Arrays.binarySearch(unsaved, row) < 0 || keptDuplicates.get(row))
                    .toArray();
            table.add(numbered.select(saved, keys), store.floor());
            keptDuplicates.clear();
        }
        return new Ruling.Judged(
                unsaved, findings, numbered.select(unsaved, keys), future.refusedAtMs(), lastOpenSlide());
    }

    private long lastOpenSlide() {
        for (int row = batch.size() - 1; row >= 0; row--) {
            long slide = StreamSchema.slideOf(timeOf(row));
            if (slide > store.closedThrough()) {
                return slide;
            }
        }
        return Long.MIN_VALUE;
    }

    void follow(Entry entry) {
        version = entry.version();
        savedInEntry = 0;
    }

    long savedInEntry() {
        return savedInEntry;
    }

    /** The store has gained columns, or been restored. */
    void followColumns() {
        schema = store.schema();
        checks = new RowChecks(schema);
        mostWeightOfTile = Room.weightOfDense(schema, store.mostBytesOfTile());
        recount();
    }

    /** The open slides have changed by other means than a verdict. */
    void recount() {
        occupancy.recount();
        gates.forgetReadings();
    }

    /** Null if the row was saved. */
    private @Nullable Finding judgeRow(int row, int knownId, FutureRows future, RepeatSearch repeats) {
        HashKeyTable keys = store.keys();
        long timeMs = timeOf(row);
        long slide = StreamSchema.slideOf(timeMs);
        if (knownId == HashKeyTable.ABSENT && !spec.keys().contains(batch.hashOf(row))) {
            return Finding.WRONG_PARTITION;
        }
        if (slide <= store.closedThrough()) {
            return Finding.CLOSED;
        }
        if (!tenure.owns(slide)) {
            return handBack(row, slide);
        }
        if (future.includes(timeMs, slide)) {
            // It may have been saved under a longer ahead.
            Finding known = cutoffs.oldRules() ? null : repeats.lookUp(row, knownId, store.open(slide));
            return known != null ? known : future.refuse(batch, row, keys, knownId);
        }
        SlideGates.Gate gate = gates.of(slide);
        Finding known = repeats.lookUp(row, knownId, gate.readings);
        if (known != null) {
            return known == Finding.DUPLICATE && table != null ? judgeDuplicate(table, row) : known;
        }
        if (gate.tooLate != null) {
            return gate.tooLate;
        }
        if (topics != null && topics.isOutranked(batch, row)) {
            return Finding.OUTRANKED;
        }
        if (gate.closedEarly != null
                && !gate.closedEarly.admits(
                        knownId == HashKeyTable.ABSENT ? homes.of(batch, row) : homes.of(keys, knownId),
                        slide,
                        clockMs)) {
            return Finding.LATE;
        }
        if (gate.mayBeRefused && refusals.hasRow(RefusedRows.digestOf(batch, row, keys, knownId))) {
            return Finding.SENT_BACK;
        }
        return saveIfRoom(row, knownId, gate);
    }

    /** For a row that is new and on time. */
    private @Nullable Finding saveIfRoom(int row, int knownId, SlideGates.Gate gate) {
        HashKeyTable keys = store.keys();
        long slide = gate.slide;
        // Deleting is the only way to make room in a table.
        boolean mayExceed = table != null && batch.deletesKey(row) && table.takesExtraDeletion();
        if (gate.room <= 0) {
            if (allowances.refuses(slide)) {
                return Finding.OVER_RATE;
            }
            if (cutoffs.oldRules()) {
                return Finding.DEFERRED;
            }
            if (mayExceed || occupancy.takenRoom() < gate.mostOpenReadings) {
                if (arrivalMs != Command.Ingest.AFTER_LOAN) {
                    loans.add(slide, arrivalMs);
                }
                return Finding.DEFERRED;
            }
        }
        boolean full = occupancy.takenRoom() >= gate.mostOpenReadings
                || (gate.readings == null
                        && store.openSlides() >= occupancy.room().openSeconds());
        if (full && !mayExceed) {
            holds.turnedAway(slide, clockMs);
            return Finding.NO_ROOM;
        }
        full |= gate.ownRoom() <= 0;
        if (full && !mayExceed) {
            return Finding.NO_ROOM;
        }
        boolean needsLease = knownId == HashKeyTable.ABSENT && version >= Formats.KEY_LEASES;
        if (needsLease && keys.size() < HashKeyTable.MAX_KEYS && !leases.allow(batch, row)) {
            return Finding.NO_LEASE;
        }
        int id = knownId != HashKeyTable.ABSENT
                ? knownId
                : keys.add(batch, row, store.floor(), (mayExceed ? Room.MOST : occupancy.room()).keys());
        if (id == HashKeyTable.ABSENT) {
            return keys.size() >= HashKeyTable.MAX_KEYS ? Finding.TOO_MANY_KEYS : Finding.NO_ROOM;
        }
        if (needsLease) {
            leases.noteAdded(batch, row);
        }
        if (table != null
                && mayExceed
                && (full || (id != knownId && keys.weight() > occupancy.room().keys()))) {
            table.noteExtraDeletion(slide);
        }
        SilentHold hold = knownId == HashKeyTable.ABSENT ? early.present() : null;
        if (hold != null) {
            // The leader may have chosen the next slide's open homes already.
            hold.meet(homes.of(keys, id), hold.through() + (version >= Formats.NEWCOMERS_NEXT_SLIDE ? 1 : 0));
        }
        save(row, id, gate);
        return null;
    }

    private void save(int row, int id, SlideGates.Gate gate) {
        SlideReadings readings = gate.readings;
        if (readings == null) {
            readings = store.openOrStart(gate.slide);
            gates.point(gate, readings);
            occupancy.weighSeconds();
        }
        store.keys().noteReading(id, timeOf(row), batch.sequenceOf(row));
        int listedBefore = readings.listedRows();
        long bytesBefore = readings.denseBytes();
        readings.add(id, batch, row);
        occupancy.weighGrowth(readings, listedBefore, bytesBefore);
        gate.room--;
        if (topics != null) {
            topics.add(batch, row, tenure.after());
        }
    }

    /** A duplicate of a load's row is kept under its own rank, since that row may be void. */
    private Finding judgeDuplicate(TableHistory history, int row) {
        if (history.loads().mayRepeatVoid(batch, row) && history.topics().verdictOn(batch, row, false) == null) {
            if (!occupancy.hasRoom()) {
                return Finding.NO_ROOM;
            }
            keptDuplicates.set(row);
            if (topics != null) {
                topics.add(batch, row, tenure.after());
            }
        }
        return Finding.DUPLICATE;
    }

    /** A tombstone past the fence may stand between two changes that are not. */
    private Finding handBack(int row, long slide) {
        boolean matters = slide > tenure.through() && store.closedThrough() < tenure.through();
        if (matters && table != null && topics != null && topics.lacksTombstone(batch, row)) {
            if (!occupancy.hasRoom()) {
                if (!table.takesExtraDeletion()) {
                    return Finding.NO_ROOM;
                }
                table.noteExtraDeletion(slide);
            }
            topics.noteTombstone(batch, row);
        }
        return Finding.ELSEWHERE;
    }

    void remember(long digest) {
        refusals.remember(digest, occupancy.room());
    }

    /**
     * The fast path, column by column: saves the rows after a saved one for as long as they are in its slide and plainly
     * new, and returns the last row saved.
     */
    private int saveFollowing(int saved, int end, FutureRows future) {
        long slide = StreamSchema.slideOf(timeOf(saved));
        SlideGates.Gate gate = gates.of(slide);
        if (gate.readings == null
                || gate.mayBeRefused
                || gate.closedEarly != null
                || future.includes(slide * 1000 - 1, slide)) {
            return saved;
        }
        int from = saved + 1;
        // Each row of an old log might open a tile.
        long sureToFit = Math.max(0, gate.mostOpenReadings - occupancy.takenRoom())
                / (store.manner() == BlockStore.Manner.OLD_TILES ? mostWeightOfTile : 1);
        int most = (int) Math.min(Math.min(end - from, sureToFit), Math.min(gate.room, gate.ownRoom()));
        int listedBefore = gate.readings.listedRows();
        long bytesBefore = gate.readings.denseBytes();
        int to = gate.readings.addWhileNew(batch, from, from + most, numbered.ids(), store.keys());
        gate.room -= to - from;
        occupancy.weighGrowth(gate.readings, listedBefore, bytesBefore);
        return to - 1;
    }

    private long timeOf(int row) {
        return batch.longs(schema.timeColumn())[row];
    }
}
