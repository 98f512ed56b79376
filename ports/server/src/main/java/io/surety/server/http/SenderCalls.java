package io.surety.server.http;

import io.netty.handler.codec.http.QueryStringDecoder;
import io.surety.api.Gateway;
import io.surety.query.Json;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The calls by which a sender declares its progress, and ends its enrolment. */
record SenderCalls(Gateway gateway) {
    private static final String SHAPE = "the body must be {\"through\": EPOCH_SECONDS}";

    CompletableFuture<Reply> put(Request request) {
        Long throughMs = ControlCalls.timeMs(ControlCalls.json(request), "through", SHAPE);
        if (throughMs == null) {
            throw Parameters.bad(SHAPE);
        }
        String sender = senderOf(request);
        return gateway.declareProgress(request.name(), sender, Math.floorDiv(throughMs, 1000))
                .thenApply(through -> Reply.ok(
                        Json.MAPPER.createObjectNode().put("sender", sender).put("through", through)));
    }

    CompletableFuture<Reply> delete(Request request) {
        String sender = senderOf(request);
        return gateway.dismissSender(request.name(), sender).thenApply(_ -> Reply.ok(Map.of("deleted", sender)));
    }

    private static String senderOf(Request request) {
        String path = new QueryStringDecoder(request.head().uri()).rawPath();
        return Parameters.decodeSegment(path.substring(path.lastIndexOf('/') + 1));
    }
}
