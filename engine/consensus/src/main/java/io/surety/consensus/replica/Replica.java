package io.surety.consensus.replica;

import io.surety.consensus.Group;
import io.surety.consensus.GroupSpec;
import io.surety.consensus.GroupStatus;
import io.surety.consensus.ReplicatedMachine;
import io.surety.consensus.model.Entry;
import io.surety.consensus.model.Members;
import io.surety.consensus.model.Message;
import io.surety.consensus.model.Position;
import io.surety.consensus.model.Snapshot;
import io.surety.consensus.model.Vote;
import io.surety.consensus.raft.RaftCore;
import io.surety.consensus.raft.RaftEvents;
import io.surety.consensus.store.StoredGroup;
import io.surety.platform.Loop;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Joins the parts of a replica: routes messages, ticks and the core's events to them. All run on the main loop. */
public final class Replica<R> implements Group<R> {
    private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

    private final Seat seat;
    private final RaftCore core;
    private final Applier<R> applier;
    private final Proposals<R> proposals;
    private final Compaction compaction;
    private final Farewells farewells;
    private final Guard guard;
    private final CatchUp catchUp;
    private final Elections elections;
    private final Following following;
    private final Rest rest;
    private @Nullable Leadership leadership;
    private @Nullable Steering steering;
    private volatile GroupStatus status;
    private volatile boolean deleted;
    private @Nullable String flaw;

    /** A replica that has nothing stored and whose spec is brand new skips the old-disk guard. */
    public Replica(
            Host host, GroupSpec spec, @Nullable StoredGroup found, ReplicatedMachine<R> machine, Loop machineLoop) {
        StoredGroup stored = found == null ? StoredGroup.empty() : found;
        Snapshot snapshot = stored.snapshot();
        Members founders = Members.founders(List.copyOf(spec.founders()));
        core = new RaftCore(
                host.self(), founders, stored.vote(), snapshot, stored.entries(), host.pages(), new Events());
        applier = new Applier<>(host, spec.name(), machine, machineLoop);
        seat = new Seat(spec.name(), host, core, new Durability(spec.name(), host.log(), this::advanced), applier);
        proposals = new Proposals<>(seat);
        compaction = new Compaction(seat, snapshot);
        Generations generations = new Generations(seat);
        farewells = new Farewells(seat, generations);
        boolean forgotNothing = spec.brandNew() && found == null;
        boolean damaged = !forgotNothing && (stored.lacksEntries() || host.log().hasHoles());
        guard = new Guard(
                seat, generations, farewells, List.copyOf(spec.holders()), spec.mayFound(), forgotNothing, damaged);
        catchUp = new CatchUp(seat, this::advanced);
        elections = new Elections(seat, guard, generations, catchUp);
        following = new Following(seat, elections, compaction, catchUp);
        rest = new Rest(seat);
        status =
                new GroupStatus(null, core.term(), core.committedMembers().voters(), "its start", List.of(), List.of());
        if (snapshot != null) {
            applier.startFrom(snapshot.state());
        }
        // What was read back counts as durable only once a write after it has been forced.
        seat.durability().saveVote(core.vote(), core.last().index());
        core.start();
        if (damaged || stored.damaged()) {
            reportDamage(List.copyOf(spec.holders()));
        }
        guard.tick();
        if (core.members().voters().size() == 1) {
            elections.tick();
        }
        settle();
    }

    private void reportDamage(List<String> holders) {
        List<String> alone = List.of(seat.self());
        // An empty log names only the founders, so the guard then asks the holders.
        if (core.members().voters().equals(alone) && (core.last().index() > 0 || alone.containsAll(holders))) {
            throw new IllegalStateException(
                    "the only copy of group " + seat.group() + " is damaged; restore it from a backup");
        }
        LOG.warn("Part of group {} may be damaged here, and will be fetched from its other replicas", seat.group());
    }

    @Override
    public CompletableFuture<R> propose(byte[] command) {
        return propose(command, true);
    }

    @Override
    public CompletableFuture<R> proposeQuietly(byte[] command) {
        return propose(command, false);
    }

    private CompletableFuture<R> propose(byte[] command, boolean announced) {
        if (command.length > Proposals.MAX_COMMAND_BYTES) {
            return CompletableFuture.failedFuture(new SuretyException(
                    ErrorCode.TOO_LARGE,
                    "a command of " + command.length + " bytes is over " + Proposals.MAX_COMMAND_BYTES));
        }
        return asLeader((_, result) -> {
            proposals.admit(command, announced, result, compaction.logIsFull());
            appendProposals();
        });
    }

    @Override
    public CompletableFuture<Boolean> appliedByMajority() {
        return asLeader(Leadership::poll);
    }

    @Override
    public CompletableFuture<?> shortenLog() {
        CompletableFuture<Boolean> done = new CompletableFuture<>();
        onMainLoop(() -> compaction.shorten(done));
        return done;
    }

