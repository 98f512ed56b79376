package io.surety.control.view;

import io.surety.api.NodeAddress;
import io.surety.control.ControlCalls;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.Resumption;
import io.surety.control.lineage.JoinCalls;
import io.surety.control.lineage.Joining;
import io.surety.control.removal.Order;
import io.surety.dataflow.feed.FeedDirectory;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.feed.FeedReader;
import io.surety.dataflow.feed.Mark;
import io.surety.dataflow.load.BackgroundPace;
import io.surety.mesh.Async;
import io.surety.mesh.CatalogLease;
import io.surety.mesh.ClusterClock;
import io.surety.mesh.Formation;
import io.surety.mesh.Identity;
import io.surety.mesh.Links;
import io.surety.mesh.Method;
import io.surety.mesh.Waiters;
import io.surety.platform.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** This node's copy of the control state, and its line to the controller. Any loop may call. */
public final class ControlView implements FeedDirectory, Joining.Control {
    public static final long PATIENCE_MS = 5_000;
    private static final long CURRENT_PATIENCE_MS = 1_000;

    /** How long the tree has to bring a state that a neighbour holds, before that neighbour is asked. */
    private static final long TREE_PATIENCE_MS = 150;

    /** A slide this overdue is held, or in a backfill or an overload, where asking every replica would only add work. */
    private static final long FAR_BEHIND_MS = 3_000;

    private static final long PEEK_PERIOD_MS = 1_000;
    private static final long PEEK_GAP_PER_NODE_MS = 50;

    /** For the answer to a removal to leave the nodes that it stops. */
    private static final long LAST_REPLY_MS = 300;

    private final Links links;
    private final Loop loop;
    private final Formation formation;
    private final Waiters waiters;
    private final Waiters awaitingLease;
    private final CatalogLease lease;
    private final StateTree tree;
    private final Uplink uplink;
    private final Removals removals;
    private final Recovery recovery;
    private final Joining joining;
    private final DecisionsRead decisionsRead = new DecisionsRead();
    private final List<Runnable> listeners = new ArrayList<>();
    private long heardAtMs;
    private boolean catchingUp;
    private boolean followed;
    private boolean halting;
    private volatile ControlState state;

    private volatile long joinVersion = Long.MAX_VALUE;

    /** Called on the main loop. */
    public ControlView(Links links, Formation formation) {
        this.links = links;
        this.loop = links.platform().mainLoop();
        this.formation = formation;
        this.waiters = new Waiters(loop);
        this.awaitingLease = new Waiters(loop);
        this.lease = links.peers().catalogLease();
        this.state = ControlState.founding(formation.identity());
        this.tree = new StateTree(links, state);
        this.uplink = new Uplink(
                links,
                this::toAsk,
                () -> tree.parents(toAsk(), formation.identity().nodes()));
        lease.onAnswer(this::compareWith);
        links.rpc().serve(ControlCalls.CATCH_UP, version -> reached(version).thenApply(_ -> true));
        links.rpc().serve(ControlCalls.PEEK, version -> CompletableFuture.completedFuture(state.since(version)));
        this.recovery = new Recovery(links, formation, this);
        this.removals = new Removals(links, formation, this);
        this.joining = new Joining(links, formation, this);
    }

    /** The listener runs on the main loop, at every new state from the one that this run joined at. */
    public void onChange(Runnable listener) {
        listeners.add(listener);
    }

    /** The task runs once {@link #mayHostControl} has become true, unless a join came first */
    public void start(Runnable whenItMay) {
        joining.start(whenItMay);
        watch();
        heardAtMs = links.platform().clock().monotonicMs();
        peekIfUnheard();
    }

    @Override
    public ControlState state() {
        return state;
    }

    public ClusterMap map() {
        return state.map();
    }

    /** The nodes that host the control group, as last heard. */
    public List<String> controllers() {
        return joined() ? map().control().hosts() : formation.identity().controllers();
    }

