package io.surety.control.catalog.requests;

import io.surety.api.Applied;
import io.surety.api.IssuedToken;
import io.surety.api.Release;
import io.surety.api.TokenScope;
import io.surety.api.Tokens;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.edits.CatalogEdits;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Issues and revokes tokens. Each change also drops those that have expired. */
public final class TokenEdits {
    private static final int MAX_TOKENS = 20_000;

    /** Every node holds them all, and a node that joins is sent them in one message. */
    private static final int MAX_SCOPE_CHARS = 4 << 20;

    private TokenEdits() {}

    public static void issue(Draft draft, Tokens.Order order, Request request) {
        request.once(draft, () -> {
            List<IssuedToken> tokens = liveIn(draft);
            if (tokens.stream().anyMatch(token -> token.name().equals(order.name()))) {
                throw CatalogEdits.conflict("there is a token " + order.name()
                        + " already. Its secret cannot be shown again: if that was lost, revoke it first");
            }
            Long expiresMs = order.lifeMs() == null ? null : draft.clusterTimeMs() + order.lifeMs();
            TokenScope scope = order.scope();
            if (scope.lacksKeyOf() && draft.map().level() >= Release.SECOND_LEVEL) {
                scope = scope.withKeyOf(new KeyStreams(draft.map()).ofNew(scope));
            }
            // Tokens with equal lists and keys share their MQTT sessions.
            tokens.add(new IssuedToken(order.name(), order.hash(), scope.spelledOut(), draft.version(), expiresMs));
            if (tokens.size() > MAX_TOKENS
                    || tokens.stream()
                                    .mapToLong(token -> charsOf(token.scope()))
                                    .sum()
                            > MAX_SCOPE_CHARS) {
                throw CatalogEdits.conflict("a cluster holds at most " + MAX_TOKENS + " tokens, with "
                        + (MAX_SCOPE_CHARS >> 20) + " MiB of patterns and keys; revoke some");
            }
            draft.putTokens(List.copyOf(tokens));
            return Request.NO_CHANGES;
        });
    }

    public static void revoke(Draft draft, String name, Request request) {
        request.once(draft, () -> {
            List<IssuedToken> tokens = liveIn(draft);
            IssuedToken named = tokens.stream()
                    .filter(token -> token.name().equals(name))
                    .findFirst()
                    .orElseThrow(() -> new SuretyException(ErrorCode.NOT_FOUND, "there is no token " + name));
            if (named.version() > request.ticket().madeAfter()) {
                throw new SuretyException(
                        ErrorCode.NOT_FOUND, "the present token " + name + " was created after this call began");
            }
            tokens.remove(named);
            draft.putTokens(List.copyOf(tokens));
            return Request.NO_CHANGES;
        });
    }

    /** Fixes the streams of every key that was issued at level 1. */
    public static void bindKeys(Draft draft) {
        if (draft.map().tokens().stream().noneMatch(token -> token.scope().lacksKeyOf())) {
            return;
        }
        KeyStreams streams = new KeyStreams(draft.map());
        List<IssuedToken> tokens = liveIn(draft);
        tokens.replaceAll(token -> token.scope().lacksKeyOf()
                ? token.withScope(token.scope().withKeyOf(streams.ofStored(token.scope(), createdAfter(draft, token))))
                : token);
        draft.putTokens(List.copyOf(tokens));
        long inDoubt = tokens.stream()
                .filter(token -> List.of().equals(token.scope().keyOf()))
                .count();
        draft.record(
                "fixed which streams the tokens' keys belong to",
                inDoubt == 0
                        ? "the upgrade"
                        : "the upgrade. " + inDoubt + " were in doubt and have none: see `surety token list`, and"
                                + " issue them again with --key-of");
    }

    /** As far as the receipts still tell. */
    private static Set<String> createdAfter(Draft draft, IssuedToken token) {
        return draft.map().history().receipts().stream()
                .filter(receipt -> receipt.version() > token.version())
                .flatMap(receipt ->
                        Stream.concat(receipt.changes().streams().stream(), receipt.changes().tasks().stream()))
                .filter(change -> change.action().equals("created"))
                .map(Applied.Change::name)
                .collect(Collectors.toSet());
    }

    /** For a cluster that may have gone back, and cannot know which were revoked since. */
    public static void revokeAll(Draft draft, String cause) {
        if (!draft.map().tokens().isEmpty()) {
            draft.putTokens(List.of());
            draft.record("revoked all issued tokens", cause);
        }
    }

    private static List<IssuedToken> liveIn(Draft draft) {
        List<IssuedToken> tokens = new ArrayList<>(draft.map().tokens());
        tokens.removeIf(token -> token.hasExpiredAt(draft.clusterTimeMs()));
        return tokens;
    }

    private static long charsOf(TokenScope scope) {
        return charsOf(scope.read())
                + charsOf(scope.ingest())
                + charsOf(scope.apply())
                + (scope.keyOf() == null ? 0 : charsOf(scope.keyOf()))
                + (scope.key() == null ? 0 : scope.key().length());
    }

    /** With their quotes and commas. */
    private static long charsOf(List<String> patterns) {
        long chars = 0;
        for (String pattern : patterns) {
            chars += pattern.length() + 3;
        }
        return chars;
    }
}
