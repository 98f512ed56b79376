package io.surety.server.http;

import io.surety.api.Gateway;
import io.surety.api.IssuedToken;
import io.surety.api.Ticket;
import io.surety.api.TokenScope;
import io.surety.api.Tokens;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.SuretyException;
import io.surety.query.Json;
import io.surety.query.manifest.Durations;
import io.surety.server.access.Gatekeeper;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Issues, lists and revokes tokens. */
record TokenCalls(Gateway gateway, Executor worker) {
    private static final Logger LOG = LoggerFactory.getLogger(TokenCalls.class);
    private static final List<String> FIELDS = List.of("name", "read", "ingest", "apply", "key", "key_of", "expires");
    private static final Pattern NAME = Pattern.compile("\\w[\\w.@-]{0,63}");
    private static final Pattern NAMES = Pattern.compile("[\\w*-]{1,64}");
    private static final int MAX_PATTERNS = 64;
    private static final long MAX_LIFE_MS = Duration.ofDays(36_500).toMillis();

    /** It takes tickets of its own. With the caller's, a repeated call would be answered with a secret that nobody stored. */
    CompletableFuture<Reply> issue(Request request) {
        if (request.caller().holder().isEmpty()) {
            throw new SuretyException(
                    ErrorCode.CONFLICT,
                    "this cluster has no secrets, so anyone may do anything, and a token would not bind");
        }
        JsonNode body = ControlCalls.json(request);
        if (!body.isObject() || !FIELDS.containsAll(body.propertyNames())) {
            throw Parameters.bad("the body must be an object with a name, and any of "
                    + String.join(", ", FIELDS.subList(1, FIELDS.size())));
        }
        String name = body.path("name").stringValue("");
        if (!NAME.matcher(name).matches()) {
            throw Parameters.bad(
                    "name must be 1 to 64 letters, digits, '_', '-', '.' or '@', and not start with the last three");
        }
        TokenScope scope = new TokenScope(
                patterns(body, "read"), patterns(body, "ingest"), patterns(body, "apply"), keyIn(body), keyOfIn(body));
        if (scope.key() != null && !scope.apply().isEmpty()) {
            throw Parameters.bad("a token with a key cannot have apply, since a task reads all keys");
        }
        Gatekeeper.Secret secret = Gatekeeper.newSecret();
        Tokens.Order order = new Tokens.Order(name, secret.hash(), scope, lifeMsIn(body));
        return Ticket.renewing(gateway::ticket, ticket -> gateway.tokens().issue(order, ticket))
                .thenApply(issued -> {
                    LOG.info("Issued token {}", name);
                    return Reply.ok(describe(issued).put("token", secret.text()));
                });
    }

    CompletableFuture<Reply> list() {
        return gateway.tokens()
                .list()
                .thenApplyAsync(
                        all -> Reply.ok(Map.of(
                                "tokens", all.stream().map(TokenCalls::describe).toList())),
                        worker);
    }

    CompletableFuture<Reply> revoke(Request request) {
        return new Tickets(gateway)
                .use(
                        request,
                        ticket -> gateway.tokens()
                                .revoke(request.name(), ticket)
                                .thenApply(_ -> {
                                    LOG.info("Revoked token {}", request.name());
                                    return Reply.ok(Map.of("revoked", request.name()));
                                }));
    }

    private static ObjectNode describe(IssuedToken token) {
        ObjectNode shown = Json.MAPPER.createObjectNode().put("name", token.name());
        token.scope().read().forEach(shown.putArray("read")::add);
        token.scope().ingest().forEach(shown.putArray("ingest")::add);
        token.scope().apply().forEach(shown.putArray("apply")::add);
        String key = token.scope().key();
        if (key != null && key.matches("0|-?[1-9][0-9]{0,18}")) {
            shown.put("key", new BigInteger(key));
        } else if (key != null) {
            shown.put("key", key);
        }
        List<String> keyOf = token.scope().keyOf();
        if (keyOf != null) {
            keyOf.forEach(shown.putArray("key_of")::add);
        }
        Long expiresMs = token.expiresMs();
        return expiresMs == null ? shown : shown.put("expires_at", BigDecimal.valueOf(expiresMs, 3));
    }

    private static List<String> patterns(JsonNode body, String field) {
        JsonNode list = body.path(field);
        if ((body.has(field) && !list.isArray())
                || list.size() > MAX_PATTERNS
                || !list.valueStream()
                        .allMatch(each -> NAMES.matcher(each.stringValue("")).matches())) {
            throw Parameters.bad(field + " must be a list of up to " + MAX_PATTERNS
                    + " names, in which * stands for any characters, such as [\"bill_*\"]");
        }
        return list.valueStream().map(JsonNode::stringValue).distinct().toList();
    }

    /** A null is refused, or a program that lacks a customer's key would make a token for all. */
    private static @Nullable String keyIn(JsonNode body) {
        JsonNode key = body.path("key");
        if (key.isMissingNode()) {
            return null;
        } else if (key.isIntegralNumber() && key.canConvertToLong()) {
            return Long.toString(key.longValue());
        }
        String text = key.stringValue("");
        if (text.isEmpty() || ReadingBatch.problemWithText(text) != null) {
            throw Parameters.bad("key must be one value of a first key column: a whole number of 64 bits, or a text");
        }
        return text;
    }

    /** A pattern would take in later streams, whose keys may mean something else. */
    private static @Nullable List<String> keyOfIn(JsonNode body) {
        if (!body.has("key_of")) {
            return null;
        }
        List<String> streams = patterns(body, "key_of");
        if (!body.has("key") || streams.isEmpty() || streams.stream().anyMatch(name -> name.contains("*"))) {
            throw Parameters.bad("key_of needs a key, and the whole names of the streams and tables that have it");
        }
        return streams;
    }

    private static @Nullable Long lifeMsIn(JsonNode body) {
        if (!body.has("expires")) {
            return null;
        }
        long lifeMs = Durations.parseMs(body.path("expires").stringValue("")).orElse(0);
        if (lifeMs <= 0 || lifeMs > MAX_LIFE_MS) {
            throw Parameters.bad("expires must be a duration of up to 100 years, such as \"30d\"");
        }
        return lifeMs;
    }
}