    /** The members whose addresses clients may be given. */
    public List<NodeAddress> confirmedNodes() {
        return formation.identity().confirmedNodes();
    }

    /** Whether the state is at least as new as anything that an earlier run of this node can have seen. */
    @Override
    public boolean joined() {
        return state.version() >= joinVersion;
    }

    public DecisionsRead decisionsRead() {
        return decisionsRead;
    }

    /** Whether a version is so late that no earlier run can have acted on it. */
    public boolean newToThisRun(long version) {
        return joining.isNewToThisRun(version);
    }

    /** Whether this directory has been in use since before a version. Called on the main loop. */
    public boolean predates(long version) {
        return joining.predates(version);
    }

    /** Used on the main loop. */
    public Joining joining() {
        return joining;
    }

    /** Whether this directory is known not to be from a history that was given up. Called on the main loop. */
    public boolean mayHostControl() {
        return joined() || joining.mayVote();
    }

    /** Why it is not, at a control node. Called on the main loop. */
    public @Nullable String votingWaitsFor() {
        return joined() ? null : joining.votingWaitsFor();
    }

    public @Nullable String waitingFor() {
        if (formation.identity().removed().contains(links.self())) {
            return "removed from its cluster for good; start it under a new id, with an empty directory";
        }
        return joined()
                ? null
                : Objects.requireNonNullElse(links.peers().generation().refusal(), joining.obstacle());
    }

    @Override
    public List<String> replicas(FeedId feed) {
        return map().replicasOf(feed);
    }

    /** A feed's replicas in the order to ask them for work: those that compute, this node first if it is one. */
    public List<String> nearest(FeedId feed) {
        ClusterMap map = map();
        return Stream.concat(links.rpc().nearestFirst(map.computingOf(feed)).stream(), map.replicasOf(feed).stream())
                .distinct()
                .toList();
    }

    /**
     * How long to wait at one replica for what is due so long after a slide's close. Among hundreds of nodes one is always
     * slow, so a second replica is asked as soon as the slide is overdue. A reader that is itself late waits as long again.
     */
    public long patienceMs(long streamId, long slide, long dueAfterMs) {
        return untilCloseMs(streamId, slide)
                .map(untilCloseMs -> untilCloseMs + dueAfterMs)
                .filter(untilDueMs -> untilDueMs > -FAR_BEHIND_MS && untilDueMs < FeedReader.PATIENCE_FOR_NEW_MS)
                .map(untilDueMs -> untilDueMs > 0 ? untilDueMs : dueAfterMs)
                .orElse(FeedReader.PATIENCE_FOR_NEW_MS);
    }

    /** Asks for a slide, but not while the results of the one before are being made. Called on {@code own}. */
    public void inGoodTime(Loop own, long streamId, long slide, Runnable ask) {
        long restMs = untilCloseMs(streamId, slide)
                .map(BackgroundPace::restBeforePreparing)
                .orElse(0L);
        if (restMs == 0) {
            ask.run();
        } else {
            own.schedule(restMs, ask);
        }
    }

    private Optional<Long> untilCloseMs(long streamId, long slide) {
        long nowMs = links.clock().nowMs();
        return map().stream(streamId)
                .filter(stream -> stream.definition().wallClock() && nowMs != ClusterClock.UNKNOWN)
                .map(stream -> stream.timetable().closesAtMs(slide) - nowMs);
    }

    @Override
    public List<String> hosts(FeedId feed) {
        return map().hostsOf(feed);
    }

    @Override
    public boolean taskWasDeleted(FeedId feed) {
        return ofControlGroup(feed) && map().taskWasDeleted(feed.owner());
    }

    @Override
    public boolean isGivenUp(FeedId feed, String node) {
        return isRemoved(node);
    }

    @Override
    public long sharedThrough(FeedId feed) {
        return joining.sharedThrough(feed.owner());
    }

    @Override
    public @Nullable Mark mark(FeedId feed) {
        return joined() ? state.markOfPart(feed) : null;
    }

