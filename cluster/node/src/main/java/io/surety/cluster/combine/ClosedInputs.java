package io.surety.cluster.combine;

import io.surety.cluster.services.NodeServices;
import io.surety.cluster.services.PartitionCalls;
import io.surety.cluster.tree.Branch;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.Standing;
import io.surety.mesh.Answer;
import io.surety.mesh.Async;
import io.surety.mesh.Rpc;
import io.surety.operators.counts.ValueRange;
import io.surety.platform.Loop;
import io.surety.storage.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Pulls closed slides' counts from the branches of a scope, for a range owner or a combiner. The branches hold each key
 * once, and each is asked only for what follows its last answer, so no contribution can count twice.
 */
public final class ClosedInputs {
    private static final Span NOTHING = Span.empty(Long.MIN_VALUE, Long.MIN_VALUE);
    /** How long after a slide's close its counts normally take to come up one level of the tree. */
    private static final long DUE_MS_PER_LEVEL = 35;

    private final NodeServices services;
    private final Loop loop;
    private final CountsScope scope;
    private final Runnable onAnswer;
    private List<PartitionEntry> owners = List.of();
    private List<Input> inputs = List.of();
    private long after;

    private static final class Input {
        final Branch branch;
        Span pending = NOTHING;
        ValueRange pendingRange = ValueRange.ALL;
        boolean pulling;
        long askedAfter;

        Input(Branch branch) {
            this.branch = branch;
        }
    }

    public ClosedInputs(NodeServices services, Loop loop, CountsScope scope, Runnable onAnswer) {
        this.services = services;
        this.loop = loop;
        this.scope = scope;
        this.onAnswer = onAnswer;
    }

    /**
     * Turns to the partitions that hold the slide past this one, and says whether there are any. One that was split
     * supplies none past its fence.
     */
    public boolean follow(long slide) {
        List<PartitionEntry> current = scope.ownersOf(services.control().map(), slide + 1);
        if (slide != after || !current.equals(owners)) {
            after = slide;
            owners = current;
            inputs = services.fanIn().tree().branchesOf(owners).stream()
                    .map(this::inputOf)
                    .toList();
            inputs.stream().filter(input -> input.pending.through() <= slide).forEach(input -> input.pending = NOTHING);
        }
        return !owners.isEmpty();
    }

    /** The slide up to which every branch has answered for this range. */
    public long through(ValueRange range) {
        // A partition that was taken back has slides past its fence.
        long through = owners.stream().mapToLong(PartitionEntry::through).reduce(Long.MAX_VALUE, Math::min);
        for (Input input : inputs) {
            if (!input.pendingRange.equals(range)) {
                input.pending = NOTHING;
            }
            through = Math.min(through, input.pending.through());
        }
        return through;
    }

    /** The branches' counts, by slide, of the next slides up to one that all have answered for. */
    public SortedMap<Long, List<byte[]>> contributions(long through) {
        SortedMap<Long, List<byte[]>> contributions = new TreeMap<>();
        for (Input input : inputs) {
            for (Span.Item item : input.pending.slice(after, through).items()) {
                contributions
                        .computeIfAbsent(item.slide(), _ -> new ArrayList<>())
                        .add(item.value());
            }
        }
        return contributions;
    }

    /** Asks every branch that has not answered for the next slide. */
    public void pull(ValueRange range) {
        inputs.stream()
                .filter(input -> !input.pulling && input.pending.through() <= after)
                .forEach(input -> pull(input, range));
    }

    /** Of the answers that it has yet to pass. */
    public long heapBytes() {
        return inputs.stream()
                .flatMap(input -> input.pending.items().stream())
                .mapToLong(item -> item.value().length)
                .sum();
    }

    public void stop() {
        inputs = List.of();
    }

    /** A request for slides that have since been skipped is abandoned, since their blocks may be gone. */
    private Input inputOf(Branch branch) {
        return inputs.stream()
                .filter(input -> input.branch.equals(branch) && (!input.pulling || input.askedAfter == after))
                .findFirst()
                .orElseGet(() -> new Input(branch));
    }

    private void pull(Input input, ValueRange range) {
        input.pulling = true;
        input.askedAfter = after;
        Runnable ask =
                () -> Async.insist(loop, () -> inputs.contains(input), () -> ask(input.branch, range), answer -> {
                    input.pulling = false;
                    input.pending = answer.value();
                    input.pendingRange = range;
                    onAnswer.run();
                });
        services.control().inGoodTime(loop, scope.streamId(), after + 1, ask);
    }

    private boolean isBackfill() {
        return services.control()
                .map()
                .counts(scope.countsId())
                .filter(counts -> counts.standing() == Standing.BACKFILL)
                .isPresent();
    }

    private CompletableFuture<Answer<Span>> ask(Branch branch, ValueRange range) {
        Rpc rpc = services.links().rpc();
        List<String> hosts = services.control().replicas(scope.hostOf(branch));
        PartitionCalls.CountsRequest request = scope.request(branch, range, after);
        long patienceMs =
                services.control().patienceMs(scope.streamId(), after + 1, (branch.height() + 1) * DUE_MS_PER_LEVEL);
        if (!branch.isLeaf()) {
            return rpc.askInTurn(
                    scope.combinersOf(branch, services),
                    patienceMs,
                    CombinerCalls.COUNTS,
                    new CombinerCalls.About<>(branch.keys(), request));
        }
        // The first replica leads, and so closes a slide before the others.
        List<String> nearest = services.control().nearest(scope.hostOf(branch));
        // No result waits for a backfill, so one replica counts for all the owners.
        boolean computesHere = nearest.indexOf(services.links().self()) == 0 && !isBackfill();
        return rpc.askInTurn(computesHere ? nearest : hosts, patienceMs, PartitionCalls.COUNTS, request);
    }
}
