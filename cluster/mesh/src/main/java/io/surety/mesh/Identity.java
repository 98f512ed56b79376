package io.surety.mesh;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.surety.api.NodeAddress;
import io.surety.api.Redundancy;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a node must know before it can reach its controller. It is stored on disk, and any peer can supply it again.
 *
 * @param founders the nodes that formed the cluster
 * @param formedWith what they were formed to survive, which says how many of them founded the control group
 * @param nodes the members as last heard
 * @param controllers the control group's replicas as last heard
 * @param version of the control state that named those replicas; 0 while the control group may have committed nothing
 * @param removed nodes that were declared lost for good
 * @param unconfirmed members whose listed addresses are not to be called or given to clients. This directory has been
 *     started at a new address, so it may be a copy, and those may be the nodes of the cluster that it was copied from.
 */
public record Identity(
        long clusterId,
        boolean singleMachine,
        List<NodeAddress> founders,
        Redundancy formedWith,
        List<NodeAddress> nodes,
        List<String> controllers,
        @JsonSetter(nulls = Nulls.AS_EMPTY) long version,
        List<String> removed,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> unconfirmed) {

    /** Stands for the version that earlier releases did not store. */
    private static final long UNDATED = 1;

    /** Earlier releases survived one loss. */
    public Identity {
        formedWith = Objects.requireNonNullElse(formedWith, Redundancy.ONE);
    }

    public static Identity founding(long clusterId, boolean singleMachine, List<NodeAddress> founders) {
        return founding(clusterId, singleMachine, founders, Redundancy.usualFor(founders.size()));
    }

    public static Identity founding(
            long clusterId, boolean singleMachine, List<NodeAddress> nodes, Redundancy redundancy) {
        List<NodeAddress> founders = zoneByZone(nodes);
        List<String> controllers = firstControllers(founders, redundancy);
        return new Identity(
                clusterId, singleMachine, founders, redundancy, nodes, controllers, 0, List.of(), List.of());
    }

    public List<String> foundingControllers() {
        return firstControllers(founders, formedWith);
    }

    /** Takes a committed state's lists. If nothing else has changed the version stays, so that it is seldom written. */
    public Identity at(
            long stateVersion, List<NodeAddress> newNodes, List<String> newControllers, List<String> newlyRemoved) {
        return version > UNDATED && equals(with(newNodes, newControllers, version, newlyRemoved))
                ? this
                : with(newNodes, newControllers, stateVersion, newlyRemoved);
    }

    /** Adds what another node knows of the members, which may be older or newer. */
    public Identity including(List<NodeAddress> otherNodes, List<String> otherRemoved) {
        Set<String> known = idsOf(nodes);
        Stream<NodeAddress> unknown = otherNodes.stream().filter(node -> !known.contains(node.id()));
        return with(Stream.concat(nodes.stream(), unknown).toList(), controllers, version, otherRemoved);
    }

    /** The same, and takes the other's controllers if it heard of them later. */
    public Identity including(Identity other) {
        Identity later = other.version > version ? other : this;
        Identity both = with(nodes, later.controllers, later.version, List.of()).including(other.nodes, other.removed);
        Set<String> known = idsOf(nodes);
        return both.withUnconfirmed(
                id -> both.unconfirmed.contains(id) || (!known.contains(id) && other.unconfirmed.contains(id)));
    }

    /** Whether a process is at another address than the one listed for its id. */
    public boolean hasMoved(NodeAddress self) {
        return nodes.stream()
                .anyMatch(node -> node.id().equals(self.id()) && !node.peer().equals(self.peer()));
    }

    /** The members that are known to be where they are listed. */
    public List<NodeAddress> confirmedNodes() {
        Set<String> doubted = Set.copyOf(unconfirmed);
        return nodes.stream().filter(node -> !doubted.contains(node.id())).toList();
    }

    public boolean hasMember(String id) {
        return nodes.stream().anyMatch(node -> node.id().equals(id));
    }

    boolean lists(NodeAddress self) {
        return hasMember(self.id()) && !hasMoved(self);
    }

    /** Adds a committed state's controllers to a list that may be older or newer, as the group may need any of them. */
    public Identity includingIfUndated(List<String> otherControllers) {
        List<String> both = Stream.concat(controllers.stream(), otherControllers.stream())
                .distinct()
                .toList();
        return version == UNDATED ? with(nodes, both, version, List.of()) : this;
    }

    Identity undated() {
        return with(nodes, controllers, UNDATED, List.of());
    }

    public Identity withoutRemovals() {
        return new Identity(
                clusterId, singleMachine, founders, formedWith, nodes, controllers, version, List.of(), unconfirmed);
    }

    /** Keeps who the members are and where, and nothing that would prevail over what the others know. */
    Identity forgettingHistory(String self) {
        List<NodeAddress> members = nodes.stream()
                .map(node -> node.id().equals(self) ? node : node.withGeneration(0))
                .toList();
        return new Identity(
                clusterId, singleMachine, founders, formedWith, members, controllers, UNDATED, List.of(), unconfirmed);
    }

    /** Lists a member at another address. */
    Identity moving(String id, String peer) {
        List<NodeAddress> moved = nodes.stream()
                .map(node -> node.id().equals(id) ? node.withPeer(peer) : node)
                .toList();
        return with(moved, controllers, version, List.of());
    }

    Identity doubtingAll() {
        return withUnconfirmed(_ -> true);
    }

    /**
     * Takes addresses that this node has heard from, or that a node which it deals with trusts. No other sign will do: a
     * directory's lists may be older or newer than those of the directories that were copied with it.
     */
    Identity confirmedBy(Map<String, String> trusted) {
        Set<String> doubted = new HashSet<>(unconfirmed);
        nodes.stream()
                .filter(node -> node.peer().equals(trusted.get(node.id())))
                .forEach(node -> doubted.remove(node.id()));
        return withUnconfirmed(doubted::contains);
    }

    private Identity withUnconfirmed(Predicate<String> doubted) {
        List<String> ids = nodes.stream().map(NodeAddress::id).filter(doubted).toList();
        return new Identity(clusterId, singleMachine, founders, formedWith, nodes, controllers, version, removed, ids);
    }

    /** Removals are never forgotten, even when the membership that is passed is older than they are. */
    private Identity with(
            List<NodeAddress> newNodes, List<String> newControllers, long newVersion, List<String> newlyRemoved) {
        List<String> gone = Stream.concat(removed.stream(), newlyRemoved.stream())
                .distinct()
                .toList();
        List<NodeAddress> members =
                newNodes.stream().filter(node -> !gone.contains(node.id())).toList();
        Identity changed = new Identity(
                clusterId, singleMachine, founders, formedWith, members, newControllers, newVersion, gone, List.of());
        if (unconfirmed.isEmpty()) {
            return changed;
        }
        Set<String> trusted = idsOf(confirmedNodes());
        return changed.withUnconfirmed(id -> !trusted.contains(id));
    }

    private static Set<String> idsOf(List<NodeAddress> members) {
        return members.stream().map(NodeAddress::id).collect(Collectors.toSet());
    }

    /** One of each zone in turn, since the first founders are the first control nodes. */
    private static List<NodeAddress> zoneByZone(List<NodeAddress> nodes) {
        Map<String, List<NodeAddress>> byZone = nodes.stream().collect(Collectors.groupingBy(NodeAddress::zone));
        return nodes.stream()
                .sorted(Comparator.comparingInt(
                        node -> byZone.getOrDefault(node.zone(), List.of()).indexOf(node)))
                .toList();
    }

    private static List<String> firstControllers(List<NodeAddress> founders, Redundancy redundancy) {
        return founders.stream().limit(redundancy.voters()).map(NodeAddress::id).toList();
    }
}
