package io.surety.ingest.machine;

import io.surety.ingest.Formats;
import io.surety.ingest.PartitionSpec;
import io.surety.ingest.Room;
import io.surety.ingest.hold.EarlyCloses;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.SlideLog;
import io.surety.storage.block.BlockStore;
import io.surety.storage.block.Spills;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The parts of a partition's replicated state, and their layout in a snapshot. Entries alone change them. */
final class PartitionState {
    final BlockStore store;
    final Spills spills;
    final Tenure tenure;
    final KeyLeases leases;
    final Cutoffs cutoffs;
    final Holds holds;
    final EarlyCloses early;
    final Allowances allowances;
    final AwaitedLoans loans = new AwaitedLoans();
    final @Nullable TableHistory table;
    final Occupancy occupancy;
    final Judge judge;
    final Spiller spiller;
    final Agreement agreement;
    final Closes closes;
    final Imports imports;
    long clockMs;

    /** The newest of any entry so far, since a leader may not have heard of the level yet. Snapshots have it. */
    int formatVersion = Formats.FIRST_LEVELS_VERSION;

    PartitionState(PartitionSpec spec, Supplier<SlideLog> log, Supplier<SlideLog> spillLog, long hashSeed) {
        store = new BlockStore(spec.schema(), log, spec.origin(), hashSeed);
        spills = new Spills(store, spillLog);
        tenure = new Tenure(spec);
        leases = new KeyLeases(store, tenure);
        cutoffs = new Cutoffs(spec);
        holds = new Holds(store, cutoffs, tenure);
        early = new EarlyCloses(store, spills, tenure::through);
        allowances = new Allowances(spec, store, tenure, holds, cutoffs);
        table = spec.schema().ofTable() ? new TableHistory(spec.schema()) : null;
        occupancy = new Occupancy(store, spills, allowances, cutoffs, table);
        judge = new Judge(
                spec, store, spills, allowances, tenure, leases, cutoffs, holds, early, loans, occupancy, table);
        spiller = new Spiller(store, spills, occupancy, judge, () -> formatVersion, () -> clockMs);
        agreement = new Agreement(store);
        closes = new Closes(store, spills, holds, cutoffs, allowances, judge);
        imports = new Imports(store, tenure, early, table, holds, closes, judge);
        // By the time of a split, the lateness may be far shorter than the first one.
        clockMs = spec.origin() * 1000 + (spec.child() ? 0 : spec.schema().latenessMs());
    }

    long closableThrough(long atMs) {
        return store.closedThrough() < tenure.after()
                ? store.closedThrough()
                : Math.min(cutoffs.dueThrough(atMs), tenure.through());
    }

    boolean mayCloseEarly(long slide) {
        return cutoffs.timing().closesEarly()
                && slide == early.through() + 1
                && tenure.owns(slide)
                && slide <= cutoffs.dueThrough(clockMs)
                && !loans.mayInclude(slide);
    }

    long safeFloor(long floor) {
        return Math.min(floor, cutoffs.forgottenThrough(clockMs));
    }

    /** The same at every replica. A free id weighs a quarter of a key, but takes up to three quarters of its heap. */
    long neededBytes() {
        int freeIds = store.keys().idLimit() - store.keys().size();
        return Room.bytesOf(store.schema(), store.keys().weight() + freeIds / 2, occupancy.openWeight())
                + occupancy.tableBytes();
    }

    byte[] toBytes() {
        ByteWriter out = new ByteWriter(Math.toIntExact(64 + store.likelyWrittenBytes() + spills.heapBytes()));
        new SnapshotHead(formatVersion, neededBytes(), store.closedThrough(), spills.needed())
                .write(out)
                .putSigned(clockMs);
        tenure.write(out);
        leases.write(out);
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
        agreement.write(out);
        return out.toBytes();
    }

    void restore(SnapshotHead head, ByteReader in) {
        int version = head.version();
        formatVersion = Math.max(version, Formats.FIRST_LEVELS_VERSION);
        clockMs = in.getSigned();
        tenure.restore(in);
        leases.restore(in, version);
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
            table.restore(in, version);
        }
        judge.followColumns();
        agreement.restore(in, version);
    }
}
