package io.surety.cluster.partition;

import io.surety.cluster.services.NodeServices;
import io.surety.cluster.services.PartitionCalls;
import io.surety.cluster.services.RefusalCalls;
import io.surety.control.ControlCalls;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.StreamEntry;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.feed.FeedReader;
import io.surety.dataflow.load.BackgroundPace;
import io.surety.dataflow.load.DiskWatch;
import io.surety.dataflow.load.PartLoop;
import io.surety.ingest.Extract;
import io.surety.ingest.RefusedRows;
import io.surety.ingest.hold.EarlySlide;
import io.surety.ingest.log.Command;
import io.surety.ingest.replica.Partition;
import io.surety.mesh.Answer;
import io.surety.mesh.Async;
import io.surety.mesh.Method;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A partition's side of a split, done by whichever replica leads. A child imports its parent's slides and takes over at
 * the fence; a parent tells the controller where its fence is. Each step may be repeated, so none is remembered.
 */
final class Handover {
    private static final long POLL_MS = 25;
    private static final long EARLY_POLL_MS = 100;
    private static final long SHORT_LEASE_POLL_MS = 1_000;
    private static final long PARENT_PATIENCE_MS = 1_000;

    /** A split's children are all made at once, and a first step runs cold code, so they take turns to begin. */
    private static final int START_TURNS = 16;

    private static final long START_GAP_MS = 300;

    /** With the child's rest and the parent's both this long, an import still gains on the live slides. */
    private static final long MAX_REST_MS_PER_SLIDE = 350;

    private static final long MAX_REST_MS = 1_000;

    private enum Step {
        IMPORT,
        IMPORT_EARLY,
        INHERIT,
        LEASE,
        REPORT
    }

    private final NodeServices services;
    private final PartLoop loop;
    private final long streamId;

    /** A derived stream's partition never takes readings from clients. */
    private final boolean inherits;

    private final Partition partition;
    private final Set<Step> running = new HashSet<>();

    private final long firstImportAtMs;
    private PartitionEntry entry;
    private boolean polling;
    private boolean stopped;

    Handover(NodeServices services, PartLoop loop, StreamEntry stream, PartitionEntry entry, Partition partition) {
        this.services = services;
        this.loop = loop;
        this.streamId = stream.id();
        this.inherits = !stream.derived();
        this.entry = entry;
        this.partition = partition;
        this.firstImportAtMs = nowMs() + START_GAP_MS * (1 + entry.number() % START_TURNS);
    }

    void update(PartitionEntry newer) {
        entry = newer;
        wake();
    }

    CompletableFuture<Long> fence(long atLeast) {
        return Async.map(loop, partition.fence(atLeast), slide -> {
            wake();
            return slide;
        });
    }

    /** A parent's slides for one of its children. */
    @SuppressWarnings("FutureReturnValueIgnored") // The inner future is composed at once.
    CompletableFuture<Extract> extract(BlockCounter blocks, PartitionCalls.ExtractRequest request) {
        return blocks.whenClosedPast(request.after(), through -> {
                    long startedMs = nowMs();
                    int mostBytes = Math.min(request.mostBytes(), mostImportBytes());
                    Extract extract = partition.extract(
                            request.keys(),
                            request.after(),
                            request.skipped(),
                            Math.min(through, request.through()),
                            mostBytes,
                            request.withBase());
                    return request.paced()
                            ? Async.after(loop, restMs(extract, mostBytes, nowMs() - startedMs), extract)
                            : CompletableFuture.completedFuture(extract);
                })
                .thenCompose(rested -> rested);
    }

    /** Looks soon at what there is to do, and keeps looking until nothing is left, since this replica may come to lead. */
    void wake() {
        if (!polling && !stopped && (mustImport() || mustInherit() || mustReport())) {
            polling = true;
            loop.schedule(POLL_MS, () -> {
                polling = false;
                work();
            });
        }
    }

    void stop() {
        stopped = true;
    }

    private boolean mustImport() {
        return partition.closedThrough() < Math.min(entry.after(), partition.ownsAfter());
    }

    private boolean mustInherit() {
        return inherits && entry.after() < partition.ownsAfter();
    }

    private boolean mustReport() {
        return partition.ownsThrough() < entry.through();
    }

    private void work() {
        if (!stopped && partition.group().leads()) {
            run(Step.INHERIT, mustInherit(), this::inherit);
            run(Step.LEASE, partition.wantedKeys() > 0, this::leaseKeys);
            run(Step.IMPORT, mustImport() && (!entry.pending() || nowMs() >= firstImportAtMs), this::importNext);
            partition.nextEarlyImport().ifPresent(slide -> run(Step.IMPORT_EARLY, true, () -> importEarly(slide)));
            run(
                    Step.REPORT,
                    mustReport(),
                    () -> services.control()
                            .edit(
                                    ControlCalls.FENCED,
                                    new ControlCalls.Fenced(streamId, entry.number(), partition.ownsThrough())));
        }
        wake();
    }

