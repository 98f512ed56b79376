package io.surety.control.controller;

import io.surety.api.ClusterStatus;
import io.surety.consensus.Group;
import io.surety.consensus.GroupSpec;
import io.surety.control.ControlCalls;
import io.surety.control.ControlMachine;
import io.surety.control.ControlSnapshot;
import io.surety.control.HeldSlides;
import io.surety.control.QueryCalls;
import io.surety.control.SenderCalls;
import io.surety.control.TokenCalls;
import io.surety.control.catalog.Backups;
import io.surety.control.catalog.CleanStart;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.Doubts;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.Revisions;
import io.surety.control.catalog.edits.Partitioning;
import io.surety.control.catalog.edits.WebhookEdits;
import io.surety.control.catalog.placement.SideGroups;
import io.surety.control.catalog.recovery.CarriedMap;
import io.surety.control.catalog.requests.TokenEdits;
import io.surety.control.catalog.requests.UserEdits;
import io.surety.control.history.History;
import io.surety.control.lineage.JoinCalls;
import io.surety.control.removal.Order;
import io.surety.control.view.ControlView;
import io.surety.control.view.Upgrades;
import io.surety.dataflow.feed.Feed;
import io.surety.dataflow.feed.FeedStore;
import io.surety.dataflow.load.BackgroundPace;
import io.surety.dataflow.load.WorkerLoop;
import io.surety.mesh.Async;
import io.surety.mesh.ClusterClock;
import io.surety.mesh.Identity;
import io.surety.mesh.Leaders;
import io.surety.mesh.Links;
import io.surety.mesh.Waiters;
import io.surety.protocol.SuretyException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** This node's replica of the control group. While it leads, it runs a {@link Controller}. Used on its own loop. */
public final class ControlReplica {
    private static final long RETRY_MS = 100;

    private final Links links;
    private final WorkerLoop loop;
    private final Waiters watchers;
    private final HeldSlides held;
    private final ControlMachine machine;
    private final Group<Boolean> group;
    private final Function<ControlReplica, TaskRoots> rootsFactory;
    private final ControlView view;
    private final BackgroundPace pace;
    private @Nullable Controller controller;
    private @Nullable Handovers handovers;
    private long ledTerm;
    private long orderedInTerm;
    private long ledSinceMs;
    private boolean deleted;

    /** The roots of all tasks, which run beside the controller and decide through it. */
    public interface TaskRoots {
        void stateChanged();

        /** Does most of the work of {@link #status} in short steps, between which results can be decided. */
        CompletableFuture<?> prepareStatus();

        List<ClusterStatus.TaskStatus> status();

        List<ControlCalls.RangeLoad> rangeLoads();

        void stop();
    }

    /** Called on the main loop. */
    public ControlReplica(
            Links links,
            WorkerLoop loop,
            Identity identity,
            FeedStore store,
            BackgroundPace pace,
            ControlView view,
            Function<ControlReplica, TaskRoots> rootsFactory) {
        this.links = links;
        this.loop = loop;
        this.rootsFactory = rootsFactory;
        this.view = view;
        this.pace = pace;
        this.watchers = new Waiters(loop);
        this.held = new HeldSlides(links.platform().clock(), () -> state().map());
        this.machine = new ControlMachine(ControlState.founding(identity), loop, store, this::stateChanged);
        this.group = links.consensus()
                .open(
                        new GroupSpec(
                                ControlCalls.GROUP,
                                identity.foundingControllers(),
                                false,
                                identity.controllers(),
                                () -> identity.version() == 0),
                        machine,
                        loop);
        group.onLeaderChange(this::leaderChanged);
        links.rpc()
                .serve(
                        ControlCalls.WATCH,
                        version -> Async.call(
                                loop,
                                () -> watchers.await(
                                        2 * Feed.WAIT_MS,
                                        "a change",
                                        () -> state().version() > version ? state().since(version) : null)));
        links.rpc().serve(ControlCalls.ECHO, CompletableFuture::completedFuture);
        serve(links.leaders().open(ControlCalls.GROUP, group, loop));
    }

    public WorkerLoop loop() {
        return loop;
    }

    public ControlMachine machine() {
        return machine;
    }

    public HeldSlides held() {
        return held;
    }

    public ControlState state() {
        return machine.state();
    }

    boolean returnIsDeclared() {
        return view.joining().returnIsDeclared();
    }

    boolean followsAStopOfAll() {
        return view.joining().followsAStopOfAll();
    }

