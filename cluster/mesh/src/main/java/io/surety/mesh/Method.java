package io.surety.mesh;

import io.surety.platform.Network;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * One kind of request between nodes, and its reply.
 *
 * @param documents see {@link #withDocuments}
 */
public record Method<Q, A>(String name, Network.Lane lane, Codec<Q> request, Codec<A> reply, boolean documents) {
    public Method(String name, Network.Lane lane, Codec<Q> request, Codec<A> reply) {
        this(name, lane, request, reply, false);
    }

    /** The same, for messages that grow with the catalog, and so are left to {@link Documents}. */
    public Method<Q, A> withDocuments() {
        return new Method<>(name, lane, request, reply, true);
    }

    /** The same handler, for encoded requests and replies. */
    Function<byte[], CompletableFuture<byte[]>> encoded(Function<Q, CompletableFuture<A>> handler) {
        return bytes -> handler.apply(request.decode(bytes)).thenApply(reply::encode);
    }
}
