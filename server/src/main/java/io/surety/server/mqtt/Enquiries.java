package io.surety.server.mqtt;

import io.surety.api.OtherServers;
import io.surety.query.Json;
import io.surety.server.mqtt.Resends.Question;
import io.surety.server.mqtt.Resends.Reply;
import io.surety.server.request.Failures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongFunction;

/**
 * Puts questions to the other nodes, one batch at a time, since a whole fleet may send again at once. Each that waits
 * belongs to a message in hand, which bounds them. Thread-safe.
 */
final class Enquiries {
    private static final int MAX_BATCH = 512;

    /** One reply from each node, made at some time between these two. */
    record Replies(List<Reply> fromEach, long askedMs, long answeredMs) {}

    private record Waiting(LongFunction<Question> question, Executor loop, CompletableFuture<Replies> replies) {}

    private final OtherServers others;
    private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
    private boolean asking;

    Enquiries(OtherServers others) {
        this.others = others;
    }

    /**
     * Fails unless every node replies.
     *
     * @param question made for the time at which it is sent
     * @param loop where work may be done that the node's main loop should be spared
     */
    CompletableFuture<Replies> ask(LongFunction<Question> question, Executor loop) {
        Waiting added = new Waiting(question, loop, new CompletableFuture<>());
        synchronized (this) {
            waiting.add(added);
            if (asking) {
                return added.replies;
            }
            asking = true;
        }
        askNext();
        return added.replies;
    }

    private void askNext() {
        List<Waiting> batch = takeBatch();
        if (batch.isEmpty()) {
            return;
        }
        long askedMs = others.nowMs();
        byte[] questions = Json.MAPPER.writeValueAsBytes(
                batch.stream().map(each -> each.question.apply(askedMs)).toList());
        Executor loop = batch.getFirst().loop;
        var _ = Failures.attempt(() -> others.askAll(questions))
                .thenAcceptAsync(replies -> hand(batch, replies, askedMs), loop)
                .whenCompleteAsync(
                        (_, thrown) -> {
                            if (thrown != null) {
                                batch.forEach(each -> each.replies.completeExceptionally(thrown));
                            }
                            askNext();
                        },
                        loop);
    }

    private void hand(List<Waiting> batch, List<byte[]> encoded, long askedMs) {
        long answeredMs = others.nowMs();
        List<Reply[]> byNode = encoded.stream()
                .map(replies -> Json.MAPPER.readValue(replies, Reply[].class))
                .toList();
        for (int index = 0; index < batch.size(); index++) {
            int place = index;
            batch.get(index)
                    .replies
                    .complete(new Replies(
                            byNode.stream().map(replies -> replies[place]).toList(), askedMs, answeredMs));
        }
    }

    private synchronized List<Waiting> takeBatch() {
        List<Waiting> batch = new ArrayList<>();
        while (batch.size() < MAX_BATCH && !waiting.isEmpty()) {
            batch.add(waiting.remove());
        }
        asking = !batch.isEmpty();
        return batch;
    }
}