    /** How long ago this node last became the controller. Cluster time may not have been known then. */
    public long ledForMs() {
        return links.platform().clock().monotonicMs() - ledSinceMs;
    }

    /** Safe on any loop. */
    public Group<Boolean> group() {
        return group;
    }

    /** Commits the decisions unless others were taken first. Only a node in the majority may publish. */
    public CompletableFuture<Boolean> decide(List<ControlMachine.Decision> decisions) {
        if (controller != null
                && (controller.isRedefining() || controller.deletions().holdBack(decisions))) {
            return Async.unavailable("a stream or task is being changed");
        }
        if (handovers != null && handovers.holdBack(decisions)) {
            return Async.unavailable("a task is being given to its next revision");
        }
        if (controller != null && followsAStopOfAll() && controller.isResumptionDue()) {
            return Async.unavailable("the labels must wait until the stop is noted");
        }
        return links.peers().hasMajority()
                ? group.propose(ControlMachine.decide(decisions))
                : CompletableFuture.failedFuture(links.peers().cutOffError());
    }

    /** Commits a change to the control state, if this node leads. */
    public CompletableFuture<Long> edit(Consumer<Draft> change) {
        return Async.call(loop, () -> controller().edit(change));
    }

    public List<String> waitingFor() {
        return Stream.concat(
                        Stream.of(state().map().control().waitingFor(links.self(), group.status()))
                                .filter(Objects::nonNull)
                                .map(reason -> "control group: " + reason),
                        machine.feeds().stream().map(Feed::waitingFor))
                .filter(Objects::nonNull)
                .toList();
    }

    /** Called on the main loop. */
    public void delete() {
        links.leaders().close(ControlCalls.GROUP);
        group.delete();
        loop.executeBeforeAll(() -> {
            deleted = true;
            leaderChanged();
            machine.deleteFeeds();
        });
    }

    private void serve(Leaders.Office office) {
        office.serve(ControlCalls.BARRIER, _ -> controller().barrier());
        office.serve(ControlCalls.PLACE_KEPT, _ -> controller().edit(SideGroups::placeKept));
        office.serve(ControlCalls.PLACE_SESSIONS, _ -> controller().edit(SideGroups::placeSessions));
        office.serve(
                ControlCalls.HOLD_CLEAN_STARTS, batch -> controller().edit(draft -> CleanStart.hold(draft, batch)));
        office.serve(
                ControlCalls.DROP_CLEAN_STARTS, batch -> controller().edit(draft -> CleanStart.drop(draft, batch)));
        office.serve(
                ControlCalls.SESSIONS_FULL,
                group -> controller()
                        .edit(draft -> draft.record(
                                "held back messages with time: arrival",
                                group + " is full; give the nodes more heap")));
        office.serve(JoinCalls.JOIN, request -> controller().join(request));
        // Unlike a barrier, this needs no agreement on the time.
        office.serve(ControlCalls.PROVE_LEAD, _ -> controller().editMembers(_ -> {}));
        office.serve(ControlCalls.REMOVE_NODES, order -> controller().remove(order));
        office.serve(ControlCalls.DRAIN, order -> controller().drain(order));
        office.serve(ControlCalls.SURVIVE, order -> controller().survive(order));
        office.serve(Upgrades.FINALIZE, order -> controller().editMembers(order::applyTo));
        office.serve(ControlCalls.DELETE_TASK, order -> controller().deleteTask(order));
        office.serve(
                ControlCalls.DELETE_STREAM,
                order -> controller()
                        .deletions()
                        .ofStream(() -> controller()
                                .once(
                                        order.request(),
                                        draft -> UserEdits.deleteStream(draft, order.name(), order.request()))));
        office.serve(
                ControlCalls.DELETE_WEBHOOK,
                order -> controller()
                        .once(order.request(), draft -> UserEdits.deleteWebhook(draft, order.name(), order.request())));
        office.serve(
                TokenCalls.ISSUE,
                issue -> controller()
                        .once(issue.request(), draft -> TokenEdits.issue(draft, issue.order(), issue.request())));
        office.serve(
                TokenCalls.REVOKE,
                order -> controller()
                        .once(order.request(), draft -> TokenEdits.revoke(draft, order.name(), order.request())));
        office.serve(
                ControlCalls.CONFIRM_TABLE,
                order -> controller()
                        .once(order.request(), draft -> UserEdits.confirmTable(draft, order.table(), order.request())));
        office.serve(
                ControlCalls.WEBHOOKS_SENT,
                sent -> controller().edit(draft -> WebhookEdits.take(draft, sent.node(), sent.reports())));
        office.serve(
                ControlCalls.SET_CLOCK,
                order -> controller()
                        .edit(draft -> UserEdits.moveClock(draft, order.stream(), order.move(), order.request())));
        office.serve(
                ControlCalls.FENCED,
                fenced -> controller()
                        .edit(draft -> Partitioning.recordFence(
                                draft, fenced.streamId(), fenced.partition(), fenced.slide())));
        office.serve(ControlCalls.DIFFERED, after -> controller().edit(draft -> Doubts.noteDifferences(draft, after)));
        office.serve(ControlSnapshot.PIN, id -> edit(draft -> Backups.pin(draft, id)));
        office.serve(ControlSnapshot.RENEW, id -> edit(draft -> Backups.renew(draft, id)));
        office.serve(ControlSnapshot.RELEASE, id -> edit(draft -> Backups.release(draft, id)));
        office.serve(ControlSnapshot.TAKE, _ -> ControlSnapshot.of(machine));
        office.serve(ControlCalls.HISTORY, _ -> {
            History history = machine.history();
            return Async.call(
                    links.platform().subscriberLoop(0),
                    () -> CompletableFuture.completedFuture(History.CODEC.encode(history)));
        });
        office.serve(HeldSlides.NOTICE, notice -> {
            held.hear(notice);
            return CompletableFuture.completedFuture(true);
        });
        office.serve(SenderCalls.DECLARE, call -> controller().senders().declare(call));
        office.serve(SenderCalls.DECLARE_STAMPED, call -> controller().senders().declare(call));
        office.serve(SenderCalls.DISMISS, call -> controller().senders().dismiss(call));
        office.serve(SenderCalls.WATCH, call -> controller().senders().watch(call));
        office.serve(QueryCalls.OPEN, question -> controller().queries().open(question));
        office.serve(QueryCalls.RENEW, name -> controller().queries().renew(name));
        office.serve(QueryCalls.CLOSE, name -> controller().queries().close(name));
        office.serve(ControlCalls.APPLY, request -> controller().apply(request));
        office.serve(
                ControlCalls.REPORT,
                _ -> Async.map(
                        loop, controller().prepareReport(), _ -> controller().report()));
        office.serve(
                ControlCalls.DECIDED,
                id -> CompletableFuture.completedFuture(Revisions.of(state().map(), id)
                        .filter(task -> task.first() != null)
                        .map(task -> task.through(machine::decidedThrough))
                        .orElse(Long.MIN_VALUE)));
    }

