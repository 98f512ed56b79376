package io.surety.stages.combine;

import io.surety.control.catalog.PartitionEntry;
import io.surety.dataflow.feed.FeedId;
import io.surety.mesh.Answer;
import io.surety.mesh.Async;
import io.surety.mesh.ClusterClock;
import io.surety.mesh.Rpc;
import io.surety.operators.counts.ValueRange;
import io.surety.platform.Loop;
import io.surety.platform.Timings;
import io.surety.stages.shared.LocalCounts;
import io.surety.stages.shared.NodeServices;
import io.surety.stages.shared.PartitionCalls;
import io.surety.stages.tree.Branch;
import io.surety.storage.Span;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The edge by value range: who holds a scope's counts, and which of their replicas is asked when. */
public final class CountsEdge implements ClosedInputs.Sources {
    /** How long after a slide's close its counts normally take to come up one level of the tree. */
    private static final long DUE_MS_PER_LEVEL = 35;

    /** A busy worker can keep a weak task waiting for many seconds. Meanwhile the other owners of its range answer. */
    private static final long STUCK_MS = 60_000;

    private final NodeServices services;
    private final CountsScope scope;
    private List<PartitionEntry> owners = List.of();
    private List<Branch> branches = List.of();

    public CountsEdge(NodeServices services, CountsScope scope) {
        this.services = services;
        this.scope = scope;
    }

    @Override
    public List<Branch> branchesAt(long slide) {
        List<PartitionEntry> current = scope.ownersOf(services.control().map(), slide);
        if (!current.equals(owners)) {
            owners = current;
            branches = services.fanIn().tree().branchesOf(owners);
        }
        return branches;
    }

    /** A replica here that is merely busy is waited for. Asking its peers too would triple the work just when CPU is short. */
    @Override
    public CompletableFuture<Span> read(Loop loop, Branch branch, ValueRange range, long after) {
        FeedId blocks = scope.hostOf(branch);
        LocalCounts local = services.localCounts().get(blocks);
        List<String> hosts = services.control().replicas(blocks);
        PartitionCalls.CountsRequest request = scope.request(branch, range, after);
        long patienceMs = patienceMs(branch, after);
        if (local == null
                || !branch.isLeaf()
                || !hosts.contains(services.links().self())) {
            return ask(branch, hosts, request, patienceMs).thenApply(Answer::value);
        }

        // Its worker may be stuck on the disk.
        var here = Async.within(loop, STUCK_MS, "this node", local.counts(request, patienceMs));
        return Async.recover(loop, here, _ -> ask(branch, hosts, request, 0).thenApply(Answer::value));
    }

    private CompletableFuture<Answer<Span>> ask(
            Branch branch, List<String> hosts, PartitionCalls.CountsRequest request, long patienceMs) {
        Rpc rpc = services.links().rpc();
        if (!branch.isLeaf()) {
            return rpc.askAny(
                    hosts, patienceMs, CombinerCalls.COUNTS, new CombinerCalls.About<>(branch.keys(), request));
        }
        // The first replica leads, and so closes a slide before the others.
        return rpc.askInTurn(hosts, patienceMs, PartitionCalls.COUNTS, request);
    }

    /** Among hundreds of nodes one is always slow, so a second replica is asked as soon as a slide is overdue. */
    private long patienceMs(Branch branch, long after) {
        long nowMs = services.links().clock().nowMs();
        return services.control().map().stream(scope.streamId())
                .filter(stream -> stream.definition().wallClock() && nowMs != ClusterClock.UNKNOWN)
                .map(stream -> stream.timetable().dueAtMs(after + 1) + (branch.height() + 1) * DUE_MS_PER_LEVEL - nowMs)
                .filter(untilDueMs -> untilDueMs > 0 && untilDueMs < Timings.PATIENCE_FOR_NEW_MS)
                .orElse(Timings.PATIENCE_FOR_NEW_MS);
    }
}
