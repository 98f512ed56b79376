package io.surety.consensus.replica;

import io.surety.consensus.model.Message.Accepted;
import io.surety.consensus.model.Message.Append;
import io.surety.consensus.model.Message.Applied;
import io.surety.consensus.model.Message.Beat;
import io.surety.consensus.model.Message.Committed;
import io.surety.consensus.model.Message.HasApplied;
import io.surety.consensus.model.Message.Pulse;
import io.surety.consensus.model.Message.Rejected;
import io.surety.consensus.model.Message.SnapshotPart;
import io.surety.consensus.model.Message.SnapshotReceipt;
import io.surety.consensus.model.Snapshot;
import io.surety.consensus.raft.RaftCore;
import io.surety.protocol.bytes.ByteWriter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica's dealings with its leader. It accepts entries only once they are durable, but answers beats regardless. */
final class Following {
    private static final Logger LOG = LoggerFactory.getLogger(Following.class);

    /** A tail that conflicts with the leader's is short, so the search for a match goes back in small steps. */
    private static final int REWIND_ENTRIES = 64;

    /** A state is on the heap beside its snapshot, which is there twice while it is saved. */
    private static final int SNAPSHOT_COPIES = 3;

    /** The leader answers each refusal with a new snapshot. */
    private static final int REFUSAL_GAP_MS = 10_000;

    private record HeldAnswer(String leader, Accepted accepted) {}

    /** Snapshots of the same index can differ in their bytes, so parts belong together only within a term. */
    private record Download(int term, long index, int totalBytes, ByteWriter bytes) {
        boolean isOf(SnapshotPart part) {
            return term == part.term() && index == part.index() && totalBytes == part.totalBytes();
        }
    }

    private final Seat seat;
    private final RaftCore core;
    private final Elections elections;
    private final Compaction compaction;
    private final CatchUp catchUp;
    private final Deque<HeldAnswer> held = new ArrayDeque<>();
    private @Nullable Download download;
    private long heardNodeMs;
    private boolean installing;
    private boolean answeringPoll;
    private long nextRefusalMs = Long.MIN_VALUE;

    Following(Seat seat, Elections elections, Compaction compaction, CatchUp catchUp) {
        this.seat = seat;
        this.core = seat.core();
        this.elections = elections;
        this.compaction = compaction;
        this.catchUp = catchUp;
    }

    /** The rest of a lost leader's snapshot will not come, and other groups may want its heap. */
    void tick() {
        if (download != null && download.term() != core.term()) {
            dropDownload();
        }
    }

    void receive(String from, Append append) {
        if (!append.entries().isEmpty() && (compaction.logIsFull() || installing || catchUp.waitsForHeap())) {
            return;
        }
        seat.host().handOffs().setDeferring(append.quiet());
        long index = match(from, append);
        seat.host().handOffs().setDeferring(false);
        if (index >= 0) {
            if (!append.quiet()) {
                seat.host().log().hurry();
            }
            dropDownload();
            // Whatever reaches as far is answered by this.
            held.removeIf(earlier ->
                    earlier.accepted().index() >= index || earlier.accepted().term() != append.term());
            held.add(new HeldAnswer(from, new Accepted(append.term(), index, append.sequence())));
            answerIfDurable();
        }
    }

    void receive(Committed notice) {
        seat.host().handOffs().setDeferring(notice.quiet());
        catchUp.commitIfHeld(notice.position());
        seat.host().handOffs().setDeferring(false);
    }

    void receive(String from, HasApplied poll) {
        if (answeringPoll || poll.term() != core.term() || !catchUp.commitIfHeld(poll.committed())) {
            return;
        }
        long index = poll.committed().index();
        if (core.commitIndex() >= index && seat.applier().isLoaded()) {
            answeringPoll = true;
            seat.applier().whenDone(() -> {
                answeringPoll = false;
                if (seat.applier().flaw() == null) {
                    seat.send(from, new Applied(poll.term(), index));
                }
            });
        }
    }

    void receive(String from, Beat beat) {
        if (beat.term() >= core.term()) {
            catchUp.setNeededFor((long) beat.neededForMib() << 20);
        }
        match(from, new Append(beat.term(), beat.matched(), beat.commitIndex(), 0, true, List.of()));
        if (beat.term() == core.term()) {
            answerIfDurable();
            if (beat.diskStalled() && seat.durability().isIdle()) {
                // A stalled leader sends nothing to write, and an unused disk would look fast.
                seat.durability().saveVote(core.vote(), core.last().index());
            }
            boolean busy = !held.isEmpty() || installing || compaction.logIsFull() || catchUp.hasJustRefused();
            Pulse pulse = new Pulse(
                    beat.term(),
                    beat.awaitedSequence(),
                    busy,
                    catchUp.isDone(),
                    elections.mayStand() && elections.isFitToLead(),
                    seat.host().isReadyToLead(),
                    seat.host().diskLow().getAsBoolean(),
                    catchUp.isFull(),
                    catchUp.waitsForHeap(),
                    seat.lagMs(),
                    seat.host().slownessMs(),
                    seat.host().commitMs(),
                    beat.resting());
            boolean showsLoss = beat.awaitedSequence() != 0 && !busy;
            if (showsLoss || beat.diskStalled() || !pulse.current()) {
                seat.send(from, pulse);
            } else {
                seat.sendWithNext(from, pulse);
            }
        }
    }

