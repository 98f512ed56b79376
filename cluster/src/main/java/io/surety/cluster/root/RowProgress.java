package io.surety.cluster.root;

import io.surety.cluster.catalog.TaskEntry;
import io.surety.cluster.control.ResultHeader;
import io.surety.cluster.dataflow.NodeServices;
import io.surety.cluster.dataflow.PartitionCalls;
import io.surety.cluster.feed.FeedId;
import io.surety.cluster.net.Answer;
import io.surety.cluster.net.Async;
import io.surety.platform.Loop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** How far each partition has come with a task's rows, by its quickest replica, and how many rows it has. */
final class RowProgress {
    private static final long UNKNOWN = -1;
    private static final long COUNT_PATIENCE_MS = 50;

    private final NodeServices services;
    private final Loop loop;
    private final long taskId;
    private final Runnable onProgress;
    private final long[] through;
    private final long[] rowCounts;
    private final long[] progressedAtMs;
    private boolean stopped;

    /** {@code lastCounts} are those of the last decided result, or empty. */
    RowProgress(
            NodeServices services,
            Loop loop,
            long taskId,
            int partitions,
            long decided,
            List<Long> lastCounts,
            Runnable onProgress) {
        this.services = services;
        this.loop = loop;
        this.taskId = taskId;
        this.onProgress = onProgress;
        through = new long[partitions];
        rowCounts = new long[partitions];
        progressedAtMs = new long[partitions];
        for (int partition = 0; partition < partitions; partition++) {
            through[partition] = decided;
            rowCounts[partition] = lastCounts.size() == partitions ? lastCounts.get(partition) : UNKNOWN;
            progressedAtMs[partition] = services.links().clock().nowMs();
            follow(partition);
        }
    }

    /** The slide up to which every partition has its rows; Long.MAX_VALUE for a task with no keyed operators. */
    long through() {
        return Arrays.stream(through).min().orElse(Long.MAX_VALUE);
    }

    List<Long> lastKnownCounts() {
        return Arrays.stream(rowCounts).boxed().toList();
    }

    String waitingFor(long slide) {
        return "the rows of partition "
                + laggards(slide).limit(5).mapToObj(String::valueOf).collect(Collectors.joining(", "));
    }

    /** When the most stubborn of the partitions that lack a slide last moved. */
    long laggardsProgressedAtMs(long slide) {
        return laggards(slide)
                .mapToLong(partition -> progressedAtMs[partition])
                .min()
                .orElse(0);
    }

    /** What a result would cover if it were decided now; empty if some partition's rows cannot be counted. */
    CompletableFuture<Optional<ResultHeader.Coverage>> coverageAt(long slide) {
        List<Long> withheld = laggards(slide).asLongStream().boxed().toList();
        List<CompletableFuture<Long>> counts = new ArrayList<>();
        for (int partition = 0; partition < through.length; partition++) {
            counts.add(
                    through[partition] <= slide
                            ? CompletableFuture.completedFuture(rowCounts[partition])
                            : Async.orElse(
                                    Async.within(
                                            loop,
                                            COUNT_PATIENCE_MS,
                                            "a row count",
                                            ask(partition, slide - 1, slide)
                                                    .thenApply(PartitionCalls.RowsReached::rowCount)),
                                    UNKNOWN));
        }
        return Async.all(loop, counts)
                .thenApply(all -> all.contains(UNKNOWN)
                        ? Optional.empty()
                        : Optional.of(new ResultHeader.Coverage(withheld, all)));
    }

    void stop() {
        stopped = true;
    }

    private IntStream laggards(long slide) {
        return IntStream.range(0, through.length).filter(partition -> through[partition] < slide);
    }

    private void follow(int partition) {
        Async.insist(loop, () -> !stopped, () -> ask(partition, through[partition], Long.MAX_VALUE), reached -> {
            through[partition] = reached.through();
            rowCounts[partition] = reached.rowCount();
            progressedAtMs[partition] = services.links().clock().nowMs();
            follow(partition);
            onProgress.run();
        });
    }

    private CompletableFuture<PartitionCalls.RowsReached> ask(int partition, long after, long limit) {
        FeedId rows = FeedId.rows(taskId, partition);
        long streamId =
                services.control().map().task(taskId).map(TaskEntry::streamId).orElse(0L);
        PartitionCalls.RowsRequest request =
                new PartitionCalls.RowsRequest(FeedId.blocks(streamId, partition), taskId, after, limit);
        return services.links()
                .rpc()
                .askAny(services.control().replicas(rows), 0, PartitionCalls.ROWS_REACHED, request)
                .thenApply(Answer::value);
    }
}
