package io.surety.control;

import io.surety.api.NodeAddress;
import io.surety.consensus.Voters;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.NodeEdits;
import io.surety.control.catalog.Part;
import io.surety.mesh.Async;
import io.surety.mesh.Codec;
import io.surety.mesh.Formation;
import io.surety.mesh.Identity;
import io.surety.mesh.Links;
import io.surety.mesh.Method;
import io.surety.platform.Loop;
import io.surety.platform.Network;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Removes nodes. A removal cannot be taken back, so it is one commit by the controller, made only once every group is
 * known to outlive it. Used on the main loop, except where noted.
 */
final class Removals {
    private static final long CONTROLLER_PATIENCE_MS = 1_000;
    private static final long INQUIRY_PATIENCE_MS = 3_000;

    /** Covers one attempt to reach the controller, and a snapshot that its election may need. */
    private static final long EXCUSED_MS = 3 * ControlView.PATIENCE_MS;

    /** The version of an inquiry that a node answers even if it has not joined. */
    private static final long AT_ONCE = -1;

    /** @param version of the control state, which the node must have acted on before it answers */
    record Inquiry(String node, long version) {}

    /** Whether a node is in touch with the one in question, and who votes in its groups. */
    record Testimony(boolean reaches, boolean joined, boolean startedEmpty, List<Voters> groups) {}

    /** @param order the removal, if it has passed all checks */
    record Excuse(String node, ControlCalls.@Nullable Remove order) {}

    private record Request(String node, CompletableFuture<Boolean> reply) {}

    private static final Method<Inquiry, Testimony> INQUIRE = new Method<>(
            "removal.inquire", Network.Lane.URGENT, Codec.json(Inquiry.class), Codec.json(Testimony.class));

    /** A restarted control group waits for the lost node's word, and so could never commit its removal. */
    private static final Method<Excuse, Boolean> EXCUSE =
            new Method<>("removal.excuse", Network.Lane.URGENT, Codec.json(Excuse.class), Codec.BOOLEAN);

    private final Links links;
    private final Loop loop;
    private final Formation formation;
    private final ControlView control;
    private final Map<String, Loop.Timer> excused = new ConcurrentHashMap<>();
    private final Map<String, ControlCalls.Remove> orders = new ConcurrentHashMap<>();

    private final List<Request> inProgress = new ArrayList<>();

    Removals(Links links, Formation formation, ControlView control) {
        this.links = links;
        this.loop = links.platform().mainLoop();
        this.formation = formation;
        this.control = control;
        links.rpc().serve(EXCUSE, this::excuse);
        links.rpc().serve(INQUIRE, this::testify);
    }

    /** Whether the control group is not to wait for a node just now. Safe on any loop. */
    boolean isExcused(String node) {
        return excused.containsKey(node);
    }

    /** The removals that a new controller is to commit before anything else. Each is given once. Safe on any loop. */
    List<ControlCalls.Remove> takeOrders() {
        return orders.keySet().stream()
                .sorted()
                .map(orders::remove)
                .filter(order -> order != null && !links.peers().reachable(order.node()))
                .toList();
    }

    /** Takes the removals of a committed map that this node will never act on. */
    void confirm(List<String> removed) {
        inProgress.stream()
                .filter(request -> removed.contains(request.node))
                .toList()
                .forEach(request -> request.reply.complete(true));
    }

    CompletableFuture<Boolean> remove(String id) {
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
        CompletableFuture<Boolean> reply = new CompletableFuture<>();
        Request request = new Request(id, reply);
        inProgress.add(request);
        loop.when(reply, _ -> inProgress.remove(request), _ -> inProgress.remove(request));
        Async.when(
                loop,
                control.ask(ControlCalls.CHECK_REMOVAL, id, CONTROLLER_PATIENCE_MS),
                version -> Async.run(() -> checkAndCommit(id, version, Map.of()), reply),
                refusal -> Async.run(
                        () -> refusal.code().retryable()
                                ? removeWithoutController(id)
                                : CompletableFuture.failedFuture(refusal),
                        reply));
        return reply;
    }

    /** @param earlier what was heard before an election, which stops the nodes that had seen more than its winner */
    private CompletableFuture<Boolean> checkAndCommit(String id, long version, Map<String, Testimony> earlier) {
        return Async.then(loop, control.reached(version), state -> {
            ClusterMap map = state.map();
            if (map.removed().contains(id)) {
                return CompletableFuture.completedFuture(true);
            }
            return Async.then(loop, inquire(id, map.nodes(), state.version()), heard -> {
                Map<String, Testimony> testimonies = new TreeMap<>(earlier);
                testimonies.values().removeIf(testimony -> !testimony.joined);
                testimonies.putAll(heard);
                requireMajoritiesWithout(id, map, testimonies, earlier.keySet());
                return commit(new ControlCalls.Remove(id, map.removed().size()), heard.keySet());
            });
        });
    }

