package io.surety.consensus.replica;

import io.surety.consensus.model.AwaitedWord;
import io.surety.consensus.model.Members;
import io.surety.consensus.model.Message;
import io.surety.consensus.model.Message.Farewell;
import io.surety.consensus.model.Message.ProbeAnswer;
import io.surety.consensus.model.Message.Role;
import io.surety.consensus.model.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The old-disk guard. A starting replica cannot tell whether its disk has forgotten votes and entries, so it takes no
 * part until others have said how far they have got, and is then bound by the furthest of them. It needs the word of every
 * other voter, or of a leader and a quorum that work without it, or of the keeper of its {@link Farewells farewell}. The
 * rule is checked in {@code checks/models/guard.pml}.
 *
 * <p>A replica is <i>blank</i> if its log is damaged, or if it has none and its disk is newer than the group. Two such may have
 * committed anything without the third, so to one of them the other's word is none: it waits for that one's disk, or for its removal.
 */
final class Guard {
    private static final int PROBE_INTERVAL_MS = 60;

    private enum Stage {
        ASKING,
        /** Follows, but its log is behind one that was reported. */
        BOUND,
        LIFTED
    }

    private final Seat seat;
    private final Generations generations;
    private final Farewells farewells;
    private final List<String> holders;
    private final BooleanSupplier mayFound;
    private final boolean startedEmpty;
    private final boolean damaged;
    private final Map<String, ProbeAnswer> answers = new TreeMap<>();
    private final Set<String> blankPeers = new TreeSet<>();
    /** The members may have changed entirely since this disk last saw them, so whoever writes is asked too. */
    private final Set<String> correspondents = new TreeSet<>();

    private long nonce;
    private Stage stage;
    private int highestTerm;
    private Position furthest = Position.START;
    private long nextProbeMs;

    Guard(
            Seat seat,
            Generations generations,
            Farewells farewells,
            List<String> holders,
            BooleanSupplier mayFound,
            boolean forgotNothing,
            boolean damaged) {
        this.seat = seat;
        this.generations = generations;
        this.farewells = farewells;
        this.holders = holders;
        this.mayFound = mayFound;
        this.damaged = damaged;
        this.startedEmpty = seat.core().last().index() == 0;
        this.nonce = seat.host().platform().random().nextLong();
        this.stage = forgotNothing ? Stage.LIFTED : Stage.ASKING;
    }

    boolean isAsking() {
        return stage == Stage.ASKING;
    }

    boolean isLifted() {
        return stage == Stage.LIFTED;
    }

    /** Forgets the answers so far, unless it has acted on them. */
    boolean askAgain() {
        if (isAsking()) {
            nonce++;
            answers.clear();
            blankPeers.clear();
        }
        return isAsking();
    }

    boolean mayVoteFor(Message.VoteRequest request) {
        return request.term() > highestTerm && (isLifted() || !request.last().isBefore(bound()));
    }

    void receive(String from, Message.Probe probe) {
        Farewell farewell = farewells.tell(from, probe.generations().getOrDefault(from, 0L));
        learn(probe.generations());
        seat.send(from, answer(probe.nonce(), farewell));
    }

    void heardFrom(String node) {
        if (isAsking() && correspondents.add(node)) {
            probe(node);
        }
    }

    /** A later answer replaces an earlier one, since a peer may have lost an uncommitted tail that nobody else has. */
    void receive(String from, ProbeAnswer answer) {
        if (isLifted() || answer.nonce() != nonce) {
            return;
        }
        if (isBlank() && answer.blank()) {
            blankPeers.add(from);
        } else {
            blankPeers.remove(from);
            answers.put(from, answer);
            learn(answer.generations());
            advance();
        }
    }

    void tick() {
        advance();
        if (!isLifted() && seat.nowMs() >= nextProbeMs) {
            nextProbeMs = seat.nowMs() + PROBE_INTERVAL_MS;
            Set<String> asked = new TreeSet<>(correspondents);
            asked.addAll(witnesses());
            asked.addAll(answers.keySet());
            asked.forEach(this::probe);
        }
    }

    @Nullable
    String waitingFor() {
        if (isLifted()) {
            return null;
        }
        if (bound().index() == 0 && (!isAsking() || allHoldersAreBlank())) {
            return "its log, which none of " + String.join(", ", holders) + " has on its disk;"
                    + " stop them all, and start them on the directories that they had";
        }
        List<String> empty = witnesses().stream().filter(blankPeers::contains).toList();
        if (!empty.isEmpty() && damaged) {
            return "an operator, since the log of " + seat.self() + " is damaged, and that of "
                    + String.join(" and ", empty) + " is damaged or empty. They may have lost what no other holds."
                    + " See \"Damaged logs\" in docs/failures.md";
        }
        if (!empty.isEmpty()) {
            return "the disk of " + seat.self() + " or " + String.join(" or ", empty)
                    + ", which have started empty or damaged and may hold what no other does; start them on the directories that"
                    + " they had. Only if those are gone for good, stop one of them and `surety remove` it";
        }
        return isAsking()
                ? AwaitedWord.from(unheard(), seat.host().isRunning())
                : "log entries that another replica holds";
    }

    private ProbeAnswer answer(long askersNonce, @Nullable Farewell farewell) {
        var core = seat.core();
        Role active = core.isLeader() ? Role.LEADING : Role.FOLLOWING;
        return new ProbeAnswer(
                core.term(),
                askersNonce,
                core.last(),
                core.members(),
                core.committedMembers(),
                isBlank(),
                isAsking() ? Role.ASKING : active,
                generations.all(),
                farewell);
    }

