package io.surety.cluster.net;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.surety.cluster.api.NodeAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a node must know before it can reach its controller. It is stored on disk, and any peer can supply it again.
 *
 * @param founders the nodes that formed the cluster
 * @param nodes the members as last heard
 * @param controllers the control group's replicas as last heard
 * @param version of the control state that named those replicas; 0 if they are the founders, or it was not stored
 * @param removed nodes that were declared lost for good
 * @param unconfirmed members whose listed addresses are not to be called. This directory has been started at a new
 *     address, so it may be a copy, and those may be the nodes of the cluster that it was copied from.
 */
public record Identity(
        long clusterId,
        boolean singleMachine,
        List<NodeAddress> founders,
        List<NodeAddress> nodes,
        List<String> controllers,
        @JsonSetter(nulls = Nulls.AS_EMPTY) long version,
        List<String> removed,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> unconfirmed) {
    public static final int REPLICAS = 3;

    public static Identity founding(long clusterId, boolean singleMachine, List<NodeAddress> founders) {
        return new Identity(
                clusterId, singleMachine, founders, founders, firstControllers(founders), 0, List.of(), List.of());
    }

    public List<String> foundingControllers() {
        return firstControllers(founders);
    }

    /** Takes a committed state's lists. If nothing else has changed the version stays, so that it is seldom written. */
    public Identity at(
            long stateVersion, List<NodeAddress> newNodes, List<String> newControllers, List<String> newlyRemoved) {
        return version > 0 && equals(with(newNodes, newControllers, version, newlyRemoved))
                ? this
                : with(newNodes, newControllers, stateVersion, newlyRemoved);
    }

    /** Adds what another node knows of the members, which may be older or newer. */
    public Identity including(List<NodeAddress> otherNodes, List<String> otherRemoved) {
        Set<String> known = nodes.stream().map(NodeAddress::id).collect(Collectors.toSet());
        Stream<NodeAddress> unknown = otherNodes.stream().filter(node -> !known.contains(node.id()));
        return with(Stream.concat(nodes.stream(), unknown).toList(), controllers, version, otherRemoved);
    }

    /** The same, and takes the other's controllers if it heard of them later. */
    public Identity including(Identity other) {
        Identity later = other.version > version ? other : this;
        return with(nodes, later.controllers, later.version, List.of()).including(other.nodes, other.removed);
    }

    /** Whether a process is at another address than the one listed for its id. */
    public boolean hasMoved(NodeAddress self) {
        return nodes.stream()
                .anyMatch(node -> node.id().equals(self.id()) && !node.peer().equals(self.peer()));
    }

    Identity doubtingAllBut(String self) {
        return withUnconfirmed(nodes.stream()
                .map(NodeAddress::id)
                .filter(id -> !id.equals(self))
                .toList());
    }

    /** One member that is still where it was shows that this is the cluster itself, and not a copy. */
    Identity confirmedBy(Map<String, String> addressesHeard) {
        return nodes.stream()
                        .anyMatch(node ->
                                node.peer().equals(addressesHeard.get(node.id())) && unconfirmed.contains(node.id()))
                ? withUnconfirmed(List.of())
                : this;
    }

    private Identity withUnconfirmed(List<String> ids) {
        return new Identity(clusterId, singleMachine, founders, nodes, controllers, version, removed, ids);
    }

    /** Removals are never forgotten, even when the membership that is passed is older than they are. */
    private Identity with(
            List<NodeAddress> newNodes, List<String> newControllers, long newVersion, List<String> newlyRemoved) {
        List<String> gone = Stream.concat(removed.stream(), newlyRemoved.stream())
                .distinct()
                .toList();
        List<NodeAddress> members =
                newNodes.stream().filter(node -> !gone.contains(node.id())).toList();
        // A member that has joined since is part of this cluster, whichever that is.
        Set<String> unchanged = unconfirmed.isEmpty()
                ? Set.of()
                : members.stream()
                        .filter(Set.copyOf(nodes)::contains)
                        .map(NodeAddress::id)
                        .collect(Collectors.toSet());
        return new Identity(
                clusterId,
                singleMachine,
                founders,
                members,
                newControllers,
                newVersion,
                gone,
                unconfirmed.stream().filter(unchanged::contains).toList());
    }

    private static List<String> firstControllers(List<NodeAddress> founders) {
        return founders.stream().limit(REPLICAS).map(NodeAddress::id).toList();
    }
}
