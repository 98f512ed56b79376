package io.surety.cluster.dataflow;

import io.surety.cluster.catalog.ClusterMap;
import io.surety.cluster.catalog.ControlState;
import io.surety.cluster.catalog.CountsEntry;
import io.surety.cluster.catalog.Part;
import io.surety.cluster.catalog.PartitionEntry;
import io.surety.cluster.catalog.Placement;
import io.surety.cluster.catalog.StreamEntry;
import io.surety.cluster.control.ControlReplica;
import io.surety.cluster.control.PartitionOrders;
import io.surety.cluster.feed.FeedId;
import io.surety.cluster.load.LoadMeter;
import io.surety.cluster.load.NodeLoad;
import io.surety.cluster.load.PartLoop;
import io.surety.cluster.net.Async;
import io.surety.cluster.net.Rpc;
import io.surety.platform.Loop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Starts and deletes this node's replicas as the controller places them. Used on the main loop. */
public final class Dataflow {
    private static final long HEALTH_PATIENCE_MS = 1_000;
    /** The root gives up on an estimate after this long. */
    static final long MAX_LAG_FOR_ESTIMATES_MS = 250;

    private final NodeServices services;
    private final Map<String, Hosted> hosted = new TreeMap<>();
    private final Set<String> inTransit = new HashSet<>();
    private final LoadMeter meter;
    private final Combiners combiners;
    private long placedVersion = -1;

    public Dataflow(NodeServices services) {
        this.services = services;
        this.meter = new LoadMeter(services.links().platform());
        this.combiners = new Combiners(services, meter);
        Rpc rpc = services.links().rpc();
        rpc.serve(
                PartitionCalls.COUNTS,
                request -> on(request.blocks(), PartitionHost.class, host -> host.counts(request)));
        rpc.serve(
                PartitionCalls.EXTRACT,
                request -> on(request.blocks(), PartitionHost.class, host -> host.extract(request)));
        rpc.serve(PartitionOrders.TRAFFIC, blocks -> on(blocks, PartitionHost.class, PartitionHost::traffic));
        rpc.serve(
                PartitionCalls.OPEN_COUNTS,
                request ->
                        forEstimate(request.counts().blocks(), PartitionHost.class, host -> host.openCounts(request)));
        rpc.serve(
                PartitionCalls.ROWS_REACHED,
                request -> on(request.blocks(), PartitionHost.class, host -> host.rowsReached(request)));
        rpc.serve(
                PartitionCalls.NEXT_ROWS,
                request -> on(request.blocks(), PartitionHost.class, host -> host.nextRows(request)));
        rpc.serve(
                RangeCalls.OVERLAY,
                request -> forEstimate(
                        request.window().ring(),
                        RangeHost.class,
                        host -> host.overlay(request.window(), request.slide())));
        rpc.serve(
                RangeCalls.OVERLAY_RANK,
                request -> on(
                        request.window().ring(),
                        RangeHost.class,
                        host -> CompletableFuture.completedFuture(host.window(request.window())
                                .overlays()
                                .ranked(request.token(), request.questions()))));
        rpc.serve(
                RangeCalls.TOTALS,
                request -> on(
                        request.window().ring(),
                        RangeHost.class,
                        host -> host.totals(request.window(), request.slide())));
        rpc.serve(
                RangeCalls.RANKS,
                request -> on(
                        request.window().ring(),
                        RangeHost.class,
                        host -> host.window(request.window()).values(request.questions())));
        rpc.serve(
                RangeCalls.LOAD,
                ring -> on(ring, RangeHost.class, host -> CompletableFuture.completedFuture(host.load())));
    }

    public void update(ControlState state) {
        if (state.map().version() != placedVersion) {
            placedVersion = state.map().version();
            place(state.map());
            combiners.mapChanged();
        }
        hosted.values().forEach(host -> host.loop().execute(() -> host.update(state)));
    }

    /** Why each replica is not yet a full, current copy. Nothing relies on a copy that is moving in or out. */
    public List<CompletableFuture<List<String>>> waitingFor() {
        Loop main = services.links().platform().mainLoop();
        List<CompletableFuture<List<String>>> answers = new ArrayList<>();
        hosted.forEach((name, host) -> {
            if (!inTransit.contains(name)) {
                answers.add(askHealth(main, name, host.loop(), host::waitingFor));
            }
        });
        return answers;
    }

