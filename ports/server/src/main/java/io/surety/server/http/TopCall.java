package io.surety.server.http;

import io.surety.api.Gateway;
import io.surety.api.ResultQuery;
import io.surety.protocol.SuretyException;
import io.surety.query.Json;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.TaskDefinition;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.node.ObjectNode;

/** The first rows of a task's newest result in some column's order, for a reader that cannot take them all. */
record TopCall(Gateway gateway, Executor executor) {
    private static final long DEFAULT_ROWS = 10;
    private static final long MAX_ROWS = 1000;
    private static final long PATIENCE_SECONDS = 10;
    private static final ObjectReader READER = Json.MAPPER
            .reader()
            .with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
    private static final Comparator<JsonNode> ASCENDING = (one, other) -> one.isNumber()
            ? one.decimalValue().compareTo(other.decimalValue())
            : one.asString().compareTo(other.asString());

    CompletableFuture<Reply> get(Request request) {
        Parameters parameters = request.parameters();
        String by = parameters.text("by");
        boolean ascending = parameters.choice("order", "desc", "asc").equals("asc");
        long limit = Objects.requireNonNullElse(parameters.number("limit", 1, MAX_ROWS), DEFAULT_ROWS);
        ResultQuery newest = new ResultQuery(null, null, ResultQuery.Rows.ALL, 1, 1, parameters.list("key"), false);
        CompletableFuture<Manifest> manifest = gateway.manifest();
        return gateway.subscribe(request.name(), newest)
                .thenCompose(subscription -> subscription
                        .next()
                        .copy()
                        .completeOnTimeout(new byte[0], PATIENCE_SECONDS, TimeUnit.SECONDS)
                        .thenApplyAsync(line -> top(line, by, ascending, limit), executor)
                        // The line is charged to the heap only while its subscription is open.
                        .whenComplete((_, _) -> subscription.close()))
                .thenCombineAsync(
                        manifest,
                        (top, defined) -> Reply.ok(top.set("types", types(defined, request.name()))),
                        executor);
    }

    /** The kind of SQL type of each column and global aggregate, since JSON cannot tell a time from a number. */
    private static ObjectNode types(Manifest manifest, String name) {
        ObjectNode types = Json.MAPPER.createObjectNode();
        manifest.tasks().stream()
                .filter(task -> task.name().equals(name))
                .map(TaskDefinition::plan)
                .forEach(plan -> {
                    plan.gather()
                            .shown()
                            .forEach(shown -> types.put(
                                    shown.name(), shown.value().type().kind().name()));
                    plan.columns()
                            .forEach(column -> types.put(
                                    column.name(), column.type().kind().name()));
                });
        return types;
    }

    /** Rows are read one at a time, so that a large result is never held as a tree. */
    static ObjectNode top(byte[] line, @Nullable String by, boolean ascending, long limit) {
        if (line.length == 0) {
            throw SuretyException.unavailable("the task has no result to show yet");
        }
        ObjectNode result = Json.MAPPER.createObjectNode();
        try (JsonParser parser = READER.createParser(line)) {
            parser.nextToken();
            for (String field = parser.nextName(); field != null; field = parser.nextName()) {
                parser.nextToken();
                if (field.equals("rows")) {
                    selectRows(parser, result, order(result.path("columns"), by, ascending), limit);
                } else {
                    result.set(field, READER.readTree(parser));
                }
            }
        }
        return result;
    }

    private static void selectRows(JsonParser parser, ObjectNode result, Comparator<JsonNode> order, long limit) {
        PriorityQueue<JsonNode> worstFirst = new PriorityQueue<>(order.reversed());
        long count = 0;
        for (; parser.nextToken() == JsonToken.START_ARRAY; count++) {
            worstFirst.add(READER.readTree(parser));
            if (worstFirst.size() > limit) {
                worstFirst.remove();
            }
        }
        result.put("row_count", count)
                .putArray("rows")
                .addAll(worstFirst.stream().sorted(order).toList());
    }

    /** Ties go by the other columns, from the last. Nulls come last either way. */
    private static Comparator<JsonNode> order(JsonNode columns, @Nullable String by, boolean ascending) {
        List<String> names = columns.valueStream().map(JsonNode::asString).toList();
        if (by != null && !names.contains(by)) {
            throw Parameters.bad("by must be one of " + String.join(", ", names) + ", not '" + by + "'");
        }
        Comparator<JsonNode> cells = Comparator.nullsLast(ascending ? ASCENDING : ASCENDING.reversed());
        Comparator<JsonNode> order = byColumn(by == null ? names.size() - 1 : names.indexOf(by), cells);
        for (int column = names.size() - 1; column >= 0; column--) {
            order = order.thenComparing(byColumn(column, cells));
        }
        return order;
    }

    private static Comparator<JsonNode> byColumn(int column, Comparator<JsonNode> cells) {
        return (one, other) -> cells.compare(cell(one, column), cell(other, column));
    }

    private static @Nullable JsonNode cell(JsonNode row, int column) {
        return row.hasNonNull(column) ? row.get(column) : null;
    }
}
