package io.surety.server.mqtt;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Has a connection's readings of one key take their arrival times in the order sent. Until one has its verdict it may
 * need a new time, so the next gets none before that. Used on the connection's loop.
 */
final class KeyOrder {
    private final Map<Integer, CompletableFuture<?>> lastByKey = new HashMap<>();
    private CompletableFuture<?> lastRead = CompletableFuture.completedFuture(null);

    /** Completes once the keys of all earlier messages are known. */
    CompletableFuture<?> turnToRead(CompletableFuture<?> read) {
        CompletableFuture<?> earlier = lastRead;
        lastRead = read;
        return earlier;
    }

    /** Completes once the earlier rows of these keys have their verdicts. It fails if any was given up. */
    CompletableFuture<?> turnToSave(List<Integer> keys, CompletableFuture<?> over) {
        List<CompletableFuture<?>> earlier = new ArrayList<>();
        for (int key : Set.copyOf(keys)) {
            CompletableFuture<?> last = lastByKey.put(key, over);
            if (last != null) {
                earlier.add(last);
            }
        }
        var _ = over.thenRun(() -> keys.forEach(key -> lastByKey.remove(key, over)));
        return CompletableFuture.allOf(earlier.toArray(CompletableFuture<?>[]::new));
    }
}
