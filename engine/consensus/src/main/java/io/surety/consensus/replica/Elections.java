package io.surety.consensus.replica;

import io.surety.consensus.model.Message;
import io.surety.consensus.model.Message.Ballot;
import io.surety.consensus.model.Message.VoteReply;
import io.surety.consensus.model.Message.VoteRequest;
import io.surety.consensus.raft.RaftCore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides when a replica stands for election, and lets no vote leave before it is durable. */
final class Elections {
    /** How long a leader must be silent before the first follower in line stands. */
    static final int TIMEOUT_MS = 180;

    /** For this long after hearing from a leader, a follower helps nobody to replace it. */
    static final int LEASE_MS = 120;

    /** Followers stand in turn, this far apart, which is longer than an election takes. So votes seldom split. */
    static final int TURN_MS = 40;

    /** Where the leader is suspected, results may be waiting, and a split vote is the lesser risk. */
    private static final int HASTY_TURN_MS = 10;

    /** A node that has just started would take far longer over its first results. Until the others know that, it lets this many go first. */
    private static final int COLD_TURNS = 2;

    /** One that is not fit to lead stands by itself only this much later, in case no other is able to. */
    private static final int UNFIT_WAIT_MS = 3_000;

    /** Nodes hear of a new group at different times, and the first to hear would otherwise lead all that it is in. */
    private static final int FIRST_TURN_MS = 400;

    /** Requests for pre-votes that leave this close together have crossed. */
    private static final int CROSSING_MS = 20;

    private static final int MAX_DOUBLINGS = 5;
    private static final int MAX_LAG_PENALTY_MS = 2000;

    private final Seat seat;
    private final RaftCore core;
    private final Guard guard;
    private final Generations generations;
    private final CatchUp catchUp;
    /** Who would vote for this replica in the next term. Empty unless it is asking. */
    private final Set<String> willing = new HashSet<>();

    private @Nullable String lastLeader;
    private @Nullable String preferred;
    private long heardLeaderMs;
    private long campaignedMs;
    private long waitUntilMs;
    private int unsavedVotes;
    private int failedElections;
    private int lastVotedTerm;
    private boolean campaigning;
    private boolean suspected;
    private boolean fitToLead = true;
    private String motive = "";

    Elections(Seat seat, Guard guard, Generations generations, CatchUp catchUp) {
        this.seat = seat;
        this.core = seat.core();
        this.guard = guard;
        this.generations = generations;
        this.catchUp = catchUp;
        this.waitUntilMs = seat.nowMs();
    }

    void prefer(String leader) {
        preferred = leader;
    }

    void setFitToLead(boolean fit) {
        fitToLead = fit;
    }

    boolean isFitToLead() {
        return fitToLead;
    }

    /** Why it last stood. */
    String motive() {
        return motive;
    }

    boolean mayStand() {
        return guard.isLifted()
                && core.members().voters().contains(seat.self())
                && seat.host().mayLead().getAsBoolean()
                && !catchUp.isOutOfHeap();
    }

    void heardLeader(String leader) {
        heardLeader(leader, seat.nowMs());
    }

    void heardLeader(String leader, long atMs) {
        lastLeader = leader;
        heardLeaderMs = atMs;
        waitUntilMs = heardLeaderMs + seat.host().watch().timeoutMs(leader);
        failedElections = 0;
        campaigning = false;
        suspected = false;
    }

    /** As if the leader had been silent for long enough. A wrong hint costs a pre-vote, which the others refuse. */
    void suspect(String node) {
        if (node.equals(core.leader()) && !core.isLeader() && !suspected) {
            suspected = true;
            heardLeaderMs = Math.min(heardLeaderMs, seat.nowMs() - TIMEOUT_MS);
            waitUntilMs = Math.min(waitUntilMs, seat.nowMs());
            seat.host().ticker().wakeWithin(0);
        }
    }

    void tick() {
        long nowMs = seat.nowMs();
        if (core.isLeader()) {
            heardLeader(seat.self());
        } else if (guard.isAsking()) {
            waitUntilMs = nowMs;
        } else if (nowMs + Ticker.BEAT_MS >= waitUntilMs) {
            long leftMs = waitUntilMs + turnMs() - nowMs;
            if (leftMs <= 0) {
                campaign();
            } else {
                seat.host().ticker().wakeWithin(leftMs);
            }
        }
    }

    void receive(String from, VoteRequest request) {
        boolean leaderless = core.leader() == null || seat.nowMs() - heardLeaderMs >= LEASE_MS;
        boolean behindUs = request.last().isBefore(core.last());
        boolean awaitsOutcome = failedElections > 0 && (unsavedVotes > 0 || seat.nowMs() < waitUntilMs);
        boolean standing = core.isCandidate() && awaitsOutcome;
        boolean crossed = campaigning && !core.isCandidate() && seat.nowMs() - campaignedMs < CROSSING_MS;
        // When two ask at once, the later log goes ahead, and then the lower name.
        boolean yields =
                core.last().isBefore(request.last()) || (!behindUs && !standing && from.compareTo(seat.self()) < 0);
        boolean wouldSplitOurVote = request.ballot() == Ballot.PRE_VOTE && (standing || crossed) && !yields;
        if (!guard.mayVoteFor(request) || wouldSplitOurVote) {
            refuse(from, request);
            return;
        }
        if (crossed && yields) {
            campaigning = false;
        }
        if (leaderless || request.ballot() == Ballot.HANDOVER || from.equals(core.leader())) {
            answer(from, request);
        } else {
            refuse(from, request);
        }
        // The asker cannot have our vote, so there is no point in waiting for our turn, unless we just resigned or
        // voted.
        boolean fit = !seat.self().equals(lastLeader) && seat.lagMs() < LEASE_MS;
        if (behindUs && fit && (leaderless || core.leader() == null) && !campaigning && !awaitsOutcome) {
            campaign();
        }
    }

