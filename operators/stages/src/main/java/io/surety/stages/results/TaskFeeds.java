package io.surety.stages.results;

import io.surety.control.catalog.PartitionEntry;
import io.surety.dataflow.feed.FeedId;
import io.surety.mesh.Async;
import io.surety.mesh.Nudge;
import io.surety.mesh.Peers;
import io.surety.platform.Loop;
import io.surety.platform.Timings;
import io.surety.protocol.SuretyException;
import io.surety.stages.shared.NodeServices;
import io.surety.stages.tree.PartitionPoll;
import io.surety.stages.tree.Poller;
import io.surety.storage.Span;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Where one assembler reads a task's feeds. Rows come through the combining tree. Used on a subscriber loop. */
final class TaskFeeds {

    private final NodeServices services;
    private final Map<FeedId, Long> outOfReachSinceMs = new HashMap<>();
    private final FeedCursor.Source source;
    private final Poller<Span> nextRows;
    private final Poller<Span> storedRows;
    private final long taskId;
    private List<PartitionEntry> followed = List.of();
    private @Nullable Loading loading;

    /** The first reads of the partitions that a result is wanted from. */
    private record Loading(long windowEnd, Poller<Span> rows) {}

    /** {@code onInput} runs after reads have ended, once for all that end together. */
    TaskFeeds(NodeServices services, Loop loop, long taskId, Runnable onInput) {
        this.services = services;
        this.taskId = taskId;
        this.source = new FeedCursor.Source(this::readWhileInReach, loop, new Nudge(loop, onInput));
        this.nextRows = services.fanIn()
                .nextRows()
                .poller(loop, new PartitionPoll.Topic(taskId, Long.MAX_VALUE, Timings.PATIENCE_FOR_NEW_MS));
        this.storedRows = services.fanIn()
                .storedRows()
                .poller(loop, new PartitionPoll.Topic(taskId, Long.MAX_VALUE, Timings.PATIENCE_FOR_KNOWN_MS));
    }

    FeedCursor cursor(FeedId feed, long after) {
        return new FeedCursor(source, feed, after);
    }

    /** Names the partitions whose rows are read from now on. */
    void follow(List<PartitionEntry> partitions) {
        followed = partitions;
        nextRows.follow(partitions);
        storedRows.follow(partitions);
    }

    /** A node can be in the majority and still have lost its links to all three copies. Its subscribers must move on. */
    private CompletableFuture<Span> readWhileInReach(FeedId feed, long after, long wanted, FeedCursor.Need need) {
        Peers peers = services.links().peers();
        List<String> replicas = services.control().replicas(feed);
        if (replicas.isEmpty() || replicas.stream().anyMatch(peers::reachable)) {
            outOfReachSinceMs.remove(feed);
            return read(feed, after, wanted, need);
        }
        long nowMs = services.links().platform().clock().monotonicMs();
        // Reading ahead holds nobody up, and the partition's rows may yet be withheld.
        if (need != FeedCursor.Need.NEXT
                && nowMs - outOfReachSinceMs.computeIfAbsent(feed, _ -> nowMs) > Timings.OUT_OF_REACH_MS) {
            throw SuretyException.unavailable(
                    "node " + peers.self() + " reaches no copy of " + feed + ", which is on " + replicas);
        }
        // A combiner may still reach one.
        return Async.map(source.loop(), read(feed, after, wanted, need), span -> {
            outOfReachSinceMs.remove(feed);
            return span;
        });
    }

    private Poller<Span> firstRows(long windowEnd) {
        if (loading == null || loading.windowEnd != windowEnd) {
            loading = new Loading(
                    windowEnd,
                    services.fanIn()
                            .nextRows()
                            .poller(
                                    source.loop(),
                                    new PartitionPoll.Topic(taskId, windowEnd, Timings.PATIENCE_FOR_KNOWN_MS)));
        }
        loading.rows.follow(followed);
        return loading.rows;
    }

    private CompletableFuture<Span> read(FeedId feed, long after, long wanted, FeedCursor.Need need) {
        if (feed.kind() == FeedId.Kind.ROWS) {
            Poller<Span> rows = switch (need) {
                case NEXT -> nextRows;
                case KNOWN -> storedRows;
                case FIRST -> firstRows(wanted);
            };
            return services.feeds().reader().orInPieces(feed, rows.ask(new PartitionPoll.Ask(feed.part(), after)));
        }
        return services.fanIn().decisions().readForSubscriber(feed, after);
    }
}
