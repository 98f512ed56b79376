package io.surety.cluster.tree;

import io.surety.platform.Loop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Lets everyone who asks the same thing meanwhile wait for one call. Used on one loop. */
final class SharedCalls<K, A> {
    private final Loop loop;
    private final Map<K, CompletableFuture<A>> underWay = new HashMap<>();

    SharedCalls(Loop loop) {
        this.loop = loop;
    }

    CompletableFuture<A> join(K key, Supplier<CompletableFuture<A>> start) {
        CompletableFuture<A> call = underWay.get(key);
        if (call == null) {
            call = start.get();
            underWay.put(key, call);
            loop.when(call, _ -> underWay.remove(key), _ -> underWay.remove(key));
        }
        // One asker's timeout must not end the call for the others.
        return call.copy();
    }
}
