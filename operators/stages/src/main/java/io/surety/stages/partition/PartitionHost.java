package io.surety.stages.partition;

import io.surety.consensus.GroupSpec;
import io.surety.control.PartitionOrders;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.CountsEntry;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.StreamGraph;
import io.surety.dataflow.OperatorHost;
import io.surety.dataflow.feed.Feed;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.feed.Mark;
import io.surety.dataflow.load.PartLoop;
import io.surety.dataflow.load.Weight;
import io.surety.ingest.Extract;
import io.surety.ingest.Partition;
import io.surety.ingest.PartitionSpec;
import io.surety.ingest.Traffic;
import io.surety.mesh.Async;
import io.surety.mesh.Leaders;
import io.surety.mesh.Links;
import io.surety.platform.Loop;
import io.surety.platform.Timings;
import io.surety.protocol.SuretyException;
import io.surety.query.plan.Vertex;
import io.surety.stages.shared.Hosted;
import io.surety.stages.shared.LocalCounts;
import io.surety.stages.shared.Milestone;
import io.surety.stages.shared.NodeServices;
import io.surety.stages.shared.PartitionCalls;
import io.surety.stages.shared.Vertices;
import io.surety.storage.Span;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A partition's replica with the operators that read its blocks: its counter, and each task's keyed operators. */
public final class PartitionHost implements Hosted, LocalCounts, Feed.Owner, Partition.Listener {
    /** Long enough to even out fleets that report once a minute. */
    private static final int WEIGHED_SLIDES = 60;

    private static final long IDLE_MS = 30_000;

    private final NodeServices services;
    private final PartLoop loop;
    private final int index;
    private final String groupName;
    private final ClusterContext context;
    private final Feed blocks;
    private final Feed spills;
    private final Partition partition;
    private final BlockCounter counter;
    private final HeadStart headStart;
    private final Handover handover;
    private final Vertices<Vertex.Counts, OperatorHost<CountsOperator>> counting = new Vertices<>(OperatorHost::delete);
    private final Vertices<Vertex.Rows, RowStage> rows = new Vertices<>(RowStage::delete);
    private volatile Weight weight = Weight.NONE;
    private boolean hasCaughtUp;
    private boolean deleted;

    /** Called on the main loop. */
    public PartitionHost(
            NodeServices services, PartLoop loop, StreamEntry stream, PartitionEntry entry, boolean brandNew) {
        this.services = services;
        this.loop = loop;
        this.index = entry.number();
        this.groupName = stream.groupOf(index);
        Links links = services.links();
        this.context = new ClusterContext(
                links,
                services.partitionHeap().new Account(),
                services.control().state(),
                stream,
                index);
        this.blocks = services.feeds().open(FeedId.blocks(stream.id(), index), loop, this);
        this.spills = services.feeds().open(FeedId.spills(stream.id(), index), loop, new SpillsOwner());
        GroupSpec group = new GroupSpec(
                groupName,
                entry.placement().founders(),
                brandNew,
                entry.placement().replicas());
        PartitionSpec spec = new PartitionSpec(
                stream.firstSchema(), index, entry.keys(), stream.originOf(entry), entry.parent() != null);
        this.partition = new Partition(
                links.platform(),
                loop,
                spec,
                context,
                blocks::log,
                spills::log,
                this,
                machine -> links.consensus().open(group, machine, loop));
        this.counter = new BlockCounter(partition, blocks, links.platform().heap());
        this.headStart = new HeadStart(
                loop,
                context,
                partition,
                slide -> counting.all().forEach(host -> host.ifRunning(operator -> operator.countAhead(slide))));
        this.handover = new Handover(services, loop, stream.id(), entry, partition);
        loop.execute(this::shrinkIfIdle);
        services.localCounts().put(blocks.id(), this);
        Leaders.Office office = links.leaders().open(groupName, partition.group(), loop);
        office.serve(PartitionCalls.INGEST, send -> {
            DiskSpace.requireRoom(links.platform());
            return partition.ingest(send.batch(), send.enteredMs());
        });
        office.serve(PartitionOrders.FENCE, handover::fence);
        office.serve(PartitionCalls.LEND, partition::lend);
        office.serve(
                PartitionOrders.SYNC,
                version -> Async.then(loop, services.control().reached(version), state -> {
                    context.update(state);
                    return deleted ? Async.unavailable(groupName + " has left this node") : partition.sync();
                }));
    }

