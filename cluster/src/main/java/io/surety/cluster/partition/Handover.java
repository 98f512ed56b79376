package io.surety.cluster.partition;

import io.surety.cluster.catalog.PartitionEntry;
import io.surety.cluster.control.ControlCalls;
import io.surety.cluster.dataflow.NodeServices;
import io.surety.cluster.dataflow.PartitionCalls;
import io.surety.cluster.feed.FeedId;
import io.surety.cluster.feed.FeedReader;
import io.surety.cluster.load.ImportPace;
import io.surety.cluster.load.PartLoop;
import io.surety.cluster.net.Answer;
import io.surety.cluster.net.Async;
import io.surety.ingest.Extract;
import io.surety.ingest.Partition;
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

    private enum Step {
        IMPORT,
        INHERIT,
        REPORT
    }

    private final NodeServices services;
    private final PartLoop loop;
    private final long streamId;
    private final Partition partition;
    private final Set<Step> running = new HashSet<>();
    private final ImportPace pace = new ImportPace();
    private final long firstImportAtMs;
    private PartitionEntry entry;
    private boolean polling;
    private boolean stopped;

    Handover(NodeServices services, PartLoop loop, long streamId, PartitionEntry entry, Partition partition) {
        this.services = services;
        this.loop = loop;
        this.streamId = streamId;
        this.entry = entry;
        this.partition = partition;
        this.firstImportAtMs = nowMs() + ImportPace.firstRestMs(entry.number());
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
        return entry.after() < partition.ownsAfter();
    }

    private boolean mustReport() {
        return partition.ownsThrough() < entry.through();
    }

    private void work() {
        if (!stopped && partition.group().leads()) {
            run(Step.INHERIT, mustInherit(), () -> partition.inherit(entry.after()));
            run(Step.IMPORT, mustImport() && (!entry.pending() || nowMs() >= firstImportAtMs), this::importNext);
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

    private CompletableFuture<?> importNext() {
        FeedId parent =
                FeedId.blocks(streamId, Objects.requireNonNull(entry.parent()).number());
        long startedMs = nowMs();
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
                                partition.readingsIn(partition.closedThrough() + 1)));
        return Async.then(loop, asked, answer -> {
            DiskSpace.requireRoom(services.links().platform());
            Extract extract = answer.value();
            long askedMs = nowMs() - startedMs;
            return Async.then(loop, partition.takeIn(extract), _ -> {
                var step = new ImportPace.Step(extract.through() - extract.after(), nowMs() - startedMs, askedMs);
                return Async.delay(loop, extract.more() ? restMs(step, parent.part()) : 0);
            });
        });
    }

    private long restMs(ImportPace.Step step, int parent) {
        pace.observe(loop.nodeBusy(), nowMs());
        int siblings = services.control().map().stream(streamId)
                .map(stream -> stream.childrenOf(parent).size())
                .orElse(1);
        return pace.restMs(step, importsHere(), siblings);
    }

    /** The children that are being prepared on this node, which share one allowance of its time. */
    private long importsHere() {
        return services.control().map().streams().stream()
                .flatMap(stream -> stream.partitions().stream())
                .filter(child -> child.pending()
                        && child.placement()
                                .replicas()
                                .contains(services.links().self()))
                .count();
    }

    private long nowMs() {
        return services.links().platform().clock().monotonicMs();
    }
}
