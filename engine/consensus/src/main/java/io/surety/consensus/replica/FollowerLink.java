package io.surety.consensus.replica;

import io.surety.consensus.model.Entry;
import io.surety.consensus.model.Message;
import io.surety.consensus.model.Message.Accepted;
import io.surety.consensus.model.Message.Append;
import io.surety.consensus.model.Message.Pulse;
import io.surety.consensus.model.Message.Rejected;
import io.surety.consensus.model.Message.SnapshotReceipt;
import io.surety.consensus.model.Position;
import io.surety.consensus.raft.RaftCore;
import io.surety.platform.TypicalDelay;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A leader's dealings with one follower. Nothing is resent on a timer, only when a pulse shows that it was lost. */
final class FollowerLink {
    private static final Logger LOG = LoggerFactory.getLogger(FollowerLink.class);
    private static final int GIVE_UP_MS = 10_000;
    private static final int MAX_BEHIND_MS = 250;
    private static final int MAX_SLOWLY_BEHIND_MS = 2_000;
    private static final int STALLED_DISK_MS = 50;

    /** Heartbeats share a connection with appends, and must not wait long behind one. */
    private static final int MAX_APPEND_BYTES = 2 << 20;

    /** Where answers take this long, an entry that a result waits for does not wait for the last one's. */
    private static final int PIPELINE_FROM_MS = 6;

    private static final int MOST_UNANSWERED = 8;

    private final Seat seat;
    private final RaftCore core;
    private final Compaction compaction;
    private final String node;
    private long heardMs;
    private long savedIndex;

    /** Where the next append starts. It is only a guess while it is past {@link #savedIndex}. */
    private long previousIndex;

    private long lastSequence;
    private long answeredSequence;

    /** The last append, unless it has been answered. The fields below are about the run of appends that it ends. */
    private long awaitedSequence;

    private long firstSequence;
    private long sentIndex;
    private long sentBytes;
    private long appendedMs;

    private final Limp limp = new Limp();
    private final TypicalDelay answers = new TypicalDelay();
    private long toldCommitIndex;

    /** When it was asked to rest, until it has answered. */
    private long restAskedMs = Long.MAX_VALUE;

    private @Nullable Pulse pulse;

    private boolean readingSnapshot;
    private @Nullable SnapshotUpload upload;
    private long goalIndex;
    private long goalSetMs;
    private long steadySinceMs;
    private boolean closed;

    FollowerLink(Seat seat, Compaction compaction, String node) {
        this.seat = seat;
        this.core = seat.core();
        this.compaction = compaction;
        this.node = node;
        this.heardMs = seat.nowMs();
        this.steadySinceMs = heardMs;
        this.goalSetMs = heardMs;
        this.goalIndex = core.last().index();
        this.previousIndex = goalIndex - 1;
    }

    String node() {
        return node;
    }

    long silentMs() {
        return seat.nowMs() - heardMs;
    }

    boolean hasAnswered() {
        return pulse != null || savedIndex > 0;
    }

    boolean isResponsive() {
        return pulse != null && silentMs() < Elections.LEASE_MS;
    }

    boolean couldLead() {
        return pulse != null && pulse.mayLead() && pulse.current();
    }

    boolean isWarm() {
        return pulse != null && pulse.warm();
    }

    boolean isDiskLow() {
        return pulse != null && pulse.diskLow();
    }

    /** Whether it can be counted on to take entries. One that has yet to answer a new leader is taken to. */
    boolean isDependable() {
        return silentMs() < Elections.LEASE_MS && (pulse == null || !pulse.full());
    }

    boolean waitsForHeap() {
        return pulse != null && pulse.waitsForHeap();
    }

    long lagMs() {
        return pulse == null ? 0 : pulse.lagMs();
    }

    long slownessMs() {
        return pulse == null ? 0 : pulse.slownessMs();
    }

    /** Whether it would lead worse than this node does. */
    boolean limps() {
        return limp.shows();
    }

