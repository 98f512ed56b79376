package io.surety.cluster.control;

import io.surety.cluster.api.NodeAddress;
import io.surety.cluster.catalog.ClusterMap;
import io.surety.cluster.catalog.Draft;
import io.surety.cluster.net.Async;
import io.surety.platform.Loop;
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

/**
 * Admits nodes. Those that ask at about the same time share a commit, since each commit goes to every node. Used on the
 * control replica's loop.
 */
final class Joiners {
    /** Joins are gathered for a millisecond for every so many members. */
    private static final int MEMBERS_PER_MS = 10;

    private final Loop loop;
    private final Function<Consumer<Draft>, CompletableFuture<Long>> edit;
    private @Nullable Batch open;

    private record Batch(
            Set<NodeAddress> nodes, Map<NodeAddress, SuretyException> refusals, CompletableFuture<Long> version) {}

    Joiners(Loop loop, Function<Consumer<Draft>, CompletableFuture<Long>> edit) {
        this.loop = loop;
        this.edit = edit;
    }

    /** Completes with a version that was committed after this call, and includes the node. */
    CompletableFuture<Long> join(NodeAddress node, int members) {
        if (open == null || open.version.isDone()) {
            Batch fresh = new Batch(new LinkedHashSet<>(), new HashMap<>(), new CompletableFuture<>());
            loop.schedule(members / MEMBERS_PER_MS, () -> commit(fresh));
            open = fresh;
        }
        Batch batch = open;
        batch.nodes.add(node);
        return batch.version.thenApply(version -> {
            SuretyException refusal = batch.refusals.get(node);
            if (refusal != null) {
                throw refusal;
            }
            return version;
        });
    }

    private void commit(Batch batch) {
        loop.when(
                Async.call(loop, () -> edit.apply(draft -> admitAll(draft, batch))),
                batch.version::complete,
                batch.version::completeExceptionally);
    }

    private void admitAll(Draft draft, Batch batch) {
        open = null;
        batch.nodes.removeAll(new HashSet<>(draft.map().nodes()));
        for (NodeAddress node : batch.nodes) {
            try {
                admit(draft, node);
            } catch (SuretyException refusal) {
                batch.refusals.put(node, refusal);
            }
        }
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