    private void run(Step step, boolean wanted, Supplier<CompletableFuture<?>> action) {
        if (wanted && running.add(step)) {
            loop.when(
                    action.get(),
                    _ -> {
                        running.remove(step);
                        if (step == Step.IMPORT) {
                            work();
                        } else {
                            wake();
                        }
                    },
                    failure -> {
                        Async.expected(failure);
                        running.remove(step);
                        wake();
                    });
        }
    }

    /** Before it takes a reading, a child must know which ones its parent has refused as `future`. */
    private CompletableFuture<?> inherit() {
        long fence = entry.after();
        return Async.then(
                        loop,
                        askParent(RefusalCalls.PAST_FENCE, true, RefusedRows.NONE),
                        rows -> rows.digests().isEmpty()
                                ? CompletableFuture.completedFuture(true)
                                : partition.remember(rows).thenApply(_ -> true))
                .thenCompose(_ -> partition.inherit(fence));
    }

    private CompletableFuture<?> leaseKeys() {
        int wanted = partition.wantedKeys();
        return Async.then(
                loop,
                askParent(PartitionCalls.GRANT_KEYS, new Command.GrantKeys(entry.keys(), wanted), wanted),
                lease -> Async.then(
                        loop,
                        partition.takeKeys(lease),
                        _ -> Async.delay(loop, lease < wanted ? SHORT_LEASE_POLL_MS : 0)));
    }

    private <Q, A> CompletableFuture<A> askParent(Method<Q, A> method, Q request, A ifItIsGone) {
        int parent = Objects.requireNonNull(entry.parent()).number();
        return services.control().map().stream(streamId)
                .flatMap(stream -> stream.partition(parent)
                        .map(known -> services.links()
                                .leaders()
                                .call(
                                        stream.groupOf(parent),
                                        known.placement().replicas(),
                                        PARENT_PATIENCE_MS,
                                        method,
                                        request)
                                .thenApply(reply -> reply.value())))
                .orElseGet(() -> CompletableFuture.completedFuture(ifItIsGone));
    }

    private CompletableFuture<?> importNext() {
        FeedId parent =
                FeedId.blocks(streamId, Objects.requireNonNull(entry.parent()).number());
        int mostBytes = mostImportBytes();
        CompletableFuture<Answer<Extract>> asked = services.links()
                .rpc()
                .askAny(
                        services.control().replicas(parent),
                        FeedReader.PATIENCE_FOR_NEW_MS,
                        PartitionCalls.EXTRACT,
                        new PartitionCalls.ExtractRequest(
                                parent,
                                entry.keys(),
                                partition.closedThrough(),
                                partition.imported(),
                                mostBytes,
                                partition.closedThrough()
                                        == Objects.requireNonNull(entry.parent())
                                                .origin(),
                                true,
                                /* through= */ entry.after()));
        return Async.then(loop, asked, answer -> {
            DiskWatch.requireOwnRoom(services.links());
            Extract extract = answer.value();
            long startedMs = nowMs();
            // A node leads one in so many of its children, and takes in as much for each of the others.
            int replicas = entry.placement().replicas().size();
            return Async.then(
                    loop,
                    partition.takeIn(extract),
                    _ -> Async.delay(loop, restMs(extract, mostBytes, replicas * (nowMs() - startedMs))));
        });
    }

    /** So that a child's rows need not wait for a hold that began just before the fence. */
    private CompletableFuture<?> importEarly(long slide) {
        FeedId parent =
                FeedId.blocks(streamId, Objects.requireNonNull(entry.parent()).number());
        CompletableFuture<Answer<EarlySlide>> asked = services.links()
                .rpc()
                .askAny(
                        services.control().replicas(parent),
                        FeedReader.PATIENCE_FOR_NEW_MS,
                        PartitionCalls.EARLY_SLIDE,
                        new PartitionCalls.EarlySlideRequest(parent, entry.keys(), slide));
        return Async.recover(
                loop,
                Async.then(
                        loop,
                        asked,
                        answer -> partition.takeInEarly(answer.value()).thenApply(_ -> true)),
                _ -> Async.delay(loop, EARLY_POLL_MS));
    }

    private int mostImportBytes() {
        return Math.clamp(
                services.partitionHeap().mostImportBytes(entry.placement().hosts()), 1, Extract.MAX_BYTES);
    }

    /**
     * Only a backlog is background work. A child that has caught up must stay so, or the fence would never come. The
     * rests shrink with the steps, so that a short heap does not slow the import.
     */
    private long restMs(Extract extract, int mostBytes, long workMs) {
        if (!extract.more()) {
            return 0;
        }
        BackgroundPace pace = services.pace();
        long longestMs = MAX_REST_MS * mostBytes / Extract.MAX_BYTES;
        long mostMs = pace.isStopped()
                ? longestMs
                : Math.min(longestMs, MAX_REST_MS_PER_SLIDE * (extract.through() - extract.after()));
        // A rest that is cut short is not charged, or the debt would grow without end.
        return pace.backlogMs() > mostMs ? mostMs : Math.min(mostMs, pace.restAfter((double) workMs));
    }

    private long nowMs() {
        return services.links().platform().clock().monotonicMs();
    }
}
