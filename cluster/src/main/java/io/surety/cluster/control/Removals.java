package io.surety.cluster.control;

import io.surety.cluster.api.NodeAddress;
import io.surety.cluster.catalog.ClusterMap;
import io.surety.cluster.catalog.ControlState;
import io.surety.cluster.catalog.NodeEdits;
import io.surety.cluster.catalog.Part;
import io.surety.cluster.net.Async;
import io.surety.cluster.net.Codec;
import io.surety.cluster.net.Formation;
import io.surety.cluster.net.Identity;
import io.surety.cluster.net.Links;
import io.surety.cluster.net.Method;
import io.surety.consensus.Voters;
import io.surety.platform.Loop;
import io.surety.platform.Network;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BinaryOperator;

/**
 * Removes nodes. A removal cannot be taken back, so it is one commit by the controller, made only once every group is
 * known to outlive it. Used on the main loop, except where noted.
 */
final class Removals {
    private static final long CONTROLLER_PATIENCE_MS = 1_000;
    private static final long INQUIRY_PATIENCE_MS = 3_000;

    /** Covers one attempt to reach the controller, and a snapshot that its election may need. */
    private static final long EXCUSED_MS = 3 * ControlView.PATIENCE_MS;

    /** @param version of the control state, which the node must have acted on before it answers */
    record Inquiry(String node, long version) {}

    /** Whether a node is in touch with the one in question, and who votes in its groups. */
    record Testimony(boolean reaches, List<Voters> groups) {}

    private static final Method<Inquiry, Testimony> INQUIRE = new Method<>(
            "removal.inquire", Network.Lane.URGENT, Codec.json(Inquiry.class), Codec.json(Testimony.class));

    /** A restarted control group waits for the lost node's word, and so could never commit its removal. */
    private static final Method<String, Boolean> EXCUSE =
            new Method<>("removal.excuse", Network.Lane.URGENT, Codec.STRING, Codec.BOOLEAN);

    private final Links links;
    private final Loop loop;
    private final Formation formation;
    private final ControlView control;
    private final Map<String, Loop.Timer> excused = new ConcurrentHashMap<>();

    Removals(Links links, Formation formation, ControlView control) {
        this.links = links;
        this.loop = links.platform().mainLoop();
        this.formation = formation;
        this.control = control;
        links.rpc().serve(EXCUSE, this::excuse);
        links.rpc()
                .serve(
                        INQUIRE,
                        inquiry -> Async.map(
                                loop,
                                control.reached(inquiry.version),
                                _ -> new Testimony(
                                        links.peers().answersDirectly(inquiry.node),
                                        links.consensus().voters())));
    }

    /** Whether the control group is not to wait for a node just now. Safe on any loop. */
    boolean isExcused(String node) {
        return excused.containsKey(node);
    }

    CompletableFuture<ControlState> remove(String id) {
        Identity identity = formation.identity();
        if (!identity.removed().contains(id)
                && identity.nodes().stream().noneMatch(node -> node.id().equals(id))) {
            throw new SuretyException(ErrorCode.NOT_FOUND, "there is no node " + id);
        }
        if (links.peers().reachable(id)) {
            throw running(id);
        }
        // Only the majority may give a node up, or the two sides of a partition could each remove the other.
        links.peers().requireMajority();
        CompletableFuture<Long> version =
                Async.recover(loop, control.ask(ControlCalls.CHECK_REMOVAL, id, CONTROLLER_PATIENCE_MS), refusal -> {
                    if (!refusal.code().retryable()) {
                        throw refusal;
                    }
                    return electWithout(id);
                });
        return Async.then(
                loop,
                Async.then(loop, version, control::reached),
                state -> state.map().removed().contains(id)
                        ? CompletableFuture.completedFuture(state)
                        : inquire(id, state));
    }

