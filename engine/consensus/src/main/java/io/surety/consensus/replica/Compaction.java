package io.surety.consensus.replica;

import io.surety.consensus.model.Entry;
import io.surety.consensus.model.Members;
import io.surety.consensus.model.Position;
import io.surety.consensus.model.Snapshot;
import io.surety.consensus.raft.RaftCore;
import io.surety.platform.HeapBudget;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Takes snapshots, and lets go of the log behind them: on disk at once, in memory when no follower is likely to want it. */
final class Compaction {
    private static final int SNAPSHOT_AFTER_ENTRIES = 4096;
    /** How many times {@link #logBytes} may be committed beyond the snapshot. This bounds the machine's backlog too. */
    static final int FULL_AT_TIMES = 3;

    private static final int FULL_ENTRIES = 16_384;
    private static final int KEPT_SECONDS = 5;

    private static final int MAX_KEPT_ENTRIES = 4096;

    /** Less than this part of the usual log is replayed about as soon as a snapshot is taken. */
    private static final int SHORT_DIVISOR = 8;

    private record Shortening(long index, CompletableFuture<Boolean> done) {}

    private final Seat seat;
    private final StoredPeak peak;

    private final Deque<Long> recentCommitIndexes = new ArrayDeque<>();
    private @Nullable Shortening shortening;
    private long savedIndex;
    private long savingIndex;
    private long savedBytes;
    private long unsavedBytes;

    /** What was unsaved when that last was not too much. A unit that shrinks at once calls for a snapshot, not for refusals. */
    private long allowedBytes;

    private long keptBytes;
    private long chargedBytes;
    private long dueAtBytes;
    private long dueAtEntries;
    private long nextSweepMs;
    private boolean wanted;
    private boolean taking;
    private boolean closed;

    Compaction(Seat seat, @Nullable Snapshot stored) {
        this.seat = seat;
        this.peak = new StoredPeak(seat);

        this.savedIndex = stored == null ? 0 : stored.position().index();
        this.savingIndex = savedIndex;
        planNext(stored == null ? 0 : stored.state().length);
    }

    void committed(Entry entry) {
        unsavedBytes += entry.sizeBytes();
        // Only a snapshot records that a change was committed, and so spares a restart from waiting for a former
        // member.
        wanted |= entry.content() instanceof Members;
    }

    boolean logIsFull() {
        long unit = logBytes();
        return unsavedBytes >= Math.max(FULL_AT_TIMES * unit, allowedBytes + unit)
                || seat.core().commitIndex() - savedIndex >= FULL_ENTRIES;
    }

    boolean hasSnapshot() {
        return savedIndex > 0;
    }

    void requestSnapshot() {
        wanted = true;
    }

    /** Completes the future once a snapshot covers what is committed now, or at once if that is little. */
    void shorten(CompletableFuture<Boolean> done) {
        if (unsavedBytes < seat.host().snapshotAfterBytes() / SHORT_DIVISOR) {
            done.complete(true);
        } else {
            shortening = new Shortening(seat.core().commitIndex(), done);
            requestSnapshot();
        }
    }

    /** A leader keeps in memory what its followers lack, within limits. */
    void tick(@Nullable Leadership leadership, long proposedBytes) {
        charge(closed ? 0 : keptBytes + unsavedBytes + proposedBytes);
        long commitIndex = seat.core().commitIndex();
        if (seat.nowMs() >= nextSweepMs) {
            nextSweepMs = seat.nowMs() + 1000;
            recentCommitIndexes.add(commitIndex);
            if (recentCommitIndexes.size() > KEPT_SECONDS + 1) {
                recentCommitIndexes.remove();
            }
            trim(Math.min(
                    leadership == null ? Long.MAX_VALUE : leadership.neededIndex(), recentCommitIndexes.getFirst()));
            wanted |= commitIndex > savedIndex && !taking && keepsTooMuchLog();
        }
        // The allowance shrinks when the node takes on more groups.
        boolean pressing = unsavedBytes >= 2 * logBytes();
        allowedBytes = pressing ? Math.min(allowedBytes, unsavedBytes) : unsavedBytes;
        boolean due = peak.hasPassed()
                || wanted
                || pressing
                || unsavedBytes >= dueAtBytes
                || commitIndex - savedIndex >= dueAtEntries;
        SnapshotTurns turns = seat.host().snapshotTurns();
        if (taking || closed || !seat.applier().isLoaded()) {
            return;
        }
        if (!due || commitIndex < Math.max(1, savingIndex)) {
            endTurn();
        } else if ((pressing || turns.isGoodTimeFor(savedBytes, wanted))
                && turns.tryBegin(seat.group(), savedBytes + unsavedBytes)) {
            take(commitIndex);
        }
    }

