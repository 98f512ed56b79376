package io.surety.stages.range;

import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.CountsEntry;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.StreamGraph;
import io.surety.control.catalog.TaskEntry;
import io.surety.dataflow.Demand;
import io.surety.dataflow.OperatorHost;
import io.surety.dataflow.Output;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.feed.Mark;
import io.surety.dataflow.load.Lane;
import io.surety.dataflow.load.PartLoop;
import io.surety.dataflow.load.Precedence;
import io.surety.mesh.Async;
import io.surety.platform.Loop;
import io.surety.platform.Timings;
import io.surety.protocol.HashRange;
import io.surety.protocol.SuretyException;
import io.surety.query.plan.GlobalWindow;
import io.surety.query.plan.Measure;
import io.surety.query.plan.Vertex;
import io.surety.stages.combine.ClosedInputs;
import io.surety.stages.combine.CountsEdge;
import io.surety.stages.combine.CountsScope;
import io.surety.stages.shared.Hosted;
import io.surety.stages.shared.NodeServices;
import io.surety.stages.shared.RangeCalls;
import io.surety.stages.shared.Vertices;
import io.surety.storage.Span;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** One owner of a value range: its ring of per-slide counts, and a prefix-count tree for each window over it. */
public final class RangeHost implements Hosted, Output.Readers {
    private static final long SLIDES_PER_CHECKPOINT = 300;

    private final NodeServices services;
    private final PartLoop loop;
    private final long streamId;
    private final long countsId;
    private final long start;
    private final Measure measure;
    private final Output ring;
    private final RingOperator.Boundaries boundaries;
    private final RecentSlides recent = new RecentSlides();
    private final OperatorHost<RingOperator> collector;
    private final Lane estimates;
    private final OpenCounts open;
    private final Vertices<Vertex.Window, OperatorHost<WindowOperator>> windows = new Vertices<>(OperatorHost::delete);
    private final Map<Vertex.Window, Long> decided = new HashMap<>();
    private long floor;
    private boolean inTransit;

    /** Called on the main loop. */
    public RangeHost(NodeServices services, PartLoop loop, StreamEntry stream, CountsEntry counts, int range) {
        this.services = services;
        this.loop = loop;
        this.streamId = stream.id();
        this.countsId = counts.id();
        this.start = counts.start();
        this.measure = counts.measure();
        this.ring = new Output(services.feeds(), FeedId.counts(countsId, range), loop, counts.start(), this);
        this.boundaries = new RingOperator.Boundaries(counts);
        CountsEdge edge = new CountsEdge(services, new CountsScope(streamId, countsId, HashRange.ALL));
        this.collector = new OperatorHost<>(
                services.hosting(),
                loop,
                new OperatorHost.Spec("the incoming counts", id().family(), OperatorHost.SHARED, null),
                context -> new RingOperator(services, new ClosedInputs(context, edge), ring, boundaries, recent));
        this.estimates = loop.lane(Precedence.SPARE);
        this.open = new OpenCounts(services, estimates, stream, counts, range);
    }

    @Override
    public Loop loop() {
        return loop;
    }

    @Override
    public void update(ControlState state, Map<Long, StreamGraph> graphs) {
        Mark mark = state.markOfPart(id());
        StreamGraph graph = graphs.get(streamId);
        if (mark == null || graph == null) {
            return;
        }
        floor = mark.floor();
        CountsEntry counts = state.map().counts(countsId).orElseThrow();
        inTransit = counts.ranges()
                .get(id().part())
                .placement()
                .inTransitAt(services.links().self());
        long addedAfter = counts.addedAfter().get(id().part());
        if (ring.feed().log().heldThrough(mark.floor()) < addedAfter) {
            ring.feed().append(Span.empty(mark.floor(), addedAfter));
        }

        boundaries.follow(counts, state.settledThrough(streamId));
        ring.skipTo(Math.max(mark.safe(), addedAfter));
        open.follow(counts);

        Vertex source = new Vertex.Ring(measure);
        Demand demand = graph.demandOf(source);
        collector.assign(demand);

        estimates.setPrecedence(demand.precedence());
        decided.clear();
        windows.follow(graph.beside(source, Vertex.Window.class), this::newHost, (vertex, host) -> {
            long through = decidedThrough(state, graph.usersOf(vertex));
            decided.put(vertex, through);
            host.assign(graph.demandOf(vertex));
            host.ifRunning(operator -> operator.keepUpWith(through));
        });
    }

