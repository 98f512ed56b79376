package io.surety.cluster.tree;

import io.surety.cluster.tree.PartitionPoll.Ask;
import io.surety.cluster.tree.PartitionPoll.Part;
import io.surety.control.catalog.PartitionEntry;
import io.surety.dataflow.feed.Feed;
import io.surety.mesh.Async;
import io.surety.mesh.Nudge;
import io.surety.platform.Loop;
import io.surety.protocol.SuretyException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Asks partitions one by one, as its caller sees it, but sends each branch's asks together. Used on one loop. */
public final class Poller<T> {
    private final Loop loop;
    private final CombiningTree tree;
    private final Function<Ask, CompletableFuture<T>> askPartition;
    private final BiFunction<Branch, List<Ask>, CompletableFuture<List<Part<T>>>> askCombiner;
    private final Map<Integer, Bundle> bundles = new HashMap<>();
    private List<PartitionEntry> followed = List.of();

    Poller(
            Loop loop,
            CombiningTree tree,
            Function<Ask, CompletableFuture<T>> askPartition,
            BiFunction<Branch, List<Ask>, CompletableFuture<List<Part<T>>>> askCombiner) {
        this.loop = loop;
        this.tree = tree;
        this.askPartition = askPartition;
        this.askCombiner = askCombiner;
    }

    /** Names the partitions to divide into branches. Asks that are under way finish by the old ones. */
    public void follow(List<PartitionEntry> partitions) {
        if (!partitions.equals(followed)) {
            followed = partitions;
            Map<Branch, Bundle> known = new HashMap<>();
            bundles.values().forEach(bundle -> known.put(bundle.branch, bundle));
            bundles.clear();
            for (Branch branch : tree.branchesOf(partitions)) {
                if (!branch.isLeaf()) {
                    Bundle bundle = known.computeIfAbsent(branch, _ -> new Bundle(branch));
                    branch.partitions().forEach(partition -> bundles.put(partition, bundle));
                }
            }
        }
    }

    /** Fails if the partition has nothing past that slide soon. */
    public CompletableFuture<T> ask(Ask ask) {
        Bundle bundle = bundles.get(ask.partition());
        return bundle == null ? askPartition.apply(ask) : bundle.add(ask);
    }

    /** A branch's unanswered asks. Each request carries them all, so they stay together however the answers come. */
    private final class Bundle {
        private final Branch branch;
        private final Map<Ask, CompletableFuture<T>> unanswered = new LinkedHashMap<>();
        private long requests;
        private final Nudge sending = new Nudge(loop, this::send);

        Bundle(Branch branch) {
            this.branch = branch;
        }

        CompletableFuture<T> add(Ask ask) {
            sending.run();
            return unanswered.computeIfAbsent(ask, this::expiring);
        }

        /** An ask that can never be answered would otherwise hold up every reply of its branch. */
        private CompletableFuture<T> expiring(Ask ask) {
            CompletableFuture<T> answer =
                    Async.within(loop, 2 * Feed.WAIT_MS, "a partition's rows", new CompletableFuture<>());
            loop.when(answer, _ -> {}, _ -> unanswered.remove(ask, answer));
            return answer;
        }

        private void send() {
            if (unanswered.isEmpty()) {
                return;
            }
            long request = ++requests;
            List<Ask> asks = new ArrayList<>(unanswered.keySet());
            Async.when(
                    loop,
                    askCombiner.apply(branch, asks),
                    parts -> take(request, asks, parts),
                    refusal -> giveUp(request, refusal));
        }

        private void take(long request, List<Ask> asks, List<Part<T>> parts) {
            for (Part<T> part : parts) {
                CompletableFuture<T> answer = unanswered.remove(asks.get(part.index()));
                if (answer != null) {
                    answer.complete(part.value());
                }
            }
            if (parts.isEmpty()) {
                giveUp(request, SuretyException.unavailable("partitions " + branch.partitions() + " have nothing new"));
            } else if (request == requests) {
                sending.run();
            }
        }

        private void giveUp(long request, SuretyException cause) {
            if (request == requests && !sending.queued()) {
                List<CompletableFuture<T>> answers = List.copyOf(unanswered.values());
                unanswered.clear();
                answers.forEach(answer -> answer.completeExceptionally(cause));
            }
        }
    }
}
