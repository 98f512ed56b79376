package io.surety.backup;

import io.surety.mesh.Async;
import io.surety.platform.Clock;
import io.surety.platform.Loop;
import io.surety.protocol.SuretyException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The calls and loops of one try at a backup or a restore. The first failure ends them all. Used on the command's loop. */
final class Errand {
    /** Outlasts a restart of the node that has what is asked for. */
    static final long PATIENCE_MS = 120_000;

    private static final long REPLY_PATIENCE_MS = 15_000;
    private static final long RETRY_GAP_MS = 100;

    private final Loop loop;
    private final Clock clock;
    private @Nullable SuretyException failure;

    Errand(Loop loop, Clock clock) {
        this.loop = loop;
        this.clock = clock;
    }

    /** Calls one of some nodes, and turns to the next when that fails. */
    final class Line {
        private final List<StepCaller> nodes;
        private int turn;

        Line(List<StepCaller> nodes, int first) {
            this.nodes = nodes;
            this.turn = first % nodes.size();
        }

        /** Its nodes, from the one that it would call next. */
        List<StepCaller> startingHere() {
            List<StepCaller> order = new ArrayList<>(nodes);
            Collections.rotate(order, -turn);
            return order;
        }

        <Q, A> CompletableFuture<A> call(Step<Q, A> step, Q request) {
            return call(step, request, PATIENCE_MS);
        }

        /** Repeats a call of unknown outcome, for so long after its first failure. */
        <Q, A> CompletableFuture<A> call(Step<Q, A> step, Q request, long patienceMs) {
            CompletableFuture<byte[]> reply = new CompletableFuture<>();
            send(step.name(), Step.seal(step.request(), request), patienceMs, Long.MAX_VALUE, reply);
            return Async.map(loop, reply, message -> Step.open(step.reply(), message));
        }

        private void send(
                String step, byte[] request, long patienceMs, long deadlineMs, CompletableFuture<byte[]> reply) {
            if (failure != null) {
                reply.completeExceptionally(failure);
                return;
            }
            int asked = turn;
            Async.when(
                    loop,
                    Async.within(
                            loop,
                            REPLY_PATIENCE_MS,
                            "a node's reply",
                            nodes.get(asked).call(step, request).copy()),
                    reply::complete,
                    refusal -> {
                        turn = (asked + 1) % nodes.size();
                        long untilMs = Math.min(deadlineMs, clock.monotonicMs() + patienceMs);
                        if (refusal.code().retryable() && clock.monotonicMs() < untilMs) {
                            loop.schedule(RETRY_GAP_MS, () -> send(step, request, patienceMs, untilMs, reply));
                        } else {
                            reply.completeExceptionally(refusal);
                        }
                    });
        }
    }

    void fail(SuretyException cause) {
        failure = failure == null ? cause : failure;
    }

    /** Takes a step for as long as it says that there is more. A chain of futures that long would overflow the stack. */
    CompletableFuture<Boolean> repeat(Supplier<CompletableFuture<Boolean>> step) {
        CompletableFuture<Boolean> done = new CompletableFuture<>();
        repeat(step, done);
        return done;
    }

    /** Has each worker take the next job until none is left. Even after a failure, it ends only once all have stopped. */
    <W, J> CompletableFuture<Boolean> shareOut(
            List<W> workers, List<J> jobs, BiFunction<W, J, CompletableFuture<?>> work) {
        Iterator<J> left = jobs.iterator();
        List<CompletableFuture<Boolean>> stopped = workers.stream()
                .map(worker -> repeat(() -> left.hasNext() && failure == null
                        ? work.apply(worker, left.next()).thenApply(_ -> true)
                        : CompletableFuture.completedFuture(false)))
                .map(working -> Async.recover(loop, working, refusal -> {
                    fail(refusal);
                    return CompletableFuture.completedFuture(false);
                }))
                .toList();
        return Async.map(loop, Async.all(loop, stopped), _ -> {
            if (failure != null) {
                throw failure;
            }
            return true;
        });
    }

    private void repeat(Supplier<CompletableFuture<Boolean>> step, CompletableFuture<Boolean> done) {
        Async.when(
                loop,
                Async.call(loop, step),
                more -> {
                    if (more) {
                        repeat(step, done);
                    } else {
                        done.complete(true);
                    }
                },
                done::completeExceptionally);
    }
}
