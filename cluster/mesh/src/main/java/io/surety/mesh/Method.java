package io.surety.mesh;

import io.surety.platform.Network;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** One kind of request between nodes, and its reply. */
public record Method<Q, A>(String name, Network.Lane lane, Codec<Q> request, Codec<A> reply) {
    /** The same handler, for encoded requests and replies. */
    Function<byte[], CompletableFuture<byte[]>> encoded(Function<Q, CompletableFuture<A>> handler) {
        return bytes -> handler.apply(request.decode(bytes)).thenApply(reply::encode);
    }
}
