package io.surety.consensus.raft;

import io.microraft.RaftConfig;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.model.message.RaftMessage;
import io.surety.consensus.model.Entry;
import io.surety.consensus.model.Members;
import io.surety.consensus.model.Message;
import io.surety.consensus.model.Position;
import io.surety.consensus.model.Snapshot;
import io.surety.consensus.model.Vote;
import io.surety.consensus.raft.Models.Endpoint;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One MicroRaft node, as a state machine with no thread, timer or disk of its own. It decides votes, log matching,
 * commits and membership; its replica decides when. Only it and {@link Handlers} reach into MicroRaft's internals.
 */
public final class RaftCore {
    public static final int MAX_UNCOMMITTED_ENTRIES = 4096;
    /** The log in memory is a ring with room for a little more than this. */
    public static final int MAX_LOG_ENTRIES = 32_768;

    private static final RaftConfig CONFIG = RaftConfig.newBuilder()
            .setLeaderHeartbeatPeriodSecs(LeaseClock.LEASE_SECONDS)
            .setLeaderHeartbeatTimeoutSecs(LeaseClock.LEASE_SECONDS)
            .setCommitCountToTakeSnapshot(MAX_LOG_ENTRIES)
            .setMaxPendingLogEntryCount(MAX_UNCOMMITTED_ENTRIES)
            .setAppendEntriesRequestBatchSize(512)
            .setTransferSnapshotsFromFollowersEnabled(false)
            .build();

    private final String group;
    private final String self;
    private final Members founders;
    private final Ports ports;
    private final LeaseClock clock = new LeaseClock();
    private RaftNodeImpl node;
    private long trimmedIndex;

    public RaftCore(
            String group,
            String self,
            Members founders,
            Vote vote,
            @Nullable Snapshot snapshot,
            List<Entry> entries,
            RaftEvents events) {
        this.group = group;
        this.self = self;
        this.founders = founders;
        this.ports = new Ports(this, events);
        this.node = build(vote, snapshot, entries.subList(0, Math.min(entries.size(), MAX_LOG_ENTRIES)));
    }

    private RaftNodeImpl build(Vote vote, @Nullable Snapshot snapshot, List<Entry> entries) {
        trimmedIndex = snapshot == null ? 0 : snapshot.position().index();
        return (RaftNodeImpl) RaftNode.newBuilder()
                .setGroupId(group)
                .setRestoredState(Models.restored(self, founders, vote, snapshot, entries))
                .setConfig(CONFIG)
                .setExecutor(ports)
                .setTransport(ports)
                .setStore(ports)
                .setStateMachine(ports)
                .setClock(clock)
                .build();
    }

    /** Events begin here. */
    public void start(boolean guarded) {
        if (guarded && last().index() == 0 && founders.voters().equals(List.of(self))) {
            // MicroRaft would make it leader at once, before the guard has asked whether the group has grown.
            run(() -> node.setStatus(RaftNodeStatus.ACTIVE));
        } else {
            check(node.start());
        }
    }

    public int term() {
        return node.state().term();
    }

    public Vote vote() {
        return new Vote(term(), Models.nodeOrNull(node.state().votedEndpoint()));
    }

    public @Nullable String leader() {
        return Models.nodeOrNull(node.state().leader());
    }

    public boolean isLeader() {
        return node.state().role() == RaftRole.LEADER;
    }

    public boolean isCandidate() {
        return node.state().role() == RaftRole.CANDIDATE;
    }

    public boolean isVoter() {
        return node.state().isVotingMember(node.getLocalEndpoint());
    }

    /** The latest members in the log, which are in force even before they are committed. */
    public Members members() {
        return Models.members(node.getEffectiveMembers());
    }

    public long membersIndex() {
        return node.getEffectiveMembers().getLogIndex();
    }

    public Members committedMembers() {
        return Models.members(node.getCommittedMembers());
    }

    public long commitIndex() {
        return node.state().commitIndex();
    }

    public boolean hasCommittedInTerm() {
        return positionOrStart(commitIndex()).term() == term();
    }

    public Position last() {
        return Models.position(log().lastLogOrSnapshotEntry());
    }

    /** The position at an index, or the start of the log if it is not in memory. */
    public Position positionOrStart(long index) {
        if (index == log().snapshotIndex()) {
            return Models.position(log().snapshotEntry());
        }
        return log().containsLogEntry(index) ? Models.position(log().getLogEntry(index)) : Position.START;
    }

    public Entry entry(long index) {
        return Models.entry(log().getLogEntry(index));
    }

    /** Entries up to here are no longer in memory. */
    public long trimmedIndex() {
        return trimmedIndex;
    }

    // Elections

    /** Steps down, if it leads or stands, in a term that is at least the current one. */
    public void follow(int term) {
        run(() -> node.toFollower(term));
    }

    /** Lets the next request for a vote be granted although there was a leader. */
    public void expireLease() {
        clock.expireLease();
    }

