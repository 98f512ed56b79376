package io.surety.cluster.partition;

import io.surety.backup.Cut;
import io.surety.cluster.past.PastCalls;
import io.surety.cluster.past.PastPages;
import io.surety.cluster.services.Hosted;
import io.surety.cluster.services.NodeServices;
import io.surety.cluster.services.PartitionCalls;
import io.surety.cluster.services.PartitionHeap;
import io.surety.cluster.services.RefusalCalls;
import io.surety.consensus.GroupSpec;
import io.surety.consensus.MachineHeap;
import io.surety.control.PartitionOrders;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.CountsEntry;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.Placement;
import io.surety.control.catalog.StreamEntry;
import io.surety.dataflow.feed.Feed;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.host.FeedPart;
import io.surety.dataflow.host.Milestone;
import io.surety.dataflow.load.BatchQueue;
import io.surety.dataflow.load.DiskWatch;
import io.surety.dataflow.load.PartLoop;
import io.surety.dataflow.load.Weight;
import io.surety.dataflow.load.Work;
import io.surety.ingest.Extract;
import io.surety.ingest.PartitionListener;
import io.surety.ingest.hold.EarlySlide;
import io.surety.ingest.replica.Partition;
import io.surety.ingest.replica.Traffic;
import io.surety.mesh.Async;
import io.surety.mesh.Leaders;
import io.surety.mesh.Links;
import io.surety.operators.early.Proposal;
import io.surety.operators.graph.Parcel;
import io.surety.operators.keyed.index.ValueIndexes;
import io.surety.platform.Loop;
import io.surety.protocol.SuretyException;
import io.surety.query.manifest.StreamDefinition;
import io.surety.storage.Span;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A partition's replica with the operators that read its blocks: its counter, and each task's keyed operators. */
public final class PartitionHost implements Hosted, Feed.Owner, PartitionListener {
    /** Long enough to even out fleets that report once a minute. */
    private static final int WEIGHED_SLIDES = 60;

    private static final long IDLE_MS = 30_000;

    private final NodeServices services;
    private final PartLoop loop;
    private final int index;
    private final String groupName;
    private final ClusterContext context;
    private final Feed blocks;
    private final SpillFiles spills;
    private final Partition partition;
    private final BlockCounter counter;
    private final HeadStart headStart;
    private final Handover handover;
    private final @Nullable Deriver deriver;
    private final PartitionHeap.Account account;
    private final Arrival arrival;
    private final PartitionOperators operators;
    private volatile Weight weight = Weight.NONE;
    private boolean computes;
    private boolean filling;
    private boolean fitToLead = true;
    private boolean hasCaughtUp;
    private boolean deleted;

