package io.surety.consensus.replica;

import io.surety.consensus.model.Members;
import io.surety.consensus.model.Message;
import io.surety.consensus.raft.RaftCore;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One term of leading: the links to the followers, and the decision to hand over. */
final class Leadership {
    private static final Logger LOG = LoggerFactory.getLogger(Leadership.class);
    /** A new leader has this long to hear from its followers, however far away they are. */
    private static final int FIRST_CONTACT_MS = 500;
    /** A leader hands over when it has stalled for this much longer than twice what its followers take. */
    private static final int MAX_STALL_MS = 200;
    /** A node limps if it is this much slower than twice another. It gets the lead back only at half of that. */
    static final int LIMP_MS = 24;

    /** Under overload the leader is always the slowest, so limping must not pass the lead round quickly. */
    private static final int LEAST_TENURE_MS = 5_000;

    /** The longest that proposals wait for a successor to catch up, and then for it to stand. */
    private static final int HANDOVER_STEP_MS = 40;

    private static final int HANDOVER_RETRY_MS = 3000;

    private final Seat seat;
    private final RaftCore core;
    private final Compaction compaction;
    private final int term;
    private final long electedMs;
    private final Map<String, FollowerLink> links = new TreeMap<>();
    private Members members;
    private @Nullable FollowerLink successor;
    private boolean invited;
    private long handoverDeadlineMs;
    private long nextHandoverMs;

    Leadership(Seat seat, Compaction compaction) {
        this.seat = seat;
        this.core = seat.core();
        this.compaction = compaction;
        this.term = core.term();
        this.electedMs = seat.nowMs();
        this.members = core.members();
        linkMembers();
    }

    int term() {
        return term;
    }

    /** Null for a node that is not a member. */
    @Nullable
    FollowerLink link(String node) {
        if (members.index() != core.membersIndex()) {
            linkMembers();
        }
        return links.get(node);
    }

    void changeMembers(Members next) {
        core.propose(next);
        linkMembers();
    }

    boolean isHandingOver() {
        return successor != null;
    }

    List<String> lowDisks() {
        return members.voters().stream().filter(this::isDiskLow).sorted().toList();
    }

    private boolean isDiskLow(String voter) {
        FollowerLink link = links.get(voter);
        return link == null ? seat.host().diskLow().getAsBoolean() : link.isDiskLow();
    }

    long neededIndex() {
        return links.values().stream()
                .mapToLong(FollowerLink::neededIndex)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    void durableAdvanced() {
        core.savedUpTo(seat.durability().durableIndex());
        links.values().forEach(FollowerLink::countIfDurableHere);
        inviteIfReady();
    }

    void receive(String from, Message message) {
        FollowerLink link = link(from);
        if (link != null) {
            link.receive(message);
            inviteIfReady();
        }
    }

    void tick(boolean beat) {
        if (beat) {
            links.values().forEach(FollowerLink::beat);
        }
        List<FollowerLink> voters = links.values().stream()
                .filter(link -> members.voters().contains(link.node()))
                .toList();
        long heard = 1
                + voters.stream()
                        .filter(link -> link.silentMs() < Elections.TIMEOUT_MS)
                        .count();
        if (heard < members.majority() && seat.nowMs() - electedMs >= FIRST_CONTACT_MS) {
            resign(voters, "it does not hear from a majority");
        } else if (!seat.host().mayLead().getAsBoolean()) {
            resign(voters, "it may not lead");
        } else if (othersWouldDoBetter(voters)) {
            resign(voters, "its disk or its machine has stalled");
        } else if (seat.host().diskLow().getAsBoolean()
                && seat.nowMs() - electedMs >= FIRST_CONTACT_MS
                && othersAre(voters, link -> !link.isDiskLow() && link.steadyMs() >= FIRST_CONTACT_MS)) {
            resign(voters, "its disk is nearly full");
        } else if (seat.nowMs() - electedMs >= LEAST_TENURE_MS && othersAre(voters, this::isClearlyFaster)) {
            resign(voters, "its disk or its network is slow");
        } else if (successor != null && seat.nowMs() >= handoverDeadlineMs) {
            successor = null;
        }
    }

    /** Holds new proposals until the follower has the whole log, then invites it to stand. Gives up quickly. */
    void handOverTo(FollowerLink follower) {
        if (successor == null && seat.nowMs() >= nextHandoverMs) {
            successor = follower;
            invited = false;
            nextHandoverMs = seat.nowMs() + HANDOVER_RETRY_MS;
            extendHandover();
            inviteIfReady();
        }
    }

    void close() {
        links.values().forEach(FollowerLink::close);
    }

    private void inviteIfReady() {
        long lastIndex = core.last().index();
        if (successor != null && !invited && core.commitIndex() == lastIndex && successor.savedIndex() == lastIndex) {
            invited = true;
            extendHandover();
            seat.send(successor.node(), new Message.Invitation(term));
        }
    }

    private void extendHandover() {
        handoverDeadlineMs =
                seat.nowMs() + HANDOVER_STEP_MS + 4 * seat.host().log().latencyMs();
    }

    private boolean isClearlyFaster(FollowerLink link) {
        return seat.host().slownessMs() > LIMP_MS + 2 * link.slownessMs();
    }

    private boolean othersWouldDoBetter(List<FollowerLink> voters) {
        long toleratedLagMs = (seat.stalledMs() - MAX_STALL_MS) / 2;
        return othersAre(voters, link -> link.lagMs() < toleratedLagMs);
    }

    /** Whether a majority that could do without this replica passes a test. */
    private boolean othersAre(List<FollowerLink> voters, Predicate<FollowerLink> test) {
        List<FollowerLink> better =
                voters.stream().filter(FollowerLink::isResponsive).filter(test).toList();
        return better.size() >= members.majority() && better.stream().anyMatch(FollowerLink::couldLead);
    }

    /** The invitation saves the followers from waiting out a silence, if it reaches them. */
    private void resign(List<FollowerLink> voters, String reason) {
        LOG.info("{} stops leading group {} because {}", seat.self(), seat.group(), reason);
        voters.stream()
                .filter(FollowerLink::couldLead)
                .max(Comparator.comparing(FollowerLink::isResponsive)
                        .thenComparing(link -> !link.isDiskLow())
                        .thenComparingLong(FollowerLink::savedIndex)
                        .thenComparingLong(link -> -link.silentMs()))
                .ifPresent(link -> seat.send(link.node(), new Message.Invitation(term)));
        core.follow(term);
    }

    private void linkMembers() {
        members = core.members();
        for (FollowerLink link : List.copyOf(links.values())) {
            if (!members.all().contains(link.node())) {
                link.close();
                links.remove(link.node());
            }
        }
        for (String node : members.all()) {
            if (!node.equals(seat.self())) {
                links.computeIfAbsent(node, _ -> new FollowerLink(seat, compaction, node));
            }
        }
    }
}
