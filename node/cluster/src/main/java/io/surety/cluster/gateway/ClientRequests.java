package io.surety.cluster.gateway;

import io.surety.api.Applied;
import io.surety.api.NodeAddress;
import io.surety.api.RecordReport;
import io.surety.api.ResultQuery;
import io.surety.api.StreamsView;
import io.surety.api.Subscription;
import io.surety.control.Announcer;
import io.surety.control.ControlCalls;
import io.surety.control.ControlView;
import io.surety.control.PartitionSync;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.Request;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.history.History;
import io.surety.mesh.Async;
import io.surety.mesh.ClusterClock;
import io.surety.mesh.Links;
import io.surety.mesh.Method;
import io.surety.platform.Loop;
import io.surety.platform.Timings;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.SuretyException;
import io.surety.protocol.keys.Answer;
import io.surety.query.manifest.Manifest;
import io.surety.stages.results.Subscriptions;
import io.surety.stages.shared.NodeServices;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Carries out clients' requests on a node that has joined its cluster. Used on the main loop. */
public final class ClientRequests {

    /** Dates from year 0 to 9999, so that no sum of times and windows can overflow. */
    private static final long EARLIEST_CLOCK_MS = -62_167_219_200_000L;

    private static final long LATEST_CLOCK_MS = 253_402_300_800_000L;

    private final Links links;
    private final Loop loop;
    private final ControlView control;
    private final Subscriptions subscriptions;
    private final IngestRouter router;
    private final PartitionSync partitions;
    private final Announcer announcer;

    public ClientRequests(NodeServices services) {
        this.links = services.links();
        this.loop = links.platform().mainLoop();
        this.control = services.control();
        this.partitions = new PartitionSync(links);
        partitions.serve(control);
        this.announcer = new Announcer(links, control);
        this.subscriptions = new Subscriptions(services);
        this.router = new IngestRouter(links, control);
    }

    public CompletableFuture<Manifest> manifest() {
        return control.refresh().thenApply(state -> state.map().manifest());
    }

    /** The record can be large, so it is read off the main loop. */
    public CompletableFuture<RecordReport> record(long firstMs, long lastMs) {
        return Async.map(
                links.platform().subscriberLoop(0),
                control.ask(ControlCalls.HISTORY, true, Timings.CONTROL_PATIENCE_MS),
                encoded -> History.CODEC.decode(encoded).report(firstMs, lastMs));
    }

    public CompletableFuture<Applied> apply(Manifest manifest, boolean dryRun) {
        ControlCalls.Apply request = new ControlCalls.Apply(manifest, dryRun, newRequest());
        return Async.then(
                loop,
                control.ask(ControlCalls.APPLY, request, Timings.CONTROL_PATIENCE_MS),
                outcome -> dryRun
                        ? CompletableFuture.completedFuture(outcome.applied())
                        : Async.then(loop, announcer.announce(outcome.version()), state -> {
                            List<CompletableFuture<Applied.Change>> streams = outcome.applied().streams().stream()
                                    .map(change -> inForce(state, change))
                                    .toList();
                            return Async.all(loop, streams)
                                    .thenApply(all ->
                                            new Applied(all, outcome.applied().tasks()));
                        }));
    }

    public CompletableFuture<ControlState> drainNode(String id, boolean drain) {
        return Async.then(
                loop,
                control.ask(ControlCalls.DRAIN, new ControlCalls.Drain(id, drain), Timings.CONTROL_PATIENCE_MS),
                announcer::announce);
    }

    public CompletableFuture<ControlState> deleteTask(String name) {
        return delete(
                "task " + name, ControlCalls.DELETE_TASK, map -> map.task(name).map(TaskEntry::id));
    }

    public CompletableFuture<ControlState> deleteStream(String name) {
        return delete(
                "stream " + name,
                ControlCalls.DELETE_STREAM,
                map -> map.stream(name).map(stream -> new ControlCalls.DeleteStream(stream.id(), newRequest())));
    }

    public CompletableFuture<Long> advanceClock(String name, long nowMs) {
        if (nowMs < EARLIEST_CLOCK_MS || nowMs > LATEST_CLOCK_MS) {
            throw new SuretyException(
                    ErrorCode.BAD_REQUEST, "now must be in epoch seconds, between the years 0 and 9999");
        }
        return Async.then(
                loop,
                findStream(name),
                stream -> Async.then(
                        loop,
                        control.edit(ControlCalls.SET_CLOCK, new ControlCalls.SetClock(stream.id(), nowMs)),
                        state -> partitions.sync(state, stream.id())));
    }