    private CompletableFuture<Long> electWithout(String id) {
        List<String> others = control.toAsk().stream()
                .filter(node ->
                        !node.equals(id) && !formation.identity().removed().contains(node))
                .toList();
        List<String> down =
                others.stream().filter(node -> !links.peers().reachable(node)).toList();
        if (others.size() - down.size() < NodeEdits.FEWEST_COPIES) {
            throw down.isEmpty()
                    ? NodeEdits.wouldStrand(id, "the control group")
                    : needs(id, down, "the control group");
        }
        return Async.then(
                loop,
                links.relay().askAll(others, CONTROLLER_PATIENCE_MS, EXCUSE, id),
                _ -> control.ask(ControlCalls.CHECK_REMOVAL, id, ControlView.PATIENCE_MS));
    }

    private CompletableFuture<Boolean> excuse(String node) {
        Loop.Timer earlier = excused.put(node, loop.schedule(EXCUSED_MS, () -> {
            excused.remove(node);
            links.consensus().setExcused(ControlCalls.GROUP, Set.copyOf(excused.keySet()));
        }));
        if (earlier != null) {
            earlier.cancel();
        }
        links.consensus().setExcused(ControlCalls.GROUP, Set.copyOf(excused.keySet()));
        return CompletableFuture.completedFuture(true);
    }

    private CompletableFuture<ControlState> inquire(String id, ControlState state) {
        ClusterMap map = state.map();
        List<String> others = map.nodes().stream()
                .map(NodeAddress::id)
                .filter(node -> !node.equals(id))
                .toList();
        return Async.then(
                loop,
                links.relay().askAll(others, INQUIRY_PATIENCE_MS, INQUIRE, new Inquiry(id, state.version())),
                testimonies -> {
                    requireMajoritiesWithout(id, map, testimonies);
                    return commit(new ControlCalls.Remove(id, map.removed().size()), List.copyOf(testimonies.keySet()));
                });
    }

    /** The map says where a part should be. Only its replicas know who votes, and a removed node may still be a voter. */
    private static void requireMajoritiesWithout(String id, ClusterMap map, Map<String, Testimony> testimonies) {
        if (testimonies.values().stream().anyMatch(Testimony::reaches)) {
            throw running(id);
        }
        for (Part part : Part.allOf(map)) {
            List<String> others = part.placement().replicas().stream()
                    .filter(node -> !node.equals(id) && !map.removed().contains(node))
                    .toList();
            if (part.placement().hosts().contains(id) && others.stream().noneMatch(testimonies::containsKey)) {
                throw needs(id, others, part.title());
            }
        }
        Map<String, Voters> newest = new TreeMap<>();
        testimonies.values().stream()
                .flatMap(testimony -> testimony.groups.stream())
                .forEach(voters -> newest.merge(
                        voters.group(), voters, BinaryOperator.maxBy(Comparator.comparingLong(Voters::index))));
        for (Voters voters : newest.values()) {
            long left = voters.nodes().stream()
                    .filter(node -> !node.equals(id) && !map.removed().contains(node))
                    .count();
            if (voters.nodes().contains(id) && 2 * left <= voters.nodes().size()) {
                throw NodeEdits.wouldStrand(id, "the group " + voters.group());
            }
        }
    }

    private CompletableFuture<ControlState> commit(ControlCalls.Remove order, List<String> answering) {
        CompletableFuture<ControlState> committed =
                Async.recover(loop, control.edit(ControlCalls.REMOVE_NODE, order), refusal -> {
                    throw refusal.code().retryable()
                            ? SuretyException.unavailable("node " + order.node()
                                    + " may or may not have been removed, so ask again: " + refusal.detail())
                            : refusal;
                });
        // So that whichever node is asked next already counts its majority without this one.
        return Async.then(
                loop,
                committed,
                state -> Async.map(
                        loop,
                        links.relay().askAll(answering, CONTROLLER_PATIENCE_MS, ControlCalls.CATCH_UP, state.version()),
                        _ -> state));
    }

    private static SuretyException running(String id) {
        return new SuretyException(ErrorCode.CONFLICT, "node " + id + " is running; stop it before removing it");
    }

    private static SuretyException needs(String id, List<String> down, String part) {
        return new SuretyException(
                ErrorCode.CONFLICT,
                "node " + id + " was not removed, since " + part + " is also without "
                        + NodeAddress.named(down.stream())
                        + "; start that first, with an empty directory and its own id if its machine is lost");
    }
}
