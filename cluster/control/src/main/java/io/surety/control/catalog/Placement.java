package io.surety.control.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.surety.consensus.GroupStatus;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a replicated part lives. During a move one more node hosts it, but readers use only the replicas, so they never
 * wait for a copy that is still filling or already stale.
 *
 * @param founders the nodes that it began on
 * @param replicas the nodes that serve it now; those that compute come first, and the first should lead
 * @param storing the hosts that vote and hold every feed, but run no operators
 */
public record Placement(
        List<String> founders,
        List<String> replicas,
        @Nullable Move move,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> storing) {
    /** Where a part's additional replica moves from, and where one that it can do without moves to. */
    public static final String NOWHERE = "";

    /**
     * One replica on its way to another node.
     *
     * @param retiring whether {@code to} has taken its place among the replicas, and {@code from} is leaving the group
     * @param seated whether {@code to} is to have the vote of {@code from} already, while it fills. It is no replica until it
     *     is whole, so nothing reads it, and no mark or margin counts its history.
     */
    public record Move(
            String from,
            String to,
            boolean retiring,

            @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
            boolean seated) {
        /** The node that hosts the part without being one of its replicas. */
        public String extra() {
            return retiring ? from : to;
        }
    }

    public Placement {
        List<String> all = replicas;
        List<String> named = Objects.requireNonNullElse(storing, List.of());
        // Should the last replica that computes be removed, the next takes over.
        List<String> idle = named.stream()
                .filter(node ->
                        all.contains(node) || (move != null && move.extra().equals(node)))
                .filter(node -> !named.containsAll(all) || !node.equals(all.getFirst()))
                .toList();
        storing = idle;
        replicas = idle.isEmpty()
                ? all
                : all.stream().sorted(Comparator.comparing(idle::contains)).toList();
    }

    public static Placement on(List<String> nodes) {
        return new Placement(nodes, nodes, null, List.of());
    }

    /** The same, where only the first so many compute. */
    public static Placement on(List<String> nodes, int computing) {
        return new Placement(nodes, nodes, null, nodes.stream().skip(computing).toList());
    }

    /** For a part that does not exist yet, and so can simply begin at its destination. */
    public Placement refounded() {
        return new Placement(destination(), destination(), null, storing);
    }

    /** With these replicas, and no move. */
    public Placement moveTo(List<String> nodes) {
        return new Placement(founders, nodes, null, storing);
    }

    /** The new copy computes unless the one that it replaces does not. */
    public Placement startMove(String from, String to) {
        return new Placement(founders, replicas, new Move(from, to, false, false), storing)
                .withRole(to, !storing.contains(from));
    }

    /** Lets the copy that is filling vote as soon as it follows the log. */
    public Placement seat() {
        Move filling = Objects.requireNonNull(move);
        return new Placement(founders, replicas, new Move(filling.from, filling.to, false, true), storing);
    }

    /** Has {@code to} take the place of {@code from}, which keeps its copy for now. */
    public Placement retire(String from, String to) {
        if (from.equals(NOWHERE)) {
            return moveTo(Stream.concat(replicas.stream(), Stream.of(to)).toList());
        }
        return new Placement(
                founders,
                replicas.stream()
                        .map(node -> node.equals(from) ? to : node)
                        .filter(node -> !node.equals(NOWHERE))
                        .toList(),
                new Move(from, to, true, false),
                storing);
    }

    /** A replica that begins to compute comes after those that do already. */
    public Placement withRole(String host, boolean computes) {
        Stream<String> others = storing.stream().filter(node -> !node.equals(host));
        return new Placement(
                founders, replicas, move, (computes ? others : Stream.concat(others, Stream.of(host))).toList());
    }

    /** The replicas that run operators. */
    public List<String> computing() {
        return storing.isEmpty()
                ? replicas
                : replicas.stream().filter(node -> !storing.contains(node)).toList();
    }

    /** Whether a node runs the part's operators, as one that it is moving to or from may. */
    public boolean computes(String node) {
        return (replicas.contains(node) || inTransitAt(node)) && !storing.contains(node);
    }

    /** Every node that keeps a copy. */
    public List<String> hosts() {
        return move == null
                ? replicas
                : Stream.concat(replicas.stream(), Stream.of(move.extra())).toList();
    }

    /** Whether some host is making up for a missing copy, or loading to compute in place of a node that is down. */
    public boolean isRestoring(Set<String> down, int wantedComputing) {
        boolean rebuilding = move != null && !move.retiring && (move.from.equals(NOWHERE) || down.contains(move.from));
        return rebuilding || (computing().size() > wantedComputing && !Collections.disjoint(computing(), down));
    }

    public boolean inTransitAt(String node) {
        return move != null && move.extra().equals(node);
    }

    /** The node that is filling a new copy, if there is one. */
    public List<String> filling() {
        return move == null || move.retiring ? List.of() : List.of(move.to);
    }

    /** The node that follows its consensus group without a vote, if there is one. */
    public List<String> learners() {
        return move != null && move.seated ? List.of() : filling();
    }

    /** Who is to vote in its consensus group. */
    public List<String> voters() {
        return move != null && move.seated ? destination() : replicas;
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