    private <T> CompletableFuture<T> asLeader(BiConsumer<Leadership, CompletableFuture<T>> work) {
        CompletableFuture<T> result = new CompletableFuture<>();
        onMainLoop(() -> {
            if (deleted || leadership == null) {
                result.completeExceptionally(
                        SuretyException.unavailable(seat.self() + " does not lead group " + seat.group()));
            } else {
                work.accept(leadership, result);
            }
        });
        return result;
    }

    @Override
    public boolean leads() {
        return applier.leads();
    }

    @Override
    public GroupStatus status() {
        return status;
    }

    @Override
    public void onLeaderChange(Runnable listener) {
        applier.addListener(listener);
    }

    @Override
    public void steer(List<String> voters, List<String> learners, String preferredLeader) {
        if (voters.isEmpty() || voters.stream().distinct().count() != voters.size()) {
            throw new IllegalArgumentException("a group's voters must be one or more distinct nodes: " + voters);
        }
        Steering wanted = new Steering(seat, List.copyOf(voters), List.copyOf(learners), preferredLeader);
        onMainLoop(() -> {
            if (leadership != null && !wanted.isThere()) {
                rest.end();
            }
            steering = wanted;
            elections.prefer(preferredLeader);
        });
    }

    @Override
    public void setFitToLead(boolean fit) {
        onMainLoop(() -> elections.setFitToLead(fit));
    }

    @Override
    public void delete() {
        deleted = true;
        applier.close();
        onMainLoop(this::closeIfDeleted);
    }

    public void suspect(String node) {
        rest.vouch();
        elections.suspect(node);
    }

    /** The same, where its process is known to have ended. */
    public void gone(String node) {
        farewells.settle(node, false);
        suspect(node);
    }

    public CompletableFuture<Boolean> leave() {
        if (leadership != null && rest.isOn()) {
            leadership.beat(false);
        }
        core.follow(core.term());
        settle();
        return farewells.leave(guard.isLifted());
    }

    public boolean sawLeave(String node) {
        return farewells.awaits(node);
    }

    public boolean askAgain() {
        return guard.askAgain();
    }

    public Position last() {
        return core.last();
    }

    /** Whether its {@link Guard} has yet to rule out that it has forgotten entries. */
    public boolean doubtsItsDisk() {
        return !guard.isLifted();
    }

    public Members members() {
        return core.members();
    }

    public boolean isDeleted() {
        return deleted;
    }

    /** Finishes any deletion, and returns whether there was one. */
    public boolean closeIfDeleted() {
        boolean gone = deleted;
        if (gone && !seat.durability().isClosed()) {
            seat.durability().close();
            compaction.close();
            endLeadership();
            seat.host().deleteStored(seat.group());
            status = new GroupStatus(
                    null, core.term(), status.members(), "nothing: it was deleted", List.of(), List.of());
        }
        return gone;
    }

    public void receive(String from, Message message) {
        if (flaw != null) {
            return;
        }
        if (rest.isOn() && !isRoutine(message)) {
            rest.vouch();
            if (rest.involves(from)) {
                rest.cancel();
            }
        }
        switch (message) {
            case Message.Probe probe -> guard.receive(from, probe);
            case Message.ProbeAnswer answer -> guard.receive(from, answer);
            case Message.Farewell farewell -> {
                if (!guard.isAsking()) {
                    farewells.keep(from, farewell);
                }
                seat.send(from, new Message.FarewellHeard(core.term()));
            }
            case Message.FarewellHeard _ -> farewells.settle(from, true);
            default -> {
                if (!guard.isAsking() && !farewells.isLeaving()) {
                    farewells.heardFrom(from);
                    route(from, message);
                }
            }
        }
        guard.heardFrom(from);
        settle();
    }

    private static boolean isRoutine(Message message) {
        return message instanceof Message.Append
                || message instanceof Message.Accepted
                || message instanceof Message.Committed
                || message instanceof Message.HasApplied
                || message instanceof Message.Applied
                || message instanceof Message.Pulse;
    }

    private void route(String from, Message message) {
        switch (message) {
            case Message.Append append -> following.receive(from, append);
            case Message.Beat beat -> {
                following.receive(from, beat);
                if (beat.resting() && beat.term() == core.term()) {
                    publishStatus();
                    rest.begin(List.of(from), following::heardNode);
                }
            }
            case Message.Committed notice -> following.receive(notice);
            case Message.HasApplied poll -> following.receive(from, poll);
            case Message.SnapshotPart part -> following.receive(from, part);
            case Message.VoteRequest request -> elections.receive(from, request);
            case Message.VoteReply reply -> elections.receive(from, reply);
            case Message.Invitation invitation -> elections.receive(from, invitation);
            default -> {
                if (leadership != null && message.term() > core.term()) {
                    core.follow(message.term());
                } else if (leadership != null && message.term() == core.term()) {
                    leadership.receive(from, message);
                    if (steering != null) {
                        steering.hurry(leadership, elections.isFitToLead());
                    }
                }
            }
        }
    }

