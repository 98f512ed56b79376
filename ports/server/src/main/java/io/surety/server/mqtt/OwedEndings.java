package io.surety.server.mqtt;

import io.netty.channel.EventLoop;
import io.surety.api.MqttSessions.Step;
import io.surety.server.request.Failures;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The ends of sessions that their clients count on, and that are not yet committed. Until one is, its packet ids would
 * swallow equal readings. So it is tried for as long as the node runs, though its client has gone. Thread-safe.
 */
final class OwedEndings {
    /** More than a node takes devices. */
    private static final int MAX_OWED = 1 << 17;

    private final SessionGroups sessions;
    private final Map<Long, Step> byClient = new HashMap<>();
    private boolean trying;

    OwedEndings(SessionGroups sessions) {
        this.sessions = sessions;
    }

    synchronized void owe(long client, Step ending, EventLoop loop) {
        if (byClient.size() < MAX_OWED) {
            byClient.put(client, ending);
        }
        if (!trying) {
            trySoon(loop);
        }
    }

    /** Puts a client's ahead of its next step from this node. */
    synchronized void hurry(long client, EventLoop loop) {
        Step ending = byClient.get(client);
        if (ending != null) {
            var _ = sessions.take(client, ending, loop);
        }
    }

    private synchronized void trySoon(EventLoop loop) {
        trying = !byClient.isEmpty();
        if (trying) {
            var _ = loop.schedule(() -> tryAll(loop), Visit.RETRY_MS, TimeUnit.MILLISECONDS);
        }
    }

    private void tryAll(EventLoop loop) {
        Map<Long, Step> owed = owed();
        var _ = Failures.attempt(sessions::exist)
                .thenComposeAsync(
                        exist -> CompletableFuture.allOf(owed.entrySet().stream()
                                .map(each -> commit(exist, each.getKey(), each.getValue(), loop))
                                .toArray(CompletableFuture<?>[]::new)),
                        loop)
                .whenComplete((_, _) -> trySoon(loop));
    }

    private CompletableFuture<?> commit(boolean sessionsExist, long client, Step ending, EventLoop loop) {
        return (sessionsExist ? sessions.take(client, ending, loop) : ClientSession.done())
                .thenRun(() -> forget(client, ending));
    }

    private synchronized Map<Long, Step> owed() {
        return new HashMap<>(byClient);
    }

    private synchronized void forget(long client, Step ending) {
        byClient.remove(client, ending);
    }
}