    long commitMs() {
        return pulse == null ? 0 : pulse.commitMs();
    }

    /** For how long it has answered promptly and kept up. */
    long steadyMs() {
        return seat.nowMs() - steadySinceMs;
    }

    /** Whether it follows the log, if only slowly. */
    boolean isFollowing() {
        return isResponsive() && pulse != null && pulse.current() && seat.nowMs() - goalSetMs <= MAX_SLOWLY_BEHIND_MS;
    }

    long savedIndex() {
        return savedIndex;
    }

    /** The first entry worth keeping in memory for it. */
    long neededIndex() {
        if (silentMs() > GIVE_UP_MS) {
            return Long.MAX_VALUE;
        }
        return upload != null ? upload.index() : savedIndex;
    }

    /** Sends what the follower lacks. As a rule it must first have answered, so that entries gather meanwhile. */
    void sendEntries(long awaitedIndex) {
        if (awaitedSequence == 0 && savedIndex < core.last().index() && !needsSnapshot()) {
            answeredSequence = lastSequence;
            firstSequence = lastSequence + 1;
            sentIndex = previousIndex;
            sentBytes = 0;
            appendedMs = seat.nowMs();
            append(awaitedIndex);
        } else if (awaitedSequence != 0 && awaitedIndex > sentIndex && mayPipeline()) {
            append(awaitedIndex);
        }
    }

    private boolean mayPipeline() {
        return previousIndex == savedIndex
                && sentIndex >= core.log().trimmedIndex()
                && sentBytes < MAX_APPEND_BYTES
                && lastSequence - answeredSequence < MOST_UNANSWERED
                && Math.max(answers.ms(), seat.nowMs() - appendedMs) >= PIPELINE_FROM_MS;
    }

    private void append(long awaitedIndex) {
        awaitedSequence = ++lastSequence;
        boolean quiet = Math.min(sentIndex, toldCommitIndex) >= awaitedIndex;
        toldCommitIndex = core.commitIndex();
        Position previous = core.log().positionOrStart(sentIndex);
        List<Entry> entries = core.log().after(sentIndex, (int) (MAX_APPEND_BYTES - sentBytes));
        seat.send(node, new Append(core.term(), previous, core.commitIndex(), awaitedSequence, quiet, entries));
        sentIndex += entries.size();
        for (Entry entry : entries) {
            sentBytes += entry.sizeBytes();
        }
    }

    void tellCommit(long awaitedIndex) {
        if (toldCommitIndex < core.commitIndex()) {
            boolean quiet = toldCommitIndex >= awaitedIndex;
            toldCommitIndex = core.commitIndex();
            seat.send(node, new Message.Committed(core.term(), quiet, core.log().positionOrStart(toldCommitIndex)));
        }
    }

    /** Whether a beat would have nothing to find out: the follower is well, and answers each append in good time. */
    boolean isRoutine(long nowMs) {
        return pulse != null
                && pulse.current()
                && pulse.mayLead()
                && !pulse.diskLow()
                && nowMs - Rest.OVERDUE_MS < restAskedMs
                && (awaitedSequence == 0 ? savedIndex == core.last().index() : nowMs - appendedMs < Rest.OVERDUE_MS);
    }

    /** A node is no sign of life for a replica that has not answered its last beat. */
    void heardNode(long atMs) {
        if (restAskedMs == Long.MAX_VALUE) {
            heardMs = Math.max(heardMs, atMs);
        }
    }

