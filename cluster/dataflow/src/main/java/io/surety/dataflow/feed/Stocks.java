package io.surety.dataflow.feed;

import io.surety.mesh.Links;
import java.util.concurrent.CompletableFuture;

/** Asks what other nodes have of a feed. */
public final class Stocks {
    private Stocks() {}

    /** The slide up to which a node's copy is whole, from its floor. */
    public static CompletableFuture<Long> wholeThrough(Links links, String node, FeedId feed) {
        return heldThrough(links, node, feed, Long.MIN_VALUE);
    }

    /** The same, from a slide. */
    public static CompletableFuture<Long> heldThrough(Links links, String node, FeedId feed, long after) {
        return links.rpc()
                .call(node, Skip.STOCK, new Skip.Question(feed, after))
                .thenApply(Skip.Stock::forcedThrough);
    }
}
