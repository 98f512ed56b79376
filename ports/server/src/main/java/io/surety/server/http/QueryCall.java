package io.surety.server.http;

import io.surety.api.Gateway;
import io.surety.api.Ticket;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.TaskDefinition;
import io.surety.sql.ManifestCompiler;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import tools.jackson.databind.JsonNode;

/** Answers a one-off query. */
record QueryCall(Gateway gateway, Executor compiler) {
    private static final List<String> FIELDS = List.of("sql", "from", "until");
    private static final long YEAR_10000 = 253_402_300_800L;

    CompletableFuture<Reply> post(Request request) {
        boolean progress = request.parameters().flag("progress");
        JsonNode body = ControlCalls.json(request);
        if (!body.path("sql").isString() || !FIELDS.containsAll(body.propertyNames())) {
            throw Parameters.bad("the body must be {\"sql\": \"...\", \"from\": WINDOW_END, \"until\": WINDOW_END}");
        }
        String sql = body.path("sql").asString();
        long from = windowEnd(body, "from");
        long until = windowEnd(body, "until");
        if (until < from) {
            throw Parameters.bad("until (" + until + ") is before from (" + from + ")");
        }
        return Ticket.renewing(
                        gateway::ticket,
                        ticket -> gateway.manifest()
                                .thenComposeAsync(
                                        current -> request.gateway()
                                                .query(compile(request, sql, current, ticket), from, until, ticket),
                                        compiler))
                .thenApply(lines -> new Reply.Lines(
                        progress ? new PastCall.Ended(lines) : lines,
                        Map.of("Surety-Inputs", Long.toHexString(gateway.clusterId()) + lines.inputIds()),
                        true));
    }

    private static TaskDefinition compile(Request request, String sql, Manifest whole, Ticket ticket) {
        return request.caller()
                .compile(
                        whole,
                        current -> new Manifest(
                                List.of(), List.of(ManifestCompiler.compileQuery(sql, current, ticket.id()))))
                .tasks()
                .getFirst();
    }

    private static long windowEnd(JsonNode body, String field) {
        JsonNode value = body.path(field);
        if (!value.isIntegralNumber()
                || !value.canConvertToLong()
                || value.longValue() <= -YEAR_10000
                || value.longValue() >= YEAR_10000) {
            throw Parameters.bad(field + " must be a window_end in whole epoch seconds, such as 1800000000");
        }
        return value.longValue();
    }
}
