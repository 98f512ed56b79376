package io.surety.control.lineage;

import io.surety.api.NodeAddress;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.Resumption;
import io.surety.control.catalog.Token;
import io.surety.control.lineage.JoinCalls.Admission;
import io.surety.control.lineage.JoinCalls.Reply;
import io.surety.control.lineage.JoinCalls.Request;
import io.surety.mesh.Async;
import io.surety.mesh.Formation;
import io.surety.mesh.Generation;
import io.surety.mesh.Links;
import io.surety.platform.Loop;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the controller check this node's directory, and list its process under a new token. A token is on the disk before
 * it is offered, and what the node joined at is before it acts. Used on the main loop, except where noted.
 */
public final class Joining {
    private static final Logger LOG = LoggerFactory.getLogger(Joining.class);
    private static final long GAP_PER_NODE_MS = 3;
    private static final long POLL_MS = 20;
    private static final long LEAST_RETRY_MS = 50;

    /** Each refusal of a directory takes a commit. */
    private static final long STAY_OUT_MS = 1_000;

    private static final long AFTER_ERROR_MS = 5_000;
    private static final String WAITING = "waiting for the controller";

    static final String GONE_BACK = "on a directory from after the point that the cluster has gone back to";
    static final String REMEDY = ". It may hold what the others lack, so keep it."
            + " Stop every node, and start each on its latest directory, or all on copies from one stop."
            + " To give up a directory instead, move it away, and start its node again";

    /** What joining needs of the node's view of the control group. */
    public interface Control {
        /** Takes how many attempts have gone unanswered. */
        CompletableFuture<Reply> askToJoin(Request request, int failures);

        /** Takes a version that lists this process. */
        void admittedAt(long version);

        boolean joined();

        ControlState state();

        /** Whether the control group is not to wait for a node. */
        boolean isRemoved(String node);
    }

    private final Links links;
    private final Loop loop;
    private final Formation formation;
    private final Control control;
    private final Generation generation;
    private final DataDirectory directory;
    private final Comparison comparison;

    /** Whether this node has never joined. A seed may be out of date, so the controller has the last word. */
    private boolean firstProcess;

    private boolean whole;
    private int failures;
    private long followedVersion = -1;
    private CompletableFuture<Boolean> resumptionIsNoted = CompletableFuture.completedFuture(true);
    private volatile Map<Long, Long> closed = Map.of();
    private volatile long actedThrough = Long.MAX_VALUE;
    private volatile String obstacle = WAITING;
    private volatile LongUnaryOperator shared = _ -> Long.MAX_VALUE;

    public Joining(Links links, Formation formation, Control control) {
        this.links = links;
        this.loop = links.platform().mainLoop();
        this.formation = formation;
        this.control = control;
        this.generation = links.peers().generation();
        this.directory = new DataDirectory(links, formation);
        this.comparison = new Comparison(links, formation, directory, control);
        this.firstProcess = formation.identity().nodes().stream()
                .noneMatch(node -> node.id().equals(links.self()) && node.generation() != 0);
    }

    /** The task runs once {@link #mayVote} has become true, unless a join came first. */
    public void start(Runnable whenItMayVote) {
        comparison.start(whenItMayVote);
        checkIn(links.platform().random().nextLong(gapMs()));
    }

    /** Whether this node may open its replica of the control group before it has joined. */
    public boolean mayVote() {
        return comparison.passed();
    }

    /** Why a control node may not. */
    public @Nullable String votingWaitsFor() {
        return comparison.waitingFor();
    }

    /** Whether this node, or a control node that it has been compared with, has a broken {@link Seal}. Safe on any loop. */
    public boolean returnIsDeclared() {
        return comparison.returnIsDeclared();
    }

    /** Whether no control node that this one was compared with had been running in the cluster. Safe on any loop. */
    public boolean followsAStopOfAll() {
        return comparison.allHaveStarted();
    }

    /** The control nodes that keep this one from voting, since their directories are from before it was added. */
    public List<String> unknownTo() {
        return control.joined() || comparison.passed() ? List.of() : comparison.unaware();
    }

    /** Why the node has yet to join. Safe on any loop. */
    public String obstacle() {
        return obstacle;
    }

    /** Null while the directory has never joined. */
    public @Nullable Lineage joinedDirectory() {
        Lineage lineage = directory.lineage();
        return lineage != null && lineage.hasJoined() ? lineage : null;
    }

    /** Whether this directory has been in use since before a version. */
    public boolean predates(long version) {
        Lineage lineage = directory.lineage();
        return lineage != null && version > lineage.firstVersion();
    }

    /** Whether no earlier process of this node can have acted on a version. Safe on any loop. */
    public boolean isNewToThisRun(long version) {
        return version > actedThrough;
    }

    /** Tells the next process that this one acts on no later state. */
    public CompletableFuture<Boolean> leave() {
        Lineage lineage = directory.lineage();
        return lineage == null || !control.joined()
                ? CompletableFuture.completedFuture(false)
                : new CleanStop(lineage.newest(), control.state().version())
                        .store(links.platform().disk());
    }

    /** The slide up to which the counts or rows that earlier runs left are of this history. Safe on any loop. */
    public long sharedThrough(long owner) {
        return shared.applyAsLong(owner);
    }

    /** By task id, a slide that every partition had closed when this node joined. Safe on any loop. */
    public Map<Long, Long> closedBefore() {
        return closed;
    }

