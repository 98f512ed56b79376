package io.surety.ingest.machine;

import io.surety.ingest.Formats;
import io.surety.ingest.PartitionSpec;
import io.surety.ingest.RefusedRows;
import io.surety.ingest.Room;
import io.surety.ingest.Stamp;
import io.surety.ingest.Timetable;
import io.surety.ingest.hold.EarlyCloses;
import io.surety.ingest.hold.SilentHold;
import io.surety.ingest.log.BatchBuffers;
import io.surety.ingest.log.Command;
import io.surety.ingest.log.Entry;
import io.surety.ingest.log.NumberedBatch;
import io.surety.ingest.machine.Ruling.Finding;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import io.surety.storage.block.BlockStore;
import io.surety.storage.block.HashKeyTable;
import io.surety.storage.block.Homes;
import io.surety.storage.block.PackedSearch;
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

    private static final int CURSORS = 64;

    /** So many rows stay in the processor's cache from one pass over them to the next. */
    private static final int CACHED_ROWS = 4096;

    /** Well past the time for which TCP and proxies keep trying. */
    private static final long LONGEST_HOLD_UP_MS = 3_600_000;

    /** What the current batch knows of one open slide, to spare each row two tree lookups. */
    private static final class Cursor {
        long batchNumber;
        long slide;
        long room;
        long mostOpenReadings;
        long mostOwnReadings;

        /** Whether the batch may be a held-up copy of one that had a row of this slide refused as `future`. */
        boolean mayBeRefused;

        /** The hold in which it has closed for most homes, if it has. */
        @Nullable
        SilentHold closedEarly;
        /** Why its time lets it take no new reading. */
        @Nullable
        Finding tooLate;

        @Nullable
        SlideReadings readings;
    }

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
    private final Cursor[] cursors = new Cursor[CURSORS];
    private StreamSchema schema;
    private RowChecks checks;
    private long mostWeightOfTile;
    private NumberedBatch numbered;
    private ReadingBatch batch;
    private long batchNumber;
    private long savedInEntry;

    private int version = Formats.VERSION;

    private long clockMs;
    private long arrivalMs;
    private long futureAfterMs;

    /** The batch's latest time that may be saved, and the latest that no resend can have been refused for. */
    private long lastTimeMs;

    private long lastSureTimeMs;

    private long arrivedMs;
    private boolean dated;
    private long searchedSpills;

    /** A table's, if the batch's rows must be shown to it. They then all have their keys. */
    private @Nullable TopicOrder topics;

    /** It serves the rows before {@link #stepEnd}, from the first that needs it. */
    private @Nullable PackedSearch packedSearch;

    private int stepEnd;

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
        Arrays.setAll(cursors, _ -> new Cursor());
    }

    Ruling judge(Command.Ingest command, long clockMs) {
        HashKeyTable keys = store.keys();
        numbered = BatchBuffers.of(store.buffers(), schema).numbered();
        batch = numbered.readings();
        if (!numbered.load(command, version, keys, store.floor())) {
            return new Ruling.Outdated();
        }
        batchNumber++;
        this.clockMs = clockMs;

        boolean allValid = checks.allValid(numbered);
        topics = table != null && table.topics().concerns(batch) ? table.topics() : null;
        if (!allValid || topics != null) {
            numbered.fillKeys(keys);
        }
        long refusedAtMs = Math.min(clockMs, command.stamp().arrivedByMs());
        futureAfterMs = refusedAtMs + cutoffs.timing().aheadMs();
        arrivalMs = command.arrivalMs();
        searchedSpills = command.searchedSpills();
        Stamp stamp = command.stamp();
        lastTimeMs = cutoffs.lastTimeMs(stamp.sent(), clockMs);
        lastSureTimeMs = Math.min(lastTimeMs, cutoffs.lastTimeMs(stamp.arrived(), clockMs));
        arrivedMs = stamp.arrived().clockMs();
        dated = stamp.dated();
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
            stepEnd = from + count;
            for (int row = from; row < from + count; row++) {
                int id = ids[row];
                if (id == HashKeyTable.ABSENT || (findsAll && keys.reuses() != reuses)) {
                    id = keys.find(batch, row);
                }
                Finding finding =
                        allValid || checks.problem(batch, row) == null ? judgeRow(keys, row, id) : Finding.BAD_VALUE;
                if (finding != null) {
                    rows.add(row);
                    findings.add(finding);
                } else if (allValid && !batch.hasRanks() && (!findsAll || keys.reuses() == reuses)) {
                    row = saveFollowing(row, from + count);
                }
            }
            packedSearch = null;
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
        return new Ruling.Judged(unsaved, findings, numbered.select(unsaved, keys), refusedAtMs, lastOpenSlide());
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

    /** Whether the next slide would close once it is due, but for a loan. That is no hold, and gives late rows no more time. */
    private boolean waitsOnlyForLoan(long atMs) {
        return store.closedThrough() >= loans.freeThrough() && holds.releaseAtMs() <= atMs;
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
        for (Cursor cursor : cursors) {
            cursor.readings = null;
        }
    }

    /** Null if the row was saved. */
    private @Nullable Finding judgeRow(HashKeyTable keys, int row, int knownId) {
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
        if (isEarly(timeMs, slide)) {
            return judgeEarlyRow(keys, row, knownId, slide);
        }
        Cursor cursor = cursorOf(slide);
        SlideReadings readings = cursor.readings;
        Finding known = lookUp(keys, row, knownId, readings);
        if (known != null) {
            return known == Finding.DUPLICATE && table != null ? judgeDuplicate(table, row) : known;
        }
        if (cursor.tooLate != null) {
            return cursor.tooLate;
        }
        if (topics != null && topics.isOutranked(batch, row)) {
            return Finding.OUTRANKED;
        }
        if (cursor.closedEarly != null
                && !cursor.closedEarly.admits(
                        knownId == HashKeyTable.ABSENT ? homes.of(batch, row) : homes.of(keys, knownId),
                        slide,
                        clockMs)) {
            return Finding.LATE;
        }
        if (cursor.mayBeRefused && refusals.hasRow(RefusedRows.digestOf(batch, row, keys, knownId))) {
            return Finding.SENT_BACK;
        }
        // Deleting is the only way to make room in a table.
        boolean mayExceed = table != null && batch.deletesKey(row) && table.takesExtraDeletion();
        if (cursor.room <= 0) {
            if (allowances.refuses(slide)) {
                return Finding.OVER_RATE;
            }
            if (cutoffs.oldRules()) {
                return Finding.DEFERRED;
            }
            if (mayExceed || occupancy.takenRoom() < cursor.mostOpenReadings) {
                if (arrivalMs != Command.Ingest.AFTER_LOAN) {
                    loans.add(slide, arrivalMs);
                }
                return Finding.DEFERRED;
            }
        }
        boolean full = occupancy.takenRoom() >= cursor.mostOpenReadings
                || (readings == null && store.openSlides() >= occupancy.room().openSeconds());
        if (full && !mayExceed) {
            holds.turnedAway(slide, clockMs);
            return Finding.NO_ROOM;
        }
        full |= ownRoomIn(cursor) <= 0;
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
        if (readings == null) {
            readings = store.openOrStart(slide);
            point(cursor, readings);
            occupancy.weighSeconds();
        }
        keys.noteReading(id, timeMs, batch.sequenceOf(row));
        int listedBefore = readings.listedRows();
        long bytesBefore = readings.denseBytes();
        readings.add(id, batch, row);
        occupancy.weighGrowth(readings, listedBefore, bytesBefore);
        cursor.room--;
        if (topics != null) {
            topics.add(batch, row, tenure.after());
        }
        return null;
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

    private boolean isEarly(long timeMs, long slide) {
        return timeMs > lastSureTimeMs && (timeMs > lastTimeMs || refusals.mayInclude(slide, arrivedMs));
    }

    /** For a row that was in the future when this attempt began. */
    private Finding judgeEarlyRow(HashKeyTable keys, int row, int knownId, long slide) {
        // It may have been saved under a longer ahead.
        Finding known = cutoffs.oldRules() ? null : lookUp(keys, row, knownId, store.open(slide));
        if (known != null) {
            return known;
        }
        if (timeOf(row) <= futureAfterMs) {
            // Its time has come while this attempt was on its way, and a resend may have been refused meanwhile.
            return Finding.ELSEWHERE;
        }
        refusals.add(slide);
        // A manual clock may get there at any moment.
        boolean near = cutoffs.isBackfilling() || timeOf(row) <= futureAfterMs + LONGEST_HOLD_UP_MS;
        if (version >= Formats.REFUSED_ROWS && near && slide <= RefusedRows.LAST_SLIDE) {
            remember(RefusedRows.digestOf(batch, row, keys, knownId));
        }
        return Finding.FUTURE;
    }

    void remember(long digest) {
        refusals.remember(digest, occupancy.room());
    }

    /** Null unless the row's identity is among a slide's readings, or may be in a spill that the leader has not searched. */
    private @Nullable Finding lookUp(HashKeyTable keys, int row, int id, @Nullable SlideReadings readings) {
        if (id == HashKeyTable.ABSENT
                || readings == null
                || keys.isAfterNewest(id, timeOf(row), batch.sequenceOf(row))) {
            return null;
        }
        Verdict saved = topics == null ? null : topics.verdictOn(batch, row, store.closedThrough() < tenure.after());
        if (saved == Verdict.SAVED) {
            return null;
        }
        saved = saved != null ? saved : readings.compareLoose(id, batch, row);
        if (saved == null && readings.hasPacked(id)) {
            saved = packedSearchFrom(keys, row).compare(readings, id, batch, row);
        }
        if (saved == null) {
            return spills.mayHold(StreamSchema.slideOf(timeOf(row)), id, searchedSpills) ? Finding.ELSEWHERE : null;
        }
        return saved == Verdict.DUPLICATE ? Finding.DUPLICATE : Finding.CONFLICT;
    }

    private PackedSearch packedSearchFrom(HashKeyTable keys, int from) {
        if (packedSearch == null) {
            BitSet wanted = new BitSet();
            for (int row = from; row < stepEnd; row++) {
                int id = numbered.ids()[row] == HashKeyTable.ABSENT ? keys.find(batch, row) : numbered.ids()[row];
                if (id != HashKeyTable.ABSENT) {
                    wanted.set(id);
                }
            }
            packedSearch = new PackedSearch(wanted);
        }
        return packedSearch;
    }

    /**
     * The fast path, column by column: saves the rows after a saved one for as long as they are in its slide and plainly
     * new, and returns the last row saved.
     */
    private int saveFollowing(int saved, int end) {
        long slide = StreamSchema.slideOf(timeOf(saved));
        Cursor cursor = cursorOf(slide);
        if (cursor.readings == null
                || cursor.mayBeRefused
                || cursor.closedEarly != null
                || isEarly(slide * 1000 - 1, slide)) {
            return saved;
        }
        int from = saved + 1;
        // Each row of an old log might open a tile.
        long sureToFit = Math.max(0, cursor.mostOpenReadings - occupancy.takenRoom())
                / (store.manner() == BlockStore.Manner.OLD_TILES ? mostWeightOfTile : 1);
        int most = (int) Math.min(Math.min(end - from, sureToFit), Math.min(cursor.room, ownRoomIn(cursor)));
        int listedBefore = cursor.readings.listedRows();
        long bytesBefore = cursor.readings.denseBytes();
        int to = cursor.readings.addWhileNew(batch, from, from + most, numbered.ids(), store.keys());
        cursor.room -= to - from;
        occupancy.weighGrowth(cursor.readings, listedBefore, bytesBefore);
        return to - 1;
    }

    private static long ownRoomIn(Cursor cursor) {
        return Math.max(0, cursor.mostOwnReadings - (cursor.readings == null ? 0 : cursor.readings.size()));
    }

    private long timeOf(int row) {
        return batch.longs(schema.timeColumn())[row];
    }

    private Cursor cursorOf(long slide) {
        Cursor cursor = cursors[(int) slide & (CURSORS - 1)];
        if (cursor.slide != slide || cursor.batchNumber != batchNumber) {
            aim(cursor, slide);
        }
        return cursor;
    }

    private @Nullable Finding tooLate(long slide) {
        if (arrivalMs == Command.Ingest.AFTER_LOAN && loans.mayInclude(slide)) {
            return null;
        }
        if (cutoffs.isLate(slide, clockMs)) {
            // A copy of a row may be among those that wait, and be saved yet.
            return loans.mayInclude(slide) ? Finding.ELSEWHERE : Finding.LATE;
        }
        Timetable timetable = cutoffs.timetable();
        boolean openForLoan = timetable.dueAtMs(slide) <= clockMs && waitsOnlyForLoan(clockMs);
        return openForLoan || timetable.isInDoubt(slide, clockMs) ? Finding.ELSEWHERE : null;
    }

    private void point(Cursor cursor, @Nullable SlideReadings readings) {
        cursor.readings = readings;
        if (readings != null) {
            SlideReadings before = store.open(cursor.slide - 1);
            readings.expect(before == null ? 0 : before.looseRows());
        }
    }

    private void aim(Cursor cursor, long slide) {
        holds.touching(slide);
        cursor.batchNumber = batchNumber;
        cursor.slide = slide;
        point(cursor, store.open(slide));
        cursor.tooLate = tooLate(slide);
        cursor.closedEarly = slide <= early.through() ? early.present() : null;
        cursor.mostOpenReadings = occupancy.limitFor(slide, version, holds.any());
        cursor.mostOwnReadings = Room.readingsOfOneSecond(
                Math.max(occupancy.room().openReadings(), cursor.mostOpenReadings),
                store.manner() == BlockStore.Manner.LISTED ? 0 : store.keys().size());
        cursor.mayBeRefused = !dated && refusals.hasRowsOf(slide);
        cursor.room = allowances.isRefusing(slide) ? 0 : allowances.allowance(slide) - store.rowsIn(slide);
    }
}
