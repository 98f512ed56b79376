package io.surety.cluster.api;

import java.util.concurrent.CompletableFuture;

/** A task's results, in slide order. Nothing is read ahead of the subscriber, so a slow one costs no memory. */
public interface Subscription {
    /**
     * The next whole JSON lines, as soon as there are any; an empty array after the last. Call it again only once it
     * has completed. A failure ends the subscription.
     */
    CompletableFuture<byte[]> next();

    void close();
}
