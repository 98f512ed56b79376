package io.surety.ingest.machine;

import io.surety.ingest.Room;
import io.surety.ingest.Timetable;
import io.surety.ingest.hold.EarlyCloses;
import io.surety.ingest.hold.SilentHold;
import io.surety.ingest.log.Command;
import io.surety.ingest.machine.Ruling.Finding;
import io.surety.storage.block.BlockStore;
import io.surety.storage.block.SlideReadings;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** What each open slide may take of the batch that is being judged. It is found once, to spare each row several tree lookups. */
final class SlideGates {
    private static final int GATES = 64;

    /** Of one slide. */
    static final class Gate {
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

        /** How many more readings the slide may have, if there is room in all. */
        long ownRoom() {
            return Math.max(0, mostOwnReadings - (readings == null ? 0 : readings.size()));
        }
    }

    private final BlockStore store;
    private final Allowances allowances;
    private final Cutoffs cutoffs;
    private final Holds holds;
    private final EarlyCloses early;
    private final AwaitedLoans loans;
    private final Occupancy occupancy;
    private final Gate[] gates = new Gate[GATES];

    private long batchNumber;
    private int version;
    private long clockMs;
    private long arrivalMs;
    private boolean dated;

    SlideGates(
            BlockStore store,
            Allowances allowances,
            Cutoffs cutoffs,
            Holds holds,
            EarlyCloses early,
            AwaitedLoans loans,
            Occupancy occupancy) {
        this.store = store;
        this.allowances = allowances;
        this.cutoffs = cutoffs;
        this.holds = holds;
        this.early = early;
        this.loans = loans;
        this.occupancy = occupancy;
        Arrays.setAll(gates, _ -> new Gate());
    }

    void beginBatch(Command.Ingest command, int version, long clockMs) {
        batchNumber++;
        this.version = version;
        this.clockMs = clockMs;
        arrivalMs = command.arrivalMs();
        dated = command.stamp().dated();
    }

    /** Keeps no readings that may have closed. */
    void forgetReadings() {
        for (Gate gate : gates) {
            gate.readings = null;
        }
    }

    Gate of(long slide) {
        Gate gate = gates[(int) slide & (GATES - 1)];
        if (gate.slide != slide || gate.batchNumber != batchNumber) {
            aim(gate, slide);
        }
        return gate;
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

    void point(Gate gate, @Nullable SlideReadings readings) {
        gate.readings = readings;
        if (readings != null) {
            SlideReadings before = store.open(gate.slide - 1);
            readings.expect(before == null ? 0 : before.looseRows());
        }
    }

    private void aim(Gate gate, long slide) {
        holds.touching(slide);
        gate.batchNumber = batchNumber;
        gate.slide = slide;
        point(gate, store.open(slide));
        gate.tooLate = tooLate(slide);
        gate.closedEarly = slide <= early.through() ? early.present() : null;
        gate.mostOpenReadings = occupancy.limitFor(slide, version, holds.any());
        gate.mostOwnReadings = Room.readingsOfOneSecond(
                Math.max(occupancy.room().openReadings(), gate.mostOpenReadings),
                store.manner() == BlockStore.Manner.LISTED ? 0 : store.keys().size());
        gate.mayBeRefused = !dated && cutoffs.refusals().hasRowsOf(slide);
        gate.room = allowances.isRefusing(slide) ? 0 : allowances.allowance(slide) - store.rowsIn(slide);
    }

    /** Whether the next slide would close once it is due, but for a loan. That is no hold, and gives late rows no more time. */
    private boolean waitsOnlyForLoan(long atMs) {
        return store.closedThrough() >= loans.freeThrough() && holds.releaseAtMs() <= atMs;
    }
}
