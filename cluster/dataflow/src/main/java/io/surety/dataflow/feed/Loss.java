package io.surety.dataflow.feed;

import io.surety.mesh.Async;
import io.surety.mesh.Links;
import io.surety.platform.Loop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Finds out whether a hole that no peer fills is in every copy, so that an operator must act. Used on the feed's loop. */
final class Loss {
    /** Time for a peer that has just started to replay its log. */
    private static final long PATIENCE_MS = 10_000;

    private final Links links;
    private final FeedDirectory directory;
    private final FeedId feed;
    private final Loop loop;
    private long hole = Long.MIN_VALUE;
    private long askAtMs;
    private boolean everywhere;

    Loss(Links links, FeedDirectory directory, FeedId feed, Loop loop) {
        this.links = links;
        this.directory = directory;
        this.feed = feed;
        this.loop = loop;
    }

    /** Notes that no peer has supplied the slide past this one. */
    void unfilled(long after) {
        long nowMs = links.platform().clock().monotonicMs();
        if (after != hole) {
            hole = after;
            everywhere = false;
            askAtMs = nowMs + PATIENCE_MS;
        } else if (nowMs >= askAtMs) {
            askAtMs = nowMs + PATIENCE_MS;
            List<CompletableFuture<Boolean>> lacking = directory.hosts(feed).stream()
                    .filter(node -> !node.equals(links.self()) && !directory.isGivenUp(feed, node))
                    .map(node -> Async.orElse(
                            links.rpc()
                                    .call(node, Skip.STOCK, new Skip.Question(feed, after))
                                    .thenApply(stock -> stock.forcedThrough() <= after),
                            false))
                    .toList();
            loop.when(Async.all(loop, lacking), all -> everywhere = hole == after && !all.contains(false));
        }
    }

    /** Null unless every copy is known to lack the slide past this one. */
    @Nullable
    String describe(long after) {
        return everywhere && after == hole
                ? "slide " + (after + 1) + " of " + feed + " is on no disk. Start "
                        + String.join(", ", directory.hosts(feed)) + " on their latest directories, or else delete "
                        + (feed.kind() == FeedId.Kind.BLOCKS ? "the stream and its tasks" : "all the stream's tasks")
                        + ", and apply them again"
                : null;
    }
}
