package io.surety.cluster.results;

import io.surety.cluster.services.NodeServices;
import io.surety.cluster.tree.PartitionPoll;
import io.surety.cluster.tree.Poller;
import io.surety.control.catalog.Backups;
import io.surety.control.catalog.PartitionEntry;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.feed.FeedReader;
import io.surety.dataflow.feed.Mark;
import io.surety.mesh.Async;
import io.surety.mesh.Nudge;
import io.surety.mesh.Peers;
import io.surety.platform.Loop;
import io.surety.protocol.HashRange;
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

    /** Longer than a failover takes, after which a copy of whatever is decided can be read again. */
    static final long STALLED_MS = 5_000;

    private final NodeServices services;
    private final HashRange share;
    private final Map<FeedId, Long> fruitlessMs = new HashMap<>();
    private final Map<FeedId, Long> outOfReachSinceMs = new HashMap<>();
    private final FeedCursor.Source source;
    private final Poller<Span> nextRows;
    private final Poller<Span> storedRows;

    /** {@code onInput} runs after reads have ended, once for all that end together. */
    TaskFeeds(NodeServices services, Loop loop, long taskId, Runnable onInput) {
        this(services, loop, taskId, HashRange.ALL, onInput);
    }

    /** The same for a view that keeps only a share of the rows. It may be given others too. */
    TaskFeeds(NodeServices services, Loop loop, long taskId, HashRange share, Runnable onInput) {
        this.services = services;
        this.share = share;
        this.source = new FeedCursor.Source(this::readUnlessStalled, loop, new Nudge(loop, onInput));
        this.nextRows = services.fanIn()
                .nextRows()
                .poller(loop, new PartitionPoll.Topic(taskId, Long.MAX_VALUE, FeedReader.PATIENCE_FOR_NEW_MS));
        this.storedRows = services.fanIn()
                .storedRows()
                .poller(loop, new PartitionPoll.Topic(taskId, Long.MAX_VALUE, FeedReader.PATIENCE_FOR_KNOWN_MS));
    }

    Backups backups() {
        return services.control().map().backups();
    }

    FeedCursor cursor(FeedId feed, long after) {
        return new FeedCursor(source, feed, after);
    }

    /** Names the partitions whose rows are read from now on. */
    void follow(List<PartitionEntry> partitions) {
        nextRows.follow(partitions);
        storedRows.follow(partitions);
    }

    /**
     * To a subscriber, a node that cannot get at decided slides looks like one that waits for new ones. So it must say so,
     * whatever the reason: it may reach only copies that are stale, such as its own.
     */
    private CompletableFuture<Span> readUnlessStalled(FeedId feed, long after, long patienceMs) {
        if (!isDecided(feed, after, patienceMs)) {
            return readWhileInReach(feed, after, patienceMs);
        }
        if (fruitlessMs.getOrDefault(feed, 0L) >= STALLED_MS) {
            fruitlessMs.remove(feed);
            throw SuretyException.unavailable("node " + services.links().self() + " cannot read " + feed
                    + " after slide " + after + ", though that is decided; go on at another node");
        }
        long startedMs = nowMs();
        CompletableFuture<Span> read = readWhileInReach(feed, after, patienceMs);
        Async.when(source.loop(), read, _ -> fruitlessMs.remove(feed), _ -> {
            // One read never counts for much, since this node may have been paused in it.
            long spentMs = Math.min(nowMs() - startedMs + FeedCursor.RETRY_DELAY_MS, STALLED_MS / 3);
            fruitlessMs.merge(feed, spentMs, Long::sum);
        });
        return read;
    }

    private boolean isDecided(FeedId feed, long after, long patienceMs) {
        Mark results = feed.kind() == FeedId.Kind.RESULTS ? services.control().mark(feed) : null;
        return patienceMs == FeedReader.PATIENCE_FOR_KNOWN_MS || (results != null && results.safe() > after);
    }

    private long nowMs() {
        return services.links().platform().clock().monotonicMs();
    }

    /** A node can be in the majority and still have lost its links to all three copies. Its subscribers must move on. */
    private CompletableFuture<Span> readWhileInReach(FeedId feed, long after, long patienceMs) {
        Peers peers = services.links().peers();
        List<String> replicas = services.control().replicas(feed);
        if (replicas.isEmpty() || replicas.stream().anyMatch(peers::reachable)) {
            outOfReachSinceMs.remove(feed);
            return read(feed, after, patienceMs);
        }
        long nowMs = nowMs();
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
        if (feed.kind() == FeedId.Kind.ROWS && share.width() == 1 && patienceMs != FeedReader.PATIENCE_FOR_NEW_MS) {
            return services.feeds()
                    .reader()
                    .orInPieces(feed, KeyRows.read(services, source.loop(), feed, share, after));
        }
        if (feed.kind() == FeedId.Kind.ROWS) {
            Poller<Span> rows = patienceMs == FeedReader.PATIENCE_FOR_NEW_MS ? nextRows : storedRows;
            return services.feeds().reader().orInPieces(feed, rows.ask(new PartitionPoll.Ask(feed.part(), after)));
        }
        return services.fanIn().decisions().readForSubscriber(feed, after, patienceMs);
    }
}