    public <Q, A> CompletableFuture<A> ask(Method<Q, A> method, Q request, long patienceMs) {
        return Async.call(loop, () -> uplink.ask(method, request, map().version(), patienceMs));
    }

    /** For a node that is cut off from the majority, and so may call no leader itself. */
    public <Q, A> CompletableFuture<A> askThroughNeighbour(Method<Q, A> method, Q request) {
        return Async.call(loop, () -> {
            List<String> nearby = links.peers().nearby();
            if (nearby.isEmpty()) {
                throw links.peers().cutOffError();
            }
            String neighbour = nearby.get(links.platform().random().nextInt(nearby.size()));
            return uplink.askThrough(neighbour, method, request, CURRENT_PATIENCE_MS);
        });
    }

    /** Has the controller commit a change, and completes with a state that includes it. */
    public <Q> CompletableFuture<ControlState> edit(Method<Q, Long> method, Q request) {
        return Async.then(loop, ask(method, request, PATIENCE_MS), this::reached);
    }

    /** A state that includes every change that was committed before this call. */
    public CompletableFuture<ControlState> refresh() {
        return edit(ControlCalls.BARRIER, true);
    }

    /** The state, if this node may serve and no change to the catalog that it lacks can have been answered. */
    public @Nullable ControlState currentOrNull() {
        ControlState known = state;
        return joined()
                        && links.peers().hasMajority()
                        && lease.covers(known.map().history().version())
                ? known
                : null;
    }

    /** Waits briefly for such a state. */
    public CompletableFuture<ControlState> current() {
        ControlState known = currentOrNull();
        return known != null
                ? CompletableFuture.completedFuture(known)
                : Async.call(
                        loop,
                        () -> awaitingLease.await(
                                CURRENT_PATIENCE_MS, "proof that this node's catalog is current", () -> {
                                    links.peers().requireMajority();
                                    return currentOrNull();
                                }));
    }

    /** Waits for a state that passes a test. */
    public CompletableFuture<ControlState> await(String what, Predicate<ControlState> test) {
        return Async.call(
                loop, () -> waiters.await(PATIENCE_MS, what, () -> joined() && test.test(state) ? state : null));
    }

    /** Called on the main loop. */
    public CompletableFuture<List<String>> removeNodes(List<String> ids, boolean dryRun) {
        return removals.remove(ids, dryRun);
    }

    /** The removal for whose sake this node may be elected. */
    public @Nullable Order standingOrder() {
        return recovery.standing();
    }

    public CompletableFuture<ControlState> reached(long version) {
        return await("the controller's state", current -> current.version() >= version);
    }

    @Override
    public boolean isRemoved(String node) {
        return formation.identity().removed().contains(node);
    }

    private static boolean ofControlGroup(FeedId feed) {
        return feed.kind() == FeedId.Kind.GLOBALS || feed.kind() == FeedId.Kind.RESULTS;
    }

    /** A directory of a history that was given up may take the controller for removed, so every other attempt goes round it. */
    @Override
    public CompletableFuture<JoinCalls.Reply> askToJoin(JoinCalls.Request request, int failures) {
        List<String> nearby = links.peers().nearby();
        return failures % 2 == 0
                        || nearby.isEmpty()
                        || formation.identity().removed().isEmpty()
                ? ask(JoinCalls.JOIN, request, PATIENCE_MS)
                : uplink.askThrough(
                        nearby.get(failures / 2 % nearby.size()), JoinCalls.JOIN, request, CURRENT_PATIENCE_MS);
    }

    @Override
    public void admittedAt(long version) {
        joinVersion = version;
        changed();
    }

    private void watch() {
        Async.insist(
                loop,
                () -> !halting,
                () -> tree.next(toAsk(), formation.identity().nodes()),
                update -> {
                    heardAtMs = links.platform().clock().monotonicMs();
                    adopt(update);
                    watch();
                });
    }

    /** Until this run has joined, its state may be older or newer than what its disk remembered. */
    List<String> toAsk() {
        List<String> replicas = map().control().replicas();
        return joined()
                ? replicas
                : Stream.concat(controllers().stream(), replicas.stream())
                        .distinct()
                        .toList();
    }

