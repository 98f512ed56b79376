package io.surety.consensus.raft;

import io.microraft.RaftEndpoint;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.statemachine.InternalCommitAware;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import io.surety.consensus.model.Entry;
import io.surety.consensus.model.Message;
import io.surety.consensus.model.Message.Ballot;
import io.surety.consensus.model.Position;
import io.surety.consensus.model.Vote;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** MicroRaft's executor, transport, store and state machine. They turn its calls into {@link RaftEvents}. */
final class Ports implements RaftNodeExecutor, Transport, RaftStore, StateMachine, InternalCommitAware {
    /** Heartbeats share a connection with appends, and must not wait long behind one. */
    private static final int MAX_APPEND_BYTES = 2 << 20;

    private final RaftCore core;
    private final RaftEvents events;
    private @Nullable Throwable failure;
    private long acceptedIndex;

    Ports(RaftCore core, RaftEvents events) {
        this.core = core;
        this.events = events;
    }

    /** MicroRaft would log a failure and carry on, so it is kept for {@link #throwAnyFailure}. */
    void keepingFailure(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            failure = failure == null ? e : failure;
        }
    }

    void throwAnyFailure() {
        if (failure != null) {
            throw new IllegalStateException("the Raft core failed", failure);
        }
    }

    /** How far the log matched the last append, or -1 if it was rejected. */
    long acceptedIndex() {
        return acceptedIndex;
    }

    @Override
    public void execute(Runnable task) {
        task.run();
    }

    /** Only flushes are submitted. {@link RaftCore#savedUpTo} does their work, once it is true. */
    @Override
    public void submit(Runnable task) {}

    /** The replica keeps all the timers. MicroRaft's count whole seconds, and resend to peers that are paused. */
    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {}

    @Override
    public void send(RaftEndpoint target, RaftMessage message) {
        keepingFailure(() -> route(Models.node(target), message));
    }

    private void route(String to, RaftMessage message) {
        int term = message.getTerm();
        switch (message) {
            case AppendEntriesRequest m -> events.send(to, append(m));
            case AppendEntriesSuccessResponse m -> acceptedIndex = m.getLastLogIndex();
            case AppendEntriesFailureResponse _ -> acceptedIndex = -1;
            case InstallSnapshotRequest _ -> events.needsSnapshot(to);
            case PreVoteRequest m -> {
                Position last = new Position(m.getLastLogTerm(), m.getLastLogIndex());
                events.send(to, new Message.VoteRequest(term, Ballot.PRE_VOTE, last));
            }
            case VoteRequest m -> {
                Position last = new Position(m.getLastLogTerm(), m.getLastLogIndex());
                events.send(to, new Message.VoteRequest(term, m.isSticky() ? Ballot.ELECTION : Ballot.HANDOVER, last));
            }
            case PreVoteResponse m -> events.send(to, new Message.VoteReply(term, true, m.isGranted()));
            case VoteResponse m -> events.send(to, new Message.VoteReply(term, false, m.isGranted()));
            default -> throw new IllegalStateException("unexpected message from MicroRaft: " + message);
        }
    }

    private static Message.Append append(AppendEntriesRequest request) {
        List<Entry> entries = new ArrayList<>();
        long bytes = 0;
        for (LogEntry logEntry : request.getLogEntries()) {
            Entry entry = Models.entry(logEntry);
            bytes += entry.sizeBytes();
            if (bytes > MAX_APPEND_BYTES && !entries.isEmpty()) {
                break;
            }
            entries.add(entry);
        }
        Position previous = new Position(request.getPreviousLogTerm(), request.getPreviousLogIndex());
        return new Message.Append(
                request.getTerm(), previous, request.getCommitIndex(), request.getFlowControlSequenceNumber(), entries);
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
        return true;
    }

    @Override
    public void persistAndFlushTerm(RaftTermPersistentState state) {
        keepingFailure(() -> events.voted(new Vote(state.getTerm(), Models.nodeOrNull(state.getVotedFor()))));
    }

    @Override
    public void persistLogEntries(List<LogEntry> entries) {
        keepingFailure(() -> {
            int previousTerm = core.last().term();
            for (LogEntry entry : entries) {
                events.appended(previousTerm, Models.entry(entry));
                previousTerm = entry.getTerm();
            }
        });
    }

    // The rest of the store has nothing to do. Membership follows from the group's spec, snapshot and log; an appended
    // entry implies its truncation; snapshots are our own files; and the write-ahead log forces without being asked.

    @Override
    public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

    @Override
    public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

    @Override
    public void persistSnapshotChunk(SnapshotChunk chunk) {}

    @Override
    public void truncateLogEntriesFrom(long index) {}

    @Override
    public void truncateLogEntriesUntil(long index) {}

    @Override
    public void deleteSnapshotChunks(long index, int chunkCount) {}

    @Override
    public void flush() {}

    @Override
    public Object runOperation(long index, Object operation) {
        onInternalCommit(index);
        return operation;
    }

    @Override
    public void onInternalCommit(long index) {
        keepingFailure(() -> {
            events.committed(core.entry(index));
            core.forestallSnapshot(index);
        });
    }

    @Override
    public void takeSnapshot(long index, Consumer<Object> chunks) {
        failure = new IllegalStateException("MicroRaft took a snapshot of its own at " + index);
    }

    /** Only a starting core calls this, and its replica restores the machine itself. */
    @Override
    public void installSnapshot(long index, List<Object> chunks) {}

    @Override
    public Object getNewTermOperation() {
        return new Entry.NewTerm();
    }
}
