package io.surety.consensus.raft;

import io.surety.consensus.model.Entry;
import io.surety.consensus.model.Members;
import io.surety.consensus.model.Message.Append;
import io.surety.consensus.model.Message.VoteRequest;
import io.surety.consensus.model.Position;
import io.surety.consensus.model.Snapshot;
import io.surety.consensus.model.Vote;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The rules that keep a group's log safe, with no thread, timer, network or disk. Its replica decides when to use them,
 * and lets no vote or acceptance leave before it is durable.
 */
public final class RaftCore {
    private final String self;
    private final RaftLog log;
    private final RaftEvents events;

    /** Who has voted for this replica. Empty unless it is a candidate. */
    private final Set<String> supporters = new HashSet<>();

    private Vote vote;
    private @Nullable String leader;
    private Members members;
    private Members committedMembers;
    private long commitIndex;

    /** The entries follow the snapshot, if there is one. */
    public RaftCore(
            String self,
            Members founders,
            Vote vote,
            @Nullable Snapshot snapshot,
            List<Entry> entries,
            Pages pages,
            RaftEvents events) {
        this.self = self;
        this.vote = vote;
        this.events = events;
        log = new RaftLog(snapshot == null ? Position.START : snapshot.position(), entries, pages);
        commitIndex = log.trimmedIndex();
        committedMembers = snapshot == null ? founders : snapshot.members();
        members = membersThrough(log.last().index());
    }

    /** Events begin here. A change of members is only made once the one before it is committed. */
    public void start() {
        commitThrough(membersThrough(members.index() - 1).index());
    }

    public RaftLog log() {
        return log;
    }

    public Position last() {
        return log.last();
    }

    public int term() {
        return vote.term();
    }

    public Vote vote() {
        return vote;
    }

    public @Nullable String leader() {
        return leader;
    }

    public boolean isLeader() {
        return self.equals(leader);
    }

    public boolean isCandidate() {
        return !supporters.isEmpty();
    }

    /** The latest members in the log, which are in force even before they are committed. */
    public Members members() {
        return members;
    }

    public Members committedMembers() {
        return committedMembers;
    }

    public long commitIndex() {
        return commitIndex;
    }

    public boolean hasCommittedInTerm() {
        return log.positionOrStart(commitIndex).term() == term();
    }

    // Elections

    /** Stops leading, standing or trusting a leader, and moves on to a term if that is later. */
    public void follow(int term) {
        leader = null;
        supporters.clear();
        if (term > term()) {
            setVote(new Vote(term, null));
        }
    }

    public boolean wouldVoteFor(String candidate, VoteRequest request) {
        boolean free = request.term() > term()
                || (request.term() == term() && (vote.candidate() == null || candidate.equals(vote.candidate())));
        return free && !request.last().isBefore(last());
    }

    /** Returns whether the vote is given. */
    public boolean voteFor(String candidate, VoteRequest request) {
        if (request.term() > term()) {
            follow(request.term());
        }
        boolean granted = wouldVoteFor(candidate, request);
        if (granted) {
            setVote(new Vote(term(), candidate));
        }
        return granted;
    }

    /** Votes for itself in the next term. A lone voter then leads. */
    public void stand() {
        follow(term());
        setVote(new Vote(term() + 1, self));
        supporters.add(self);
        countVote(self, term());
    }

    public void countVote(String voter, int term) {
        if (isCandidate() && term == term()) {
            supporters.add(voter);
            if (members.haveQuorum(supporters::contains)) {
                supporters.clear();
                leader = self;
                propose(new Entry.NewTerm());
            }
        }
    }

    /** The voter has started again, and may have forgotten its vote. */
    public void discountVote(String voter) {
        supporters.remove(voter);
    }

    // Following

