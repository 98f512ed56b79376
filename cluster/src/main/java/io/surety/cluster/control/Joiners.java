package io.surety.cluster.control;

import io.surety.cluster.api.NodeAddress;
import io.surety.cluster.catalog.ClusterMap;
import io.surety.cluster.catalog.Draft;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Admits nodes. Those that ask at the same time share a commit, so that hundreds hold up no other change. */
final class Joiners {
    private final Function<Consumer<Draft>, CompletableFuture<Long>> edit;
    private final Set<NodeAddress> waiting = new LinkedHashSet<>();
    private @Nullable Batch next;

    private record Batch(CompletableFuture<Long> version, Map<NodeAddress, SuretyException> refusals) {}

    Joiners(Function<Consumer<Draft>, CompletableFuture<Long>> edit) {
        this.edit = edit;
    }

    /** Completes with a version that was committed after this call, and includes the node. */
    CompletableFuture<Long> join(NodeAddress node) {
        boolean queued = !waiting.isEmpty();
        waiting.add(node);
        if (next == null || !queued || next.version.isDone()) {
            // Nothing is queued should the edit be refused at once.
            next = null;
            Map<NodeAddress, SuretyException> refusals = new HashMap<>();
            next = new Batch(edit.apply(draft -> admitWaiting(draft, refusals)), refusals);
        }
        Map<NodeAddress, SuretyException> refusals = next.refusals;
        return next.version.thenApply(version -> {
            SuretyException refusal = refusals.get(node);
            if (refusal != null) {
                throw refusal;
            }
            return version;
        });
    }

    private void admitWaiting(Draft draft, Map<NodeAddress, SuretyException> refusals) {
        waiting.removeAll(new HashSet<>(draft.map().nodes()));
        for (NodeAddress node : waiting) {
            try {
                admit(draft, node);
            } catch (SuretyException refusal) {
                refusals.put(node, refusal);
            }
        }
        waiting.clear();
    }

    private static void admit(Draft draft, NodeAddress node) {
        ClusterMap map = draft.map();
        if (map.removed().contains(node.id())) {
            throw new SuretyException(
                    ErrorCode.CONFLICT,
                    "node " + node.id() + " was removed; start it under a new id, with an empty directory");
        }
        if (!map.singleMachine()
                && map.nodes().stream()
                        .anyMatch(other ->
                                !other.id().equals(node.id()) && other.host().equals(node.host()))) {
            throw new SuretyException(
                    ErrorCode.CONFLICT,
                    "another node is on host " + node.host()
                            + ", and this cluster keeps its copies on separate machines");
        }
        if (map.node(node.id()).isEmpty()) {
            draft.record("added node " + node.id(), "it asked to join");
        }
        draft.put(node);
    }
}
