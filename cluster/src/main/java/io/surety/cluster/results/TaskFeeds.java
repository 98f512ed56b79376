package io.surety.cluster.results;

import io.surety.cluster.catalog.PartitionEntry;
import io.surety.cluster.dataflow.NodeServices;
import io.surety.cluster.feed.FeedId;
import io.surety.cluster.feed.FeedReader;
import io.surety.cluster.net.Async;
import io.surety.cluster.net.Nudge;
import io.surety.cluster.net.Peers;
import io.surety.cluster.tree.PartitionPoll;
import io.surety.cluster.tree.Poller;
import io.surety.platform.Loop;
import io.surety.protocol.SuretyException;
import io.surety.storage.Span;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Where one assembler reads a task's feeds. Rows come through the combining tree. Used on a subscriber loop. */
final class TaskFeeds {
    /** Longer than a node that wakes from a pause takes to hear from the others again. */
    private static final long OUT_OF_REACH_MS = 1_000;

    private final NodeServices services;
    private final Map<FeedId, Long> outOfReachSinceMs = new HashMap<>();
    private final FeedCursor.Source source;
    private final Poller<Span> nextRows;
    private final Poller<Span> storedRows;

    /** {@code onInput} runs after reads have ended, once for all that end together. */
    TaskFeeds(NodeServices services, Loop loop, long taskId, Runnable onInput) {
        this.services = services;
        this.source = new FeedCursor.Source(this::readWhileInReach, loop, new Nudge(loop, onInput));
        this.nextRows = services.fanIn()
                .nextRows()
                .poller(loop, new PartitionPoll.Topic(taskId, Long.MAX_VALUE, FeedReader.PATIENCE_FOR_NEW_MS));
        this.storedRows = services.fanIn()
                .storedRows()
                .poller(loop, new PartitionPoll.Topic(taskId, Long.MAX_VALUE, FeedReader.PATIENCE_FOR_KNOWN_MS));
    }

    FeedCursor cursor(FeedId feed, long after) {
        return new FeedCursor(source, feed, after);
    }

    /** Names the partitions whose rows are read from now on. */
    void follow(List<PartitionEntry> partitions) {
        nextRows.follow(partitions);
        storedRows.follow(partitions);
    }

    /** A node can be in the majority and still have lost its links to all three copies. Its subscribers must move on. */
    private CompletableFuture<Span> readWhileInReach(FeedId feed, long after, long patienceMs) {
        Peers peers = services.links().peers();
        List<String> replicas = services.control().replicas(feed);
        if (replicas.isEmpty() || replicas.stream().anyMatch(peers::reachable)) {
            outOfReachSinceMs.remove(feed);
            return read(feed, after, patienceMs);
        }
        long nowMs = services.links().platform().clock().monotonicMs();
        // Reading ahead holds nobody up, and the partition's rows may yet be withheld.
        if (patienceMs != FeedReader.PATIENCE_FOR_NEW_MS
                && nowMs - outOfReachSinceMs.computeIfAbsent(feed, _ -> nowMs) > OUT_OF_REACH_MS) {
            throw SuretyException.unavailable(
                    "node " + peers.self() + " reaches no copy of " + feed + ", which is on " + replicas);
        }
        // A combiner may still reach one.
        return Async.map(source.loop(), read(feed, after, patienceMs), span -> {
            outOfReachSinceMs.remove(feed);
            return span;
        });
    }

    private CompletableFuture<Span> read(FeedId feed, long after, long patienceMs) {
        if (feed.kind() == FeedId.Kind.ROWS) {
            Poller<Span> rows = patienceMs == FeedReader.PATIENCE_FOR_NEW_MS ? nextRows : storedRows;
            return services.feeds().reader().orInPieces(feed, rows.ask(new PartitionPoll.Ask(feed.part(), after)));
        }
        return services.fanIn().decisions().readForSubscriber(feed, after, patienceMs);
    }
}
