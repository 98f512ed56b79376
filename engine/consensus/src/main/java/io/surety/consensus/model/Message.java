package io.surety.consensus.model;

import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** What one replica of a group says to another. */
public sealed interface Message {
    /** The sender's term, except that a pre-vote and its grant name the term that they are about. */
    int term();

    /**
     * Entries that follow {@code previous}. The leader may send a few more before the answer, which stands for all before it.
     *
     * @param sequence repeated in the answer
     * @param quiet whether no result waits for them, so that they may wait a moment to share a forced write
     */
    record Append(int term, Position previous, long commitIndex, long sequence, boolean quiet, List<Entry> entries)
            implements Message {}

    /** The follower's log matches the leader's up to {@code index}, on disk. */
    record Accepted(int term, long index, long sequence) implements Message {}

    /** An entry is committed. Nobody answers or repeats this, since the next append or beat says so too. */
    record Committed(int term, boolean quiet, Position position) implements Message {}

    /** Asks for an {@link Applied}. */
    record HasApplied(int term, Position committed) implements Message {}

    /** The follower's machine has applied the log up to {@code index}, and has found no flaw. */
    record Applied(int term, long index) implements Message {}

    /**
     * The follower lacks the entry at {@code previousIndex}, and suggests going back to {@code retryIndex}.
     *
     * @param sequence the append's, or 0 for a beat
     */
    record Rejected(int term, long previousIndex, long sequence, long retryIndex) implements Message {}

    /**
     * A heartbeat.
     *
     * @param matched the last entry that the follower is known to hold
     * @param awaitedSequence the append that the follower has yet to answer, or 0
     * @param diskStalled whether the leader's disk is slow, so that it wants to know if the follower's is any better
     * @param neededForMib 0, unless the follower must catch up even if it is full: then the size of the leader's heap
     * @param resting whether the leader's node's envelopes are to count as its next few beats
     */
    record Beat(
            int term,
            Position matched,
            long commitIndex,
            long awaitedSequence,
            boolean diskStalled,
            int neededForMib,
            boolean resting)
            implements Message {}

    /**
     * Answers a beat within a tick, whatever the follower's disk is doing.
     *
     * @param busy whether it is still saving an append, or cannot take one
     * @param current whether it has caught up since it started
     * @param warm whether its node has finished starting, so that a healthy leader may hand it the lead
     * @param diskLow whether its disk is nearly full, so that it would refuse new data as leader
     * @param full whether it lacks the heap for its group's state
     * @param waitsForHeap whether it takes no entries for that reason
     * @param lagMs how long its disk or its machine keeps work waiting
     * @param commitMs how long its node takes to commit in the groups that it leads, or 0 if there are none
     * @param resting as the beat said
     */
    record Pulse(
            int term,
            long awaitedSequence,
            boolean busy,
            boolean current,
            boolean mayLead,
            boolean warm,
            boolean diskLow,
            boolean full,
            boolean waitsForHeap,
            long lagMs,
            long slownessMs,
            long commitMs,
            boolean resting)
            implements Message {}

    /** Why a vote is asked for. */
    enum Ballot {
        /** Asks whether a vote would be granted, without disturbing anyone. */
        PRE_VOTE,
        ELECTION,
        /** The leader invited this election, so voters need not wait for it to fall silent. */
        HANDOVER
    }

    record VoteRequest(int term, Ballot ballot, Position last) implements Message {}

    /** A vote that is given carries the latest generation that the voter knows of each node. */
    record VoteReply(int term, boolean preVote, boolean granted, SortedMap<String, Long> generations)
            implements Message {
        public VoteReply(int term, boolean preVote, boolean granted) {
            this(term, preVote, granted, Collections.emptySortedMap());
        }
    }

    /** The leader asks a follower to stand for election now, and says whether leading has made it slow. */
    record Invitation(int term, boolean slow) implements Message {}

    /** A starting replica asks what it may have forgotten. */
    record Probe(int term, long nonce, SortedMap<String, Long> generations) implements Message {}

    /** What part a replica takes in its group. */
    enum Role {
        /** None yet, and it may have forgotten its term. */
        ASKING,
        FOLLOWING,
        LEADING
    }

    /**
     * The members are the latest in the sender's log, and the latest that it knows to be committed.
     *
     * @param blank whether the sender started without its disk, or with a damaged log, and has yet to catch up
     * @param farewell of the asker's last process, if no other can have taken part since
     */
    record ProbeAnswer(
            int term,
            long nonce,
            Position last,
            Members members,
            Members committedMembers,
            boolean blank,
            Role role,
            SortedMap<String, Long> generations,
            @Nullable Farewell farewell)
            implements Message {}

    /** The sender is stopping with this term and log on its disk, and takes no more part. */
    record Farewell(int term, long generation, Position last, Members members) implements Message {}

    record FarewellHeard(int term) implements Message {}

    record SnapshotPart(int term, long index, int totalBytes, int offset, byte[] bytes) implements Message {}

    /** Asks for the next part. The follower reports every byte received only once it has installed the snapshot. */
    record SnapshotReceipt(int term, long index, int receivedBytes) implements Message {}
}
