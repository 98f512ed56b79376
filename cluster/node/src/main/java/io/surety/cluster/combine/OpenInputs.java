package io.surety.cluster.combine;

import io.surety.cluster.services.NodeServices;
import io.surety.cluster.services.PartitionCalls;
import io.surety.cluster.services.PartitionCalls.Piece;
import io.surety.cluster.tree.Branch;
import io.surety.control.catalog.PartitionEntry;
import io.surety.mesh.Answer;
import io.surety.mesh.Async;
import io.surety.mesh.Rpc;
import io.surety.operators.counts.ValueRange;
import io.surety.platform.HeapBudget;
import io.surety.platform.Loop;
import io.surety.protocol.SuretyException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * The newest that the branches of a scope have said of slides that may still be open, for a range owner or a combiner.
 * A slide's branches hold each key once, so together their pieces are a subset of its saved readings. They can be asked for
 * again, so they are charged below every task.
 */
public final class OpenInputs {
    private static final long REPLICA_PATIENCE_MS = 30;
    private static final long PARTITION_PATIENCE_MS = 80;

    private static final int PIECE_OVERHEAD_BYTES = 80;

    /** Asking for it all again at once would only have the partitions count it again. */
    private static final long REST_AFTER_EVICTION_MS = 10_000;

    private final NodeServices services;
    private final Loop loop;
    private final CountsScope scope;
    private final NavigableMap<Long, Slide> slides = new TreeMap<>();
    private final HeapBudget.Claim claim;
    private long heapBytes;
    private long restUntilMs = Long.MIN_VALUE;

    /** A piece for each branch. An answer goes to the slide that was asked about, so one that is forgotten stays so. */
    private static final class Slide {
        final List<Branch> branches;
        final Piece[] pieces;

        Slide(long slide, List<Branch> branches) {
            this.branches = branches;
            this.pieces = new Piece[branches.size()];
            Arrays.fill(pieces, new Piece(slide, 0, new byte[0]));
        }

        /** Returns by how many bytes it has grown. */
        int take(int branch, Piece piece) {
            Piece old = pieces[branch];
            pieces[branch] = piece.version() > old.version() ? piece : old;
            return pieces[branch].counts().length - old.counts().length;
        }

        long heapBytes() {
            return Arrays.stream(pieces)
                    .mapToLong(piece -> PIECE_OVERHEAD_BYTES + piece.counts().length)
                    .sum();
        }
    }

    public OpenInputs(NodeServices services, Loop loop, CountsScope scope) {
        this.services = services;
        this.loop = loop;
        this.scope = scope;
        this.claim = services.links().platform().heap().claim(HeapBudget.Use.TASKS, () -> loop.execute(this::charge));
    }

    /** Asks every branch what has changed in (after, through], and waits only briefly for each. Throws while heap is short. */
    public List<CompletableFuture<Boolean>> refresh(long after, long through, ValueRange range) {
        if (nowMs() < restUntilMs) {
            throw SuretyException.unavailable(services.links().self() + " has no heap for the counts of open slides");
        }
        List<CompletableFuture<Boolean>> answers = new ArrayList<>();
        for (long from = after; from < through; ) {
            List<PartitionEntry> owners = scope.ownersOf(services.control().map(), from + 1);
            long to = owners.stream().mapToLong(PartitionEntry::through).reduce(through, Math::min);
            List<Branch> branches = services.fanIn().tree().branchesOf(owners);
            List<Slide> asked = new ArrayList<>();
            for (long slide = from + 1; slide <= to; slide++) {
                asked.add(divided(slide, branches));
            }
            for (int branch = 0; branch < branches.size(); branch++) {
                answers.add(ask(branch, from, asked, range));
            }
            from = to;
        }
        return answers;
    }

    /** The counts that are known of a slide, one from each branch that has any. */
    public List<byte[]> countsOf(long slide) {
        Slide known = slides.get(slide);
        return known == null
                ? List.of()
                : Arrays.stream(known.pieces)
                        .map(Piece::counts)
                        .filter(counts -> counts.length > 0)
                        .toList();
    }

    public void forget(Predicate<Long> which) {
        slides.keySet().stream().filter(which).toList().forEach(this::drop);
        charge();
    }

    public void forgetThrough(long last) {
        List.copyOf(slides.headMap(last, true).keySet()).forEach(this::drop);
        charge();
    }

    private void drop(long slide) {
        Slide dropped = slides.remove(slide);
        heapBytes -= dropped == null ? 0 : dropped.heapBytes();
    }

    private void charge() {
        if (heapBytes > 0 && !claim.hold(heapBytes, Integer.MIN_VALUE)) {
            restUntilMs = nowMs() + REST_AFTER_EVICTION_MS;
            slides.clear();
            heapBytes = 0;
        }
        if (heapBytes == 0) {
            claim.release();
        }
    }

    private void take(Slide asked, int branch, Piece piece) {
        if (slides.get(piece.slide()) == asked) {
            heapBytes += asked.take(branch, piece);
        }
    }

    private long nowMs() {
        return services.links().platform().clock().monotonicMs();
    }

    /** A slide by these branches. Pieces of any others go, since a child has copies of its parent's readings. */
    private Slide divided(long slide, List<Branch> branches) {
        Slide old = slides.get(slide);
        if (old != null && old.branches.equals(branches)) {
            return old;
        }
        Slide fresh = new Slide(slide, branches);
        for (int index = 0; old != null && index < old.pieces.length; index++) {
            int branch = branches.indexOf(old.branches.get(index));
            if (branch >= 0) {
                var _ = fresh.take(branch, old.pieces[index]);
            }
        }
        drop(slide);
        slides.put(slide, fresh);
        heapBytes += fresh.heapBytes();
        return fresh;
    }

    private CompletableFuture<Boolean> ask(int index, long after, List<Slide> asked, ValueRange range) {
        Branch branch = asked.getFirst().branches.get(index);
        PartitionCalls.OpenRequest request = new PartitionCalls.OpenRequest(
                scope.request(branch, range, after),
                asked.stream().map(slide -> slide.pieces[index].version()).toList());
        CompletableFuture<Boolean> taken = Async.map(loop, send(branch, request), pieces -> {
            pieces.forEach(piece -> take(asked.get((int) (piece.slide() - after - 1)), index, piece));
            charge();
            return true;
        });
        // At each level, a combiner may be silent before the next one starts to wait.
        long patienceMs = PARTITION_PATIENCE_MS + branch.height() * REPLICA_PATIENCE_MS;
        return Async.orElse(Async.within(loop, patienceMs, "open counts", taken), false);
    }

    /** Should a branch's combiners all be lost, this node stands in for them. */
    private CompletableFuture<List<Piece>> send(Branch branch, PartitionCalls.OpenRequest request) {
        Rpc rpc = services.links().rpc();
        if (branch.isLeaf()) {
            return rpc.askInTurn(
                            services.control().nearest(scope.hostOf(branch)),
                            REPLICA_PATIENCE_MS,
                            PartitionCalls.OPEN_COUNTS,
                            request)
                    .thenApply(Answer::value);
        }
        var about = new CombinerCalls.About<>(branch.keys(), request);
        List<String> hosts = scope.combinersOf(branch, services);
        var asked = rpc.askInTurn(hosts, REPLICA_PATIENCE_MS, CombinerCalls.OPEN_COUNTS, about);
        return rpc.orSelf(asked, hosts, CombinerCalls.OPEN_COUNTS, about);
    }
}