    /** Called on the main loop. */
    public PartitionHost(
            NodeServices services, PartLoop loop, StreamEntry stream, PartitionEntry entry, GroupSpec group) {
        this.services = services;
        this.loop = loop;
        this.index = entry.number();
        this.groupName = stream.groupOf(index);
        Links links = services.links();
        BatchQueue batches = new BatchQueue(groupName, loop, links.platform().clock());
        this.account = services.partitionHeap().new Account(stream.derived());
        this.context = new ClusterContext(
                links,
                account,
                this::waitingForHeap,
                services.control().state(),
                stream,
                index,
                batches,
                new SenderWatch(loop, services.control(), stream.id()),
                this::writtenThrough,
                this::finalThrough,
                services.control().joining().closedBefore());
        this.blocks = services.feeds().open(FeedId.blocks(stream.id(), index), loop, loop.upkeep(), this);
        this.spills = new SpillFiles(services, loop, blocks);
        this.arrival = new Arrival(links, services.partitionHeap(), account, loop, groupName, entry);
        this.partition = new Partition(
                links.platform(),
                loop,
                stream.specOf(entry),
                context,
                blocks::log,
                spills,
                this,
                machine -> links.consensus().open(group, machine, loop));
        this.counter = new BlockCounter(partition, blocks, links.platform().heap(), services.guards());
        this.operators = new PartitionOperators(
                services,
                loop,
                new LocalPartition(partition, blocks, stream.originOf(entry)),
                new ValueIndexes(links.platform().disk(), blocks.sideFile("index")));
        this.headStart = new HeadStart(loop, context, partition, counter);
        this.handover = new Handover(services, loop, stream, entry, partition);
        StreamDefinition.Derivation derivation = stream.definition().derivation();
        this.deriver = derivation == null
                ? null
                : new Deriver(
                        services,
                        loop,
                        partition,
                        entry,
                        derivation.vertex(),
                        context::blocksFloor,
                        new DerivedRoom(links, partition, context, operators::areAllShortOfHeap),
                        services.lacks().note(stream.id()));
        loop.execute(this::shrinkIfIdle);
        Leaders.Office office = links.leaders().open(groupName, partition.group(), loop);
        office.serveDirectly(
                PartitionCalls.INGEST,
                send -> batches.call(() -> {
                    DiskWatch.requireRoom(partition.group().status());
                    String loss = loss();
                    if (loss != null) {
                        throw SuretyException.unavailable(loss);
                    }
                    return partition.withColumnsOf(
                            List.of(send.batch()), () -> partition.ingest(send.batch(), send.stamp(), send.teaches()));
                }));
        office.serve(PartitionOrders.FENCE, handover::fence);
        PartitionCapture capture = new PartitionCapture(links, loop, blocks.id(), partition);
        office.serve(
                Cut.PARTITION, order -> Async.map(loop, sync(order.version()), _ -> capture.take(order.backupId())));
        office.serve(RefusalCalls.FORGET, rows -> partition.forgetRefusals(rows).thenApply(_ -> true));
        office.serve(RefusalCalls.PAST_FENCE, _ -> partition.refusedPastFence());
        office.serve(PartitionCalls.LEND, capture::lend);
        office.serve(PartitionCalls.GRANT_KEYS, partition::grantKeys);
        office.serve(PartitionCalls.ROLL, partition::answer);
        office.serve(PastCalls.CLOSED, _ -> CompletableFuture.completedFuture(PastPages.closed(partition)));
        office.serve(PartitionOrders.SYNC, this::sync);
    }

    private CompletableFuture<Long> sync(long version) {
        return Async.then(loop, services.control().reached(version), state -> {
            context.update(state);
            return deleted ? Async.unavailable(groupName + " has left this node") : partition.sync();
        });
    }

    public AwaitedSlides awaited() {
        return context.awaited();
    }

    @Override
    public Loop loop() {
        return loop;
    }

    @Override
    public Loop loopFor(Work work) {
        return loop.forWork(work);
    }

    @Override
    public Loop loopForHistory() {
        return loop.history();
    }

    @Override
    public void update(ControlState state) {
        long clockBeforeMs = context.clockMs();
        long sealedBefore = context.sealedThrough();
        context.update(state);
        StreamEntry stream = context.stream();
        if (!context.wallClock()
                && (context.clockMs() != clockBeforeMs || context.sealedThrough() != sealedBefore)
                && partition.group().leads()) {
            // Whoever moved the clock may have died before telling this partition.
            loop.when(partition.sync(), _ -> {}, Async::expected);
        }
        PartitionEntry entry = stream.partition(index).orElse(null);
        if (entry == null) {
            return;
        }
        Placement placement = entry.placement();
        String self = services.links().self();
        partition
                .group()
                .steer(
                        placement.voters(),
                        placement.learners(),
                        placement.replicas().getFirst());
        filling = placement.filling().contains(self);
        reviewFitness();
        blocks.setGrowing(
                placement.replicas().contains(self) && placement.voters().contains(self));
        computes = placement.computes(self);
        handover.update(entry);
        if (deriver != null) {
            deriver.update(entry);
        }
        arrival.update(entry);
        operators.update(state.map(), stream.id(), entry);
    }

    /** A leader judges late readings by its history, so without that it would keep their batches waiting. */
    private void reviewFitness() {
        boolean fit = !filling && blocks.waitingFor() == null;
        if (fit != fitToLead) {
            fitToLead = fit;
            partition.group().setFitToLead(fit);
        }
    }

