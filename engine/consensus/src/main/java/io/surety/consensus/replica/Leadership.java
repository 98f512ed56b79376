package io.surety.consensus.replica;

import io.surety.consensus.model.Members;
import io.surety.consensus.model.Message;
import io.surety.consensus.raft.RaftCore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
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

    /** And this much later if the load, and not the node, has been found to be the cause. */
    private static final int EXCUSED_STALL_MS = 1000;

    /** How long a leader that is short of CPU goes on without hearing from a majority. */
    private static final int STARVED_SILENCE_MS = 600;

    /** How long it goes on without hearing from a voter that the group cannot spare. */
    private static final int NEEDED_SILENCE_MS = 2_000;
    /** A node limps if it is this much slower than twice another. It gets the lead back only at half of that. */
    static final int LIMP_MS = 24;

    /** It also limps if its commits take this much longer than three times those of others that lead. */
    private static final int SLOW_COMMIT_MS = 2 * LIMP_MS;

    /** Under overload the leader is always the slowest, so limping must not pass the lead round quickly. */
    private static final int LEAST_TENURE_MS = 5_000;

    private static final int HANDOVER_RETRY_MS = 3000;

    private final Seat seat;
    private final RaftCore core;
    private final Compaction compaction;
    private final CatchUp catchUp;
    private final Resignations resignations;
    private final int term;
    private final long electedMs;
    private final Map<String, FollowerLink> links = new TreeMap<>();
    private final List<ApplyPoll> polls = new ArrayList<>();

    private @Nullable FollowerLink successor;
    private long announcedIndex;

    /** Since when the next entry has waited for its commit, or Long.MAX_VALUE if there is none. */
    private long uncommittedSinceMs = Long.MAX_VALUE;

    private boolean invited;

    private long handoverDeadlineMs;
    private long nextHandoverMs;

    Leadership(Seat seat, Compaction compaction, CatchUp catchUp) {
        this.seat = seat;
        this.core = seat.core();
        this.compaction = compaction;
        this.catchUp = catchUp;
        this.resignations = seat.host().resignations();
        this.term = core.term();
        this.electedMs = seat.nowMs();
        announceLast();
        linkMembers();
    }

    int term() {
        return term;
    }

    /** Null for a node that is not a member. */
    @Nullable
    FollowerLink link(String node) {
        return links.get(node);
    }

    void changeMembers(Members next) {
        core.propose(next);
        announceLast();
        linkMembers();
        replicate();
    }

    /** The newest entry is saved without lingering, and followers are told as soon as it is committed. */
    void announceLast() {
        announcedIndex = core.last().index();
        seat.host().log().hurry();
    }

    boolean isHandingOver() {
        return successor != null;
    }

    List<String> lowDisks() {
        return core.members().voters().stream().filter(this::isDiskLow).sorted().toList();
    }

    List<String> waitingForHeap() {
        return links.values().stream()
                .filter(FollowerLink::waitsForHeap)
                .map(FollowerLink::node)
                .toList();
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

    /** Commits what it can, and sends each follower what it lacks. */
    void replicate() {
        long before = core.commitIndex();
        boolean awaited = before < announcedIndex;
        catchUp.commitThrough(core.committableIndex(this::savedIndex));
        boolean committed = core.commitIndex() > before;
        timeCommits(committed);
        // A lone voter leads before its term is on disk, and after a crash could write other entries in the same term.
        boolean termIsSaved = core.members().voters().size() > 1 || core.hasCommittedInTerm();
        for (FollowerLink link : links.values()) {
            if (termIsSaved) {
                link.sendEntries(announcedIndex);
            }
            if (committed && awaited) {
                link.tellCommit(announcedIndex);
            }
        }
        inviteIfReady();
    }

    private void timeCommits(boolean committed) {
        long nowMs = seat.nowMs();
        if (committed && uncommittedSinceMs != Long.MAX_VALUE) {
            seat.host().commitTimes().add(nowMs - uncommittedSinceMs, nowMs);
            uncommittedSinceMs = Long.MAX_VALUE;
        }
        if (core.commitIndex() < core.last().index()) {
            uncommittedSinceMs = Math.min(uncommittedSinceMs, nowMs);
        }
    }

    void receive(String from, Message message) {
        FollowerLink link = link(from);
        if (message instanceof Message.Applied applied) {
            polls.forEach(poll -> poll.heard(from, applied.index()));
        } else if (link != null) {
            link.receive(message);
            replicate();
        }
    }

    void poll(CompletableFuture<Boolean> outcome) {
        polls.add(new ApplyPoll(seat, outcome));
    }

    void repeatPolls() {
        polls.removeIf(ApplyPoll::isDone);
        polls.forEach(ApplyPoll::ask);
    }

    /** Whether nothing is amiss that {@link #tick} would act on. */
    boolean isRoutine() {
        long nowMs = seat.nowMs();
        for (FollowerLink link : links.values()) {
            if (!link.isRoutine(nowMs)) {
                return false;
            }
        }
        Host host = seat.host();
        return successor == null
                && host.mayLead().getAsBoolean()
                && !host.diskLow().getAsBoolean()
                && host.slownessMs() <= LIMP_MS
                && host.commitMs() <= SLOW_COMMIT_MS
                && seat.lagMs() < Ticker.BEAT_MS;
    }

    /** Sends the last beats before a rest, unless it is too soon for one. */
    boolean tryToRest(Rest rest) {
        if (links.isEmpty()
                || !isRoutine()
                || !links.values().stream()
                        .allMatch(link -> link.isResponsive() && link.steadyMs() >= FIRST_CONTACT_MS)) {
            return false;
        }
        beat(true);
        rest.begin(
                links.keySet(),
                (node, atMs) -> Objects.requireNonNull(links.get(node)).heardNode(atMs));
        return true;
    }

    void tellCommit() {
        links.values().forEach(link -> link.tellCommit(announcedIndex));
    }

    void beat(boolean resting) {
        links.values().forEach(link -> link.beat(resting, isNeeded(link)));
    }

    /** A newcomer's machine has its own say in whether it comes. */
    private boolean isNeeded(FollowerLink follower) {
        return !core.members().voters().contains(follower.node())
                || !haveQuorumWithout(follower, FollowerLink::isDependable);
    }

    void tick() {
        beat(false);
        boolean limps = othersAre(this::isFarQuicker);
        long machineStalledMs = seat.machineStalledMs();
        if (limps || othersWouldDoBetter(machineStalledMs)) {
            resignations.foundSlow(seat.nowMs());
        }
        boolean excused = resignations.isExcused(seat.nowMs());
        // The lead cannot be what has slowed a loop that has done nothing since the node inherited it.
        boolean overloaded = excused && seat.applier().hasWorkedSince(resignations.excusedSinceMs());
        if (!core.members().haveQuorum(node -> node.equals(seat.self()) || isHeard(node))
                && seat.nowMs() - electedMs >= FIRST_CONTACT_MS) {
            resign("it does not hear from a majority", false);
        } else if (!seat.host().mayLead().getAsBoolean()) {
            resign("it may not lead", false);
        } else if (catchUp.isOutOfHeap()) {
            resign("its log does not fit its heap", false);
        } else if (othersWouldDoBetter(seat.host().log().stalledMs())) {
            resign("its disk has stalled", false);
        } else if (othersWouldDoBetter(machineStalledMs - (overloaded ? EXCUSED_STALL_MS : 0))) {
            resign("its machine has stalled", true);
        } else if (limps && !excused && seat.nowMs() - electedMs >= LEAST_TENURE_MS) {
            resign("its disk or its network is slow", true);
        } else if (seat.host().diskLow().getAsBoolean()
                && seat.nowMs() - electedMs >= FIRST_CONTACT_MS
                && othersAre(link -> !link.isDiskLow() && link.steadyMs() >= FIRST_CONTACT_MS)) {
            resign("its disk is nearly full", false);
        } else if (successor != null && seat.nowMs() >= handoverDeadlineMs) {
            successor = null;
        }
    }

    /** Commits are compared only with commits, since a quorum may be much further away than the nearest node. */
    private boolean isFarQuicker(FollowerLink link) {
        Host host = seat.host();
        return host.slownessMs() > LIMP_MS + patienceMs(link) + 2 * link.slownessMs()
                || (link.commitMs() > 0 && host.commitMs() > SLOW_COMMIT_MS + patienceMs(link) + 3 * link.commitMs());
    }

    /** Holds new proposals until the follower has the whole log, then invites it to stand. Gives up quickly. */
    void handOverTo(FollowerLink follower) {
        if (successor == null
                && seat.nowMs() >= nextHandoverMs
                && !seat.host().watch().resultsAreDue()) {
            successor = follower;
            invited = false;
            nextHandoverMs = seat.nowMs() + HANDOVER_RETRY_MS;
            extendHandover();
            inviteIfReady();
        }
    }

    void close() {
        // Followers that were kept waiting have elected another. A pause of this node's own does not count in its time.
        if (core.term() > term && seat.nowMs() - uncommittedSinceMs >= Elections.LEASE_MS) {
            resignations.resigned(seat.nowMs());
        }
        links.values().forEach(FollowerLink::close);
        polls.forEach(ApplyPoll::abandon);
    }

    private long savedIndex(String member) {
        FollowerLink link = links.get(member);
        return link == null ? seat.durability().durableIndex() : link.savedIndex();
    }

    private void inviteIfReady() {
        long lastIndex = core.last().index();
        if (successor != null && !invited && core.commitIndex() == lastIndex && successor.savedIndex() == lastIndex) {
            invited = true;
            extendHandover();
            seat.send(successor.node(), new Message.Invitation(term, resignations.isExcused(seat.nowMs())));
        }
    }

    private void extendHandover() {
        handoverDeadlineMs =
                seat.nowMs() + Elections.TURN_MS + 4 * seat.host().log().latencyMs();
    }

    /** Where this node stalls often, so do its followers. If they have lost it, they elect another without its resigning. */
    private boolean isHeard(String node) {
        long leastMs = seat.host().ticker().stallMs() > 0 ? STARVED_SILENCE_MS : 0;
        long timeoutMs = Math.max(leastMs, seat.host().watch().timeoutMs(node));
        return passes(node, link -> link.silentMs() < timeoutMs || isAwaited(link));
    }

    /** Any other leader would need that voter too, and an election takes more of its time than a commit does. */
    private boolean isAwaited(FollowerLink voter) {
        return voter.silentMs() < NEEDED_SILENCE_MS
                && !haveQuorumWithout(voter, link -> link.hasAnswered() && link.silentMs() < NEEDED_SILENCE_MS);
    }

    private boolean haveQuorumWithout(FollowerLink follower, Predicate<FollowerLink> counts) {
        return core.members()
                .haveQuorum(node ->
                        node.equals(seat.self()) || passes(node, link -> link != follower && counts.test(link)));
    }

    private boolean passes(String node, Predicate<FollowerLink> test) {
        FollowerLink link = links.get(node);
        return link != null && test.test(link);
    }

    private boolean othersWouldDoBetter(long stalledMs) {
        return stalledMs > MAX_STALL_MS
                && othersAre(link -> link.lagMs() < (stalledMs - MAX_STALL_MS - patienceMs(link)) / 2);
    }

    private long patienceMs(FollowerLink link) {
        return seat.host().watch().patienceMs(link.node());
    }

    /** Whether a quorum that could do without this replica passes a test. */
    private boolean othersAre(Predicate<FollowerLink> test) {
        Predicate<FollowerLink> better = link -> link.isResponsive() && test.test(link);
        return core.members().haveQuorum(node -> passes(node, better))
                && links.values().stream().anyMatch(better.and(FollowerLink::couldLead));
    }

    /** The invitation saves the followers from waiting out a silence, if it reaches them. */
    private void resign(String reason, boolean slow) {
        resignations.resigned(seat.nowMs());
        LOG.info("{} stops leading group {} because {}", seat.self(), seat.group(), reason);
        links.values().stream()
                .filter(FollowerLink::couldLead)
                .max(Comparator.comparing(FollowerLink::isResponsive)
                        .thenComparing(link -> !link.isDiskLow())
                        .thenComparingLong(FollowerLink::savedIndex)
                        .thenComparing(FollowerLink::isWarm)
                        .thenComparingLong(link -> -link.silentMs()))
                .ifPresent(link -> seat.send(link.node(), new Message.Invitation(term, slow)));
        core.follow(term);
    }

    private void linkMembers() {
        Members members = core.members();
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