    /** The whole control group may have moved while this node was away. Any node can say where to. */
    private void peekIfUnheard() {
        List<NodeAddress> nodes = formation.identity().nodes();
        if (links.platform().clock().monotonicMs() - heardAtMs > PATIENCE_MS) {
            NodeAddress node = nodes.get(links.platform().random().nextInt(nodes.size()));
            loop.when(links.rpc().call(node.id(), ControlCalls.PEEK, state.version()), this::adopt, Async::expected);
            // The election may need this node's vote, while its disk is too old to know that, or who has been removed.
            formation.consult(node.id());
        }
        // While the control group is down all nodes do this, and each look opens a link and fetches the members.
        loop.schedule(
                PEEK_PERIOD_MS + links.platform().random().nextLong(PEEK_GAP_PER_NODE_MS * nodes.size()),
                this::peekIfUnheard);
    }

    /** So the state reaches every node that is in touch with any that has it, whichever links are cut. */
    private void compareWith(String neighbour, long version) {
        awaitingLease.wake();
        if (version <= state.version() || catchingUp) {
            return;
        }
        catchingUp = true;
        loop.schedule(TREE_PATIENCE_MS, () -> {
            if (version <= state.version()) {
                catchingUp = false;
                return;
            }
            Async.when(
                    loop,
                    tree.nextFrom(List.of(neighbour)),
                    update -> {
                        catchingUp = false;
                        adopt(update);
                    },
                    _ -> catchingUp = false);
        });
    }

    private void adopt(ControlState.Update update) {
        if (!halting && update.version() > state.version()) {
            ClusterMap newer = Objects.requireNonNullElse(update.map(), map());
            if (joined() && hasSeenMoreThan(newer)) {
                haltKnowing(newer.removed());
                return;
            }
            if (update.map() != null) {
                links.peers().level().reach(update.map().level(), "its cluster");
            }
            state = state.apply(update);
            decisionsRead.follow(state.marks().keySet(), Resumption.lastOf(map()));
            links.rpc().askLast(state.attendance().cold());
            tree.publish(state);
            changed();
        }
    }

    private boolean hasSeenMoreThan(ClusterMap newer) {
        return Resumption.lacks(newer, Resumption.lastOf(map()), state.version())
                || decisionsRead.anyLostIn(newer.resumptions());
    }

    /** At its next start the control group would otherwise wait for the very node whose removal took it back. */
    private void haltKnowing(List<String> removed) {
        halting = true;
        removals.confirm(removed);
        long delayMs = map().removed().containsAll(removed) ? 0 : LAST_REPLY_MS;
        loop.when(
                formation.update(formation.identity().including(List.of(), removed)),
                _ -> loop.schedule(delayMs, () -> {
                    throw new IllegalStateException(
                            "the control nodes have gone back to before what this node has seen, while it"
                                    + " ran. It stops before it deletes anything, and checks its directory at the next start");
                }));
    }

    private void changed() {
        if (joined()) {
            ClusterMap map = map();
            Identity identity = formation.identity();
            if (!followed) {
                followed = true;
                // This state is current. Other removals than its own may be from a history that was given up.
                identity = identity.withoutRemovals();
            }
            joining.follow(state);
            loop.when(
                    formation.update(identity.at(
                            state.version(), map.nodes(), map.control().hosts(), map.removed())),
                    _ -> {});
            recovery.follow(state);
            lease.hold(state.version(), map.history().version(), true);
            listeners.forEach(Runnable::run);
            waiters.wake();
            awaitingLease.wake();
        } else {
            // A node can call only those that it knows of, and it must call the controller to join.
            loop.when(
                    formation.update(formation
                            .identity()
                            .including(map().nodes(), map().removed())
                            .includingIfUndated(map().control().hosts())),
                    _ -> {});
            lease.hold(state.version(), map().history().version(), false);
        }
    }
}