    public CompletableFuture<Span> counts(PartitionCalls.CountsRequest request) {
        return counter.counts(
                loopFor(new Work.Counts(request.countsId())),
                countsEntry(request.countsId()),
                request.range(),
                request.after());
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
        return CompletableFuture.completedFuture(counter.changedPieces(
                countsEntry(wanted.countsId()), wanted.range(), wanted.after(), request.knownVersions()));
    }

    public CompletableFuture<PartitionCalls.RowsReached> rowsReached(PartitionCalls.RowsRequest request) {
        return operators.task(request.taskId()).reached(request.after(), request.limit());
    }

    public CompletableFuture<Proposal.Outcome> earlyRows(PartitionCalls.EarlyRequest request) {
        return operators.task(request.taskId()).weigh(request.proposal());
    }

    public CompletableFuture<Span> nextRows(PartitionCalls.RowsRequest request) {
        return operators.task(request.taskId()).follow(request.after(), request.limit());
    }

    public CompletableFuture<Span> share(PartitionCalls.ShareRequest request) {
        return operators.vertex(request.vertexId()).share(request.keys(), request.after(), request.mostBytes());
    }

    public CompletableFuture<Parcel.Page> sharePage(PartitionCalls.PageRequest request) {
        PartitionCalls.ShareRequest share = request.share();
        return operators
                .vertex(share.vertexId())
                .page(share.keys(), share.after() + 1, request.offset(), share.mostBytes());
    }

    public CompletableFuture<Extract> extract(PartitionCalls.ExtractRequest request) {
        return handover.extract(counter, request);
    }

    public CompletableFuture<PastCalls.Page> pastPage(PastCalls.PageRequest request) {
        requireCurrentLog();
        return CompletableFuture.completedFuture(PastPages.page(services, partition, request));
    }

    public CompletableFuture<EarlySlide> extractEarly(PartitionCalls.EarlySlideRequest request) {
        return CompletableFuture.completedFuture(partition.extractEarly(request.keys(), request.slide()));
    }

    public CompletableFuture<byte[]> spills(byte[] request) {
        return CompletableFuture.completedFuture(partition.supplySpills(request));
    }

    public CompletableFuture<Long> closedByItsLog() {
        requireCurrentLog();
        return CompletableFuture.completedFuture(partition.closedThrough());
    }

    private void requireCurrentLog() {
        if (deleted || partition.group().status().waitingFor() != null) {
            throw SuretyException.unavailable(groupName + " is not current here");
        }
    }

    public CompletableFuture<Traffic> traffic() {
        requireCurrentLog();
        return CompletableFuture.completedFuture(
                Traffic.of(partition.blocks(), context.blocksFloor(), partition.closedThrough()));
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
        Milestone.CLOSED.passed(services.links(), blocks.id(), partition.closedThrough());
        awaited().closedThrough(partition.closedThrough());
        blocks.grown();
        reviewFitness();
        if (computes) {
            headStart.plan();
        }
        handover.wake();
        if (deriver != null) {
            deriver.wake();
        }
        operators.parts().forEach(FeedPart::wake);
        weigh();
    }

    @Override
    public void slideClosedEarly() {
        operators.parts().forEach(FeedPart::wake);
    }

    @Override
    public void resized(long heapBytes, int keys) {
        context.hold(heapBytes + counter.cachedBytes(), keys);
        long splitBytes = context.stream().schema().ofTable() ? heapBytes : partition.keyBytes();
        if (weight.keyBytes() != context.keyBytes() || weight.splitBytes() != splitBytes) {
            // Under a manual clock, no slide need close for long.
            weight = new Weight(
                    weight.work(), weight.historySeconds(), weight.heapBytes(), context.keyBytes(), splitBytes);
        }
    }

    @Override
    public long mostCachedBytes() {
        return services.partitionHeap().mostCachedBytes();
    }

