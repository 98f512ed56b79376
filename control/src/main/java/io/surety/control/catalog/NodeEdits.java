package io.surety.control.catalog;

import io.surety.api.NodeAddress;
import io.surety.mesh.Identity;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;

/** What operators do to nodes, as changes to a {@link Draft}. A refusal throws, and the draft is dropped. */
public final class NodeEdits {
    private NodeEdits() {}

    /** Adds a node, or takes its new address. */
    public static void admit(Draft draft, NodeAddress node) {
        if (draft.has(node)) {
            return;
        }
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

    public static void drain(Draft draft, String id, boolean drain) {
        ClusterMap map = draft.map();
        if (map.node(id).isEmpty()) {
            throw new SuretyException(ErrorCode.NOT_FOUND, "there is no node " + id);
        }
        if (map.draining().contains(id) == drain) {
            return;
        }
        if (drain && map.nodes().size() - map.draining().size() <= Identity.REPLICAS) {
            throw new SuretyException(
                    ErrorCode.CONFLICT, "without " + id + ", fewer than 3 nodes would hold copies; add a node first");
        }
        draft.setDraining(id, drain);
        draft.record((drain ? "began to drain " : "stopped draining ") + id, "requested");
    }
}