    /** Returns how far the log in memory now matches the leader's, or -1 if the append is rejected. It commits nothing. */
    public long accept(String from, Append append) {
        if (append.term() < term()) {
            return -1;
        }
        follow(append.term());
        leader = from;
        if (!matches(append.previous())) {
            return -1;
        }
        for (Entry entry : append.entries()) {
            if (!matches(entry.position())) {
                cutAfter(entry.index() - 1);
                add(entry);
            }
        }
        return append.previous().index() + append.entries().size();
    }

    /** Commits a follower's log up to an entry that is known to be committed. Returns false if it lacks that entry. */
    public boolean commitIfHeld(Position committed) {
        if (log.holds(committed)) {
            commitThrough(committed.index());
        }
        return committed.index() <= commitIndex;
    }

    /** Takes in a leader's snapshot. Returns true if it replaced the log, so that the machine must be restored from it. */
    public boolean install(Snapshot snapshot) {
        if (isLeader() || isCandidate() || commitIfHeld(snapshot.position())) {
            return false;
        }
        log.restartAt(snapshot.position());
        commitIndex = snapshot.position().index();
        members = snapshot.members();
        committedMembers = members;
        return true;
    }

    /** Commits up to a snapshot whose entry is in the log, with no events. Returns whether the machine must be restored from it. */
    public boolean skipTo(Snapshot snapshot) {
        Position position = snapshot.position();
        if (isLeader() || position.index() <= commitIndex || !log.holds(position)) {
            return false;
        }
        log.trim(position.index());
        commitIndex = position.index();
        committedMembers = snapshot.members();
        return true;
    }

    // Leading

    /** Two changes that are under way at once could have majorities that do not meet, even if an earlier leader made one. */
    public boolean mayChangeMembers() {
        return members.index() <= commitIndex && hasCommittedInTerm();
    }

    /** Appends to a leader's log. */
    public void propose(Entry.Content content) {
        if (!isLeader() || (content instanceof Members next && !(mayChangeMembers() && members.mayBecome(next)))) {
            throw new IllegalStateException(self + " may not append " + content);
        }
        add(new Entry(new Position(term(), last().index() + 1), content));
    }

    /**
     * How far a leader may commit: what a quorum has saved, once that includes an entry of this term. The leader must be
     * among them, since the old-disk guard relies on that.
     */
    public long committableIndex(ToLongFunction<String> savedIndex) {
        long index = commitIndex;
        for (String voter : members.voters()) {
            long saved = Math.min(savedIndex.applyAsLong(voter), savedIndex.applyAsLong(self));
            if (saved > index && members.haveQuorum(other -> savedIndex.applyAsLong(other) >= saved)) {
                index = saved;
            }
        }
        return isLeader() && log.holds(new Position(term(), index)) ? index : commitIndex;
    }

    /** What is trimmed was committed, and so is in every leader's log. */
    private boolean matches(Position position) {
        return position.index() < log.trimmedIndex() || log.holds(position);
    }

    private void setVote(Vote next) {
        vote = next;
        events.voted(next);
    }

    private void add(Entry entry) {
        int previousTerm = last().term();
        log.add(entry);
        if (entry.content() instanceof Members next) {
            members = next;
        }
        events.appended(previousTerm, entry);
    }

    private void cutAfter(long index) {
        if (index < commitIndex) {
            throw new IllegalStateException(leader + " contradicts committed entry " + (index + 1));
        }
        log.cutAfter(index);
        if (members.index() > index) {
            members = membersThrough(index);
        }
    }

    private Members membersThrough(long lastIndex) {
        for (long index = lastIndex; index > commitIndex; index--) {
            if (log.entry(index).content() instanceof Members found) {
                return found;
            }
        }
        return committedMembers;
    }

    private void commitThrough(long index) {
        while (commitIndex < index) {
            Entry entry = log.entry(++commitIndex);
            if (entry.content() instanceof Members next) {
                committedMembers = next;
            }
            log.shelve(entry);
            events.committed(entry);
        }
    }
}