    /** Gives up on the leader or on its own candidacy, and asks for pre-votes. A lone voter leads at once. */
    public void campaign() {
        follow(term());
        run(members().voters().size() == 1 ? node::toSingletonLeader : node::runPreVote);
    }

    public void standAtLeadersRequest() {
        run(() -> node.toCandidate(false));
    }

    public void receive(String from, Message.VoteRequest request) {
        handle(Models.request(from, request));
    }

    public void receive(String from, Message.VoteReply reply) {
        handle(Models.response(from, reply));
    }

    // Following

    /** Returns how far the log in memory now matches the leader's, or -1 if the append is rejected. */
    public long receive(String from, Message.Append append) {
        handle(Models.request(from, append));
        return ports.acceptedIndex();
    }

    /** Commits a follower's log up to an entry that is known to be committed. Returns false if it lacks that entry. */
    public boolean commitIfHeld(Position committed) {
        if (committed.index() > commitIndex()
                && positionOrStart(committed.index()).equals(committed)) {
            node.state().commitIndex(committed.index());
            run(node::applyLogEntries);
        }
        return committed.index() <= commitIndex();
    }

    /** Takes in a leader's snapshot. Returns true if it replaced the log, so that the machine must be restored from it. */
    public boolean install(Snapshot snapshot) {
        if (isLeader() || isCandidate() || commitIfHeld(snapshot.position())) {
            return false;
        }
        // MicroRaft's own installation visits every index that it skips, and there can be billions.
        var leader = node.state().leader();
        node = build(vote(), snapshot, List.of());
        start(false);
        node.leader(leader);
        node.leaderHeartbeatReceived();
        return true;
    }

    // Leading

    /** Appends to a leader's log, which must have room. */
    public void propose(Entry.Content content) {
        check(node.replicate(Models.operation(content)));
    }

    public void receive(String from, Message.Accepted accepted) {
        handle(Models.response(from, accepted));
    }

    /** Counts the leader's own copy of entries up to here. Call it again after each follower's answer. */
    public void savedUpTo(long index) {
        LeaderState leader = node.state().leaderState();
        if (index > leader.flushedLogIndex() && !needsTrueMajority()) {
            leader.flushedLogIndex(index);
            run(node::tryAdvanceCommitIndex);
        }
    }

    /**
     * MicroRaft commits on half of four voters, but the other half can elect an earlier leader that holds a change of
     * members. A majority holding an entry of this term rules that out, so until then the leader's copy is not counted.
     */
    private boolean needsTrueMajority() {
        return node.state().logReplicationQuorumSize() < node.state().leaderElectionQuorumSize()
                && !hasCommittedInTerm();
    }

    public long matchIndex(String follower) {
        return follower(follower).matchIndex();
    }

    /** Sends a follower what it lacks, without waiting any longer for its answer to the last append. */
    public void resend(String follower) {
        follower(follower).resetRequestBackoff();
        run(() -> node.sendAppendEntriesRequest(new Endpoint(follower)));
    }

    /** Forgets what a follower held, which MicroRaft never does, and asks whether it matches at {@code index}. */
    public void rewind(String follower, long index) {
        follower(follower).matchIndex(0);
        follower(follower).nextIndex(Math.min(index, last().index()) + 1);
        resend(follower);
    }

    // Compaction

    /** Drops committed entries up to {@code index} from memory. Does nothing if none was committed since the last time. */
    public void trim(long index) {
        long mark = Math.max(index, log().snapshotIndex()) + 1;
        if (index > trimmedIndex && mark <= commitIndex()) {
            trimmedIndex = index;
            markSnapshot(mark);
        }
    }

    /** Whether a follower that has everything up to {@code index} can be sent the rest from memory. */
    public boolean canContinueFrom(long index) {
        return index > trimmedIndex || index == log().snapshotIndex() || trimmedIndex == 0;
    }

    /** MicroRaft drops its log at fixed indexes, durable snapshot or not, unless it has a snapshot there already. */
    void forestallSnapshot(long committedIndex) {
        if (committedIndex % MAX_LOG_ENTRIES == 0) {
            markSnapshot(committedIndex);
        }
    }

    private void markSnapshot(long index) {
        log().setSnapshot(Models.snapshotMark(positionOrStart(index), committedMembers()), trimmedIndex);
    }

    private RaftLog log() {
        return node.state().log();
    }

    private FollowerState follower(String follower) {
        return node.state().leaderState().getFollowerState(new Endpoint(follower));
    }

    private void handle(RaftMessage message) {
        run(Handlers.of(message, node, ports));
    }

    private void run(Runnable step) {
        step.run();
        ports.throwAnyFailure();
    }

    private void check(CompletableFuture<?> outcome) {
        ports.throwAnyFailure();
        if (outcome.isCompletedExceptionally()) {
            throw new IllegalStateException("MicroRaft refused a step of group " + group, outcome.exceptionNow());
        }
    }
}
