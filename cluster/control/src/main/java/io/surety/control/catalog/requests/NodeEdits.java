package io.surety.control.catalog.requests;

import io.surety.api.NodeAddress;
import io.surety.api.Redundancy;
import io.surety.control.catalog.Backups;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.Part;
import io.surety.control.catalog.placement.Capacity;
import io.surety.control.catalog.recovery.Mending;
import io.surety.mesh.Generation;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** What operators do to nodes, as changes to a {@link Draft}. A refusal throws, and the draft is dropped. */
public final class NodeEdits {

    private NodeEdits() {}

    public static void admit(Draft draft, NodeAddress node) {
        admit(draft, node, UnaryOperator.identity());
    }

    /** Adds a node, or takes its new process. Takes where each member is now, which may be on its way to the map. */
    public static void admit(Draft draft, NodeAddress node, UnaryOperator<NodeAddress> whereNow) {
        if (draft.has(node)) {
            return;
        }
        ClusterMap map = draft.map();
        if (map.removed().contains(node.id())) {
            throw new SuretyException(
                    ErrorCode.CONFLICT,
                    "node " + node.id() + " was removed; start it under a new id, with an empty directory");
        }
        if (map.node(node.id()).map(NodeAddress::generation).orElse(0L) > node.generation()) {
            throw SuretyException.unavailable("a later process has joined as node " + node.id());
        }
        if (!map.singleMachine()
                && map.nodes().stream()
                        .map(whereNow)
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
        draft.put(draft.attendance().withCold(node.id()));
    }

    /** Takes how many nodes had been removed when the groups were seen to outlive these, or null if it is too late to refuse. */
    public static void remove(
            Draft draft, List<String> ids, @Nullable Integer removedBefore, List<String> losing, long plannedAt) {
        ClusterMap map = draft.map();
        if (map.removed().containsAll(ids)) {
            return;
        }
        if (removedBefore != null) {
            requireCopiesWithout(map, ids);
            if (map.removed().size() > removedBefore) {
                throw notRemoved(ErrorCode.CONFLICT, ids, "another just has been; ask again");
            }
        }
        if (map.control().hosts().stream().anyMatch(ids::contains)) {
            // Whatever only that node held is given up, although other nodes may have seen it.
            draft.resume(Generation.lowestAt(draft.clusterTimeMs()), true);
        }
        Mending.labelLostMajorities(draft, losing);
        strikeOff(draft, ids);
        Mending.beginRecovery(draft, ids, losing, plannedAt);
    }

    public static void strikeOff(Draft draft, List<String> ids) {
        for (String id : ids) {
            if (!draft.map().removed().contains(id)) {
                draft.removeNode(id);
                Backups.waiveThePast(draft);
                draft.record("removed node " + id, "requested");
            }
        }
    }

    public static void requireCopiesWithout(ClusterMap map, List<String> ids) {
        for (Part part : Part.allOf(map)) {
            List<String> hosts = part.placement().hosts();
            List<String> left = hosts.stream()
                    .filter(node -> !ids.contains(node) && !map.removed().contains(node))
                    .toList();
            if (hosts.stream().anyMatch(ids::contains)
                    && !part.hasCopiesOn(left, part.fewestCopies(map.redundancy()))) {
                throw wouldStrand(ids, hosts, part.title());
            }
        }
    }

    public static SuretyException wouldStrand(List<String> ids, List<String> holders, String part) {
        String needed = ids.stream().filter(holders::contains).toList().getLast();
        return notRemoved(
                ErrorCode.CONFLICT,
                ids,
                part + " could never be rebuilt; start " + needed
                        + " again, on any machine, with an empty directory and --seeds if its own is lost."
                        + (ids.size() > 1 ? " Then remove the rest. " : " ")
                        + needed + " can be removed once `surety status --wait` returns");
    }

    public static SuretyException running(String id) {
        return new SuretyException(ErrorCode.CONFLICT, "node " + id + " is running; stop it before removing it");
    }

    public static SuretyException notRemoved(ErrorCode code, List<String> ids, String reason) {
        return new SuretyException(
                code,
                (ids.size() == 1 ? "node " + ids.getFirst() + " was not" : "no node was")
                        + " removed by this request, since " + reason);
    }

    public static void drain(Draft draft, String id, boolean drain) {
        ClusterMap map = draft.map();
        if (map.node(id).isEmpty()) {
            throw new SuretyException(ErrorCode.NOT_FOUND, "there is no node " + id);
        }
        if (map.draining().contains(id) == drain) {
            return;
        }
        if (drain) {
            int voters = map.redundancy().voters();
            if (map.nodes().size() - map.draining().size() <= voters) {
                throw new SuretyException(
                        ErrorCode.CONFLICT,
                        "without " + id + ", fewer than " + voters + " nodes would hold copies; add a node first"
                                + (map.redundancy().survive() > 1 ? ", or run `surety survive 1`" : ""));
            }
            Capacity.requireRoomWithout(draft, id);
        }
        draft.setDraining(id, drain);
        draft.record((drain ? "began to drain " : "stopped draining ") + id, "requested");
    }

    /** The controller then adds or drops replicas, one of each part at a time. */
    public static void survive(Draft draft, Redundancy asked) {
        ClusterMap before = draft.map();
        Redundancy wanted = asked.orWaiting(before.redundancy().rebuildAfterSeconds());
        if (wanted.equals(before.redundancy())) {
            return;
        }
        draft.setRedundancy(wanted);
        if (wanted.survive() > before.redundancy().survive()) {
            int nodes = before.nodes().size() - before.draining().size();
            if (nodes < wanted.voters()) {
                throw new SuretyException(
                        ErrorCode.CONFLICT,
                        "surviving the loss of " + wanted.survive() + " needs " + wanted.voters()
                                + " nodes that hold copies, and there are " + nodes + "; add nodes first");
            }
            Capacity.requireRoomForMoreCopies(draft, before);
        }
        draft.record(
                "set survive to " + wanted.survive() + ", with " + wanted.computing() + " of " + wanted.voters()
                        + " replicas computing, and rebuilds after " + wanted.waitSeconds() + " s",
                "requested");
    }
}