    private static long decidedThrough(ControlState state, List<TaskEntry> tasks) {
        return tasks.stream()
                .flatMap(task -> Stream.ofNullable(state.markOfPart(FeedId.globals(task.id()))))
                .mapToLong(Mark::safe)
                .min()
                .orElseThrow();
    }

    public CompletableFuture<RangeCalls.Totals> totals(RangeCalls.TotalsRequest request) {
        return hostOf(request.window()).call(window -> window.totals(request, boundaries::lastCollected));
    }

    public RangeCalls.Load load() {
        long through = ring.position();
        return new RangeCalls.Load(
                through, recent.costs(through, RangeCalls.Load.SLIDES), recent.costs(through, 1), loop.cpuNanos());
    }

    public CompletableFuture<RangeCalls.Overlay> overlay(RangeCalls.Window window, long slide) {
        return estimates.answer(Timings.ESTIMATE_MS, () -> {
            if (!hostOf(window).require().isLoaded() || slide - ring.position() > OpenCounts.MAX_SLIDES) {
                throw SuretyException.unavailable(id() + " is too far behind");
            }
            return Async.then(
                    estimates,
                    open.refresh(ring.position(), slide),
                    _ -> hostOf(window).ask("the window of " + id(), operator -> operator.overlay(slide, open)));
        });
    }

    public CompletableFuture<List<List<RangeCalls.Ranked>>> ranks(RangeCalls.RanksRequest request) {
        return hostOf(request.window()).call(window -> window.values(request.questions()));
    }

    public CompletableFuture<List<List<RangeCalls.Ranked>>> overlayRanks(RangeCalls.OverlayRank request) {
        return CompletableFuture.completedFuture(
                hostOf(request.window()).require().overlays().ranked(request.token(), request.questions()));
    }

    @Override
    public long keepAfter() {
        return windows.all().stream().mapToLong(OperatorHost::keepAfter).min().orElse(Long.MAX_VALUE);
    }

    @Override
    public void wake() {
        open.dropThrough(ring.position());
        windows.all().forEach(OperatorHost::wake);
    }

    @Override
    public List<String> waitingFor() {
        return Stream.concat(
                        Stream.of(ring.feed().waitingFor(), collector.waitingFor()),
                        windows.all().stream().map(OperatorHost::waitingFor))
                .filter(Objects::nonNull)
                .toList();
    }

    @Override
    public void delete() {
        collector.delete();
        windows.deleteAll();
        ring.feed().delete();
    }

    private OperatorHost<WindowOperator> newHost(Vertex.Window vertex) {
        long seconds = vertex.window().seconds();
        String name = (vertex.ranks() ? "tree-" : "total-") + seconds;
        var checkpoints = new OperatorHost.Checkpoints(ring.feed().sideFile(name), SLIDES_PER_CHECKPOINT);
        return new OperatorHost<>(
                services.hosting(),
                loop,
                new OperatorHost.Spec(
                        "the distinct values", id().family() + " " + name, OperatorHost.SHARED, checkpoints),
                context -> {
                    WindowOperator operator = new WindowOperator(
                            context,
                            services.links().platform(),
                            ring,
                            start,
                            floor,
                            seconds,
                            vertex.ranks(),
                            () -> inTransit);
                    operator.keepUpWith(Objects.requireNonNull(decided.get(vertex)));
                    return operator;
                });
    }

    private OperatorHost<WindowOperator> hostOf(RangeCalls.Window window) {
        return windows.get(new Vertex.Window(new GlobalWindow(measure, window.seconds()), window.ranks()));
    }

    private FeedId id() {
        return ring.feed().id();
    }
}