    void receive(String from, VoteReply reply) {
        if (!campaigning || !mayStand()) {
            return;
        }
        if (!reply.granted()) {
            // Even a refused pre-vote teaches the term, or the only replica that could win might ask in vain for ever.
            if (reply.term() > core.term()) {
                core.follow(reply.term());
            }
        } else if (!reply.preVote()) {
            generations.learn(reply.generations());
            if (generations.areFromLatest(from, reply.generations())) {
                core.countVote(from, reply.term());
            }
        } else if (reply.term() == core.term() + 1 && !willing.isEmpty()) {
            countWilling(from);
        }
    }

    void receive(String from, Message.Invitation invitation) {
        boolean fromLeader = invitation.term() == core.term() && from.equals(core.leader());
        if (fromLeader && mayStand() && !seat.host().ticker().justResumed()) {
            if (invitation.slow()) {
                seat.host().resignations().inherited(seat.nowMs());
            }
            campaigning = true;
            motive = "at the invitation of " + from;
            stand(Ballot.HANDOVER);
        }
    }

    private void answer(String candidate, VoteRequest request) {
        if (request.ballot() == Ballot.PRE_VOTE && core.wouldVoteFor(candidate, request)) {
            seat.send(candidate, new VoteReply(request.term(), true, true));
        } else if (request.ballot() != Ballot.PRE_VOTE && core.voteFor(candidate, request)) {
            campaigning = false;
            sendWhenDurable(candidate, new VoteReply(request.term(), false, true, generations.all()));
        } else {
            refuse(candidate, request);
        }
    }

    private void refuse(String candidate, VoteRequest request) {
        seat.send(candidate, new VoteReply(core.term(), request.ballot() == Ballot.PRE_VOTE, false));
    }

    /** Gives up on the leader or on its own candidacy, and asks for pre-votes. */
    private void campaign() {
        if (mayStand() && unsavedVotes == 0) {
            if (!campaigning) {
                motive = lastLeader == null
                        ? "as none was known"
                        : "after " + lastLeader + (suspected ? " was overdue" : " was silent") + " ("
                                + seat.host().watch().silentMs(lastLeader) + " ms since its last message)";
            }
            campaigning = true;
            suspected = false;
            campaignedMs = seat.nowMs();
            waitUntilMs = campaignedMs + random(TURN_MS);
            core.follow(core.term());
            willing.clear();
            otherVoters()
                    .forEach(voter -> seat.send(voter, new VoteRequest(core.term() + 1, Ballot.PRE_VOTE, core.last())));
            countWilling(seat.self());
        } else if (core.leader() != null && seat.nowMs() >= waitUntilMs) {
            core.follow(core.term());
        }
    }

    private void countWilling(String voter) {
        willing.add(voter);
        if (core.members().haveQuorum(willing::contains)) {
            stand(Ballot.ELECTION);
        }
    }

    private void stand(Ballot ballot) {
        willing.clear();
        core.stand();
        otherVoters().forEach(voter -> sendWhenDurable(voter, new VoteRequest(core.term(), ballot, core.last())));
    }

    private Stream<String> otherVoters() {
        return core.members().voters().stream().filter(voter -> !voter.equals(seat.self()));
    }

    private void sendWhenDurable(String to, Message vote) {
        if (vote.term() > lastVotedTerm) {
            lastVotedTerm = vote.term();
            failedElections++;
        }
        unsavedVotes++;
        seat.durability().whenDurable(() -> {
            unsavedVotes--;
            // Voters have a write of their own to make. Each failure doubles the wait, in case they are slower than we
            // are.
            long waitMs =
                    (TURN_MS + 2 * seat.host().log().latencyMs()) << Math.clamp(failedElections - 1L, 0, MAX_DOUBLINGS);
            waitUntilMs = Math.max(waitUntilMs, seat.nowMs() + random(Math.min(waitMs, 5000)));
            seat.send(to, vote);
        });
    }

    /** The warmest go first, and among those the preferred leader. But a replica that is lagging lets the others go ahead. */
    private long turnMs() {
        List<String> line = new ArrayList<>(core.members().voters());
        if (preferred != null && line.remove(preferred)) {
            line.addFirst(preferred);
        }
        LeaderWatch watch = seat.host().watch();
        if (lastLeader != null && line.remove(lastLeader)) {
            line.sort(Comparator.comparingInt(watch::coldness));
            line.addLast(lastLeader);
        }
        if (core.term() == 0) {
            return (long) Math.max(0, line.indexOf(seat.self())) * FIRST_TURN_MS;
        }
        long lagMs = seat.lagMs();
        boolean placedAsCold = line.contains(lastLeader) && watch.coldness(seat.self()) >= 0;
        int coldTurns = placedAsCold || seat.host().warm().getAsBoolean() ? 0 : COLD_TURNS;
        return (long) (Math.max(0, line.indexOf(seat.self())) + coldTurns) * (suspected ? HASTY_TURN_MS : TURN_MS)
                + (lagMs < LEASE_MS ? 0 : Math.min(lagMs, MAX_LAG_PENALTY_MS))
                + (fitToLead ? 0 : UNFIT_WAIT_MS);
    }

    private long random(long atLeastMs) {
        return atLeastMs + seat.host().platform().random().nextLong(atLeastMs);
    }
}
