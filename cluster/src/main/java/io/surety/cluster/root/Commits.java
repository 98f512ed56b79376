package io.surety.cluster.root;

import io.surety.control.ControlCalls;
import io.surety.control.ControlMachine;
import io.surety.control.ControlReplica;
import io.surety.dataflow.feed.FeedId;
import io.surety.mesh.Async;
import io.surety.mesh.Links;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The way from all roots to the control group's log. Used on the control loop. */
final class Commits {
    /** A commit vouches for the majority's disks for about as long as a result's rows take. */
    private static final long VOUCHES_MS = 30;

    private static final long LINGER_MS = 2;

    private final Links links;
    private final ControlReplica control;
    private final Interruptions interruptions;
    private final List<Request> waiting = new ArrayList<>();
    private CompletableFuture<Boolean> echo = CompletableFuture.completedFuture(true);
    private long vouchedUntilMs = Long.MIN_VALUE;

    private record Request(List<ControlMachine.Decision> decisions, CompletableFuture<Boolean> taken) {}

    Commits(Links links, ControlReplica control, Interruptions interruptions) {
        this.links = links;
        this.control = control;
        this.interruptions = interruptions;
    }

    Interruptions interruptions() {
        return interruptions;
    }

    /** A commit that begins just after another waits for it, so a slide's decisions for different tasks share one. */
    CompletableFuture<Boolean> decide(List<ControlMachine.Decision> decisions) {
        if (decisions.stream().anyMatch(decision -> decision.span().items().size() > 1)) {
            return commit(decisions);
        }
        Request request = new Request(decisions, new CompletableFuture<>());
        waiting.add(request);
        if (decisions.stream().anyMatch(decision -> decision.feed().kind() == FeedId.Kind.RESULTS)) {
            control.loop().execute(this::flush);
        } else if (waiting.size() == 1) {
            control.loop().schedule(LINGER_MS, this::flush);
        }
        return request.taken;
    }

    private void flush() {
        List<Request> requests = List.copyOf(waiting);
        waiting.clear();
        if (requests.isEmpty()) {
            return;
        }
        CompletableFuture<Boolean> all = commit(
                requests.stream().flatMap(request -> request.decisions.stream()).toList());
        boolean refusedAtOnce = all.isCompletedExceptionally();
        requests.forEach(request -> Async.run(() -> refusedAtOnce ? commit(request.decisions) : all, request.taken));
    }

    private CompletableFuture<Boolean> commit(List<ControlMachine.Decision> decisions) {
        long proposedAtMs = nowMs();
        // The machine completes it, on this loop.
        return control.decide(decisions).thenApply(taken -> {
            interruptions.noteCommit(nowMs() - proposedAtMs);
            vouchedUntilMs = nowMs() + VOUCHES_MS;
            return taken;
        });
    }

    /** Completes at a moment when the group has just shown that it can commit. That takes a forced write only if it has made none lately. */
    CompletableFuture<Boolean> prove() {
        if (nowMs() >= vouchedUntilMs) {
            return decide(List.of());
        }
        if (echo.isDone()) {
            echo = Async.then(control.loop(), Async.delay(control.loop(), 1), _ -> hearFromMajority());
        }
        return echo;
    }

    private CompletableFuture<Boolean> hearFromMajority() {
        List<String> voters = control.group().status().members();
        return Async.atLeast(
                voters.size() / 2 + 1,
                voters.stream()
                        .map(voter -> voter.equals(links.self())
                                ? CompletableFuture.completedFuture(true)
                                : links.rpc().call(voter, ControlCalls.ECHO, true))
                        .toList());
    }

    private long nowMs() {
        return links.platform().clock().monotonicMs();
    }
}
