package io.surety.cluster.results;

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
import java.util.concurrent.CompletableFuture;

/** Where one assembler reads a task's feeds. Rows come through the combining tree. Used on a subscriber loop. */
final class TaskFeeds {
    private final NodeServices services;
    private final FeedCursor.Source source;
    private final Poller<Span> nextRows;
    private final Poller<Span> storedRows;

    /** {@code onInput} runs after reads have ended, once for all that end together. */
    TaskFeeds(NodeServices services, Loop loop, long taskId, Runnable onInput) {
        this.services = services;
        this.source = new FeedCursor.Source(this::read, loop, new Nudge(loop, onInput));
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

    private CompletableFuture<Span> read(FeedId feed, long after, long patienceMs) {
        if (feed.kind() == FeedId.Kind.ROWS) {
            Poller<Span> rows = patienceMs == FeedReader.PATIENCE_FOR_NEW_MS ? nextRows : storedRows;
            return rows.ask(new PartitionPoll.Ask(feed.part(), after));
        }
        return services.fanIn().decisions().readForSubscriber(feed, after, patienceMs);
    }
}