    void touchFollowers() {
        if (leadership != null) {
            for (String voter : core.members().voters()) {
                if (!voter.equals(seat.self())) {
                    seat.host().mail().touch(voter);
                }
            }
        }
    }

    /** Stands for election, if that is due. */
    public void checkLeader() {
        if (!deleted && flaw == null && !farewells.isLeaving()) {
            if (leadership == null) {
                rest.vouch();
            }
            elections.tick();
            settle();
        }
    }

    public void tick() {
        if (deleted || standsAside()) {
            return;
        }
        guard.tick();
        farewells.repeat();
        rest.tick();
        following.tick();
        catchUp.tick();
        checkLeader();
        if (leadership != null) {
            applier.probeIfQuiet();
            leadership.repeatPolls();
            lead(leadership);
        }
        if (leadership != null && steering != null && !rest.isOn()) {
            steering.step(leadership, elections.isFitToLead());
        }
        appendProposals();
        compaction.tick(leadership, proposals.pendingBytes());
        if (!rest.isOn() || status.waitingFor() != null) {
            publishStatus();
        }
    }

    private boolean standsAside() {
        if (flaw == null && applier.flaw() != null) {
            flaw = applier.flaw();
            LOG.error("This copy of group {} {}. It is kept, but no longer used", seat.group(), flaw);
            rest.cancel();
            core.follow(core.term());
            followRole();
            publishStatus();
        }
        return flaw != null;
    }

    private void lead(Leadership led) {
        if (rest.isOn() && led.isRoutine()) {
            led.tellCommit();
            return;
        }
        rest.end();
        publishStatus();
        if ((steering != null && !steering.isThere()) || !led.tryToRest(rest)) {
            led.tick();
            followRole();
        }
    }

    /** More of the log is durable, or applied. */
    private void advanced() {
        following.answerIfDurable();
        if (leadership != null) {
            leadership.replicate();
        }
    }

    private void appendProposals() {
        if (leadership != null && !leadership.isHandingOver()) {
            proposals.appendHeld(leadership);
        }
    }

    /** Catches up with any change of role or leader that the core has made. */
    private void settle() {
        followRole();
        if (status.term() != core.term() || !Objects.equals(status.leader(), core.leader())) {
            rest.cancel();
            publishStatus();
        }
    }

    private void followRole() {
        if (leadership != null && (!core.isLeader() || leadership.term() != core.term())) {
            endLeadership();
        }
        if (leadership == null && core.isLeader()) {
            leadership = new Leadership(seat, compaction, catchUp);
            leadership.replicate();
            elections.heardLeader(seat.self());
            LOG.info("{} leads group {} in term {}, {}", seat.self(), seat.group(), core.term(), elections.motive());
        }
    }

    private void endLeadership() {
        if (leadership != null) {
            leadership.close();
            leadership = null;
            proposals.leadershipLost();
        }
    }

    private void publishStatus() {
        GroupStatus before = status;
        status = new GroupStatus(
                core.leader(),
                core.term(),
                core.committedMembers().voters(),
                waitingFor(),
                leadership == null ? List.of() : leadership.lowDisks(),
                leadership == null ? List.of() : leadership.waitingForHeap());
        if (!Objects.equals(before.leader(), core.leader()) || (core.isLeader() && before.term() != core.term())) {
            applier.leaderChanged(core.isLeader() ? core.term() : 0);
        }
    }

    private @Nullable String waitingFor() {
        if (flaw != null) {
            return "an operator, since this copy " + flaw + ". See \"Replicas that differ\" in docs/failures.md";
        }
        if (catchUp.waitsForHeap()) {
            return "its readings to fit this node's heap; raise its -Xmx if this lasts";
        }
        if (!guard.isLifted()) {
            return guard.waitingFor();
        }
        if (seat.host().log().isClosingHoles()) {
            return "its disk to note that its damaged log is refilled";
        }
        if (core.leader() == null) {
            return "a leader to be elected";
        }
        if (!catchUp.isDone()) {
            return "its log to catch up with the leader's";
        }
        return core.members().all().contains(seat.self()) ? null : "the leader to make it a member";
    }

    private void onMainLoop(Runnable task) {
        seat.host().platform().mainLoop().execute(task);
    }

    private final class Events implements RaftEvents {
        @Override
        public void voted(Vote vote) {
            seat.durability().saveVote(vote, core.last().index());
        }

        @Override
        public void appended(int previousTerm, Entry entry) {
            seat.durability().saveEntry(previousTerm, entry);
        }

        @Override
        public void committed(Entry entry) {
            compaction.committed(entry);
            applier.apply(entry, proposals.committed(entry));
        }
    }
}
