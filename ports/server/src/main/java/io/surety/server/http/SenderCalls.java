package io.surety.server.http;

import io.netty.handler.codec.http.QueryStringDecoder;
import io.surety.api.Gateway;
import io.surety.query.Json;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The calls by which a sender declares its progress, and ends its enrolment. */
record SenderCalls(Gateway gateway) {
    private static final String SHAPE = "the body must be {\"through\": EPOCH_SECONDS}";

    CompletableFuture<Reply> put(Request request) {
        JsonNode body = ControlCalls.json(request);
        Long throughMs = ControlCalls.timeMs(body, "through", SHAPE);
        JsonNode stamp = body.path("stamp");
        if (throughMs == null) {
            throw Parameters.bad(SHAPE);
        } else if (!stamp.isMissingNode() && !(stamp.isIntegralNumber() && stamp.canConvertToLong())) {
            throw Parameters.bad("stamp must be 0, or that of the last reply");
        }
        String sender = senderOf(request);
        return gateway.declareProgress(
                        request.name(),
                        sender,
                        Math.floorDiv(throughMs, 1000),
                        stamp.isMissingNode() ? null : stamp.longValue())
                .thenApply(declared -> {
                    ObjectNode reply =
                            Json.MAPPER.createObjectNode().put("sender", sender).put("through", declared.through());
                    return Reply.ok(
                            declared.stamp() == 0
                                    ? reply
                                    : reply.put("enrolled", declared.through() != null)
                                            .put("stamp", declared.stamp()));
                });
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
