package io.surety.ingest;

import io.surety.ingest.Ruling.Finding;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import io.surety.protocol.keys.NumberedBatch;
import io.surety.protocol.keys.Run;
import io.surety.storage.block.BlockStore;
import io.surety.storage.block.HashKeyTable;
import io.surety.storage.block.OpenSlides;
import io.surety.storage.block.RowBuffers;
import io.surety.storage.block.RowSet;
import io.surety.storage.block.SlideReadings;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Saves a batch's readings or finds why not, on every replica. A run whose readings are all on time and plainly new goes
 * into its slide as it is, and one that is sent again is known by its bytes. Any other, and the strangers, are judged row by row.
 */
final class Judge {
    /** What a call knows of one open slide, to spare each row several tree lookups. */
    private final class Cursor {
        final long slide;
        final long mostOpenReadings;
        long allowed;

        @Nullable
        SlideReadings readings;

        /** What the keys of the rows at hand have in the slide's runs, once one of them may be there. */
        @Nullable
        RowSet earlier;

        Cursor(long slide) {
            this.slide = slide;
            readings = open.get(slide);
            mostOpenReadings = room.openReadings() - (holds.leavesReserve(slide) ? room.reserve() : 0);
            allowed = allowances.isRefusing(slide) ? 0 : allowances.allowance(slide) - open.rowsIn(slide);
        }

        long heapRoom() {
            return Math.min(
                    mostOpenReadings - openReadings,
                    room.readingsOfOneSecond() - (readings == null ? 0 : readings.size()));
        }

        SlideReadings start() {
            if (readings == null) {
                readings = open.start(slide);
            }
            return readings;
        }
    }

    private final PartitionSpec spec;
    private final StreamSchema schema;
    private final BlockStore store;
    private final OpenSlides open;
    private final Allowances allowances;
    private final Tenure tenure;
    private final Cutoffs cutoffs;
    private final Holds holds;
    private final RowChecks checks;
    private final ReadingBatch noRows;
    private long openReadings;
    private Room room = Room.MOST;

    Judge(PartitionSpec spec, BlockStore store, Allowances allowances, Tenure tenure, Cutoffs cutoffs, Holds holds) {
        this.cutoffs = cutoffs;
        this.holds = holds;
        this.tenure = tenure;
        this.spec = spec;
        this.store = store;
        this.allowances = allowances;
        open = store.open();
        schema = spec.schema();
        checks = new RowChecks(schema);
        noRows = new ReadingBatch(schema, 0);
    }

    /** The leader has made sure that the runs can be decoded, that their values are valid and that their ids exist. */
    Ruling judge(Command.Ingest command, long clockMs) {
        NumberedBatch batch = NumberedBatch.decode(command.batch());
        if (!batch.holdsAt(store.floor())) {
            return new Ruling.Outdated();
        }
        Hearing hearing = new Hearing(command.enteredMs(), clockMs, command.searched());
        batch.runs().forEach(hearing::hear);
        ReadingBatch strangers = hearing.buffers.readings;
        strangers.load(batch.strangers());
        hearing.hearStrangers(strangers);
        return hearing.ruling();
    }

    Ruling judge(Command.ReleasedIngest command, long clockMs) {
        ReadingBatch batch = ReleasedBatch.decode(schema, command.batch(), store.keys(), store.floor());
        if (batch == null) {
            return new Ruling.Outdated();
        }
        Hearing hearing = new Hearing(command.enteredMs(), clockMs, Searched.NOTHING);
        hearing.hearStrangers(batch);
        return hearing.ruling();
    }

    /** Those on the heap. */
    long openReadings() {
        return openReadings;
    }

    void keepWithin(Room heapRoom) {
        room = heapRoom;
    }

    /** The open slides have changed by other means than a verdict. */
    void recount() {
        openReadings = open.heapRowsThrough(Long.MAX_VALUE);
    }