    /** Takes each state from the one that this run joined at. */
    public void follow(ControlState state) {
        if (state.map().version() != followedVersion) {
            followedVersion = state.map().version();
            Token seen = Objects.requireNonNull(directory.lineage()).seen().resumption();
            CompletableFuture<Boolean> written = directory.note(state);
            resumptionIsNoted = seen.equals(Resumption.lastOf(state.map())) ? resumptionIsNoted : written;
        }
    }

    /** Notes the state's version. Completes once a restart would remember its last resumption, which seldom takes a wait. */
    public CompletableFuture<Boolean> noted() {
        if (control.joined()) {
            var _ = directory.note(control.state());
        }
        return resumptionIsNoted.copy();
    }

    /** Says, once, that this directory has all that the map gives it. Any other of this node's can then be done without. */
    public void caughtUp() {
        whole = true;
        ask(Objects.requireNonNull(directory.lineage()).newest());
    }

    private void checkIn(long delayMs) {
        loop.schedule(delayMs, () -> ask(null));
    }

    private void ask(@Nullable Token offer) {
        if (!generation.store() || !directory.isAtRest() || !mayTakeOver()) {
            loop.schedule(POLL_MS, () -> ask(offer));
            return;
        }
        Lineage lineage = directory.lineage();
        Request request = new Request(
                formation.self().withGeneration(generation.value()),
                lineage,
                firstProcess,
                lineage == null ? null : offer,
                whole);
        Async.when(loop, control.askToJoin(request, failures), reply -> hear(request, reply), refusal -> {
            boolean retryable = refusal.code().retryable();
            if (!retryable) {
                LOG.error("cannot join the cluster: {}", refusal.detail());
            }
            failures++;
            obstacle = WAITING + ": " + refusal.detail();
            loop.schedule(retryable ? Math.max(LEAST_RETRY_MS, gapMs()) : AFTER_ERROR_MS, () -> ask(offer));
        });
    }

    private void hear(Request request, Reply reply) {
        obstacle = WAITING;
        boolean setAsideSince = directory.isMoving() || (request.directory() != null && directory.lineage() == null);
        if (setAsideSince || generation.value() != request.node().generation()) {
            ask(null);
            return;
        }
        boolean hasActed = comparison.passed() || generation.joined();
        switch (reply.verdict()) {
            case GO_ON -> goOn(reply);
            case NOT_NEW -> {
                firstProcess = false;
                ask(null);
            }
            case REFILL -> {
                if (hasActed) {
                    // No other control node had noted the later token. It is an old disk, which the guard covers.
                    offer(Objects.requireNonNull(directory.lineage()).continuingFrom(reply.listed()));
                } else {
                    setAside();
                }
            }
            case SET_ASIDE -> {
                if (hasActed) {
                    stayOut();
                } else {
                    setAside();
                }
            }
            case STAY_OUT -> stayOut();
        }
    }

    private void goOn(Reply reply) {
        Lineage found = directory.lineage();
        Lineage lineage =
                found == null ? Lineage.beginning(reply.listed(), !firstProcess) : found.confirming(reply.listed());
        Admission admission = reply.admission();
        if (admission == null) {
            offer(lineage);
        } else if (generation.joined()) {
            var _ = directory.note(lineage);
        } else {
            enter(lineage, admission);
        }
    }

    private void offer(Lineage checked) {
        Lineage lineage = checked.renewed(links.platform().random().nextLong());
        loop.when(directory.note(lineage), _ -> ask(lineage.newest()));
    }

    private void enter(Lineage lineage, Admission admission) {
        // Whatever lies in a directory that came with no lineage may be of any history.
        shared = lineage.replacesAnother() && !lineage.hasJoined()
                ? _ -> Long.MIN_VALUE
                : owner -> admission.shared().getOrDefault(owner, Long.MAX_VALUE);
        closed = admission.closed();
        actedThrough = CleanStop.on(links.platform().disk())
                .filter(stop -> stop.token().equals(admission.previous()))
                .map(CleanStop::version)
                .orElse(admission.version());
        if (admission.sawMore() && !comparison.passed()) {
            formation.forgetHistory();
        }
        // The control group has resumed by now, and so has noted whether that was a declared return.
        Seal.mend(links.platform().disk());
        generation.join();
        loop.when(
                directory.note(lineage.inUseSince(admission.firstVersion()).seeing(admission.seen())),
                _ -> control.admittedAt(admission.version()));
    }

    private void setAside() {
        directory.setAside();
        checkIn(POLL_MS);
    }

    private void stayOut() {
        formation.setWithheld(true);
        obstacle = GONE_BACK + REMEDY;
        checkIn(STAY_OUT_MS + gapMs());
    }

    /**
     * The process at this node's last address may still be running beyond a cut. Both would count towards a majority, so
     * this one waits until the other cannot have one.
     */
    private boolean mayTakeOver() {
        List<NodeAddress> nodes = formation.identity().nodes();
        if (!formation.identity().hasMoved(formation.self())) {
            return true;
        }
        long accepting = nodes.stream()
                .filter(node -> !node.id().equals(links.self()) && links.peers().reachable(node.id()))
                .count();
        boolean accepted = 2 * accepting >= nodes.size();
        obstacle = accepted
                ? WAITING
                : "at a new address, and waits to be accepted by half of all nodes, which it finds through --seeds";
        return accepted;
    }

    /** When all nodes start at once, this spreads their attempts. */
    private long gapMs() {
        return GAP_PER_NODE_MS * Math.max(1, formation.identity().nodes().size());
    }
}