    /** An election without the node gives up what only it held of the control state, so the checks come first. */
    private CompletableFuture<Boolean> removeWithoutController(String id) {
        CompletableFuture<SortedMap<String, Testimony>> checked = Async.recover(
                loop,
                Async.map(loop, inquire(id, formation.identity().nodes(), AT_ONCE), testimonies -> {
                    requireElectorsWithout(id);
                    requireMajoritiesWithout(id, testimonies);
                    return testimonies;
                }),
                refusal -> {
                    throw adding(refusal, "No controller answers to say whether an earlier request has removed it");
                });
        return Async.then(loop, checked, testimonies -> electWithout(id, testimonies));
    }

    private CompletableFuture<Boolean> electWithout(String id, Map<String, Testimony> testimonies) {
        boolean controls = control.toAsk().contains(id);
        ControlCalls.Remove order = controls
                        && showAllVoters(id, testimonies)
                        && possibleSharers(id, testimonies).isEmpty()
                ? new ControlCalls.Remove(id, formation.identity().removed().size())
                : null;
        CompletableFuture<Boolean> removed = Async.then(
                loop,
                links.relay().askAll(electors(id), CONTROLLER_PATIENCE_MS, EXCUSE, new Excuse(id, order)),
                _ -> order != null
                        ? commit(order, testimonies.keySet())
                        : Async.then(
                                loop,
                                control.ask(ControlCalls.CHECK_REMOVAL, id, ControlView.PATIENCE_MS),
                                version -> checkAndCommit(id, version, testimonies)));
        return Async.recover(loop, removed, refusal -> {
            throw controls
                    ? adding(
                            refusal,
                            "The control group was told to go on without " + id
                                    + ", and may have given up what only that node held")
                    : refusal;
        });
    }

    private List<String> electors(String id) {
        return control.toAsk().stream()
                .filter(node ->
                        !node.equals(id) && !formation.identity().removed().contains(node))
                .toList();
    }

    private void requireElectorsWithout(String id) {
        List<String> others = electors(id);
        List<String> down =
                others.stream().filter(node -> !links.peers().reachable(node)).toList();
        if (others.size() - down.size() < NodeEdits.FEWEST_COPIES) {
            throw down.isEmpty()
                    ? NodeEdits.wouldStrand(id, "the control group")
                    : needs(id, down, "the control group");
        }
    }

    /**
     * Whether the checks have seen all that they could refuse for. Only a group that has lost a voter to an earlier removal
     * can be stranded by this one, and a node that has not joined has not opened its groups.
     */
    private boolean showAllVoters(String id, Map<String, Testimony> testimonies) {
        List<String> removed = formation.identity().removed();
        ClusterMap map = control.map();
        return removed.isEmpty()
                || (map.removed().containsAll(removed)
                        && Part.allOf(map).stream()
                                .filter(part -> !part.name().equals(Part.CONTROL)
                                        && part.placement().hosts().contains(id))
                                .allMatch(part -> part.placement().replicas().stream()
                                        .map(testimonies::get)
                                        .anyMatch(testimony -> testimony != null && testimony.joined)));
    }

    private CompletableFuture<Boolean> excuse(Excuse excuse) {
        String node = excuse.node;
        if (excuse.order != null) {
            orders.put(node, excuse.order);
        }
        Loop.Timer earlier = excused.put(node, loop.schedule(EXCUSED_MS, () -> {
            excused.remove(node);
            orders.remove(node);
            links.consensus().setExcused(ControlCalls.GROUP, Set.copyOf(excused.keySet()));
        }));
        if (earlier != null) {
            earlier.cancel();
        }
        links.consensus().setExcused(ControlCalls.GROUP, Set.copyOf(excused.keySet()));
        return CompletableFuture.completedFuture(true);
    }

    private CompletableFuture<SortedMap<String, Testimony>> inquire(String id, List<NodeAddress> nodes, long version) {
        return links.relay().askAll(others(id, nodes), INQUIRY_PATIENCE_MS, INQUIRE, new Inquiry(id, version));
    }

