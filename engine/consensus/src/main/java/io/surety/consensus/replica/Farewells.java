package io.surety.consensus.replica;

import io.surety.consensus.model.Members;
import io.surety.consensus.model.Message.Farewell;
import io.surety.consensus.raft.RaftCore;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Lets one of three voters restart while another is down. As it stops, it tells one peer where its log ends. That
 * <i>keeper</i> repeats this to the next process only, and no other can have taken part without the keeper's word. So a
 * disk that reaches that far has forgotten nothing. A farewell is never stored, or an old disk could bring it back.
 */
final class Farewells {
    /** Of more voters, some could let a process take part without the keeper. */
    private static final int VOTERS = 3;

    private static final long NOBODY = 0;

    private record Kept(Farewell farewell, long toldGeneration) {}

    private final Seat seat;
    private final RaftCore core;
    private final Generations generations;
    private final Map<String, Kept> kept = new HashMap<>();
    private final CompletableFuture<Boolean> over = new CompletableFuture<>();
    private @Nullable String keeper;
    private @Nullable Farewell own;
    private boolean leaving;

    Farewells(Seat seat, Generations generations) {
        this.seat = seat;
        this.core = seat.core();
        this.generations = generations;
    }

    /** The voter that was heard last is the likeliest to be alive. */
    void heardFrom(String node) {
        if (!leaving && !node.equals(keeper) && core.members().voters().contains(node)) {
            keeper = node;
        }
    }

    /** From then on the replica must take no entry and give no vote. */
    boolean isLeaving() {
        return leaving;
    }

    /** Completes with whether the keeper has heard. Only a replica that has caught up knows all that it has promised. */
    CompletableFuture<Boolean> leave(boolean caughtUp) {
        Members members = core.members();
        if (!leaving && caughtUp && keeper != null && members.index() <= core.commitIndex() && fits(members, keeper)) {
            Farewell farewell = new Farewell(core.term(), generations.own(), core.last(), members);
            seat.durability().whenDurable(() -> {
                own = farewell;
                repeat();
            });
        } else if (!leaving) {
            over.complete(false);
        }
        leaving = true;
        return over.copy();
    }

    void repeat() {
        if (own != null && keeper != null && !over.isDone()) {
            seat.send(keeper, own);
        }
    }

    /** Ends the wait for a node that has heard, or is gone. */
    void settle(String node, boolean heard) {
        if (leaving && node.equals(keeper)) {
            over.complete(heard);
        }
    }

    /** Not for a replica that is still asking, which may have forgotten a later process. */
    void keep(String from, Farewell farewell) {
        if (generations.of(from) <= farewell.generation()) {
            kept.put(from, new Kept(farewell, NOBODY));
        }
    }

    /** Whether the next process of a node will be told its farewell. */
    boolean awaits(String node) {
        Kept found = kept.get(node);
        return found != null && generations.of(node) <= found.farewell.generation() && stands(found.farewell, node);
    }

    /** Called before that generation is learnt. */
    @Nullable
    Farewell tell(String node, long generation) {
        Kept found = kept.get(node);
        if (found == null || generation <= found.farewell.generation()) {
            return null;
        }
        if (awaits(node)) {
            kept.put(node, new Kept(found.farewell, generation));
            return found.farewell;
        }
        return found.toldGeneration == generation && stands(found.farewell, node) ? found.farewell : null;
    }

    /** Other voters might not need the keeper's word. None can be chosen without it while the leaver is away. */
    private boolean stands(Farewell farewell, String leaver) {
        return fits(farewell.members(), leaver)
                && core.committedMembers().index() <= farewell.members().index()
                && core.members().voters().equals(farewell.members().voters());
    }

    private boolean fits(Members members, String peer) {
        return members.voters().size() == VOTERS
                && members.voters().contains(seat.self())
                && members.voters().contains(peer);
    }
}
