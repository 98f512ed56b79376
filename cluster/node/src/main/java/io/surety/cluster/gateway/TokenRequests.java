package io.surety.cluster.gateway;

import io.surety.api.IssuedToken;
import io.surety.api.StreamsView;
import io.surety.api.Ticket;
import io.surety.api.Tokens;
import io.surety.cluster.services.NodeServices;
import io.surety.control.TokenCalls;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.catalog.VertexEntry;
import io.surety.control.catalog.WebhookEntry;
import io.surety.mesh.Async;
import io.surety.mesh.ClusterClock;
import io.surety.platform.Loop;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.query.manifest.OwnKeys;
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
        public OptionalLong idIfByOwnKey(String task) {
            ClusterMap map = state.map();
            OwnKeys keys = new OwnKeys(
                    name -> map.stream(name).map(StreamEntry::definition),
                    name -> map.vertex(name).map(VertexEntry::vertex),
                    name -> map.tasks().stream()
                            .filter(revision -> revision.name().equals(name))
                            .map(TaskEntry::definition)
                            .toList());
            return keys.lead(task)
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
        return Async.call(loop, () -> requests.get().issueToken(order, ticket))
                .thenApply(state -> state.map().tokens().reversed().stream()
                        .filter(token -> token.hash().equals(order.hash()))
                        .findFirst()
                        .orElseThrow(() -> new SuretyException(
                                ErrorCode.CONFLICT, "token " + order.name() + " has already ended")));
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
