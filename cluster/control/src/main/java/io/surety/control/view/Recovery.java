package io.surety.control.view;

import io.surety.control.ControlCalls;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.Token;
import io.surety.control.removal.MapFile;
import io.surety.control.removal.Order;
import io.surety.control.removal.Testimony;
import io.surety.mesh.Async;
import io.surety.mesh.Codec;
import io.surety.mesh.Formation;
import io.surety.mesh.Links;
import io.surety.mesh.Method;
import io.surety.platform.Loop;
import io.surety.platform.Network;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node's part in the {@link Removals} that any node runs. Where there is no controller, each control node first stores the
 * order, and only once all have does any of them stop waiting for the lost nodes. So whoever is then elected has it.
 * Used on the main loop.
 */
final class Recovery {
    static final Method<List<String>, Testimony> TESTIFY =
            new Method<>("removal.testify", Network.Lane.URGENT, Codec.STRING.list(), Codec.json(Testimony.class));
    static final Method<Boolean, ControlState> NEWEST =
            new Method<>("removal.newest", Network.Lane.BULK, Codec.BOOLEAN, Codec.json(ControlState.class));
    static final Method<Order, Boolean> ACCEPT =
            new Method<>("removal.accept", Network.Lane.BULK, Codec.json(Order.class), Codec.BOOLEAN);
    static final Method<List<String>, Boolean> BAN =
            new Method<>("removal.ban", Network.Lane.URGENT, Codec.STRING.list(), Codec.BOOLEAN);

    /** A node that is short of CPU answers pings too late to count as reachable. */
    private static final long LINGER_MS = 1_000;

    private final Links links;
    private final Loop loop;
    private final Formation formation;
    private final ControlView control;
    private final MapFile file;
    private boolean following;

    Recovery(Links links, Formation formation, ControlView control) {
        this.links = links;
        this.loop = links.platform().mainLoop();
        this.formation = formation;
        this.control = control;
        this.file = new MapFile(links.platform());
        links.rpc().serve(TESTIFY, nodes -> CompletableFuture.completedFuture(testify(nodes)));
        links.rpc().serve(NEWEST, _ -> CompletableFuture.completedFuture(newest()));
        links.rpc().serve(ACCEPT, this::accept);
        links.rpc().serve(BAN, this::ban);
    }

    /** Takes each state from the one that this run joined at. */
    void follow(ControlState state) {
        file.follow(state);
        Order order = file.accepted();
        if (order != null && (!following || state.version() > order.newest().version())) {
            // There is a controller. If it has not made the removal, it did not need it.
            if (isBanned(order) && !state.map().removed().containsAll(order.nodes())) {
                ControlCalls.Remove rest = order.asCall();
                Async.when(
                        loop, control.ask(ControlCalls.REMOVE_NODES, rest, ControlView.PATIENCE_MS), _ -> {}, _ -> {});
            } else {
                loop.when(file.setAccepted(null), _ -> {});
            }
        }
        following = true;
    }

    /** The order on which this node's election may rest. Safe on any loop. */
    @Nullable
    Order standing() {
        Order order = file.accepted();
        return order != null && (isBanned(order) || order.nodes().stream().noneMatch(links.peers()::reachable))
                ? order
                : null;
    }

    private boolean isBanned(Order order) {
        return formation.identity().removed().containsAll(order.nodes());
    }

    private ControlState newest() {
        Order order = standing();
        ControlState actedOn = control.joining().joinedDirectory() == null ? null : file.state();
        return Stream.of(actedOn, order == null ? null : order.newest())
                .filter(Objects::nonNull)
                .max(Comparator.comparingLong(ControlState::version))
                .orElseGet(() -> ControlState.remembered(formation.identity()));
    }

    private Testimony testify(List<String> leaving) {
        ControlState state = newest();
        ClusterMap map = state.map();
        SortedMap<String, Token> controllers = new TreeMap<>();
        map.control().hosts().forEach(host -> controllers.put(host, map.tokenOf(host)));
        Order order = standing();
        return new Testimony(
                leaving.stream().filter(links.peers()::answersDirectly).toList(),
                leaving.stream()
                        .filter(node -> links.peers().heardWithin(node, LINGER_MS))
                        .toList(),
                control.joined(),
                state.version(),
                controllers,
                control.joining().joinedDirectory(),
                order == null ? List.of() : order.nodes(),
                control.joining().unknownTo(),
                links.consensus().logs());
    }

    /** Two orders that were checked apart could strand a group together. */
    private CompletableFuture<Boolean> accept(Order order) {
        Order earlier = standing();
        List<String> covered = Stream.concat(order.nodes().stream(), order.newest().map().removed().stream())
                .toList();
        if (earlier != null && !covered.containsAll(earlier.nodes())) {
            return Async.unavailable("another removal has begun");
        }
        if (control.joined() && control.state().version() > order.newest().version()) {
            return Async.unavailable("there is a controller after all");
        }
        return file.setAccepted(order);
    }

    private CompletableFuture<Boolean> ban(List<String> nodes) {
        Order order = file.accepted();
        if (!formation.identity().removed().containsAll(nodes)
                && (order == null || !order.nodes().containsAll(nodes))) {
            return Async.unavailable("there is a controller after all");
        }
        return formation.update(formation.identity().including(List.of(), nodes));
    }
}