    private Controller controller() {
        if (controller == null) {
            throw SuretyException.unavailable("the controller is changing over");
        }
        return controller;
    }

    /** No other controller has had it. */
    long ledTerm() {
        return ledTerm;
    }

    private void leaderChanged() {
        boolean leads = !deleted && group.leads();
        long term = group.status().term();
        if (controller != null && (!leads || term != ledTerm)) {
            controller.stop();
            controller = null;
            Objects.requireNonNull(handovers).stop();
            handovers = null;
        }
        if (leads && controller == null && !carriesOutOrder(term)) {
            ledTerm = term;
            ledSinceMs = links.platform().clock().monotonicMs();
            controller = new Controller(links, this, pace, rootsFactory.apply(this));
            handovers = new Handovers(this, controller);
            controller.start();
            handovers.stateChanged();
        }
    }

    /** The election may have rested on a removal. Until that is committed the map may be an old one, so nobody acts on it. */
    private boolean carriesOutOrder(long term) {
        Order order = view.standingOrder();
        if (order == null || state().map().removed().containsAll(order.nodes())) {
            return false;
        }
        if (orderedInTerm != term) {
            orderedInTerm = term;
            ControlState removed = order.applyTo(
                    CarriedMap.markingAllDecided(state(), machine::decidedThrough),
                    bestTimeMs(),
                    links.platform().random().nextLong());
            Runnable again = () -> {
                orderedInTerm = 0;
                leaderChanged();
            };
            Async.when(
                    loop,
                    group.propose(ControlMachine.change(state(), removed)),
                    _ -> again.run(),
                    _ -> loop.schedule(RETRY_MS, again));
        }
        return true;
    }

    /** Cluster time, or this node's own while too few agree. */
    public long bestTimeMs() {
        long nowMs = links.clock().nowMs();
        return nowMs != ClusterClock.UNKNOWN ? nowMs : links.platform().clock().wallMs();
    }

    private void stateChanged() {
        watchers.wake();
        if (handovers != null) {
            handovers.stateChanged();
        }
        if (controller != null) {
            controller.stateChanged();
        }
    }
}