    /** The judging of one batch. */
    private final class Hearing {
        final BatchBuffers buffers = BatchBuffers.of(store.buffers(), schema);
        private final RowBuffers rowBuffers = RowBuffers.of(store.buffers());
        private final HashKeyTable keys = store.keys();
        private final long clockMs;
        private final long lastTimeMs;
        private final Searched searched;
        private final List<Ruling.Rows> duplicates = new ArrayList<>();
        private final IntArrayList unsavedRows = new IntArrayList();
        private final List<Finding> findings = new ArrayList<>();
        private final Long2ObjectMap<Cursor> cursors = new Long2ObjectLinkedOpenHashMap<>(2);
        private @Nullable Cursor lastCursor;
        private ReadingBatch unsaved = noRows;
        private int rowsHeard;
        private long lastSlide = Long.MIN_VALUE;

        // The rows that are being judged one by one.
        private ReadingBatch batch = buffers.readings;
        private int[] ids = {};
        private @Nullable BitSet idSet;

        Hearing(long enteredMs, long clockMs, Searched searched) {
            this.clockMs = clockMs;
            this.searched = searched;
            lastTimeMs = cutoffs.lastTimeMs(enteredMs, clockMs);
        }

        void hear(Run run) {
            lastSlide = run.slide();
            SlideReadings readings = open.get(run.slide());
            if (!isInTime(run)) {
                hearRows(run);
            } else if (!saveWhole(run)) {
                if (readings != null && readings.hasCopyOf(run)) {
                    duplicates.add(new Ruling.Rows(rowsHeard, rowsHeard + run.rows() - 1));
                } else {
                    hearRows(run);
                }
            }
            rowsHeard += run.rows();
        }

        private void hearRows(Run run) {
            batch.truncate(0);
            ids = buffers.packer.unpack(run, batch);
            for (int row = 0; row < run.rows(); row++) {
                Finding finding = judgeRow(row, ids[row]);
                if (finding != null) {
                    keys.copyKey(ids[row], batch, row);
                    refuse(row, finding);
                }
                if (finding == Finding.NO_ROOM) {
                    // The whole batch will be sent again, so its other rows need no finding.
                    break;
                }
            }
            endRows();
        }

        void hearStrangers(ReadingBatch strangers) {
            batch = strangers;
            ids = buffers.ids(batch.size());
            keys.findAll(batch, ids);
            long reuses = keys.reuses();
            boolean allValid = batch.size() == 0 || checks.allValid(batch);
            for (int row = 0; row < batch.size(); row++) {
                // An earlier row may have added this key, or taken its id.
                int id = ids[row] == HashKeyTable.ABSENT || keys.reuses() != reuses ? keys.find(batch, row) : ids[row];
                Finding finding =
                        allValid || checks.problem(batch, row) == null ? judgeRow(row, id) : Finding.BAD_VALUE;
                if (finding != null) {
                    refuse(row, finding);
                }
                lastSlide = StreamSchema.slideOf(timeOf(row));
            }
            endRows();
        }

        Ruling ruling() {
            return new Ruling.Judged(
                    duplicates, unsavedRows.toIntArray(), findings, unsaved, clockMs, lastSlide, open.lastSpill());
        }

        private boolean isInTime(Run run) {
            long slide = run.slide();
            long latestMs = StreamSchema.startMs(slide) + (run.commonMs() == Run.NO_COMMON_MS ? 999 : run.commonMs());
            return slide > Math.max(store.closedThrough(), cutoffs.lateThrough())
                    && tenure.owns(slide)
                    && latestMs <= lastTimeMs;
        }

        private boolean saveWhole(Run run) {
            Cursor cursor = new Cursor(run.slide());
            if (run.rows() < Run.WORTHWHILE_ROWS
                    || run.rows() > Math.min(cursor.allowed, cursor.heapRoom())
                    || !cursor.start().addIfNew(run, keys, rowBuffers)) {
                return false;
            }
            openReadings += run.rows();
            return true;
        }

