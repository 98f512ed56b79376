package io.surety.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A task's results, in slide order. A slow subscriber holds up no other, and misses nothing that is still retained. */
public interface Subscription {
    /**
     * The next whole JSON lines, as soon as there are any; an empty array after the last. Call it again only once it
     * has completed. A failure ends the subscription.
     */
    CompletableFuture<byte[]> next();

    /** Completes if the node needs the heap that the last lines take. They must then be let go, sent or not. */
    default CompletableFuture<Boolean> dropped() {
        return new CompletableFuture<>();
    }

    /** For a one-off query, what tells the streams, tables and tasks that it reads from later ones of their names. */
    default List<Long> inputIds() {
        return List.of();
    }

    void close();
}
