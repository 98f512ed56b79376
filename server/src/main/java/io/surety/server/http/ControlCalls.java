package io.surety.server.http;

import io.surety.api.Gateway;
import io.surety.api.NodeAddress;
import io.surety.api.Ticket;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.query.Json;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.StreamDefinition;
import io.surety.server.request.Failures;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The small calls that steer and inspect a cluster. */
record ControlCalls(Gateway gateway) {
    private static final BigDecimal MAX_CLOCK_SECONDS = new BigDecimal("253402300800");
    private static final int MAX_CLOCK_DECIMALS = 100;

    CompletableFuture<Reply> status() {
        return gateway.status().thenApply(status -> {
            if (status.serving()) {
                return Reply.ok(status);
            }
            SuretyException reason = SuretyException.unavailable(String.join("; ", status.reasons()));
            ObjectNode view = Json.MAPPER.valueToTree(status);
            return new Reply.Whole(
                    reason.code().httpStatus(),
                    Reply.line(Failures.document(reason).setAll(view)));
        });
    }

    CompletableFuture<Reply> advanceClock(Request request) {
        JsonNode body = json(request);
        String field = body.has("close") ? "close" : "now";
        if (!body.path(field).isNumber() || (body.has("close") && body.has("now"))) {
            throw Parameters.bad("the body must be {\"now\": EPOCH_SECONDS} or {\"close\": EPOCH_SECONDS}");
        }
        BigDecimal seconds = body.path(field).decimalValue();
        // A manual clock cannot be put back, so milliseconds sent by mistake must not pass for seconds.
        if (seconds.abs().compareTo(MAX_CLOCK_SECONDS) >= 0 || Math.abs(seconds.scale()) > MAX_CLOCK_DECIMALS) {
            throw Parameters.bad(field + " must be in epoch seconds, before the year 10000, not " + seconds);
        }
        long timeMs = seconds.setScale(3, RoundingMode.FLOOR).unscaledValue().longValueExact();
        return body.has("close")
                ? new Tickets(gateway)
                        .use(
                                request,
                                ticket -> gateway.manifest()
                                        .thenCompose(
                                                manifest -> closeWindows(manifest, request.name(), timeMs, ticket)))
                : change(
                        request,
                        ticket -> gateway.advanceClock(request.name(), timeMs, ticket),
                        Map.of("now", seconds));
    }

    /** Moves the clock until each of the stream's tasks can make its first result that holds a time. */
    private CompletableFuture<Reply> closeWindows(Manifest manifest, String name, long timeMs, Ticket ticket) {
        StreamDefinition stream = manifest.streams().stream()
                .filter(each -> each.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new SuretyException(ErrorCode.NOT_FOUND, "there is no stream " + name));
        long slide = StreamSchema.slideOf(timeMs);
        long windowEnd = manifest.tasks().stream()
                .filter(task -> task.stream().equals(name))
                .mapToLong(task -> task.plan().resultAfter(slide - 1))
                .max()
                .orElse(slide);
        return gateway.advanceClock(name, gateway.streams().closesAtMs(stream, windowEnd), ticket)
                .handle((_, thrown) -> {
                    // A manual clock refuses only to go back, and then the windows are closed already.
                    if (thrown != null
                            && (stream.wallClock() || Failures.explain(thrown).code() != ErrorCode.CONFLICT)) {
                        throw Failures.explain(thrown);
                    }
                    return Reply.ok(Map.of("window_end", windowEnd));
                });
    }

    CompletableFuture<Reply> form(Request request) {
        JsonNode body = json(request);
        JsonNode singleMachine = body.path("single_machine");
        if (!body.path("nodes").isArray()
                || body.path("nodes").isEmpty()
                || !(singleMachine.isBoolean() || singleMachine.isMissingNode())) {
            throw Parameters.bad("the body must be {\"nodes\": [NODE, ...], \"single_machine\": true or false}");
        }
        List<NodeAddress> nodes = body.path("nodes")
                .valueStream()
                .map(node -> new NodeAddress(
                        field(node, "id"),
                        field(node, "url"),
                        field(node, "ingest"),
                        field(node, "peer"),
                        node.path("zone").stringValue("")))
                .toList();
        return answer(
                gateway.form(nodes, singleMachine.booleanValue(false)),
                Map.of("formed", nodes.stream().map(NodeAddress::id).toList()));
    }

    CompletableFuture<Reply> removeNode(Request request) {
        return answer(gateway.removeNode(request.name()), Map.of("removed", request.name()));
    }

    CompletableFuture<Reply> drainNode(Request request, boolean drain) {
        return change(
                request,
                ticket -> gateway.drainNode(request.name(), drain, ticket),
                Map.of(drain ? "draining" : "kept", request.name()));
    }

    CompletableFuture<Reply> deleteTask(Request request) {
        return change(request, ticket -> gateway.deleteTask(request.name(), ticket), Map.of("deleted", request.name()));
    }

    CompletableFuture<Reply> deleteStream(Request request) {
        return change(
                request, ticket -> gateway.deleteStream(request.name(), ticket), Map.of("deleted", request.name()));
    }

    private CompletableFuture<Reply> change(
            Request request, Function<Ticket, CompletableFuture<Void>> call, Object reply) {
        return new Tickets(gateway).use(request, ticket -> answer(call.apply(ticket), reply));
    }

    private static CompletableFuture<Reply> answer(CompletableFuture<Void> done, Object reply) {
        return done.thenApply(_ -> Reply.ok(reply));
    }

    private static String field(JsonNode node, String name) {
        if (!node.path(name).isString() || node.path(name).asString().isBlank()) {
            throw Parameters.bad("each node needs a string '" + name + "'");
        }
        return node.path(name).asString();
    }

    private static JsonNode json(Request request) {
        try {
            return Json.MAPPER
                    .reader()
                    .with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
                    .readTree(request.body().text());
        } catch (JacksonException | NumberFormatException e) {
            throw Parameters.bad("the body is not valid JSON: "
                    + String.valueOf(e.getMessage()).lines().findFirst().orElse(""));
        }
    }
}