    private CompletableFuture<Testimony> testify(Inquiry inquiry) {
        return Async.map(
                loop,
                inquiry.version == AT_ONCE
                        ? CompletableFuture.completedFuture(control.state())
                        : control.reached(inquiry.version),
                _ -> new Testimony(
                        links.peers().answersDirectly(inquiry.node),
                        control.joined(),
                        control.startedEmpty(),
                        links.consensus().voters()));
    }

    /** By the last map that this node has heard of. */
    private void requireMajoritiesWithout(String id, Map<String, Testimony> testimonies) {
        ControlState state = control.state();
        if (state.version() > 0) {
            NodeEdits.requireCopiesWithout(state.map(), id);
            requireMajoritiesWithout(id, state.map(), testimonies, Set.of());
            return;
        }
        requireSilent(id, testimonies);
        List<String> sharers = possibleSharers(id, testimonies);
        // Electors that have their disks have every commit between them, so their winner can safely make this check.
        if (!sharers.isEmpty()
                && electors(id).stream().map(testimonies::get).anyMatch(said -> said != null && said.startedEmpty)) {
            throw needs(id, sharers, "the cluster");
        }
    }

    /** After a stop of all nodes there is no map, so any two silent nodes may have a part's other copies. */
    private List<String> possibleSharers(String id, Map<String, Testimony> testimonies) {
        List<String> silent = others(id, formation.identity().nodes()).stream()
                .filter(node -> !testimonies.containsKey(node))
                .toList();
        return control.state().version() == 0 && silent.size() >= NodeEdits.FEWEST_COPIES ? silent : List.of();
    }

    /**
     * The map says where a part should be. Only its replicas know who votes, and a removed node may still be a voter.
     *
     * @param heardEarlier nodes that have answered this request before, so that their silence does not mean they are down
     */
    private static void requireMajoritiesWithout(
            String id, ClusterMap map, Map<String, Testimony> testimonies, Set<String> heardEarlier) {
        requireSilent(id, testimonies);
        for (Part part : Part.allOf(map)) {
            List<String> others = part.placement().replicas().stream()
                    .filter(node -> !node.equals(id) && !map.removed().contains(node))
                    .toList();
            if (part.placement().hosts().contains(id) && others.stream().noneMatch(testimonies::containsKey)) {
                List<String> slow =
                        others.stream().filter(heardEarlier::contains).toList();
                throw slow.isEmpty() ? needs(id, others, part.title()) : awaits(id, slow);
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

    private static void requireSilent(String id, Map<String, Testimony> testimonies) {
        if (testimonies.values().stream().anyMatch(Testimony::reaches)) {
            throw running(id);
        }
    }

    private CompletableFuture<Boolean> commit(ControlCalls.Remove order, Set<String> answering) {
        CompletableFuture<Long> committed =
                Async.recover(loop, control.ask(ControlCalls.REMOVE_NODE, order, ControlView.PATIENCE_MS), refusal -> {
                    throw refusal.code().retryable()
                            ? SuretyException.unavailable("node " + order.node()
                                    + " may or may not have been removed, so ask again: " + refusal.detail())
                            : refusal;
                });
        // So that whichever node is asked next already counts its majority without this one.
        return Async.then(
                loop,
                committed,
                version -> Async.then(
                        loop,
                        Async.orElse(control.reached(version), control.state()),
                        _ -> Async.map(
                                loop,
                                links.relay()
                                        .askAll(
                                                List.copyOf(answering),
                                                CONTROLLER_PATIENCE_MS,
                                                ControlCalls.CATCH_UP,
                                                version),
                                _ -> true)));
    }

    private static List<String> others(String id, List<NodeAddress> nodes) {
        return nodes.stream()
                .map(NodeAddress::id)
                .filter(node -> !node.equals(id))
                .toList();
    }

    private static SuretyException adding(SuretyException refusal, String sentence) {
        return new SuretyException(refusal.code(), refusal.detail() + ". " + sentence);
    }

    private static SuretyException running(String id) {
        return new SuretyException(ErrorCode.CONFLICT, "node " + id + " is running; stop it before removing it");
    }

    private static SuretyException awaits(String id, List<String> slow) {
        return SuretyException.unavailable("node " + id + " was not removed by this request, since "
                + NodeAddress.named(slow.stream()) + " did not join the new controller in time; ask again");
    }

    private static SuretyException needs(String id, List<String> down, String part) {
        return new SuretyException(
                ErrorCode.CONFLICT,
                "node " + id + " was not removed by this request, since " + part + " is also without "
                        + NodeAddress.named(down.stream())
                        + "; start that first, with an empty directory and its own id if its machine is lost");
    }
}