    private void learn(Map<String, Long> told) {
        if (generations.learn(told) && !isLifted()) {
            answers.keySet().stream().filter(node -> wordOf(node) == null).forEach(this::probe);
        }
    }

    /**
     * An answer counts only if it knew of every start that is known here. Otherwise its sender may since have completed
     * a commit, with a leader that has then forgotten it too.
     */
    private @Nullable ProbeAnswer wordOf(String node) {
        ProbeAnswer answer = answers.get(node);
        return answer != null && answer.generations().equals(generations.all()) ? answer : null;
    }

    private boolean isBlank() {
        return !isLifted() && (damaged || (startedEmpty && !mayFound.getAsBoolean()));
    }

    private boolean allHoldersAreBlank() {
        return !blankPeers.isEmpty()
                && holders.stream()
                        .allMatch(node -> node.equals(seat.self()) || blankPeers.contains(node) || seat.isLost(node));
    }

    private void probe(String node) {
        seat.send(node, new Message.Probe(seat.core().term(), nonce, generations.all()));
    }

    private void advance() {
        if (isLifted()) {
            return;
        }
        boolean heardEnough = (unheard().isEmpty() && !knowsOnlyLostVoters())
                || majoritySaysNeverVoted()
                || answers.keySet().stream().anyMatch(node -> leadsWithoutUs(node) || vouchesForOurDisk(node));
        if (heardEnough) {
            furthest = freshest(true).last();
        }
        if (isAsking() && heardEnough) {
            stage = Stage.BOUND;
            highestTerm = answers.values().stream()
                    .mapToInt(Guard::highestTermIn)
                    .max()
                    .orElse(0);
            if (highestTerm > seat.core().term()) {
                seat.core().follow(highestTerm);
            }
        }
        if (stage == Stage.BOUND
                && !seat.core().last().isBefore(bound())
                && (bound().index() > 0 || mayFound.getAsBoolean())) {
            stage = Stage.LIFTED;
        }
    }

    private static int highestTermIn(ProbeAnswer answer) {
        Farewell farewell = answer.farewell();
        return Math.max(answer.term(), farewell == null ? 0 : farewell.term());
    }

    /** Then no later leader had been elected when this replica started, so this one's log has all that it accepted. */
    private boolean leadsWithoutUs(String node) {
        ProbeAnswer leader = wordOf(node);
        return leader != null
                && leader.role() == Role.LEADING
                && leader.members().haveQuorum(voter -> {
                    ProbeAnswer word = wordOf(voter);
                    return word != null && word.role() != Role.ASKING && word.term() <= leader.term();
                });
    }

    private boolean vouchesForOurDisk(String node) {
        ProbeAnswer word = wordOf(node);
        Farewell farewell = word == null ? null : word.farewell();
        return farewell != null && !seat.core().last().isBefore(farewell.last());
    }

    /** Then there is nobody to say who has replaced them, until one of those writes. It has no majority meanwhile anyway. */
    private boolean knowsOnlyLostVoters() {
        List<String> others = freshest(false).members().voters().stream()
                .filter(node -> !node.equals(seat.self()))
                .toList();
        return !others.isEmpty() && others.stream().allMatch(seat::isLost);
    }

    private List<String> unheard() {
        return witnesses().stream().filter(node -> wordOf(node) == null).toList();
    }

    /** The nodes that could hold what this one has forgotten. */
    private List<String> witnesses() {
        ProbeAnswer freshest = freshest(false);
        Members members = freshest.members();
        Set<String> nodes = new TreeSet<>(members.voters());
        // A voter that is being removed can still be elected, until the others all hold the change. Where only two
        // remain, this replica's forgotten vote was enough for it.
        if (members.voters().stream()
                .map(node -> node.equals(seat.self()) && members.voters().size() <= 2
                        ? answer(nonce, null)
                        : answers.get(node))
                .anyMatch(it -> it != null && it.members().index() != members.index())) {
            nodes.addAll(freshest.committedMembers().voters());
        }
        if (freshest.last().index() == 0) {
            nodes.addAll(holders);
        }
        nodes.remove(seat.self());
        nodes.removeIf(seat::isLost);
        return new ArrayList<>(nodes);
    }

    /** No decision rests on a replica that a majority has never counted, so a newcomer need not wait for the rest. */
    private boolean majoritySaysNeverVoted() {
        ProbeAnswer freshest = freshest(false);
        Members members = freshest.members();
        return freshest.last().index() > 0
                && members.haveQuorum(answers::containsKey)
                && !members.voters().contains(seat.self())
                && answers.values().stream()
                        .noneMatch(it -> it.members().voters().contains(seat.self()));
    }

    private Position bound() {
        return seat.core().last().isBefore(furthest) ? furthest : seat.core().last();
    }

    /** A learner's log binds nobody: it cannot stand, and whatever is committed is on a voter too. */
    private ProbeAnswer freshest(boolean amongVoters) {
        ProbeAnswer freshest = answer(nonce, null);
        for (Map.Entry<String, ProbeAnswer> answer : answers.entrySet()) {
            boolean counts = !seat.isLost(answer.getKey())
                    && (!amongVoters || answer.getValue().members().voters().contains(answer.getKey()));
            if (counts && freshest.last().isBefore(answer.getValue().last())) {
                freshest = answer.getValue();
            }
        }
        return freshest;
    }
}
