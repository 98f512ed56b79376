package io.surety.cluster.gateway;

import io.surety.api.IssuedToken;
import io.surety.api.Release;
import io.surety.api.StreamsView;
import io.surety.api.Ticket;
import io.surety.api.TokenScope;
import io.surety.api.Tokens;
import io.surety.cluster.services.NodeServices;
import io.surety.control.TokenCalls;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.OwnKeys;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.catalog.WebhookEntry;
import io.surety.mesh.Async;
import io.surety.mesh.ClusterClock;
import io.surety.platform.Loop;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Shows a node's servers the tokens in the control state.
 *
 * @param node null until it belongs to a cluster
 * @param requests called on the main loop; refuses unless the node may serve
 */
public record TokenRequests(Loop loop, @Nullable NodeServices node, Supplier<ClientRequests> requests)
        implements Tokens {

    private record Moment(ControlState state, long clusterTimeMs, boolean isCurrent) implements Known {
        @Override
        public List<IssuedToken> issued() {
            return state.map().tokens();
        }

        @Override
        public Set<String> names() {
            return Stream.of(
                            state.map().streams().stream().map(StreamEntry::name),
                            state.map().tasks().stream().map(TaskEntry::name),
                            state.webhooks().stream().map(WebhookEntry::name))
                    .flatMap(names -> names)
                    .collect(Collectors.toSet());
        }

        @Override
        public OptionalLong idIfByOwnKey(String task, TokenScope scope) {
            ClusterMap map = state.map();
            Set<String> streams = new OwnKeys(map).streamsOf(task);
            return !streams.isEmpty() && streams.stream().allMatch(scope::hasKeyOf)
                    ? OptionalLong.of(map.task(task).orElseThrow().taskId())
                    : OptionalLong.empty();
        }
    }

    @Override
    public @Nullable Known known() {
        if (node == null) {
            return null;
        }
        ControlState current = node.control().currentOrNull();
        long nowMs = node.links().clock().nowMs();
        return new Moment(
                current == null ? node.control().state() : current,
                nowMs == ClusterClock.UNKNOWN ? StreamsView.UNKNOWN_CLOCK : nowMs,
                current != null);
    }

    @Override
    public CompletableFuture<IssuedToken> issue(Order order, Ticket ticket) {
        return Async.call(loop, () -> {
                    ClientRequests serving = requests.get();
                    if (order.scope().keyOf() != null && level() < Release.SECOND_LEVEL) {
                        throw new SuretyException(ErrorCode.CONFLICT, "key_of needs `surety upgrade finalize` first");
                    }
                    return serving.issueToken(order, ticket);
                })
                .thenApply(state -> state.map().tokens().reversed().stream()
                        .filter(token -> token.hash().equals(order.hash()))
                        .findFirst()
                        .orElseThrow(() -> new SuretyException(
                                ErrorCode.CONFLICT, "token " + order.name() + " has already ended")));
    }

    private int level() {
        return node == null ? 0 : node.links().peers().level().value();
    }

    @Override
    public CompletableFuture<Void> revoke(String name, Ticket ticket) {
        return Async.call(loop, () -> requests.get().delete(TokenCalls.REVOKE, name, ticket))
                .thenAccept(_ -> {});
    }

    @Override
    public CompletableFuture<List<IssuedToken>> list() {
        return Async.call(loop, () -> requests.get().liveTokens());
    }
}