    /** Takes an envelope of the leader's node for a beat, but only once, since the leader may have been suspected since. */
    void heardNode(String leader, long atMs) {
        if (atMs > heardNodeMs) {
            heardNodeMs = atMs;
            elections.heardLeader(leader, atMs);
        }
    }

    void answerIfDurable() {
        // Only a later leader can replace entries, so within a term the index still names the same one.
        if (!held.isEmpty() && held.element().accepted().term() != core.term()) {
            held.clear();
        }
        HeldAnswer latest = null;
        while (!held.isEmpty()
                && held.element().accepted().index() <= seat.durability().durableIndex()
                && !catchUp.wantsNoMore()) {
            latest = held.remove();
        }
        if (latest != null) {
            seat.send(latest.leader(), latest.accepted());
        }
    }

    void receive(String from, SnapshotPart part) {
        if (part.term() != core.term() || !from.equals(core.leader()) || installing) {
            return;
        }
        Runnable confirm = () -> seat.send(from, new SnapshotReceipt(part.term(), part.index(), part.totalBytes()));
        Runnable decline = () -> seat.send(from, new SnapshotReceipt(part.term(), part.index(), 0));
        if (part.index() <= core.commitIndex()) {
            catchUp.putOffOffers();
            (catchUp.waitsForHeap() ? decline : confirm).run();
            return;
        }
        if ((long) SNAPSHOT_COPIES * part.totalBytes() > seat.host().platform().heapBytes()) {
            refuseTooLarge(part, decline);
            return;
        }
        if (download == null || !download.isOf(part)) {
            dropDownload();
            if (part.offset() > 0) {
                decline.run();
                return;
            }
            Snapshot start = Snapshot.startOf(part.bytes());
            catchUp.beginAgain();
            if (catchUp.commitIfHeld(start.position()) && !catchUp.waitsForHeap()) {
                confirm.run();
                return;
            }
            if (!catchUp.admits(start.state())) {
                decline.run();
                return;
            }
            download = new Download(part.term(), part.index(), part.totalBytes(), new ByteWriter(part.totalBytes()));
        }
        ByteWriter bytes = download.bytes();
        if (part.offset() == bytes.size()) {
            bytes.putRaw(part.bytes(), 0, part.bytes().length);
        }
        if (bytes.size() < part.totalBytes()) {
            seat.send(from, new SnapshotReceipt(part.term(), part.index(), bytes.size()));
            return;
        }
        download = null;
        install(from, Snapshot.fromBytes(bytes.reserve(0)), confirm, decline);
    }

    /** The replica stays behind until the group's state has shrunk, which is better than ending the node. */
    private void refuseTooLarge(SnapshotPart part, Runnable decline) {
        dropDownload();
        catchUp.beginAgain();
        if (seat.nowMs() >= nextRefusalMs) {
            nextRefusalMs = seat.nowMs() + REFUSAL_GAP_MS;
            LOG.warn(
                    "Group {} has {} MiB of state, which this node has too little heap to take",
                    seat.group(),
                    part.totalBytes() >> 20);
            decline.run();
        }
    }

    private void dropDownload() {
        if (download != null) {
            download = null;
            seat.applier().release();
        }
    }

    private void install(String from, Snapshot snapshot, Runnable confirm, Runnable decline) {
        installing = true;
        seat.applier().prepareFor(snapshot.state(), from, ready -> {
            installing = ready;
            if (ready) {
                compaction.install(snapshot, () -> {
                    installing = false;
                    confirm.run();
                });
            } else {
                seat.applier().release();
                decline.run();
            }
        });
    }

    private long match(String from, Append append) {
        long index = core.accept(from, append);
        if (index >= 0) {
            catchUp.commitThrough(Math.min(index, append.commitIndex()));
        }
        if (append.term() == core.term()) {
            elections.heardLeader(from);
            catchUp.heardOf(append.commitIndex());
        }
        if (index < 0) {
            long previous = append.previous().index();
            long last = core.last().index();
            long retryIndex = last < previous ? last : Math.max(core.commitIndex(), previous - REWIND_ENTRIES);
            seat.send(from, new Rejected(core.term(), previous, append.sequence(), retryIndex));
        }
        return index;
    }
}