    /** Safe on any loop. */
    public StreamsView streams() {
        return router.streams();
    }

    public CompletableFuture<StreamRoute> route(String name) {
        return Async.map(loop, findStream(name), stream -> {
            ClusterMap map = control.map();
            Map<String, String> ingestById =
                    map.nodes().stream().collect(Collectors.toMap(NodeAddress::id, NodeAddress::ingest));
            List<StreamRoute.Target> targets = new ArrayList<>();
            for (PartitionEntry partition : stream.currentPartitions()) {
                String leader = links.leaders()
                        .guess(
                                stream.groupOf(partition.number()),
                                partition.placement().replicas());
                targets.add(new StreamRoute.Target(
                        partition.number(),
                        partition.keys(),
                        ingestById.getOrDefault(leader, map.nodes().getFirst().ingest())));
            }
            return new StreamRoute(
                    stream.id(),
                    stream.schema(),
                    targets,
                    map.nodes().stream().map(NodeAddress::ingest).toList());
        });
    }

    public CompletableFuture<Answer> ingest(long streamId, int partition, byte[] batch) {
        StreamEntry known = control.map().stream(streamId).orElse(null);
        if (known != null && known.start() != null) {
            return ingest(known, partition, batch);
        }
        return Async.then(
                loop,
                control.refresh(),
                state -> ingest(
                        state.map().stream(streamId).orElseThrow(() -> notFound("such stream any more")),
                        partition,
                        batch));
    }

    public CompletableFuture<Subscription> subscribe(String name, ResultQuery query) {
        // A node that was away may still know a task that has been deleted. With no controller, it is enough that it
        // has every change that was answered.
        CompletableFuture<ControlState> state = Async.recover(
                loop,
                Async.then(
                        loop,
                        control.ask(ControlCalls.BARRIER, true, Subscriptions.CONTROLLER_PATIENCE_MS),
                        control::reached),
                _ -> control.current());
        CompletableFuture<TaskEntry> found =
                Async.map(loop, state, current -> current.map().task(name).orElseThrow(() -> notFound("task " + name)));
        return Async.then(loop, found, task -> subscriptions.start(task, query));
    }

    private CompletableFuture<Answer> ingest(StreamEntry stream, int partition, byte[] batch) {
        if (stream.start() == null) {
            throw new SuretyException(
                    ErrorCode.CONFLICT,
                    "the manual clock of " + stream.name() + " has not started; set it with POST /v1/streams/"
                            + stream.name() + "/clock");
        }
        if (partition < 0) {
            throw new SuretyException(
                    ErrorCode.BAD_REQUEST, "stream " + stream.name() + " has no partition " + partition);
        }
        return router.ingest(stream, partition, batch);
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
        return Async.then(loop, adopted, later -> Async.after(loop, msUntilStarted(stream), later))
                .thenApply(later -> intended == null
                        ? change
                        : change.adoptedAt(entry.apply(later).orElse(stream).adoptedSlide(intended)));
    }

    /** A large stream's clock starts a few seconds after its creation. Until then a reading could be refused although it is on time. */
    private long msUntilStarted(StreamEntry stream) {
        long nowMs = links.clock().nowMs();
        return stream.start() == null || !stream.definition().wallClock() || nowMs == ClusterClock.UNKNOWN
                ? 0
                : Math.max(0, stream.origin() * 1000 + stream.firstSchema().latenessMs() - nowMs);
    }

    private Request newRequest() {
        return new Request(links.platform().random().nextLong(), control.state().version());
    }

    /** An earlier try, which got no answer, may have deleted it. So "not found" too must hold at every node. */
    private <Q> CompletableFuture<ControlState> delete(
            String what, Method<Q, Long> method, Function<ClusterMap, Optional<Q>> find) {
        return Async.then(
                loop,
                control.refresh(),
                state -> find.apply(state.map())
                        .map(order -> Async.then(
                                loop, control.ask(method, order, Timings.CONTROL_PATIENCE_MS), announcer::announce))
                        .orElseGet(() -> Async.map(loop, announcer.announce(state.version()), _ -> {
                            throw notFound(what);
                        })));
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
