package io.surety.cluster.gateway;

import io.surety.api.Applied;
import io.surety.api.ClockMove;
import io.surety.api.ClockState;
import io.surety.api.Declaration;
import io.surety.api.IssuedToken;
import io.surety.api.NodeAddress;
import io.surety.api.RecordReport;
import io.surety.api.Redundancy;
import io.surety.api.ResultQuery;
import io.surety.api.StreamsView;
import io.surety.api.Subscription;
import io.surety.api.Ticket;
import io.surety.api.Tokens;
import io.surety.api.Waited;
import io.surety.cluster.past.OneOffQueries;
import io.surety.cluster.past.PastReads;
import io.surety.cluster.results.Subscriptions;
import io.surety.cluster.services.NodeServices;
import io.surety.control.ControlCalls;
import io.surety.control.TokenCalls;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.Revisions;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.catalog.requests.Request;
import io.surety.control.history.History;
import io.surety.control.view.Announcer;
import io.surety.control.view.ControlView;
import io.surety.control.view.PartitionSync;
import io.surety.mesh.Async;
import io.surety.mesh.Links;
import io.surety.mesh.Method;
import io.surety.platform.Loop;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.HoldUp;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdicts;
import io.surety.protocol.numbered.Taught;
import io.surety.query.manifest.Manifest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Carries out clients' requests on a node that has joined its cluster. Used on the main loop. */
public final class ClientRequests {

    /** Dates from year 0 to 9999, so that no sum of times and windows can overflow. */
    private static final long EARLIEST_CLOCK_MS = -62_167_219_200_000L;

    private static final long LATEST_CLOCK_MS = 253_402_300_800_000L;

    private final Links links;
    private final Loop loop;
    private final ControlView control;
    private final Subscriptions subscriptions;
    private final PastReads past;
    private final OneOffQueries queries;
    private final IngestRouter router;
    private final WaitingSenders waiting;
    private final PartitionSync partitions;
    private final Announcer announcer;
    private final SenderRequests senders;

    public ClientRequests(NodeServices services) {
        this.links = services.links();
        this.loop = links.platform().mainLoop();
        this.control = services.control();
        this.partitions = new PartitionSync(links);
        partitions.serve(control);
        this.announcer = new Announcer(links, control);
        this.senders =
                new SenderRequests(loop, control, announcer, links.peers().level());
        this.subscriptions = new Subscriptions(services);
        this.past = new PastReads(services);
        this.queries = new OneOffQueries(services, subscriptions::start);
        this.router = new IngestRouter(links, control);
        this.waiting = new WaitingSenders(links, control);
    }

    public OneOffQueries queries() {
        return queries;
    }

    public CompletableFuture<Manifest> manifest() {
        return control.refresh().thenApply(ControlState::manifest);
    }

    /** The record can be large, so it is read off the main loop. */
    public CompletableFuture<RecordReport> record(long firstMs, long lastMs) {
        return Async.map(
                links.platform().subscriberLoop(0),
                control.ask(ControlCalls.HISTORY, true, ControlView.PATIENCE_MS),
                encoded -> History.CODEC.decode(encoded).report(firstMs, lastMs, this::exists));
    }

    private boolean exists(long id) {
        ClusterMap map = control.state().map();
        return Revisions.of(map, id).isPresent() || map.stream(id).isPresent();
    }

    public CompletableFuture<Ticket> ticket() {
        return Async.map(
                loop,
                control.refresh(),
                state -> new Ticket(links.platform().random().nextLong(), state.version()));
    }

    public CompletableFuture<Ticket.Since> since(Ticket ticket) {
        return Async.map(loop, control.refresh(), state -> state.map().history().since(ticket));
    }

    public CompletableFuture<Applied> apply(Manifest manifest, boolean dryRun, boolean giveUp, Ticket ticket) {
        ControlCalls.Apply request = new ControlCalls.Apply(manifest, dryRun, giveUp, new Request(ticket));
        return Async.then(
                loop,
                control.ask(ControlCalls.APPLY, request, ControlView.PATIENCE_MS),
                outcome -> dryRun
                        ? CompletableFuture.completedFuture(outcome.applied())
                        : Async.then(loop, announcer.announce(outcome.version()), state -> {
                            List<CompletableFuture<Applied.Change>> streams = outcome.applied().streams().stream()
                                    .map(change -> inForce(state, change))
                                    .toList();
                            return Async.all(loop, streams)
                                    .thenApply(all -> new Applied(
                                            all,
                                            outcome.applied().tasks(),
                                            outcome.applied().webhooks(),
                                            outcome.applied().givesUp()));
                        }));
    }

    public CompletableFuture<ControlState> drainNode(String id, boolean drain, Ticket ticket) {
        return Async.then(
                loop,
                control.ask(
                        ControlCalls.DRAIN,
                        new ControlCalls.Drain(id, drain, new Request(ticket)),
                        ControlView.PATIENCE_MS),
                announcer::announce);
    }

