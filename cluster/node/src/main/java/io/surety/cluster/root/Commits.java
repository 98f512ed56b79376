package io.surety.cluster.root;

import io.surety.cluster.contract.Interruptions;
import io.surety.control.ControlCalls;
import io.surety.control.ControlMachine;
import io.surety.control.controller.ControlReplica;
import io.surety.mesh.Async;
import io.surety.mesh.Links;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The way from all roots to the control group's log. Roots that are ready together share an entry. Used on the control loop. */
final class Commits {
    /** A commit vouches for the majority's disks for about as long as a result's rows take. */
    private static final long VOUCHES_MS = 30;

    /** An entry is applied in one step, which the next result may have to wait for. */
    private static final int FULL_ITEMS = 64;

    /** An entry is taken whole or not at all. After one that was not, each root goes alone, so none can hold up another. */
    private static final long ALONE_MS = 1_000;

    private final Links links;
    private final ControlReplica control;
    private final Interruptions interruptions;
    private @Nullable Shared open;
    private CompletableFuture<Boolean> lastCommit = CompletableFuture.completedFuture(true);
    private CompletableFuture<Boolean> lastEcho = CompletableFuture.completedFuture(true);
    private long vouchedUntilMs = Long.MIN_VALUE;
    private long echoSharedUntilMs = Long.MIN_VALUE;
    private long aloneUntilMs = Long.MIN_VALUE;

    private final class Shared {
        final long mapVersion = control.state().map().version();
        final List<ControlMachine.Decision> decisions = new ArrayList<>();
        final CompletableFuture<Boolean> taken = new CompletableFuture<>();
        int items;
    }

    Commits(Links links, ControlReplica control, Interruptions interruptions) {
        this.links = links;
        this.control = control;
        this.interruptions = interruptions;
    }

    Interruptions interruptions() {
        return interruptions;
    }

    /** @param turns the entry is proposed by the next turn that it gives, so those that are already queued there can add to it */
    CompletableFuture<Boolean> decide(List<ControlMachine.Decision> decisions, Executor turns) {
        if (nowMs() < aloneUntilMs) {
            return commit(decisions);
        }
        Shared shared = open == null ? new Shared() : open;
        open = shared;
        shared.decisions.addAll(decisions);
        decisions.forEach(
                decision -> shared.items += 1 + decision.span().items().size());
        if (shared.items >= FULL_ITEMS) {
            propose(shared);
        } else {
            turns.execute(() -> propose(shared));
        }
        return shared.taken;
    }

    /** Completes at a moment when the group has just shown that it can commit. That takes a forced write only if it has made none lately. */
    CompletableFuture<Boolean> prove() {
        if (nowMs() >= vouchedUntilMs) {
            return lastCommit.isDone() ? commit(List.of()) : lastCommit;
        }
        if (lastEcho.isDone() || nowMs() >= echoSharedUntilMs) {
            // One whose message was lost must not hold up those who come later.
            echoSharedUntilMs = nowMs() + VOUCHES_MS;
            lastEcho = hearFromMajority();
        }
        return lastEcho;
    }

    private void propose(Shared shared) {
        if (!shared.equals(open)) {
            return;
        }
        open = null;
        // What was decided by one map's terms must not follow the next in the log.
        CompletableFuture<Boolean> committed =
                shared.mapVersion == control.state().map().version()
                        ? commit(shared.decisions)
                        : Async.unavailable("the catalog has changed");
        Async.run(
                () -> committed.whenComplete((taken, _) -> {
                    if (!Boolean.TRUE.equals(taken)) {
                        control.loop().execute(() -> aloneUntilMs = nowMs() + ALONE_MS);
                    }
                }),
                shared.taken);
    }

    private CompletableFuture<Boolean> commit(List<ControlMachine.Decision> decisions) {
        long proposedAtMs = nowMs();
        // The machine completes it, on this loop.
        lastCommit = control.decide(decisions).thenApply(taken -> {
            interruptions.noteCommit(nowMs() - proposedAtMs);
            vouchedUntilMs = nowMs() + VOUCHES_MS;
            return taken;
        });
        return lastCommit;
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
