package io.surety.cluster.root;

import io.surety.control.ControlCalls;
import io.surety.control.ControlMachine;
import io.surety.control.controller.ControlReplica;
import io.surety.mesh.Async;
import io.surety.mesh.Links;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The way from all roots to the control group's log. Used on the control loop. */
final class Commits {
    /** A commit vouches for the majority's disks for about as long as a result's rows take. */
    private static final long VOUCHES_MS = 30;

    private final Links links;
    private final ControlReplica control;
    private final Interruptions interruptions;
    private long vouchedUntilMs = Long.MIN_VALUE;

    Commits(Links links, ControlReplica control, Interruptions interruptions) {
        this.links = links;
        this.control = control;
        this.interruptions = interruptions;
    }

    Interruptions interruptions() {
        return interruptions;
    }

    CompletableFuture<Boolean> decide(List<ControlMachine.Decision> decisions) {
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
        return nowMs() < vouchedUntilMs ? hearFromMajority() : decide(List.of());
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