    @Override
    public Loop loop() {
        return loop;
    }

    @Override
    public void update(ControlState state, Map<Long, StreamGraph> graphs) {
        long clockBeforeMs = context.clockMs();
        context.update(state);
        StreamEntry stream = context.stream();
        if (!context.wallClock()
                && context.clockMs() != clockBeforeMs
                && partition.group().leads()) {
            // Whoever moved the clock may have died before telling this partition.
            loop.when(partition.sync(), _ -> {}, Async::expected);
        }
        PartitionEntry entry = stream.partition(index).orElse(null);
        StreamGraph graph = graphs.get(stream.id());
        if (entry == null || graph == null) {
            return;
        }
        partition
                .group()
                .steer(
                        entry.placement().replicas(),
                        entry.placement().learners(),
                        entry.placement().replicas().getFirst());
        blocks.setGrowing(entry.placement().replicas().contains(services.links().self()));
        handover.update(entry);
        Vertex source = new Vertex.Blocks();
        counting.follow(
                graph.beside(source, Vertex.Counts.class),
                this::counterOf,
                (vertex, host) -> host.assign(graph.demandOf(vertex)));
        rows.follow(
                graph.beside(source, Vertex.Rows.class).stream()
                        .filter(vertex -> state.startedTask(vertex.task()).isPresent())
                        .toList(),
                vertex -> new RowStage(
                        services,
                        loop,
                        partition,
                        stream,
                        entry,
                        graph.usersOf(vertex).getFirst()),
                (vertex, stage) -> stage.update(
                        entry, graph.demandOf(vertex), state.map().overload().lightens(vertex.task())));
    }

    @Override
    public CompletableFuture<Span> counts(PartitionCalls.CountsRequest request, long patienceMs) {
        return Async.call(loop, () -> answerCounts(request, patienceMs));
    }

    public CompletableFuture<Span> answerCounts(PartitionCalls.CountsRequest request, long patienceMs) {
        return counting.get(new Vertex.Counts(countsEntry(request.countsId()).measure()))
                .call(operator -> operator.counts(request.range(), request.after(), patienceMs));
    }

    public CompletableFuture<List<PartitionCalls.Piece>> openCounts(PartitionCalls.OpenRequest request) {
        // A replica that is still catching up would answer with next to nothing, and be believed.
        // One that has only lost its leader has all there is.
        String obstacle = partition.group().status().waitingFor();
        hasCaughtUp |= obstacle == null;
        if (!hasCaughtUp) {
            throw SuretyException.unavailable(groupName + ": " + obstacle);
        }
        PartitionCalls.CountsRequest wanted = request.counts();
        CountsEntry counts = countsEntry(wanted.countsId());
        return counting.get(new Vertex.Counts(counts.measure()))
                .answer(
                        Timings.ESTIMATE_MS,
                        _ -> counter.changedPieces(counts, wanted.range(), wanted.after(), request.knownVersions()));
    }

    public CompletableFuture<PartitionCalls.RowsReached> rowsReached(PartitionCalls.RowsRequest request) {
        return rows.get(new Vertex.Rows(request.taskId())).reached(request.after(), request.limit());
    }

    public CompletableFuture<Span> nextRows(PartitionCalls.RowsRequest request) {
        return rows.get(new Vertex.Rows(request.taskId())).follow(request.after(), request.limit());
    }

    public CompletableFuture<Extract> extract(PartitionCalls.ExtractRequest request) {
        return handover.extract(counter, request);
    }

    public CompletableFuture<Traffic> traffic() {
        if (deleted || partition.group().status().waitingFor() != null) {
            throw SuretyException.unavailable(groupName + " is not current here");
        }
        return CompletableFuture.completedFuture(Traffic.of(partition.blocks(), partition.closedThrough()));
    }

