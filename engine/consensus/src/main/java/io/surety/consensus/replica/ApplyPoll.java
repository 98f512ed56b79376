package io.surety.consensus.replica;

import io.surety.consensus.model.Message;
import io.surety.consensus.model.Position;
import io.surety.consensus.raft.RaftCore;
import io.surety.protocol.SuretyException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** One leader's question to its voters: whether they have applied all that was committed when it asked. */
final class ApplyPoll {
    private final Seat seat;
    private final RaftCore core;
    private final Position committed;
    private final CompletableFuture<Boolean> outcome;
    private final Set<String> applied = new HashSet<>();

    ApplyPoll(Seat seat, CompletableFuture<Boolean> outcome) {
        this.seat = seat;
        this.core = seat.core();
        this.committed = core.log().positionOrStart(core.commitIndex());
        this.outcome = outcome;
        heard(seat.self(), committed.index());
        ask();
    }

    /** A follower that is behind ignores the question, so every tick repeats it. */
    void ask() {
        for (String voter : core.members().voters()) {
            if (!applied.contains(voter)) {
                seat.send(voter, new Message.HasApplied(core.term(), committed));
            }
        }
        completeIfQuorum();
    }

    void heard(String node, long index) {
        if (index >= committed.index()) {
            applied.add(node);
            completeIfQuorum();
        }
    }

    boolean isDone() {
        return outcome.isDone();
    }

    void abandon() {
        outcome.completeExceptionally(
                SuretyException.unavailable(seat.self() + " stopped leading group " + seat.group()));
    }

    private void completeIfQuorum() {
        if (core.members().haveQuorum(applied::contains)) {
            outcome.complete(true);
        }
    }
}
