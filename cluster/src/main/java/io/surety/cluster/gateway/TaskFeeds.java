package io.surety.cluster.gateway;

import io.surety.cluster.catalog.PartitionEntry;
import io.surety.cluster.dataflow.NodeServices;
import io.surety.cluster.feed.FeedId;
import io.surety.cluster.feed.FeedReader;
import io.surety.cluster.net.Nudge;
import io.surety.cluster.tree.PartitionPoll;
import io.surety.cluster.tree.Poller;
import io.surety.platform.Loop;
import io.surety.storage.Span;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Where one assembler reads a task's feeds. Rows come through the combining tree. Used on a subscriber loop. */
final class TaskFeeds {
    private final FeedReader reader;
    private final FeedCursor.Source source;
    private final Map<Long, Poller<Span>> rowsByPatience = new TreeMap<>();

    /** {@code onInput} runs after reads have ended, once for all that end together. */
    TaskFeeds(NodeServices services, Loop loop, long taskId, Runnable onInput) {
        this.reader = services.feeds().reader();
        this.source = new FeedCursor.Source(this::read, loop, new Nudge(loop, onInput));
        for (long patienceMs : List.of(FeedReader.PATIENCE_FOR_NEW_MS, FeedReader.PATIENCE_FOR_KNOWN_MS)) {
            rowsByPatience.put(
                    patienceMs,
                    services.fanIn().rows().poller(loop, new PartitionPoll.Topic(taskId, Long.MAX_VALUE, patienceMs)));
        }
    }

    FeedCursor cursor(FeedId feed, long after) {
        return new FeedCursor(source, feed, after);
    }

    /** Names the partitions whose rows are read from now on. */
    void follow(List<PartitionEntry> partitions) {
        rowsByPatience.values().forEach(poller -> poller.follow(partitions));
    }

    private CompletableFuture<Span> read(FeedId feed, long after, long patienceMs) {
        return feed.kind() == FeedId.Kind.ROWS
                ? Objects.requireNonNull(rowsByPatience.get(patienceMs)).ask(new PartitionPoll.Ask(feed.part(), after))
                : reader.read(feed, after, Long.MAX_VALUE, patienceMs);
    }
}
