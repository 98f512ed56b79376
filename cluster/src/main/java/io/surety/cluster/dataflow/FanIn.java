package io.surety.cluster.dataflow;

import io.surety.cluster.catalog.TaskEntry;
import io.surety.cluster.control.ControlView;
import io.surety.cluster.feed.FeedId;
import io.surety.cluster.feed.FeedReader;
import io.surety.cluster.net.Answer;
import io.surety.cluster.net.Codec;
import io.surety.cluster.net.Links;
import io.surety.cluster.tree.CombiningTree;
import io.surety.cluster.tree.GlobalsRelay;
import io.surety.cluster.tree.PartitionPoll;
import io.surety.storage.Span;
import java.util.concurrent.CompletableFuture;

/** This node's part in the combining tree, but for counts, which {@link Combiners} merge on the workers. */
public final class FanIn {
    private final Links links;
    private final ControlView control;
    private final CombiningTree tree;
    private final GlobalsRelay globals;
    private final PartitionPoll<PartitionCalls.RowsReached> progress;
    private final PartitionPoll<Span> rows;

    public FanIn(Links links, ControlView control, FeedReader reader, CombiningTree tree) {
        this.links = links;
        this.control = control;
        this.tree = tree;
        this.globals = new GlobalsRelay(links, control, reader, tree);
        this.progress = new PartitionPoll<>(
                links,
                control,
                tree,
                new PartitionPoll.Question<>(
                        "tree.rows-reached",
                        PartitionCalls.ROWS_REACHED.reply(),
                        _ -> 2 * Long.BYTES,
                        this::rowsReached));
        this.rows = new PartitionPoll<>(
                links,
                control,
                tree,
                new PartitionPoll.Question<>(
                        "tree.rows",
                        Codec.SPAN,
                        span -> span.items().stream()
                                .mapToInt(item -> item.value().length)
                                .sum(),
                        (topic, ask) -> reader.read(
                                FeedId.rows(topic.taskId(), ask.partition()),
                                ask.after(),
                                topic.limit(),
                                topic.patienceMs())));
    }

    public CombiningTree tree() {
        return tree;
    }

    public GlobalsRelay globals() {
        return globals;
    }

    /** How far the partitions' rows reach. */
    public PartitionPoll<PartitionCalls.RowsReached> progress() {
        return progress;
    }

    /** The rows themselves. */
    public PartitionPoll<Span> rows() {
        return rows;
    }

    private CompletableFuture<PartitionCalls.RowsReached> rowsReached(
            PartitionPoll.Topic topic, PartitionPoll.Ask ask) {
        long streamId =
                control.map().task(topic.taskId()).map(TaskEntry::streamId).orElse(0L);
        FeedId blocks = FeedId.blocks(streamId, ask.partition());
        PartitionCalls.RowsRequest request =
                new PartitionCalls.RowsRequest(blocks, topic.taskId(), ask.after(), topic.limit());
        return links.rpc()
                .askAny(control.replicas(blocks), topic.patienceMs(), PartitionCalls.ROWS_REACHED, request)
                .thenApply(Answer::value);
    }
}