    public CompletableFuture<ControlState> survive(Redundancy redundancy, Ticket ticket) {
        ControlCalls.Survive order = new ControlCalls.Survive(redundancy, new Request(ticket));
        return Async.then(loop, control.ask(ControlCalls.SURVIVE, order, ControlView.PATIENCE_MS), announcer::announce);
    }

    CompletableFuture<List<IssuedToken>> liveTokens() {
        return Async.map(loop, control.refresh(), state -> {
            long nowMs = links.clock().nowMs();
            return state.map().tokens().stream()
                    .filter(token -> !token.hasExpiredAt(nowMs))
                    .toList();
        });
    }

    CompletableFuture<ControlState> issueToken(Tokens.Order order, Ticket ticket) {
        TokenCalls.Issue issue = new TokenCalls.Issue(order, new Request(ticket));
        return Async.then(loop, control.ask(TokenCalls.ISSUE, issue, ControlView.PATIENCE_MS), announcer::announce);
    }

    public CompletableFuture<Applied> deleteTask(String name, Ticket ticket) {
        return Async.map(
                loop,
                delete(ControlCalls.DELETE_TASK, name, ticket),
                state -> state.map().history().changesOf(ticket));
    }

    public CompletableFuture<ControlState> deleteStream(String name, Ticket ticket) {
        return delete(ControlCalls.DELETE_STREAM, name, ticket);
    }

    public CompletableFuture<ControlState> confirmTable(String name, Ticket ticket) {
        ControlCalls.Confirm order = new ControlCalls.Confirm(name, new Request(ticket));
        return Async.then(
                loop, control.ask(ControlCalls.CONFIRM_TABLE, order, ControlView.PATIENCE_MS), announcer::announce);
    }

    public CompletableFuture<ClockState> moveClock(String name, ClockMove move, Ticket ticket) {
        checkClockTime("now", move.nowMs(), 1);
        checkClockTime("seal", move.seal(), 1000);
        return Async.then(
                loop,
                control.edit(ControlCalls.SET_CLOCK, new ControlCalls.SetClock(name, move, new Request(ticket))),
                state -> {
                    StreamEntry stream = state.map().stream(name).orElseThrow(() -> notFound("stream " + name));
                    return partitions.sync(state, stream.id()).thenApply(_ -> state.clockStateOf(stream));
                });
    }

    private static void checkClockTime(String field, @Nullable Long time, long unitMs) {
        if (time != null && (time < EARLIEST_CLOCK_MS / unitMs || time > LATEST_CLOCK_MS / unitMs)) {
            throw new SuretyException(
                    ErrorCode.BAD_REQUEST, field + " must be in epoch seconds, between the years 0 and 9999");
        }
    }

    /** Safe on any loop. */
    public StreamsView streams() {
        return router.streams();
    }

    public CompletableFuture<StreamRoute> route(String name) {
        return Async.map(loop, findStream(name), stream -> {
            if (stream.derived()) {
                throw notFound("stream " + name);
            }
            List<NodeAddress> nodes = control.confirmedNodes();
            Map<String, String> ingestById =
                    nodes.stream().collect(Collectors.toMap(NodeAddress::id, NodeAddress::ingest));
            List<StreamRoute.Target> targets = new ArrayList<>();
            for (PartitionEntry partition : stream.currentPartitions()) {
                String leader = links.leaders()
                        .guess(
                                stream.groupOf(partition.number()),
                                partition.placement().replicas());
                targets.add(new StreamRoute.Target(
                        partition.number(),
                        partition.keys(),
                        ingestById.getOrDefault(leader, nodes.getFirst().ingest())));
            }
            return new StreamRoute(
                    stream.id(),
                    stream.schema(),
                    targets,
                    nodes.stream().map(NodeAddress::ingest).toList());
        });
    }

    public CompletableFuture<Void> senderWaits(long streamId, int partition, List<Long> slides, HoldUp holdUp) {
        control.map().stream(streamId).ifPresent(stream -> waiting.note(stream, partition, slides, holdUp));
        return CompletableFuture.completedFuture(null);
    }

    public CompletableFuture<Void> devicesCameBack(long streamId, long slide, int devices) {
        control.map().stream(streamId).ifPresent(stream -> waiting.noteLatecomers(stream, slide, devices));
        return CompletableFuture.completedFuture(null);
    }

    public CompletableFuture<Void> senderTurnedAway(String stream) {
        control.map().stream(stream).ifPresent(waiting::noteUnread);
        return CompletableFuture.completedFuture(null);
    }

    public CompletableFuture<Declaration> declareProgress(
            String name, String sender, long through, @Nullable Long stamp) {
        checkClockTime("through", through, 1000);
        return Async.then(loop, findStream(name), stream -> senders.declare(stream, sender, through, stamp));
    }

    public CompletableFuture<ControlState> dismissSender(String name, String sender) {
        return Async.then(
                loop,
                control.refresh(),
                state -> senders.dismiss(
                        state.map().stream(name).orElseThrow(() -> notFound("stream " + name)), sender));
    }

