package io.surety.api;

import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The cluster's issued tokens. A change that is answered holds at every node that serves. */
public interface Tokens {
    /** A token to issue. With no life, it never expires. */
    record Order(
            String name,
            String hash,
            TokenScope scope,
            @Nullable Long lifeMs) {}

    /** What a node knew at one moment. */
    interface Known {
        /** Some may have expired. It is the same object until the cluster's map changes. */
        List<IssuedToken> issued();

        /** Or {@link StreamsView#UNKNOWN_CLOCK}. */
        long clusterTimeMs();

        /** Whether it has every change that had been answered. */
        boolean isCurrent();

        /** Those of all streams, tasks and webhooks. */
        Set<String> names();

        /** A task's id, if all its rows have the first key column of the scope's streams, unchanged. */
        OptionalLong idIfByOwnKey(String task, TokenScope scope);
    }

    /** Costs next to nothing. Null until this node belongs to a cluster. */
    @Nullable
    Known known();

    CompletableFuture<IssuedToken> issue(Order order, Ticket ticket);

    CompletableFuture<Void> revoke(String name, Ticket ticket);

    /** Those that have not expired, oldest first. */
    CompletableFuture<List<IssuedToken>> list();
}
