package io.surety.mesh;

import io.surety.consensus.Group;
import io.surety.platform.Platform;
import io.surety.protocol.SuretyException;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The requests that this node's leaders have taken. A replica whose loop is stuck on its disk loses the lead, but cannot itself
 * tell those who are waiting. Any loop may call.
 */
final class Unanswered {
    private static final long SWEEP_PERIOD_MS = 500;

    private record Request(String name, Group<?> group, long sinceMs, CompletableFuture<?> reply) {}

    private final Platform platform;
    private final String self;
    private final Queue<Request> requests = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean sweepDue = new AtomicBoolean();

    Unanswered(Platform platform, String self) {
        this.platform = platform;
        this.self = self;
    }

    /** The answer, or a failure once the group has another leader or a call's time is up. */
    <A> CompletableFuture<A> watch(String name, Group<?> group, CompletableFuture<A> answer) {
        CompletableFuture<A> reply = answer.copy();
        requests.add(new Request(name, group, platform.clock().monotonicMs(), reply));
        sweepSoon();
        return reply;
    }

    private void sweepSoon() {
        if (!requests.isEmpty() && sweepDue.compareAndSet(false, true)) {
            platform.mainLoop().schedule(SWEEP_PERIOD_MS, this::sweep);
        }
    }

    private void sweep() {
        long nowMs = platform.clock().monotonicMs();
        requests.removeIf(request -> request.reply.isDone());
        for (Request request : requests) {
            if (!request.group.leads()) {
                request.reply.completeExceptionally(
                        SuretyException.unavailable(self + " no longer leads " + request.name));
            } else if (nowMs - request.sinceMs >= Rpc.TIMEOUT_MS) {
                request.reply.completeExceptionally(SuretyException.unavailable("timed out waiting for " + self));
            }
        }
        sweepDue.set(false);
        sweepSoon();
    }
}
