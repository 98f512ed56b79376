package io.surety.cluster.kept;

import io.surety.api.KeptBatches.Batch;
import io.surety.cluster.services.Hosted;
import io.surety.cluster.services.NodeServices;
import io.surety.consensus.Group;
import io.surety.consensus.GroupSpec;
import io.surety.control.ControlView;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.KeptEntry;
import io.surety.control.catalog.Placement;
import io.surety.dataflow.load.DiskWatch;
import io.surety.mesh.Answer;
import io.surety.mesh.Async;
import io.surety.mesh.ClusterClock;
import io.surety.mesh.Leaders;
import io.surety.mesh.Links;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** This node's replica of the group that keeps refused messages. */
public final class KeptHost implements Hosted {
    private static final long KEPT_MS = Duration.ofDays(1).toMillis();
    private static final long UPKEEP_PERIOD_MS = 5_000;
    private static final long PEER_PATIENCE_MS = 500;

    /** For each space. All groups share one write-ahead log, so a flood of refusals must stay a small part of it. */
    private static final int BYTES_A_MS = 2_000;

    /** At most 500 batches a second in all, so that their times, which must differ, stay true. */
    private static final int LEAST_MS_A_BATCH = 6;

    private static final long BURST_MS = 250;

    private final Links links;
    private final Loop loop;
    private final KeptMachine machine;
    private final Group<Boolean> group;
    private final long[] paidUpAtMs = {Long.MIN_VALUE, Long.MIN_VALUE, Long.MIN_VALUE};
    private Placement placement;
    private long scrubbedPage = Long.MIN_VALUE;
    private boolean deleted;

    /** Called on the main loop. */
    public KeptHost(NodeServices services, KeptEntry entry, boolean brandNew) {
        this.links = services.links();
        this.loop = loopOf(links.platform());
        this.placement = entry.placement();
        this.machine =
                new KeptMachine(loop, new PageFiles(links.platform().disk(), loop), services.pace(), this::askPeers);
        List<String> holders = placement.replicas();
        ControlView control = services.control();
        // This group cannot be deleted and made again, so if all its disks are gone, removing a holder gives it up.
        BooleanSupplier mayFound = () -> control.predates(entry.version())
                || holders.stream().anyMatch(control.map().removed()::contains);
        this.group = links.consensus()
                .open(new GroupSpec(KeptEntry.NAME, placement.founders(), brandNew, holders, mayFound), machine, loop);
        links.rpc().serve(KeptCalls.PAGE, page -> Async.call(loop, () -> machine.supply(page)));
        Leaders.Office office = links.leaders().open(KeptEntry.NAME, group, loop);
        office.serve(KeptCalls.KEEP, this::keep);
        office.serve(
                KeptCalls.DISCARD,
                throughMs -> Async.map(loop, group.propose(KeptMachine.discard(throughMs)), _ -> machine.newestMs()));
        office.serve(
                KeptCalls.READ,
                read -> machine.newestMs() < read.throughMs()
                        ? Async.unavailable("the kept messages have a new leader")
                        : machine.read(read.afterMs(), read.throughMs()));
        loop.schedule(UPKEEP_PERIOD_MS, this::upkeep);
    }

    /** Deletes a copy that was moved away while this node was down. */
    public static void deleteLeftovers(Platform platform) {
        loopOf(platform).execute(() -> platform.disk().delete(PageFiles.DIRECTORY));
    }

    /** Always the same one, so that a replica which returns cannot overtake its own deletion. */
    private static Loop loopOf(Platform platform) {
        return platform.workerLoop(0);
    }

    private CompletableFuture<Boolean> keep(KeptCalls.Keep keep) {
        if (!keep.space().displacing() && !machine.hasRoom(keep)) {
            return CompletableFuture.completedFuture(false);
        }
        DiskWatch.requireRoom(group.status());
        long clusterTimeMs = links.clock().nowMs();
        if (clusterTimeMs == ClusterClock.UNKNOWN) {
            throw SuretyException.unavailable("too few nodes agree on the time");
        }
        int space = keep.space().shelf().ordinal();
        long nowMs = links.platform().clock().monotonicMs();
        if (paidUpAtMs[space] > nowMs + BURST_MS) {
            throw new SuretyException(ErrorCode.OVERLOADED, "refused messages come faster than they can be kept");
        }
        paidUpAtMs[space] =
                Math.max(paidUpAtMs[space], nowMs) + Math.max(LEAST_MS_A_BATCH, keep.content().length / BYTES_A_MS);
        return group.propose(KeptMachine.keep(clusterTimeMs, keep));
    }

    private CompletableFuture<List<Batch>> askPeers(long page) {
        List<String> peers = placement.hosts().stream()
                .filter(node -> !node.equals(links.self()))
                .toList();
        return links.rpc().askAny(peers, PEER_PATIENCE_MS, KeptCalls.PAGE, page).thenApply(Answer::value);
    }

    private void upkeep() {
        if (deleted) {
            return;
        }
        long nowMs = links.clock().nowMs();
        if (group.leads() && nowMs != ClusterClock.UNKNOWN && machine.holdsAnyThrough(nowMs - KEPT_MS)) {
            Async.when(loop, group.propose(KeptMachine.discard(nowMs - KEPT_MS)), _ -> {}, _ -> {});
        }
        scrubbedPage = machine.scrubAfter(scrubbedPage);
        loop.schedule(UPKEEP_PERIOD_MS, this::upkeep);
    }

    @Override
    public Loop loop() {
        return loop;
    }

    @Override
    public void update(ControlState state) {
        placement = Objects.requireNonNull(state.map().kept()).placement();
        // Any leader will do, so one that leads stays.
        List<String> replicas = placement.replicas();
        group.steer(
                replicas, placement.learners(), replicas.contains(links.self()) ? links.self() : replicas.getFirst());
    }

    @Override
    public List<String> waitingFor() {
        return Stream.ofNullable(placement.waitingFor(links.self(), group.status()))
                .map(reason -> "the kept messages: " + reason)
                .toList();
    }

    @Override
    public List<String> voters() {
        return group.status().members();
    }

    /** Called on the main loop, before {@link #delete}. */
    public void leaveGroup() {
        links.leaders().close(KeptEntry.NAME);
        group.delete();
    }

    @Override
    public void delete() {
        deleted = true;
        machine.delete();
    }
}
