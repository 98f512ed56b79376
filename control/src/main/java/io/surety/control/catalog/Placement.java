package io.surety.control.catalog;

import io.surety.consensus.GroupStatus;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a replicated part lives. During a move one more node hosts it, but readers use only the replicas, so they never
 * wait for a copy that is still filling or already stale.
 *
 * @param founders the nodes that it began on
 * @param replicas the nodes that serve it now; the first should lead
 */
public record Placement(
        List<String> founders,
        List<String> replicas,
        @Nullable Move move) {
    /**
     * One replica on its way to another node.
     *
     * @param retiring whether {@code to} has taken its place among the replicas, and {@code from} is leaving the group
     */
    public record Move(String from, String to, boolean retiring) {
        /** The node that hosts the part without being one of its replicas. */
        public String extra() {
            return retiring ? from : to;
        }
    }

    public static Placement on(List<String> nodes) {
        return new Placement(nodes, nodes, null);
    }

    /** With these replicas, and no move. */
    public Placement moveTo(List<String> nodes) {
        return new Placement(founders, nodes, null);
    }

    public Placement startMove(String from, String to) {
        return new Placement(founders, replicas, new Move(from, to, false));
    }

    /** Has {@code to} take the place of {@code from}, which keeps its copy for now. */
    public Placement retire(String from, String to) {
        return new Placement(
                founders,
                replicas.stream().map(node -> node.equals(from) ? to : node).toList(),
                new Move(from, to, true));
    }

    /** Every node that keeps a copy. */
    public List<String> hosts() {
        return move == null
                ? replicas
                : Stream.concat(replicas.stream(), Stream.of(move.extra())).toList();
    }

    public boolean inTransitAt(String node) {
        return move != null && move.extra().equals(node);
    }

    /** The node that follows its consensus group without a vote, if one is filling. The replicas vote. */
    public List<String> learners() {
        return move == null || move.retiring ? List.of() : List.of(move.to);
    }

    /** Why a replica is not current, or null. Until a node that has left is voted out, the group cannot lose another. */
    public @Nullable String waitingFor(String self, GroupStatus group) {
        if (group.waitingFor() != null) {
            return group.waitingFor();
        }
        if (replicas.contains(self) && !group.members().contains(self)) {
            return "the leader to make it a voting member";
        }
        return group.members().stream()
                .filter(node -> !hosts().contains(node))
                .findFirst()
                .map(node -> "its leader to take " + node + " out of the group")
                .orElse(null);
    }

    /** The replicas once the move is done. */
    public List<String> destination() {
        return move == null || move.retiring ? replicas : retire(move.from, move.to).replicas;
    }
}
