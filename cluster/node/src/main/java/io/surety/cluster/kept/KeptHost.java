package io.surety.cluster.kept;

import io.surety.api.KeptBatches.Batch;
import io.surety.backup.CaptureFiles;
import io.surety.backup.Cut;
import io.surety.cluster.services.NodeServices;
import io.surety.cluster.services.SideHost;
import io.surety.consensus.Group;
import io.surety.control.catalog.SideGroup;
import io.surety.dataflow.load.DiskWatch;
import io.surety.mesh.Answer;
import io.surety.mesh.Async;
import io.surety.mesh.ClusterClock;
import io.surety.mesh.Leaders;
import io.surety.platform.Platform;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** This node's replica of the group that keeps refused messages. */
public final class KeptHost extends SideHost {
    private static final long KEPT_MS = Duration.ofDays(1).toMillis();
    private static final long UPKEEP_PERIOD_MS = 5_000;
    private static final long PEER_PATIENCE_MS = 500;

    /** For each space. All groups share one write-ahead log, so a flood of refusals must stay a small part of it. */
    private static final int BYTES_A_MS = 2_000;

    /** At most 500 batches a second in all, so that their times, which must differ, stay true. */
    private static final int LEAST_MS_A_BATCH = 6;

    private static final long BURST_MS = 250;

    private final KeptMachine machine;
    private final Group<Boolean> group;
    private final long[] paidUpAtMs = {Long.MIN_VALUE, Long.MIN_VALUE, Long.MIN_VALUE};
    private long scrubbedPage = Long.MIN_VALUE;

    /** Called on the main loop. */
    public KeptHost(NodeServices services, SideGroup entry, boolean brandNew) {
        super(services, entry);
        this.machine = new KeptMachine(
                loop, new PageFiles(links.platform().disk(), loop), services.pace()::restAfterCopying, this::askPeers);
        this.group = open(machine, brandNew);
        links.rpc().serve(KeptCalls.PAGE, page -> Async.call(loop, () -> machine.supply(page)));
        Leaders.Office office = links.leaders().open(entry.name(), group, loop);
        office.serve(KeptCalls.KEEP, this::keep);
        office.serve(
                Cut.KEPT,
                order -> Async.then(loop, services.control().reached(order.version()), _ -> capture(order.backupId())));
        office.serve(
                KeptCalls.DISCARD,
                throughMs -> Async.map(loop, group.propose(KeptMachine.discard(throughMs)), _ -> machine.newestMs()));
        office.serve(
                KeptCalls.READ,
                read -> machine.newestMs() < read.throughMs()
                        ? Async.unavailable("the kept messages have a new leader")
                        : machine.read(read.afterMs(), read.throughMs()));
        repeatUntilDeleted(UPKEEP_PERIOD_MS, this::upkeep);
    }

    /** Deletes a copy that was moved away while this node was down. */
    public static void deleteLeftovers(Platform platform) {
        loopOf(platform).execute(() -> platform.disk().delete(PageFiles.DIRECTORY));
    }

    private CompletableFuture<Boolean> keep(KeptCalls.Keep keep) {
        if (!keep.space().displacing() && !machine.hasRoom(keep)) {
            return CompletableFuture.completedFuture(false);
        }
        DiskWatch.requireRoom(group.status());
        long clusterTimeMs = requireClusterTimeMs();
        int space = keep.space().shelf().ordinal();
        long nowMs = links.platform().clock().monotonicMs();
        if (paidUpAtMs[space] > nowMs + BURST_MS) {
            throw new SuretyException(ErrorCode.OVERLOADED, "refused messages come faster than they can be kept");
        }
        paidUpAtMs[space] =
                Math.max(paidUpAtMs[space], nowMs) + Math.max(LEAST_MS_A_BATCH, keep.content().length / BYTES_A_MS);
        return group.propose(KeptMachine.keep(clusterTimeMs, keep));
    }

    /** Only a commit proves that this leader has every batch. */
    private CompletableFuture<Cut.OfKept> capture(long backupId) {
        return Async.then(loop, group.propose(KeptMachine.discard(0)), _ -> {
            List<Long> pages = machine.pages();
            return Async.map(
                    loop,
                    machine.snapshot(),
                    snapshot -> new Cut.OfKept(CaptureFiles.write(links, backupId, snapshot), pages));
        });
    }

    private CompletableFuture<List<Batch>> askPeers(long page) {
        List<String> peers = placement().hosts().stream()
                .filter(node -> !node.equals(links.self()))
                .toList();
        return links.rpc().askAny(peers, PEER_PATIENCE_MS, KeptCalls.PAGE, page).thenApply(Answer::value);
    }

    private void upkeep() {
        long nowMs = links.clock().nowMs();
        if (group.leads() && nowMs != ClusterClock.UNKNOWN && machine.holdsAnyThrough(nowMs - KEPT_MS)) {
            Async.when(loop, group.propose(KeptMachine.discard(nowMs - KEPT_MS)), _ -> {}, _ -> {});
        }
        scrubbedPage = machine.scrubAfter(scrubbedPage);
    }

    @Override
    protected Group<?> group() {
        return group;
    }

    @Override
    protected void release() {
        machine.delete();
    }
}
