package io.surety.cluster.services;

import io.surety.cluster.tree.CombiningTree;
import io.surety.cluster.tree.DecisionRelay;
import io.surety.cluster.tree.PartitionPoll;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.view.ControlView;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.feed.FeedReader;
import io.surety.mesh.Answer;
import io.surety.mesh.Codec;
import io.surety.mesh.Links;
import io.surety.storage.Span;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.ToIntFunction;

/** This node's part in the combining tree, but for counts, which {@link Combiners} merge on the workers. */
public final class FanIn {
    /** How long after a slide's close its rows have normally been made. */
    private static final long ROWS_DUE_MS = 200;

    private final Links links;
    private final ControlView control;
    private final CombiningTree tree;
    private final DecisionRelay decisions;
    private final PartitionPoll<PartitionCalls.RowsReached> progress;
    private final PartitionPoll<Span> nextRows;
    private final PartitionPoll<Span> storedRows;

    public FanIn(Links links, ControlView control, FeedReader reader, CombiningTree tree) {
        this.links = links;
        this.control = control;
        this.tree = tree;
        this.decisions = new DecisionRelay(links, control, reader, tree);
        this.progress = new PartitionPoll<>(
                links,
                control,
                tree,
                new PartitionPoll.Question<>(
                        "tree.rows-reached",
                        PartitionCalls.ROWS_REACHED.reply(),
                        _ -> 2 * Long.BYTES,
                        this::rowsReached));
        this.nextRows = rowsPoll("tree.next-rows", this::nextRows);
        this.storedRows = rowsPoll(
                "tree.rows",
                (topic, ask) -> reader.readUnlessLarge(
                        FeedId.rows(topic.taskId(), ask.partition()), ask.after(), topic.limit(), topic.patienceMs()));
    }

    public CombiningTree tree() {
        return tree;
    }

    public DecisionRelay decisions() {
        return decisions;
    }

    /** How far the partitions' rows reach. */
    public PartitionPoll<PartitionCalls.RowsReached> progress() {
        return progress;
    }

    /** Rows that are yet to be made, for a reader who has all the earlier ones. */
    public PartitionPoll<Span> nextRows() {
        return nextRows;
    }

    /** Rows as their feeds hold them. */
    public PartitionPoll<Span> storedRows() {
        return storedRows;
    }

    /** New rows are awaited at the first replica, which makes them before the others do, and at this node's own, which costs no traffic. */
    private CompletableFuture<Span> nextRows(PartitionPoll.Topic topic, PartitionPoll.Ask ask) {
        PartitionCalls.RowsRequest request = requestOf(topic, ask);
        CompletableFuture<Span> rows = links.rpc()
                .askInTurn(control.replicas(request.blocks()), topic.patienceMs(), PartitionCalls.NEXT_ROWS, request)
                .thenApply(Answer::value);
        if (control.map().computingOf(request.blocks()).indexOf(links.self()) > 0) {
            var _ = links.rpc()
                    .call(links.self(), PartitionCalls.NEXT_ROWS, request)
                    .thenAccept(rows::complete);
        }
        return rows;
    }

    /**
     * The replicas that compute are asked at once, but where there are combiners, which multiply the calls, only two. The rest
     * are asked once those have failed or are overdue.
     */
    private CompletableFuture<PartitionCalls.RowsReached> rowsReached(
            PartitionPoll.Topic topic, PartitionPoll.Ask ask) {
        PartitionCalls.RowsRequest request = requestOf(topic, ask);
        ClusterMap map = control.map();
        FeedId blocks = request.blocks();
        boolean combined = map.stream(blocks.owner())
                .filter(stream -> stream.partitions().size() > tree.fanIn())
                .isPresent();
        List<String> replicas = combined ? map.replicasOf(blocks) : control.nearest(blocks);
        int first = combined ? 2 : map.computingOf(blocks).size();
        long patienceMs =
                first < replicas.size() ? control.patienceMs(blocks.owner(), ask.after() + 1, ROWS_DUE_MS) : 0;
        return links.rpc()
                .askInTurn(replicas, first, patienceMs, PartitionCalls.ROWS_REACHED, request)
                .thenApply(Answer::value);
    }

    private PartitionCalls.RowsRequest requestOf(PartitionPoll.Topic topic, PartitionPoll.Ask ask) {
        long streamId =
                control.map().task(topic.taskId()).map(TaskEntry::streamId).orElse(0L);
        return new PartitionCalls.RowsRequest(
                FeedId.blocks(streamId, ask.partition()), topic.taskId(), ask.after(), topic.limit());
    }

    private PartitionPoll<Span> rowsPoll(
            String name, BiFunction<PartitionPoll.Topic, PartitionPoll.Ask, CompletableFuture<Span>> askPartition) {
        ToIntFunction<Span> bytesOf = span ->
                span.items().stream().mapToInt(item -> item.value().length).sum();
        return new PartitionPoll<>(
                links, control, tree, new PartitionPoll.Question<>(name, Codec.SPAN, bytesOf, askPartition));
    }
}
