package io.surety.server.http;

import io.surety.api.Applied;
import io.surety.api.Gateway;
import io.surety.api.NodeAddress;
import io.surety.api.Redundancy;
import io.surety.api.Ticket;
import io.surety.protocol.SuretyException;
import io.surety.query.Json;
import io.surety.server.request.Failures;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The small calls that steer and inspect a cluster. */
record ControlCalls(Gateway gateway) {
    private static final BigDecimal MAX_SECONDS = new BigDecimal("253402300800");
    private static final int MAX_DECIMALS = 100;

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
                gateway.form(
                        nodes,
                        singleMachine.booleanValue(false),
                        redundancyIn(body, Redundancy.usualFor(nodes.size()))),
                Map.of("formed", nodes.stream().map(NodeAddress::id).toList()));
    }

    CompletableFuture<Reply> survive(Request request) {
        JsonNode body = json(request);
        if (!body.has("survive")) {
            throw Parameters.bad("the body must be {\"survive\": 1 or 2}");
        }
        Redundancy wanted = redundancyIn(body, Redundancy.ONE).orWaiting(count(body, "rebuild_after_seconds"));
        return change(request, ticket -> gateway.survive(wanted, ticket), wanted);
    }

    private static Redundancy redundancyIn(JsonNode body, Redundancy usual) {
        return usual.unless(count(body, "survive"), count(body, "computing"));
    }

    private static @Nullable Integer count(JsonNode body, String name) {
        if (!body.has(name)) {
            return null;
        }
        if (!body.path(name).isInt()) {
            throw Parameters.bad("'" + name + "' must be a small whole number");
        }
        return body.path(name).intValue();
    }

    CompletableFuture<Reply> removeNode(Request request) {
        boolean dryRun = request.parameters().flag("dry_run");
        return gateway.removeNodes(List.of(request.name().split(",", -1)), dryRun)
                .thenApply(givesUp -> Reply.ok(withLosses(dryRun ? "removable" : "removed", request.name(), givesUp)));
    }

    CompletableFuture<Reply> drainNode(Request request, boolean drain) {
        return change(
                request,
                ticket -> gateway.drainNode(request.name(), drain, ticket),
                Map.of(drain ? "draining" : "kept", request.name()));
    }

    CompletableFuture<Reply> deleteTask(Request request) {
        return new Tickets(gateway)
                .use(
                        request,
                        ticket -> gateway.deleteTask(request.name(), ticket).thenApply(deleted -> {
                            ObjectNode reply = withLosses("deleted", request.name(), deleted.givesUp());
                            deleted.tasks().stream()
                                    .map(Applied.Change::fromSlide)
                                    .filter(Objects::nonNull)
                                    .forEach(oldest -> reply.put("results_from", oldest));
                            return Reply.ok(reply);
                        }));
    }

    CompletableFuture<Reply> deleteWebhook(Request request) {
        return change(
                request,
                ticket -> gateway.webhooks().delete(request.name(), ticket),
                Map.of("deleted", request.name()));
    }

    CompletableFuture<Reply> deleteStream(Request request) {
        return change(
                request, ticket -> gateway.deleteStream(request.name(), ticket), Map.of("deleted", request.name()));
    }

    CompletableFuture<Reply> confirmTable(Request request) {
        return change(
                request, ticket -> gateway.confirmTable(request.name(), ticket), Map.of("confirmed", request.name()));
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

    static JsonNode json(Request request) {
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

    /** A field in epoch seconds, or null if it is missing. {@code shape} is the error for anything but a number. */
    static @Nullable Long timeMs(JsonNode body, String field, String shape) {
        if (!body.has(field)) {
            return null;
        } else if (!body.path(field).isNumber()) {
            throw Parameters.bad(shape);
        }
        BigDecimal seconds = body.path(field).decimalValue();
        // A manual clock cannot be put back, so milliseconds sent by mistake must not pass for seconds.
        if (seconds.abs().compareTo(MAX_SECONDS) >= 0 || Math.abs(seconds.scale()) > MAX_DECIMALS) {
            throw Parameters.bad(field + " must be in epoch seconds, before the year 10000, not " + seconds);
        }
        return seconds.setScale(3, RoundingMode.FLOOR).unscaledValue().longValueExact();
    }

    private static ObjectNode withLosses(String done, String name, List<String> givesUp) {
        ObjectNode reply = Json.MAPPER.createObjectNode().put(done, name);
        givesUp.forEach(loss -> reply.withArrayProperty("gives_up").add(loss));
        return reply;
    }
}
