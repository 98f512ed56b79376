package io.surety.consensus.replica;

import io.surety.consensus.model.Members;
import io.surety.consensus.raft.RaftCore;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Moves a group towards the wanted voters, one change at a time, and then towards the preferred leader. A voter and its
 * replacement often fail together, as in one zone, so they vote as a {@link Members#swap}, and for one commit only.
 */
record Steering(Seat seat, List<String> wanted, List<String> learners, String preferredLeader) {
    private static final int STEADY_TO_VOTE_MS = 200;
    private static final int STEADY_TO_LEAD_MS = 3000;
    private static final int DEAD_MS = 3000;

    /** A newcomer is promoted only on the heels of its own message, so that it is not one that has just failed. */
    private static final int JUST_HEARD_MS = 2;

    /** Called at each message from a follower, since a change of voters should not wait for the next beat. */
    void hurry(Leadership leadership, boolean fit) {
        if (seat.core().isLeader() && !(fit && areWanted(seat.core().members().voters()))) {
            step(leadership, fit);
        }
    }

    /** @param fit whether this replica is fit to lead */
    void step(Leadership leadership, boolean fit) {
        RaftCore core = seat.core();
        if (!core.mayChangeMembers() || leadership.isHandingOver()) {
            return;
        }
        Optional<FollowerLink> relief =
                fit ? Optional.empty() : successors(wanted, leadership).findFirst();
        if (relief.isPresent()) {
            leadership.handOverTo(relief.get());
            return;
        }
        Members members = core.members();
        if (isThere()) {
            return;
        }
        Optional<Members> next =
                removal(members, leadership).or(() -> addition(members)).or(() -> promotion(members, leadership));
        if (next.isPresent()) {
            // A swap that has been overtaken by other wishes is first called off.
            leadership.changeMembers(
                    members.mayBecome(next.get()) ? next.get() : next(members.all(), members.voters()));
            return;
        }
        // A leader never removes itself. It hands over, to a cold node if it must, and its successor removes it.
        Stream.concat(
                        successors(List.of(preferredLeader), leadership)
                                .filter(link -> link.isWarm() && !link.isDiskLow() && !link.limps()),
                        heirs(leadership).sorted(Comparator.comparing(link -> !link.isWarm())))
                .filter(link -> link.steadyMs() >= STEADY_TO_LEAD_MS)
                .findFirst()
                .ifPresent(leadership::handOverTo);
    }

    /** At the leader, whether there is nothing to change. */
    boolean isThere() {
        Members members = seat.core().members();
        return preferredLeader.equals(seat.self())
                && learners.isEmpty()
                && areWanted(members.all())
                && areWanted(members.voters());
    }

    private boolean areWanted(List<String> nodes) {
        return nodes.size() == wanted.size() && nodes.containsAll(wanted);
    }

    /** Who could take over from a leader that is leaving the group. None if it stays. */
    private Stream<FollowerLink> heirs(Leadership leadership) {
        return isUnwanted(seat.self()) ? successors(wanted, leadership) : Stream.empty();
    }

    private Stream<FollowerLink> successors(List<String> nodes, Leadership leadership) {
        return nodes.stream()
                .filter(node -> seat.core().members().voters().contains(node) && isSteady(leadership, node, 1))
                .flatMap(node -> Stream.ofNullable(leadership.link(node)))
                .filter(FollowerLink::couldLead);
    }

    /** A voter goes only once another has taken its place, and only if those left can form a majority now. */
    private Optional<Members> removal(Members members, Leadership leadership) {
        return members.all().stream()
                .filter(node -> isUnwanted(node) && !node.equals(seat.self()))
                .filter(node ->
                        !members.voters().contains(node) || members.voters().size() > wanted.size())
                .sorted(Comparator.comparing((String node) -> !members.swap().contains(node))
                        .thenComparing(node -> isSteady(leadership, node, 1)))
                .map(node -> next(without(members.all(), node), without(members.voters(), node)))
                .filter(next -> hasSteadyMajority(next, leadership))
                .findFirst();
    }

    /** A newcomer first learns without a vote, so that the group's majority never waits for it to catch up. */
    private Optional<Members> addition(Members members) {
        return Stream.concat(wanted.stream(), learners.stream())
                .filter(node -> !members.all().contains(node))
                .findFirst()
                .map(node -> next(with(members.all(), node), members.voters()));
    }

    /** A leader that is leaving leaves this to its heir, if it has one, who can then remove it at once. */
    private Optional<Members> promotion(Members members, Leadership leadership) {
        if (heirs(leadership).findAny().isPresent()) {
            return Optional.empty();
        }
        // A slow voter is better than a dead one.
        boolean shortHanded = members.voters().stream()
                .filter(this::isUnwanted)
                .flatMap(node -> Stream.ofNullable(leadership.link(node)))
                .anyMatch(link -> link.silentMs() > DEAD_MS);
        return wanted.stream()
                .filter(node -> !members.voters().contains(node))
                .flatMap(node -> Stream.ofNullable(leadership.link(node)))
                .filter(link ->
                        isSteady(leadership, link.node(), STEADY_TO_VOTE_MS) || (shortHanded && link.isFollowing()))
                .filter(link -> link.silentMs() < JUST_HEARD_MS)
                .findFirst()
                .map(link -> new Members(
                        nextIndex(),
                        members.all(),
                        with(members.voters(), link.node()),
                        swapFor(link.node(), leadership)));
    }

    /** The newcomer takes the place of a voter that is failing, if there is one, and of the leader last. */
    private List<String> swapFor(String newcomer, Leadership leadership) {
        List<String> voters = seat.core().members().voters();
        return voters.stream()
                .filter(node -> isUnwanted(node) && voters.size() % 2 == 1)
                .min(Comparator.comparing((String node) -> node.equals(seat.self()))
                        .thenComparing(node -> isSteady(leadership, node, 1)))
                .map(leaving -> List.of(leaving, newcomer))
                .orElse(List.of());
    }

    private boolean isUnwanted(String node) {
        return !wanted.contains(node) && !learners.contains(node);
    }

    private boolean hasSteadyMajority(Members members, Leadership leadership) {
        return members.haveQuorum(node -> node.equals(seat.self()) || isSteady(leadership, node, STEADY_TO_VOTE_MS));
    }

    private static boolean isSteady(Leadership leadership, String node, long forMs) {
        FollowerLink link = leadership.link(node);
        return link != null && link.isResponsive() && link.steadyMs() >= forMs;
    }

    private Members next(List<String> all, List<String> voters) {
        return new Members(nextIndex(), all, voters, List.of());
    }

    private long nextIndex() {
        return seat.core().last().index() + 1;
    }

    private static List<String> with(List<String> nodes, String node) {
        return Stream.concat(nodes.stream(), Stream.of(node)).toList();
    }

    private static List<String> without(List<String> nodes, String node) {
        return nodes.stream().filter(other -> !other.equals(node)).toList();
    }
}