    /** Saves a snapshot from the leader, then makes it this replica's state unless that has got as far. */
    void install(Snapshot snapshot, Runnable whenDone) {
        save(snapshot, () -> {
            if (seat.core().skipTo(snapshot)) {
                restore(snapshot);
            } else if (seat.core().install(snapshot)) {
                seat.durability().replacedBySnapshot(snapshot.position().index());
                restore(snapshot);
            } else {
                seat.applier().release();
            }
            whenDone.run();
        });
    }

    void close() {
        closed = true;
        charge(0);
        endTurn();
    }

    private void restore(Snapshot snapshot) {
        seat.applier().restore(snapshot.state());
        unsavedBytes = 0;
    }

    /** Segments that a quiet group keeps may be all that holds a disk low, and while senders are refused they grow no older. */
    private boolean keepsTooMuchLog() {
        Host host = seat.host();
        return host.log().keepsOldSegment(seat.group())
                || (host.diskLow().getAsBoolean()
                        && host.log().keepsFullSegment(seat.group())
                        && savedBytes + unsavedBytes < host.platform().disk().freeBytes() / 4);
    }

    private long logBytes() {
        return seat.host().logBytes(savedBytes);
    }

    private void endTurn() {
        seat.host().snapshotTurns().end(seat.group());
    }

    private void charge(long bytes) {
        if (bytes != chargedBytes) {
            seat.host().platform().heap().charge(HeapBudget.Use.LOGS, bytes - chargedBytes);
            chargedBytes = bytes;
        }
    }

    private void take(long commitIndex) {
        taking = true;
        wanted = false;
        peak.forget();
        Position position = seat.core().log().positionOrStart(commitIndex);
        Members members = seat.core().committedMembers();
        long coveredBytes = unsavedBytes;
        seat.applier()
                .snapshot(state -> save(new Snapshot(position, members, state), () -> {
                    taking = false;
                    endTurn();
                    unsavedBytes = Math.max(0, unsavedBytes - coveredBytes);
                }));
    }

    private void save(Snapshot snapshot, Runnable whenDone) {
        long index = snapshot.position().index();
        if (closed) {
            return;
        }
        if (index < savingIndex) {
            whenDone.run();
            return;
        }
        savingIndex = index;
        seat.host().snapshots().write(seat.group(), snapshot, () -> {
            if (!closed) {
                savedIndex = index;
                seat.host().log().release(seat.group(), index);
                planNext(snapshot.state().length);
                whenDone.run();
                trim(0);
                if (shortening != null && index >= shortening.index()) {
                    shortening.done().complete(true);
                    shortening = null;
                }
            }
        });
    }

    /** Large states are saved less often, and the random factor keeps replicas from all saving at once. */
    private void planNext(long stateBytes) {
        savedBytes = stateBytes;
        double factor = seat.host().platform().random().nextDouble(0.75, 1.25);
        long bytes = Math.min(logBytes(), Math.max(seat.host().snapshotAfterBytes(), 4 * stateBytes));
        dueAtBytes = (long) (factor * bytes);
        dueAtEntries = (long) (factor * SNAPSHOT_AFTER_ENTRIES);
    }

    private void trim(long neededIndex) {
        RaftCore core = seat.core();
        long index = Math.min(savedIndex, core.commitIndex());
        long floor = Math.max(core.log().trimmedIndex(), index - MAX_KEPT_ENTRIES);
        for (keptBytes = 0; index > floor && index > neededIndex && keptBytes < logBytes(); index--) {
            keptBytes += core.log().entry(index).sizeBytes();
        }
        core.log().trim(index);
    }
}
