package io.surety.consensus.raft;

import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.RaftMessage;
import io.microraft.persistence.RestoredRaftState;
import io.microraft.report.RaftGroupMembers;
import io.surety.consensus.model.Entry;
import io.surety.consensus.model.Members;
import io.surety.consensus.model.Message.Accepted;
import io.surety.consensus.model.Message.Append;
import io.surety.consensus.model.Message.Ballot;
import io.surety.consensus.model.Message.VoteReply;
import io.surety.consensus.model.Message.VoteRequest;
import io.surety.consensus.model.Position;
import io.surety.consensus.model.Snapshot;
import io.surety.consensus.model.Vote;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts between our values and MicroRaft's. */
final class Models {
    private static final RaftModelFactory FACTORY = new DefaultRaftModelFactory();
    /** Messages reach their group before MicroRaft sees them, so it never reads the group's name from one. */
    private static final String ANY_GROUP = "";

    private Models() {}

    record Endpoint(String node) implements RaftEndpoint {
        @Override
        public Object getId() {
            return node;
        }
    }

    static String node(RaftEndpoint endpoint) {
        return (String) endpoint.getId();
    }

    static @Nullable String nodeOrNull(@Nullable RaftEndpoint endpoint) {
        return endpoint == null ? null : node(endpoint);
    }

    static Position position(BaseLogEntry entry) {
        return new Position(entry.getTerm(), entry.getIndex());
    }

    static Members members(RaftGroupMembers members) {
        return new Members(members.getLogIndex(), nodes(members.getMembers()), nodes(members.getVotingMembers()));
    }

    static Entry entry(LogEntry entry) {
        return new Entry(
                position(entry),
                entry.getOperation() instanceof UpdateRaftGroupMembersOp change
                        ? new Members(entry.getIndex(), nodes(change.getMembers()), nodes(change.getVotingMembers()))
                        : (Entry.Content) entry.getOperation());
    }

    /**
     * MicroRaft acts on a change's member lists. It reads the endpoint and mode only to stop a replica that applies its
     * own removal, which one that was later added again must survive. So no change is described as a removal.
     */
    static Object operation(Entry.Content content) {
        if (!(content instanceof Members members)) {
            return content;
        }
        return FACTORY.createUpdateRaftGroupMembersOpBuilder()
                .setMembers(endpoints(members.all()))
                .setVotingMembers(endpoints(members.voters()))
                .setEndpoint(new Endpoint(members.voters().getFirst()))
                .setMode(MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER)
                .build();
    }

    /** Says where a snapshot stands. The machine's state stays in our own file. */
    static SnapshotEntry snapshotMark(Position position, Members members) {
        return FACTORY.createSnapshotEntryBuilder()
                .setTerm(position.term())
                .setIndex(position.index())
                .setSnapshotChunks(List.of())
                .setGroupMembersView(view(members))
                .build();
    }

    static RestoredRaftState restored(
            String self, Members founders, Vote vote, @Nullable Snapshot snapshot, List<Entry> entries) {
        Members members = snapshot == null ? founders : snapshot.members();
        String candidate = vote.candidate();
        return new RestoredRaftState(
                FACTORY.createRaftEndpointPersistentStateBuilder()
                        .setLocalEndpoint(new Endpoint(self))
                        .setVoting(members.voters().contains(self))
                        .build(),
                // Given the founders, MicroRaft would try to save a change of role before it has a store.
                view(new Members(0, members.all(), members.voters())),
                FACTORY.createRaftTermPersistentStateBuilder()
                        .setTerm(vote.term())
                        .setVotedFor(candidate == null ? null : new Endpoint(candidate))
                        .build(),
                snapshot == null ? null : snapshotMark(snapshot.position(), members),
                logEntries(entries));
    }

    static AppendEntriesRequest request(String from, Append append) {
        return FACTORY.createAppendEntriesRequestBuilder()
                .setGroupId(ANY_GROUP)
                .setSender(new Endpoint(from))
                .setTerm(append.term())
                .setPreviousLogTerm(append.previous().term())
                .setPreviousLogIndex(append.previous().index())
                .setCommitIndex(append.commitIndex())
                .setLogEntries(logEntries(append.entries()))
                .build();
    }

    static RaftMessage response(String from, Accepted accepted) {
        return FACTORY.createAppendEntriesSuccessResponseBuilder()
                .setGroupId(ANY_GROUP)
                .setSender(new Endpoint(from))
                .setTerm(accepted.term())
                .setLastLogIndex(accepted.index())
                .setFlowControlSequenceNumber(accepted.sequence())
                .build();
    }

    static RaftMessage request(String from, VoteRequest request) {
        if (request.ballot() == Ballot.PRE_VOTE) {
            return FACTORY.createPreVoteRequestBuilder()
                    .setGroupId(ANY_GROUP)
                    .setSender(new Endpoint(from))
                    .setTerm(request.term())
                    .setLastLogTerm(request.last().term())
                    .setLastLogIndex(request.last().index())
                    .build();
        }
        return FACTORY.createVoteRequestBuilder()
                .setGroupId(ANY_GROUP)
                .setSender(new Endpoint(from))
                .setTerm(request.term())
                .setLastLogTerm(request.last().term())
                .setLastLogIndex(request.last().index())
                .setSticky(request.ballot() == Ballot.ELECTION)
                .build();
    }

    static RaftMessage response(String from, VoteReply reply) {
        if (reply.preVote()) {
            return FACTORY.createPreVoteResponseBuilder()
                    .setGroupId(ANY_GROUP)
                    .setSender(new Endpoint(from))
                    .setTerm(reply.term())
                    .setGranted(reply.granted())
                    .build();
        }
        return FACTORY.createVoteResponseBuilder()
                .setGroupId(ANY_GROUP)
                .setSender(new Endpoint(from))
                .setTerm(reply.term())
                .setGranted(reply.granted())
                .build();
    }

    private static List<LogEntry> logEntries(List<Entry> entries) {
        return entries.stream()
                .map(entry -> FACTORY.createLogEntryBuilder()
                        .setTerm(entry.position().term())
                        .setIndex(entry.index())
                        .setOperation(operation(entry.content()))
                        .build())
                .toList();
    }

    private static RaftGroupMembersView view(Members members) {
        return FACTORY.createRaftGroupMembersViewBuilder()
                .setLogIndex(members.index())
                .setMembers(endpoints(members.all()))
                .setVotingMembers(endpoints(members.voters()))
                .build();
    }

    private static List<RaftEndpoint> endpoints(List<String> nodes) {
        return nodes.stream().<RaftEndpoint>map(Endpoint::new).toList();
    }

    private static List<String> nodes(Collection<RaftEndpoint> endpoints) {
        return endpoints.stream().map(Models::node).toList();
    }
}
