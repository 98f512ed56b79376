package io.surety.control.view;

import io.surety.api.NodeAddress;
import io.surety.control.ControlCalls;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.requests.NodeEdits;
import io.surety.control.removal.Findings;
import io.surety.control.removal.Order;
import io.surety.control.removal.Testimony;
import io.surety.mesh.Async;
import io.surety.mesh.Formation;
import io.surety.mesh.Links;
import io.surety.mesh.Method;
import io.surety.platform.Loop;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Removes nodes. That cannot be taken back, so it collects what the others know, plans from those {@link Findings}, and only
 * then changes anything. Used on the main loop.
 */
final class Removals {
    private static final long CONTROLLER_PATIENCE_MS = 1_000;
    private static final long INQUIRY_PATIENCE_MS = 3_000;

    /** A node that is needed counts as down only once it has answered nothing for this long, however late. */
    private static final long DOWN_AFTER_MS = 5_000;

    private static final long RETRY_MS = 250;

    private record Request(List<String> nodes, CompletableFuture<Boolean> committed) {}

    private record Planned(Findings findings, ControlState state, Findings.Plan plan) {}

    private final Links links;
    private final Loop loop;
    private final Formation formation;
    private final ControlView control;
    private final List<Request> applying = new ArrayList<>();

    Removals(Links links, Formation formation, ControlView control) {
        this.links = links;
        this.loop = links.platform().mainLoop();
        this.formation = formation;
        this.control = control;
    }

    /** Completes with a sentence for each group that may lose something. */
    CompletableFuture<List<String>> remove(List<String> ids, boolean dryRun) {
        List<String> nodes = ids.stream().distinct().sorted().toList();
        for (String node : nodes) {
            if (!formation.identity().removed().contains(node)
                    && !others(List.of()).contains(node)) {
                throw new SuretyException(ErrorCode.NOT_FOUND, "there is no node " + node);
            }
            if (links.peers().reachable(node)) {
                throw NodeEdits.running(node);
            }
        }
        // Only the majority may give a node up, or the two sides of a partition could each remove the other.
        links.peers().requireMajority();
        return Async.then(
                loop,
                planPatiently(nodes, nowMs() + DOWN_AFTER_MS),
                planned -> dryRun
                        ? CompletableFuture.completedFuture(planned.plan.givesUp())
                        : Async.map(loop, apply(planned), _ -> planned.plan.givesUp()));
    }

    /** Takes the removals of a committed map that this node will never act on. */
    void confirm(List<String> removed) {
        applying.stream()
                .filter(request -> removed.containsAll(request.nodes))
                .toList()
                .forEach(request -> request.committed.complete(true));
    }

    private CompletableFuture<Planned> planPatiently(List<String> nodes, long deadlineMs) {
        CompletableFuture<Optional<ControlState>> vouched = Async.orElse(
                Async.then(loop, control.ask(ControlCalls.PROVE_LEAD, true, CONTROLLER_PATIENCE_MS), control::reached)
                        .thenApply(Optional::of),
                Optional.empty());
        boolean lastTry = nowMs() >= deadlineMs;
        return Async.recover(loop, Async.then(loop, vouched, state -> plan(nodes, state, lastTry)), refusal -> {
            if (lastTry || !refusal.code().retryable()) {
                throw refusal;
            }
            return Async.then(loop, Async.delay(loop, RETRY_MS), _ -> planPatiently(nodes, deadlineMs));
        });
    }

    private CompletableFuture<Planned> plan(List<String> nodes, Optional<ControlState> vouched, boolean lastTry) {
        return Async.then(
                loop,
                links.relay().askAll(others(nodes), INQUIRY_PATIENCE_MS, Recovery.TESTIFY, nodes),
                witnesses -> Async.map(
                        loop,
                        vouched.map(CompletableFuture::completedFuture).orElseGet(() -> newest(witnesses)),
                        state -> {
                            links.peers().requireMajority();
                            Findings findings =
                                    Findings.of(nodes, state, witnesses, awaited(state, lastTry), vouched.isPresent());
                            return new Planned(findings, state, findings.plan());
                        }));
    }

    private CompletableFuture<ControlState> newest(SortedMap<String, Testimony> witnesses) {
        String informed = Findings.bestInformed(witnesses).orElse(links.self());
        // Its map may have members that this node has yet to hear of.
        formation.consult(informed);
        return links.rpc().call(informed, Recovery.NEWEST, true);
    }

    private Set<String> awaited(ControlState state, boolean lastTry) {
        return state.map().nodes().stream()
                .map(NodeAddress::id)
                .filter(node -> !lastTry
                        || links.peers().reachable(node)
                        || links.peers().heardWithin(node, DOWN_AFTER_MS))
                .collect(Collectors.toSet());
    }

    private CompletableFuture<Boolean> apply(Planned planned) {
        Findings findings = planned.findings;
        List<String> nodes = findings.leaving();
        List<String> electors = planned.plan.electors();
        Order order = new Order(nodes, planned.state, findings.emptied(), planned.plan.losing());
        ControlCalls.Remove removal = electors.isEmpty()
                ? new ControlCalls.Remove(
                        nodes, findings.map().removed().size(), order.losing(), planned.state.version())
                : order.asCall();
        CompletableFuture<List<Boolean>> accepted = tell(electors, Recovery.ACCEPT, order);
        CompletableFuture<List<Boolean>> banned = Async.then(loop, accepted, _ -> tell(electors, Recovery.BAN, nodes));
        CompletableFuture<Long> committed = Async.recover(
                loop,
                Async.then(loop, banned, _ -> control.ask(ControlCalls.REMOVE_NODES, removal, ControlView.PATIENCE_MS)),
                refusal -> {
                    throw refusal.code().retryable()
                            ? SuretyException.unavailable("node " + String.join(", ", nodes)
                                    + " may or may not have been removed, so ask again: " + refusal.detail())
                            : refusal;
                });
        Request request = new Request(nodes, new CompletableFuture<>());
        applying.add(request);
        loop.when(request.committed, _ -> applying.remove(request), _ -> applying.remove(request));
        Async.run(
                () -> Async.then(
                        loop,
                        committed,
                        version -> spread(version, findings.witnesses().keySet())),
                request.committed);
        return request.committed;
    }

    private <Q> CompletableFuture<List<Boolean>> tell(List<String> nodes, Method<Q, Boolean> method, Q request) {
        return Async.all(
                loop,
                nodes.stream()
                        .map(node -> links.rpc().call(node, method, request))
                        .toList());
    }

    /** So that whichever node is asked next already counts its majority without the removed ones. */
    private CompletableFuture<Boolean> spread(long version, Set<String> nodes) {
        return Async.then(
                loop,
                Async.orElse(control.reached(version), control.state()),
                _ -> Async.map(
                        loop,
                        links.relay()
                                .askAll(List.copyOf(nodes), CONTROLLER_PATIENCE_MS, ControlCalls.CATCH_UP, version),
                        _ -> true));
    }

    private List<String> others(List<String> leaving) {
        return formation.identity().nodes().stream()
                .map(NodeAddress::id)
                .filter(node -> !leaving.contains(node))
                .toList();
    }

    private long nowMs() {
        return links.platform().clock().monotonicMs();
    }
}
