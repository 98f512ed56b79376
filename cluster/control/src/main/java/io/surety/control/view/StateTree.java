package io.surety.control.view;

import io.surety.api.NodeAddress;
import io.surety.control.ControlCalls;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.ControlState;
import io.surety.control.patch.StateChange;
import io.surety.dataflow.feed.Feed;
import io.surety.dataflow.feed.FeedReader;
import io.surety.mesh.Answer;
import io.surety.mesh.Async;
import io.surety.mesh.Codec;
import io.surety.mesh.Links;
import io.surety.mesh.Method;
import io.surety.mesh.Peers;
import io.surety.mesh.Waiters;
import io.surety.platform.Network;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Passes the control state from node to node. The members form threes, in their order, and each three follows an
 * earlier one, up to the control nodes. A node whose three are all silent counts again, among the reachable only. Nodes
 * need not agree on who those are: looking only to earlier members makes no circles. Used on the main loop.
 */
final class StateTree {
    private static final int KEPT_MAPS = 16;

    /** One of them outlasts any two losses. */
    private static final int PARENTS = 3;

    private static final Method<Known, SharedChange> FOLLOW = new Method<>(
                    "control.follow", Network.Lane.URGENT, Codec.json(Known.class), SharedChange.CODEC)
            .withDocuments();

    private final Links links;
    private final Waiters followers;
    private final SequencedMap<Long, ClusterMap> recentMaps = new TreeMap<>();
    private final Map<Step, SharedChange> changes = new HashMap<>();

    private ControlState state;

    private record Known(long version, long mapVersion) {}

    private record Step(long fromMapVersion, long toVersion) {}

    StateTree(Links links, ControlState first) {
        this.links = links;
        this.followers = new Waiters(links.platform().mainLoop());
        this.state = first;
        recentMaps.put(first.map().version(), first.map());
        links.rpc().serve(FOLLOW, known -> followers.await(2 * Feed.WAIT_MS, "a change", () -> newsFor(known)));
    }

    /** Takes this node's newest state, and passes it on. */
    void publish(ControlState newer) {
        state = newer;
        changes.keySet().removeIf(step -> step.toVersion != newer.version());
        recentMaps.putIfAbsent(newer.map().version(), newer.map());
        if (recentMaps.size() > KEPT_MAPS) {
            recentMaps.pollFirstEntry();
        }
        followers.wake();
    }

    /** What follows the state that was last published. */
    CompletableFuture<ControlState.Update> next(List<String> controllers, List<NodeAddress> members) {
        if (controllers.contains(links.self())) {
            return links.rpc()
                    .askAny(controllers, FeedReader.PATIENCE_FOR_NEW_MS, ControlCalls.WATCH, state.version())
                    .thenApply(Answer::value);
        }
        return nextFrom(parents(controllers, members));
    }

    /** The same, from any of some nodes. */
    CompletableFuture<ControlState.Update> nextFrom(List<String> nodes) {
        ClusterMap known = state.map();
        var asked = links.rpc()
                .askAny(nodes, FeedReader.PATIENCE_FOR_NEW_MS, FOLLOW, new Known(state.version(), known.version()));
        return Async.map(links.platform().mainLoop(), asked, answer -> {
            ControlState.Update update = answer.value().change().after(known);
            if (update.version() > state.version()) {
                changes.put(new Step(known.version(), update.version()), answer.value());
            }
            return update;
        });
    }

    /** The three that this node follows, which may be the control nodes. */
    List<String> parents(List<String> controllers, List<NodeAddress> members) {
        Peers peers = links.peers();
        List<String> below = members.stream()
                .map(NodeAddress::id)
                .filter(node -> !controllers.contains(node))
                .toList();
        List<String> usual = parentsAmong(below, controllers);
        // A node that has just started has heard of nobody, and must not take that as a reason to go to the top.
        return !peers.hasMajority() || usual.stream().anyMatch(peers::reachable)
                ? usual
                : parentsAmong(below.stream().filter(peers::reachable).toList(), controllers);
    }

    private List<String> parentsAmong(List<String> below, List<String> controllers) {
        int place = below.indexOf(links.self());
        int three = (place < 0 ? below.size() : place) / PARENTS / links.peers().fanOut();
        return three == 0 ? controllers : below.subList((three - 1) * PARENTS, three * PARENTS);
    }

    private @Nullable SharedChange newsFor(Known known) {
        if (state.version() <= known.version) {
            return null;
        }
        ClusterMap before = recentMaps.get(known.mapVersion);
        return before == null
                ? new SharedChange(new StateChange(state.since(known.version), null))
                : changes.computeIfAbsent(
                        new Step(known.mapVersion, state.version()),
                        _ -> new SharedChange(StateChange.between(before, state)));
    }
}
