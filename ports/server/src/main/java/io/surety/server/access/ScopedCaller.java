package io.surety.server.access;

import io.surety.api.Gateway;
import io.surety.api.IssuedToken;
import io.surety.api.StreamsView;
import io.surety.api.TokenScope;
import io.surety.api.Tokens;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.query.Json;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.TaskDefinition;
import io.surety.query.manifest.Upstream;
import io.surety.server.request.Failures;
import io.surety.server.watch.MeteredGateway;
import io.surety.text.Chunk;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The holder of an issued token. */
record ScopedCaller(Gatekeeper keeper, MeteredGateway node, IssuedToken token) implements Caller {
    private static final Pattern NO_SUCH_INPUT =
            Pattern.compile("Object '.*' not found|there is no stream, table or task called");

    /** A key can be given its streams while a connection is open. */
    TokenScope scope() {
        TokenScope admitted = token.scope();
        IssuedToken present = admitted.lacksKeyOf() ? keeper.find(known(), token.hash()) : null;
        return present == null ? admitted : present.scope();
    }

    Tokens.Known known() {
        return Objects.requireNonNull(node.tokens().known());
    }

    @Override
    public void require(Set<Role> roles, Reach reach, String name) {
        reach.require(scope(), name);
    }

    @Override
    public boolean has(Role role) {
        return false;
    }

    @Override
    public boolean isScoped() {
        return true;
    }

    @Override
    public Gateway gateway() {
        return new ScopedGateway(node, this);
    }

    @Override
    public @Nullable SuretyException lapse() {
        return lapseIn(known());
    }

    @Nullable
    SuretyException lapseIn(Tokens.Known known) {
        if (token.hasExpiredAt(known.clusterTimeMs())) {
            return new SuretyException(ErrorCode.UNAUTHORIZED, "the token has expired");
        }
        return keeper.find(known, token.hash()) == null
                ? new SuretyException(ErrorCode.UNAUTHORIZED, "the token has been revoked")
                : null;
    }

    @Override
    public boolean isConfirmed() {
        Tokens.Known known = known();
        return known.isCurrent() && canTellExpiry(known) && lapseIn(known) == null;
    }

    private boolean canTellExpiry(Tokens.Known known) {
        return token.expiresMs() == null || known.clusterTimeMs() != StreamsView.UNKNOWN_CLOCK;
    }

    @Override
    public <T> CompletableFuture<T> ifInForce(Supplier<CompletableFuture<T>> call) {
        if (isConfirmed()) {
            return Failures.attempt(call);
        }
        return node.updateStreams().handle((_, unsure) -> unsure).thenCompose(unsure -> {
            Tokens.Known known = known();
            SuretyException lapse = lapseIn(known);
            if (lapse != null) {
                throw lapse;
            } else if (unsure != null || !canTellExpiry(known)) {
                throw Gatekeeper.unsure();
            }
            return call.get();
        });
    }

    @Override
    public boolean maySend(String stream) {
        return scope().sends(stream);
    }

    @Override
    public Chunk confine(Chunk rows) {
        String key = scope().key();
        return key == null ? rows : new OneKey(key).confine(rows);
    }

    @Override
    public SuretyException told(SuretyException failure) {
        return new Sight(scope(), known()).of(failure);
    }

    @Override
    public boolean mayAskFor(List<String> key) {
        return scope().key() == null || key.isEmpty() || key.getFirst().equals(scope().key());
    }

    /** Only the whole manifest shows what a change would break. A failure is explained from the part that it may read. */
    @Override
    public Manifest compile(Manifest whole, UnaryOperator<Manifest> compiler) {
        try {
            Manifest declared = compiler.apply(whole);
            requireWithin(declared);
            return declared;
        } catch (SuretyException _) {
            Manifest readable = new Manifest(
                    whole.streams().stream()
                            .filter(stream -> scope().reads(stream.name()))
                            .toList(),
                    whole.tasks().stream()
                            .filter(task -> scope().reads(task.name()))
                            .toList());
            try {
                requireWithin(compiler.apply(readable));
            } catch (SuretyException own) {
                throw own.code() == ErrorCode.UNSUPPORTED_QUERY
                                && NO_SUCH_INPUT.matcher(own.detail()).find()
                        ? new SuretyException(ErrorCode.FORBIDDEN, own.detail() + " (among what this token may read)")
                        : own;
            } catch (RuntimeException _) {
                // The cause lies upstream of a task that it may read.
            }
            throw new SuretyException(
                    ErrorCode.FORBIDDEN, "this conflicts with a stream or task that this token may not read");
        }
    }

    /** Throws unless it may apply all that is declared, and read all that this reads. */
    void requireWithin(Manifest declared) {
        if (!declared.webhooks().isEmpty()) {
            throw new SuretyException(ErrorCode.FORBIDDEN, "a webhook needs the admin token");
        }
        declared.streams().forEach(stream -> Reach.APPLY_NAME.require(scope(), stream.name()));
        for (TaskDefinition task : declared.tasks()) {
            (Upstream.namesAQuery(task.name()) ? Reach.QUERY : Reach.APPLY_NAME).require(scope(), task.name());
            task.inputs().forEach(input -> Reach.READ_NAME.require(scope(), input));
        }
    }

    @Override
    public String holder() {
        return token.hash();
    }

    @Override
    public String peers() {
        return scope().key() == null && scope().ingest().contains("*")
                ? Role.INGEST.name()
                : Json.MAPPER.writeValueAsString(Arrays.asList(scope().key(), new TreeSet<>(scope().ingest())));
    }
}
