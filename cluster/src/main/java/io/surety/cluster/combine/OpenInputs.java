package io.surety.cluster.combine;

import io.surety.cluster.catalog.PartitionEntry;
import io.surety.cluster.dataflow.NodeServices;
import io.surety.cluster.dataflow.PartitionCalls;
import io.surety.cluster.dataflow.PartitionCalls.Piece;
import io.surety.cluster.net.Answer;
import io.surety.cluster.net.Async;
import io.surety.cluster.net.Rpc;
import io.surety.cluster.tree.Branch;
import io.surety.operators.counts.ValueRange;
import io.surety.platform.Loop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * The newest that the branches of a scope have said of slides that may still be open, for a range owner or a combiner.
 * A slide's branches hold each key once, so together their pieces are a subset of its saved readings.
 */
public final class OpenInputs {
    private static final long REPLICA_PATIENCE_MS = 30;
    private static final long PARTITION_PATIENCE_MS = 80;

    private static final int PIECE_OVERHEAD_BYTES = 80;

    private final NodeServices services;
    private final Loop loop;
    private final CountsScope scope;
    private final NavigableMap<Long, Slide> slides = new TreeMap<>();

    /** A piece for each branch. An answer goes to the slide that was asked about, so one that is forgotten stays so. */
    private static final class Slide {
        final List<Branch> branches;
        final Piece[] pieces;

        Slide(long slide, List<Branch> branches) {
            this.branches = branches;
            this.pieces = new Piece[branches.size()];
            Arrays.fill(pieces, new Piece(slide, 0, new byte[0]));
        }

        void take(int branch, Piece piece) {
            if (piece.version() > pieces[branch].version()) {
                pieces[branch] = piece;
            }
        }
    }

    public OpenInputs(NodeServices services, Loop loop, CountsScope scope) {
        this.services = services;
        this.loop = loop;
        this.scope = scope;
    }

    /** Asks every branch what has changed in (after, through], and waits only briefly for each. */
    public List<CompletableFuture<Boolean>> refresh(long after, long through, ValueRange range) {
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

    /** Visits every piece. */
    long heapBytes() {
        return slides.values().stream()
                .flatMap(slide -> Arrays.stream(slide.pieces))
                .mapToLong(piece -> PIECE_OVERHEAD_BYTES + piece.counts().length)
                .sum();
    }

    public void forget(Predicate<Long> which) {
        slides.keySet().removeIf(which);
    }

    public void forgetThrough(long last) {
        slides.headMap(last, true).clear();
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
                fresh.take(branch, old.pieces[index]);
            }
        }
        slides.put(slide, fresh);
        return fresh;
    }

    private CompletableFuture<Boolean> ask(int index, long after, List<Slide> asked, ValueRange range) {
        Branch branch = asked.getFirst().branches.get(index);
        PartitionCalls.OpenRequest request = new PartitionCalls.OpenRequest(
                scope.request(branch, range, after),
                asked.stream().map(slide -> slide.pieces[index].version()).toList());
        CompletableFuture<Boolean> taken = Async.map(loop, send(branch, request), pieces -> {
            pieces.forEach(piece -> asked.get((int) (piece.slide() - after - 1)).take(index, piece));
            return true;
        });
        // At each level, a combiner may be silent before the next one starts to wait.
        long patienceMs = PARTITION_PATIENCE_MS + branch.height() * REPLICA_PATIENCE_MS;
        return Async.orElse(Async.within(loop, patienceMs, "open counts", taken), false);
    }

    /** Should a branch's combiners all be lost, this node stands in for them. */
    private CompletableFuture<List<Piece>> send(Branch branch, PartitionCalls.OpenRequest request) {
        Rpc rpc = services.links().rpc();
        List<String> hosts = services.control().replicas(scope.hostOf(branch));
        if (branch.isLeaf()) {
            return rpc.askAny(hosts, REPLICA_PATIENCE_MS, PartitionCalls.OPEN_COUNTS, request)
                    .thenApply(Answer::value);
        }
        var about = new CombinerCalls.About<>(branch.keys(), request);
        return rpc.askAnyOrSelf(hosts, REPLICA_PATIENCE_MS, CombinerCalls.OPEN_COUNTS, about);
    }
}