    private List<String> waitingForHeap() {
        return partition.group().status().waitingForHeap();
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
        operators.parts().forEach(FeedPart::restart);
        slidesClosed();
    }

    @Override
    public MachineHeap heap() {
        return arrival;
    }

    @Override
    public CompletableFuture<Boolean> mayGrowBy(long heapBytes) {
        return arrival.mayTake(heapBytes);
    }

    @Override
    public CompletableFuture<Boolean> maySkipTo(long slide, String sender) {
        return blocks.maySkipTo(slide, sender, services.control().replicas(blocks.id()));
    }

    @Override
    public long writtenThrough() {
        return partition.closedThrough();
    }

    @Override
    public long keepAfter() {
        long wanted =
                operators.parts().mapToLong(FeedPart::blocksKeptAfter).min().orElse(Long.MAX_VALUE);
        // Older blocks are of no use, since their key ids may have been given to other keys.
        return Math.max(wanted, partition.floor());
    }

    @Override
    public void repaired() {
        reviewFitness();
        operators.parts().forEach(FeedPart::wake);
    }

    @Override
    public boolean isWarming() {
        return operators.parts().anyMatch(FeedPart::isWarming);
    }

    @Override
    public List<String> shortages() {
        return operators
                .parts()
                .map(FeedPart::shortage)
                .filter(Objects::nonNull)
                .toList();
    }

    @Override
    public List<String> waitingFor() {
        return waitingFor(true, operators.waitingFor());
    }

    /** A derived stream is tasks' work, and no client sends to it. */
    @Override
    public List<String> lagsItsPeers(boolean settled) {
        return waitingFor(!settled || !context.stream().derived(), operators.lagsItsPeers(settled));
    }

    private List<String> waitingFor(boolean withItsData, Stream<@Nullable String> ofOperators) {
        String group = context.stream()
                .partition(index)
                .map(entry -> entry.placement()
                        .waitingFor(services.links().self(), partition.group().status()))
                .orElse(null);
        return Stream.concat(
                        Stream.of(
                                        group == null ? null : groupName + ": " + group,
                                        loss(),
                                        blocks.waitingFor(),
                                        partition.waitingFor())
                                .filter(_ -> withItsData),
                        ofOperators)
                .filter(Objects::nonNull)
                .toList();
    }

    private long finalThrough() {
        return partition.finalThrough();
    }

    /** Only a leader is sure to have all of the log that there is. */
    private @Nullable String loss() {
        return partition.group().leads() && context.hasLostSlides()
                ? "partition " + index + " of " + context.stream().name() + " has lost the readings after slide "
                        + partition.closedThrough() + ", which its tasks have counted. Start "
                        + String.join(", ", services.control().replicas(blocks.id()))
                        + " on their latest directories, or go on without those readings:"
                        + " delete all the stream's tasks, and apply them again"
                : context.isBehindItsStart() ? blocks.id() + ": the slides that its tasks have counted" : null;
    }

    private void weigh() {
        long newest = partition.closedThrough();
        long bytes = blocks.log().valueBytes(newest - WEIGHED_SLIDES, newest) / WEIGHED_SLIDES;
        weight = new Weight(
                bytes + bytes * operators.parts().count() / 2,
                blocks.log().diskBytes() / Math.max(1, bytes),
                Math.max(context.keyBytes(), partition.openBytes()),
                context.keyBytes(),
                weight.splitBytes());
    }

    @Override
    public Weight weight() {
        return weight;
    }

    @Override
    public List<String> voters() {
        return partition.group().status().members();
    }

    public CompletableFuture<?> shortenLog() {
        return partition.group().shortenLog();
    }

    /** Called on the main loop, before {@link #delete}. */
    public void leaveGroup() {
        services.links().leaders().close(groupName);
        partition.group().delete();
    }

    @Override
    public void delete() {
        deleted = true;
        headStart.stop();
        handover.stop();
        if (deriver != null) {
            deriver.stop();
        }
        partition.stop();
        context.close();
        operators.delete();
        spills.close();
        blocks.delete();
    }
}