    private OperatorHost<CountsOperator> counterOf(Vertex.Counts vertex) {
        CountsEntry counts = context.stream().countsOf(vertex.measure()).orElseThrow();
        var spec = new OperatorHost.Spec("the counts", "counting", OperatorHost.SHARED, null);
        return new OperatorHost<>(
                services.hosting(), loop, spec, own -> new CountsOperator(own, partition, counter, counts));
    }

    private CountsEntry countsEntry(long id) {
        return context.stream().counts().stream()
                .filter(entry -> entry.id() == id)
                .findFirst()
                .orElseThrow(() -> SuretyException.unavailable("counts " + id + " are not known here"));
    }

    @Override
    public void slidesClosed() {
        hasCaughtUp = hasCaughtUp || partition.group().status().waitingFor() == null;
        Milestone.CLOSED.passed(services, blocks.id(), partition.closedThrough());
        blocks.grown();
        headStart.plan();
        handover.wake();
        wakeRows();
        weigh();
    }

    @Override
    public void resized(long heapBytes, int keys) {
        context.hold(heapBytes + counter.cachedBytes(), keys);
    }

    private void shrinkIfIdle() {
        if (!deleted) {
            counter.trimCache();
            partition.shrinkIfIdle();
            loop.schedule(IDLE_MS, this::shrinkIfIdle);
        }
    }

    @Override
    public void restored() {
        blocks.repair();
        spills.repair();
        rows.all().forEach(RowStage::restart);
        slidesClosed();
    }

    @Override
    public CompletableFuture<Boolean> maySkipTo(Partition.Reach reach, String sender) {
        List<String> replicas = services.control().replicas(blocks.id());
        CompletableFuture<Boolean> closed = blocks.maySkipTo(reach.closedThrough(), sender, replicas);
        return reach.spentSpills() == reach.lastSpill()
                ? closed
                : closed.thenCombine(
                        spills.maySkip(reach.spentSpills(), reach.lastSpill(), sender, replicas), Boolean::logicalAnd);
    }

    @Override
    public long writtenThrough() {
        return partition.closedThrough();
    }

    @Override
    public long keepAfter() {
        long wanted = rows.all().stream()
                .mapToLong(stage -> stage.host.keepAfter())
                .min()
                .orElse(Long.MAX_VALUE);
        // Older blocks are of no use, since their key ids may have been given to other keys.
        return Math.max(wanted, partition.floor());
    }

    @Override
    public void repaired() {
        wakeRows();
    }

    private void wakeRows() {
        rows.all().forEach(stage -> stage.host.wake());
    }

    @Override
    public List<String> waitingFor() {
        String group = context.stream()
                .partition(index)
                .map(entry -> entry.placement()
                        .waitingFor(services.links().self(), partition.group().status()))
                .orElse(null);
        return Stream.concat(
                        Stream.of(
                                group == null ? null : groupName + ": " + group,
                                blocks.waitingFor(),
                                spills.waitingFor()),
                        rows.all().stream().map(RowStage::waitingFor))
                .filter(Objects::nonNull)
                .toList();
    }

    private void weigh() {
        long newest = partition.closedThrough();
        long bytes = blocks.log().valueBytes(newest - WEIGHED_SLIDES, newest) / WEIGHED_SLIDES;
        weight = new Weight(bytes + bytes * rows.all().size() / 2, blocks.log().diskBytes() / Math.max(1, bytes));
    }

    @Override
    public Weight weight() {
        return weight;
    }

    @Override
    public List<String> voters() {
        return partition.group().status().members();
    }

    /** Called on the main loop, before {@link #delete}. */
    public void leaveGroup() {
        services.localCounts().remove(blocks.id());
        services.links().leaders().close(groupName);
        partition.group().delete();
    }

    @Override
    public void delete() {
        deleted = true;
        headStart.stop();
        handover.stop();
        partition.stop();
        context.close();
        counting.deleteAll();
        rows.deleteAll();
        blocks.delete();
        spills.delete();
    }

    private final class SpillsOwner implements Feed.Owner {
        @Override
        public long writtenThrough() {
            return partition.reach().lastSpill();
        }

        @Override
        public @Nullable Mark ownMark() {
            Partition.Reach reach = partition.reach();
            return reach.spentSpills() == reach.lastSpill() ? null : new Mark(reach.spentSpills(), reach.lastSpill());
        }
    }
}