    void beat(boolean resting, boolean needed) {
        toldCommitIndex = Math.max(toldCommitIndex, Math.min(savedIndex, core.commitIndex()));
        restAskedMs = resting ? Math.min(restAskedMs, seat.nowMs()) : Long.MAX_VALUE;
        boolean diskStalled = seat.host().log().stalledMs() >= STALLED_DISK_MS;
        seat.send(
                node,
                new Message.Beat(
                        core.term(),
                        core.log().positionOrStart(savedIndex),
                        core.commitIndex(),
                        awaitedSequence,
                        diskStalled,
                        needed ? Math.clamp(seat.host().platform().heapBytes() >> 20, 1, Integer.MAX_VALUE) : 0,
                        resting));
        long nowMs = seat.nowMs();
        if (savedIndex >= goalIndex) {
            goalIndex = core.last().index();
            goalSetMs = nowMs;
        }
        long ownLagMs = seat.lagMs();
        boolean keepsUp =
                nowMs - goalSetMs <= MAX_BEHIND_MS + 4 * ownLagMs && lagMs() <= MAX_BEHIND_MS / 2 + 2 * ownLagMs;
        if (!keepsUp || !isResponsive() || pulse == null || !pulse.current()) {
            steadySinceMs = nowMs;
        }
        if (silentMs() > GIVE_UP_MS) {
            upload = null;
        }
    }

    void receive(Message message) {
        heardMs = seat.nowMs();
        switch (message) {
            case Accepted accepted -> accepted(accepted);
            case Rejected rejected -> rejected(rejected);
            case Pulse received -> pulsed(received);
            case SnapshotReceipt receipt -> {
                if (upload != null && upload.isTurnedDown(receipt)) {
                    upload = null;
                    compaction.requestSnapshot();
                } else if (upload != null && upload.receive(receipt)) {
                    rewind(receipt.index());
                }
            }
            default -> throw new IllegalArgumentException("not a follower's message: " + message);
        }
    }

    void close() {
        closed = true;
    }

    private void accepted(Accepted accepted) {
        savedIndex = Math.max(savedIndex, accepted.index());
        previousIndex = Math.max(previousIndex, savedIndex);
        if (awaitedSequence != 0 && accepted.sequence() > answeredSequence) {
            if (answeredSequence < firstSequence) {
                answers.add(seat.nowMs() - appendedMs);
            }
            answeredSequence = accepted.sequence();
            if (answeredSequence == awaitedSequence) {
                awaitedSequence = 0;
            }
        }
    }

    /** A follower that rejects what it had accepted has come back with an older disk. */
    private void rejected(Rejected rejected) {
        boolean current = rejected.sequence() == 0
                ? rejected.previousIndex() == savedIndex
                : rejected.sequence() == awaitedSequence;
        if (current) {
            rewind(rejected.retryIndex());
        }
    }

    private void pulsed(Pulse received) {
        pulse = received;
        restAskedMs = received.resting() ? Long.MAX_VALUE : restAskedMs;
        limp.add(received, seat.host().slownessMs(), seat.lagMs());
        if (received.busy()) {
            return;
        }
        if (received.awaitedSequence() == awaitedSequence) {
            // The beat followed the append on the same connection, so the append or its answer was lost.
            awaitedSequence = 0;
        }
        if (upload != null) {
            upload.resendIfOverdue();
        } else if (needsSnapshot()) {
            startUpload();
        }
    }

    private boolean needsSnapshot() {
        return awaitedSequence == 0 && (previousIndex < core.log().trimmedIndex() || waitsForHeap());
    }

    private void rewind(long index) {
        awaitedSequence = 0;
        upload = null;
        savedIndex = 0;
        previousIndex = Math.min(index, core.last().index());
    }

    private void startUpload() {
        if (readingSnapshot) {
            return;
        }
        if (!compaction.hasSnapshot()) {
            compaction.requestSnapshot();
            return;
        }
        readingSnapshot = true;
        seat.host().snapshots().read(seat.group(), bytes -> {
            readingSnapshot = false;
            if (closed || !needsSnapshot()) {
                return;
            }
            if (bytes.isPresent()) {
                upload = new SnapshotUpload(seat, node, bytes.get());
                LOG.info("Group {} is sending {} its snapshot at entry {}", seat.group(), node, upload.index());
            } else {
                LOG.warn("The snapshot of group {} is missing or damaged, and will be taken again", seat.group());
                compaction.requestSnapshot();
            }
        });
    }
}