    /** This node's work since the last call, and how its replicas stand, {@code control} among them if it has one. */
    public CompletableFuture<NodeLoad> load(@Nullable ControlReplica control) {
        Loop main = services.links().platform().mainLoop();
        LoadMeter.Usage usage = meter.read();
        NodeLoad load = new NodeLoad(
                services.control().state().version(),
                services.links().platform().cpu().cores(),
                usage.busy(),
                new TreeMap<>(),
                usage.taskCores());
        List<CompletableFuture<Boolean>> noted = new ArrayList<>();
        hosted.forEach((name, host) -> noted.add(Async.map(
                main,
                askHealth(main, name, host.loop(), host::waitingFor),
                reasons -> note(load, name, usage.partCores().getOrDefault(name, 0.0), reasons, host.voters()))));
        if (control != null) {
            noted.add(Async.map(
                    main,
                    askHealth(main, Part.CONTROL, control.loop(), control::waitingFor),
                    reasons -> note(
                            load,
                            Part.CONTROL,
                            0,
                            reasons,
                            control.group().status().members())));
        }
        return Async.all(main, noted).thenApply(_ -> load);
    }

    private static boolean note(NodeLoad load, String part, double cores, List<String> reasons, List<String> voters) {
        load.replicas().put(part, new NodeLoad.Replica(cores, reasons.isEmpty(), voters));
        return true;
    }

    /** Asks a part on its own loop. One that does not answer is unhealthy too. */
    public static CompletableFuture<List<String>> askHealth(
            Loop main, String name, Loop own, Supplier<List<String>> reasons) {
        CompletableFuture<List<String>> answer =
                Async.call(own, () -> CompletableFuture.completedFuture(reasons.get()));
        return Async.orElse(
                Async.within(main, HEALTH_PATIENCE_MS, name, answer),
                List.of(name + " is not responding; its disk may be stuck"));
    }

    private void place(ClusterMap map) {
        Set<String> unwanted = new TreeSet<>(hosted.keySet());
        inTransit.clear();
        for (StreamEntry stream : map.startedStreams()) {
            for (PartitionEntry partition : stream.partitions()) {
                FeedId blocks = FeedId.blocks(stream.id(), partition.number());
                // A replica that this run has deleted has forgotten its votes, like one that restarted.
                boolean brandNew = services.control()
                                .newToThisRun(Math.max(
                                        partition.version(),
                                        Objects.requireNonNull(stream.start()).version()))
                        && !meter.hasHosted(blocks.toString());
                host(
                        blocks,
                        partition.placement(),
                        unwanted,
                        loop -> new PartitionHost(services, loop, stream, partition, brandNew));
            }
            for (CountsEntry counts : stream.counts()) {
                for (int index = 0; index < counts.ranges().size(); index++) {
                    int range = index;
                    host(
                            FeedId.counts(counts.id(), range),
                            counts.ranges().get(range).placement(),
                            unwanted,
                            loop -> new RangeHost(services, loop, stream, counts, range));
                }
            }
        }
        for (String name : unwanted) {
            Hosted host = Objects.requireNonNull(hosted.remove(name));
            if (host instanceof PartitionHost partition) {
                partition.leaveGroup();
            }
            host.loop().execute(host::delete);
        }
    }

    private void host(FeedId id, Placement placement, Set<String> unwanted, Function<PartLoop, Hosted> start) {
        String name = id.toString();
        if (placement.inTransitAt(services.links().self())) {
            inTransit.add(name);
        }
        if (placement.hosts().contains(services.links().self()) && !unwanted.remove(name)) {
            List<String> alike = hosted.keySet().stream()
                    .filter(other -> other.startsWith(id.family() + "-"))
                    .toList();
            hosted.put(name, start.apply(meter.loopOf(name, alike)));
        }
    }

    /** Estimates are asked for again and again while results are late, so queueing them would feed an overload. */
    private <H extends Hosted, T> CompletableFuture<T> forEstimate(
            FeedId id, Class<H> type, Function<H, CompletableFuture<T>> step) {
        return hosted.containsKey(id.toString()) && meter.lagMs(id.toString()) > MAX_LAG_FOR_ESTIMATES_MS
                ? Async.unavailable(id + " is too busy for an estimate")
                : on(id, type, step);
    }

    private <H extends Hosted, T> CompletableFuture<T> on(
            FeedId id, Class<H> type, Function<H, CompletableFuture<T>> step) {
        Hosted host = hosted.get(id.toString());
        return host == null
                ? Async.unavailable(id + " is not on this node")
                : Async.call(host.loop(), () -> step.apply(type.cast(host)));
    }
}
