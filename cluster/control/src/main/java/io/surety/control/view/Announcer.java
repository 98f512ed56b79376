package io.surety.control.view;

import io.surety.api.NodeAddress;
import io.surety.control.ControlCalls;
import io.surety.control.catalog.CatalogHistory;
import io.surety.control.catalog.ControlState;
import io.surety.mesh.Async;
import io.surety.mesh.CatalogLease;
import io.surety.mesh.Links;
import io.surety.platform.Loop;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Puts a committed change in force, so that it may be answered: see {@link CatalogLease}. Used on the main loop. */
public final class Announcer {
    private static final long ROUND_PATIENCE_MS = 1_000;
    private static final long ROUND_GAP_MS = 100;

    private final Links links;
    private final Loop loop;
    private final ControlView control;
    private long catalogInForce;

    public Announcer(Links links, ControlView control) {
        this.links = links;
        this.loop = links.platform().mainLoop();
        this.control = control;
    }

    /** Completes once every reachable node acts on a version, and no node can serve by an earlier catalog. */
    public CompletableFuture<ControlState> announce(long version) {
        long deadlineMs = nowMs() + ControlView.PATIENCE_MS;
        return Async.then(
                loop,
                control.reached(version),
                state -> Async.map(loop, tell(state, new HashSet<>(), deadlineMs), _ -> {
                    catalogInForce =
                            Math.max(catalogInForce, state.map().history().version());
                    return state;
                }));
    }

    private CompletableFuture<Boolean> tell(ControlState state, Set<String> told, long deadlineMs) {
        List<String> members = state.map().nodes().stream().map(NodeAddress::id).toList();
        CatalogHistory catalog = state.map().history();
        return Async.then(
                loop,
                links.relay().askAll(members, ROUND_PATIENCE_MS, ControlCalls.CATCH_UP, state.version()),
                replies -> {
                    told.addAll(replies.keySet());
                    if (told.containsAll(members) || catalog.version() <= catalogInForce) {
                        return CompletableFuture.completedFuture(true);
                    }
                    if (CatalogLease.inEveryMajority(told::contains, members, catalog.membersKnownToAll())) {
                        return Async.delay(loop, CatalogLease.EXPIRY_MS);
                    }
                    return nowMs() < deadlineMs
                            ? Async.then(loop, Async.delay(loop, ROUND_GAP_MS), _ -> tell(state, told, deadlineMs))
                            : Async.unavailable("the change is recorded, but too few nodes have heard of it yet");
                });
    }

    private long nowMs() {
        return links.platform().clock().monotonicMs();
    }
}