    public CompletableFuture<Verdicts> ingest(long streamId, int partition, byte[] batch, @Nullable Waited waited) {
        return ingest(streamId, partition, batch, waited, false).thenApply(Taught::verdicts);
    }

    public CompletableFuture<Taught> ingest(
            long streamId, int partition, byte[] batch, @Nullable Waited waited, boolean teaches) {
        StreamEntry known = control.map().stream(streamId).orElse(null);
        if (known != null && known.start() != null && hasColumnsOf(known, batch)) {
            return ingest(known, partition, batch, waited, teaches);
        }
        return Async.then(
                loop,
                control.refresh(),
                state -> ingest(
                        state.map().stream(streamId).orElseThrow(() -> notFound("such stream any more")),
                        partition,
                        batch,
                        waited,
                        teaches));
    }

    public PastReads past() {
        return past;
    }

    public CompletableFuture<Subscription> subscribe(String name, ResultQuery query) {
        return Async.then(loop, currentTask(name), task -> subscriptions.start(task, query));
    }

    private CompletableFuture<Taught> ingest(
            StreamEntry stream, int partition, byte[] batch, @Nullable Waited waited, boolean teaches) {
        if (stream.start() == null) {
            throw new SuretyException(
                    ErrorCode.CONFLICT,
                    "the manual clock of " + stream.name() + " has not started; set it with POST /v1/streams/"
                            + stream.name() + "/clock");
        }
        if (stream.derived()) {
            throw notFound("such stream");
        }
        if (partition < 0) {
            throw new SuretyException(
                    ErrorCode.BAD_REQUEST, "stream " + stream.name() + " has no partition " + partition);
        }
        if (!hasColumnsOf(stream, batch)) {
            throw new SuretyException(
                    ErrorCode.BAD_REQUEST, "the batch is malformed: it has more columns than the stream");
        }
        String pushBack = control.map().pushedBack().get(stream.id());
        return waiting.watch(
                stream,
                partition,
                batch,
                waited instanceof Waited.OnTheWay said ? HoldUp.begun(said.holdUp()) : HoldUp.UNTOLD,
                pushBack == null
                        ? router.ingest(stream, partition, batch, waited, teaches)
                        : CompletableFuture.failedFuture(new SuretyException(ErrorCode.OVERLOADED, pushBack)));
    }

    private static boolean hasColumnsOf(StreamEntry stream, byte[] batch) {
        return ReadingBatch.columnCount(batch) <= stream.schema().columns().size();
    }

    /** Completes once every partition judges by a stream's change, with the slide from which all of them do. */
    private CompletableFuture<Applied.Change> inForce(ControlState state, Applied.Change change) {
        StreamEntry stream = state.map().stream(change.name()).orElse(null);
        if (stream == null) {
            return CompletableFuture.completedFuture(change);
        }
        Function<ControlState, Optional<StreamEntry>> entry = later -> later.map().stream(stream.id());
        CompletableFuture<ControlState> adopted = Async.then(
                loop,
                partitions.sync(state, stream.id()),
                _ -> control.await(
                        "the partitions of " + stream.name(),
                        later -> entry.apply(later)
                                .filter(found -> found.adopted() < stream.changes())
                                .isEmpty()));
        Long intended = change.fromSlide();
        return adopted.thenApply(later -> intended == null
                ? change
                : change.adoptedAt(entry.apply(later).orElse(stream).adoptedSlide(intended)));
    }

    /** An earlier call, which got no answer, may have deleted it. So "not found" too must hold at every node. */
    CompletableFuture<ControlState> delete(Method<ControlCalls.Delete, Long> method, String name, Ticket ticket) {
        ControlCalls.Delete order = new ControlCalls.Delete(name, new Request(ticket));
        CompletableFuture<ControlState> deleted =
                Async.then(loop, control.ask(method, order, ControlView.PATIENCE_MS), announcer::announce);
        return Async.recover(loop, deleted, refusal -> {
            if (refusal.code() != ErrorCode.NOT_FOUND) {
                throw refusal;
            }
            return Async.then(
                    loop,
                    control.refresh(),
                    state -> Async.map(loop, announcer.announce(state.version()), _ -> {
                        throw refusal;
                    }));
        });
    }

    /** A node that was away may still know a task that has been deleted, or an earlier one of the same name. */
    private CompletableFuture<TaskEntry> currentTask(String name) {
        return Async.map(
                loop, control.refresh(), state -> state.map().task(name).orElseThrow(() -> notFound("task " + name)));
    }

    /** Looks in this node's map, and before saying no, in the controller's. */
    private CompletableFuture<StreamEntry> findStream(String name) {
        return Async.then(
                loop,
                control.current(),
                current -> current.map().stream(name)
                        .map(CompletableFuture::completedFuture)
                        .orElseGet(() -> Async.map(
                                loop,
                                control.refresh(),
                                state -> state.map().stream(name).orElseThrow(() -> notFound("stream " + name)))));
    }

    private static SuretyException notFound(String what) {
        return new SuretyException(ErrorCode.NOT_FOUND, "there is no " + what);
    }
}
