package io.surety.control.view;

import io.surety.api.NodeAddress;
import io.surety.control.ControlCalls;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.ControlState;
import io.surety.control.patch.MapPatch;
import io.surety.control.patch.StateChange;
import io.surety.dataflow.feed.Feed;
import io.surety.dataflow.feed.FeedReader;
import io.surety.mesh.Answer;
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

    private static final Method<Known, StateChange> FOLLOW =
            new Method<>("control.follow", Network.Lane.URGENT, Codec.json(Known.class), Codec.json(StateChange.class));

    private final Links links;
    private final Waiters followers;
    private final SequencedMap<Long, ClusterMap> recentMaps = new TreeMap<>();
    /** To the current map, by the version that they start from. */
    private final Map<Long, MapPatch> patches = new HashMap<>();

    private ControlState state;

    private record Known(long version, long mapVersion) {}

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
        if (recentMaps.putIfAbsent(newer.map().version(), newer.map()) == null) {
            patches.clear();
            if (recentMaps.size() > KEPT_MAPS) {
                recentMaps.pollFirstEntry();
            }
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
        return links.rpc()
                .askAny(nodes, FeedReader.PATIENCE_FOR_NEW_MS, FOLLOW, new Known(state.version(), known.version()))
                .thenApply(answer -> answer.value().after(known));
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

    private @Nullable StateChange newsFor(Known known) {
        if (state.version() <= known.version) {
            return null;
        }
        ClusterMap before = recentMaps.get(known.mapVersion);
        if (before == null || known.mapVersion == state.map().version()) {
            return new StateChange(state.since(known.version), null);
        }
        return new StateChange(
                state.since(state.version()),
                patches.computeIfAbsent(known.mapVersion, _ -> MapPatch.between(before, state.map())));
    }
}