        /** Null if the row was saved. */
        private @Nullable Finding judgeRow(int row, int knownId) {
            long timeMs = timeOf(row);
            long slide = StreamSchema.slideOf(timeMs);
            if (knownId == HashKeyTable.ABSENT && !spec.keys().contains(batch.hashOf(row))) {
                return Finding.WRONG_PARTITION;
            }
            if (slide <= store.closedThrough()) {
                return Finding.CLOSED;
            }
            if (!tenure.owns(slide)) {
                return Finding.ELSEWHERE;
            }
            if (timeMs > lastTimeMs) {
                // If its time has come only while this attempt was on its way, a resend may have been refused
                // meanwhile.
                return timeMs > clockMs + cutoffs.timing().aheadMs()
                        ? judgeFuture(slide, row, knownId)
                        : Finding.ELSEWHERE;
            }
            Cursor cursor = cursorOf(slide);
            Finding earlier = knownId == HashKeyTable.ABSENT ? null : findEarlier(cursor, row, knownId);
            if (earlier != null) {
                return earlier;
            }
            if (slide <= cutoffs.lateThrough()) {
                return Finding.LATE;
            }
            if (cursor.allowed <= 0) {
                return allowances.refuses(slide) ? Finding.OVER_RATE : Finding.DEFERRED;
            }
            if (cursor.heapRoom() <= 0) {
                if (openReadings >= cursor.mostOpenReadings) {
                    holds.turnedAway(slide, clockMs);
                }
                return Finding.NO_ROOM;
            }
            int id = knownId != HashKeyTable.ABSENT ? knownId : keys.add(batch, row, store.floor(), room.keys());
            if (id == HashKeyTable.ABSENT) {
                return keys.idLimit() == HashKeyTable.MAX_KEYS ? Finding.TOO_MANY_KEYS : Finding.NO_ROOM;
            }
            keys.noteReading(id, timeMs, batch.sequenceOf(row));
            cursor.start().add(id, batch, row);
            cursor.allowed--;
            openReadings++;
            return null;
        }

        /** A copy may have been saved under a longer ahead, and then counts. */
        private Finding judgeFuture(long slide, int row, int knownId) {
            boolean mayBeSaved = knownId != HashKeyTable.ABSENT && open.get(slide) != null;
            return Objects.requireNonNullElse(
                    mayBeSaved ? findEarlier(cursorOf(slide), row, knownId) : null, Finding.FUTURE);
        }

        /** Null if the row's identity is new. No verdict rests on a file, which one replica may have lost. */
        private @Nullable Finding findEarlier(Cursor cursor, int row, int id) {
            SlideReadings readings = cursor.readings;
            if (readings == null
                    || !readings.hasKey(id)
                    || keys.isAfterNewest(id, timeOf(row), batch.sequenceOf(row))) {
                return null;
            }
            Verdict verdict = readings.compareLoose(id, batch, row);
            if (verdict == null) {
                if (cursor.earlier == null) {
                    cursor.earlier = readings.pick(idSet(), rowBuffers);
                }
                verdict = cursor.earlier.compare(id, batch, row);
            }
            if (verdict == null) {
                return readings.lastSpill() > searched.lastSpillOf(cursor.slide) ? Finding.SPILLED : null;
            }
            return verdict == Verdict.DUPLICATE ? Finding.DUPLICATE : Finding.CONFLICT;
        }

        /** A key that these rows have added has only loose readings, so it need not be among them. */
        private BitSet idSet() {
            if (idSet == null) {
                idSet = new BitSet();
                for (int row = batch.size() - 1; row >= 0; row--) {
                    if (ids[row] != HashKeyTable.ABSENT) {
                        idSet.set(ids[row]);
                    }
                }
            }
            return idSet;
        }

        private void refuse(int row, Finding finding) {
            unsaved = unsavedRows.isEmpty() ? new ReadingBatch(schema, 1) : unsaved;
            unsavedRows.add(rowsHeard + row);
            findings.add(finding);
            unsaved.addRow(batch, row);
        }

        private void endRows() {
            for (Cursor cursor : cursors.values()) {
                if (cursor.readings != null) {
                    cursor.readings.tidy(rowBuffers);
                }
            }
            cursors.clear();
            lastCursor = null;
            idSet = null;
        }

        private Cursor cursorOf(long slide) {
            if (lastCursor == null || lastCursor.slide != slide) {
                lastCursor = cursors.computeIfAbsent(slide, _ -> new Cursor(slide));
            }
            return lastCursor;
        }

        private long timeOf(int row) {
            return batch.longs(schema.timeColumn())[row];
        }
    }
}
