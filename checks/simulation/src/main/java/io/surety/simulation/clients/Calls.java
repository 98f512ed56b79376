package io.surety.simulation.clients;

import io.surety.api.Gateway;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.SuretyException;
import io.surety.simulation.SimulatedCluster;
import io.surety.simulation.history.Violation;
import io.surety.simulation.setup.Dice;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Requests as a client makes them: to any node that is up, with a time-out. Callbacks run outside every node. */
public final class Calls {
    private static final Logger LOG = LoggerFactory.getLogger(Calls.class);
    private static final long TIMEOUT_MS = 3_000;

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final Dice dice;

    public Calls(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.simulation = cluster.simulation();
        this.dice = new Dice(simulation.random());
    }

    public SimulatedCluster cluster() {
        return cluster;
    }

    public Dice dice() {
        return dice;
    }

    public long nowMs() {
        return simulation.nowMs();
    }

    public void after(long delayMs, Runnable task) {
        simulation.schedule(delayMs, task);
    }

    public void afterBackoff(Runnable task) {
        after(dice.roughlyBetween(50, 600), task);
    }

    /** Logs a step of the scenario, for whoever replays it. */
    public void tell(String step) {
        LOG.info("{} ms: {}", simulation.elapsedMs(), step);
    }

    public int anyNode() {
        List<Integer> up = IntStream.range(0, cluster.size())
                .filter(node -> cluster.machine(node).isUp())
                .boxed()
                .toList();
        return up.isEmpty() ? 0 : dice.pick(up);
    }

    /** Waits for as long as it takes. */
    public <T> void await(CompletableFuture<T> future, Consumer<T> onValue, Consumer<SuretyException> onFailure) {
        var _ = future.whenComplete((value, failure) -> after(0, () -> {
            Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
            switch (cause) {
                case null -> onValue.accept(value);
                case SuretyException refusal -> onFailure.accept(refusal);
                default -> throw unexpected(cause);
            }
        }));
    }

    /** Gives up after a while. The request may still take effect. */
    public <T> void once(CompletableFuture<T> future, Consumer<T> onValue, Consumer<SuretyException> onFailure) {
        CompletableFuture<T> reply = future.copy();
        after(TIMEOUT_MS, () -> reply.completeExceptionally(SuretyException.unavailable("the client gave up")));
        await(reply, onValue, onFailure);
    }

    /** Sends a request until it succeeds. */
    public <T> void insist(Function<Gateway, CompletableFuture<T>> request, Consumer<T> onValue) {
        insist(request, onValue, refusal -> {
            throw unexpected(refusal);
        });
    }

    /** Sends a request until it succeeds or is refused for good. */
    public <T> void insist(
            Function<Gateway, CompletableFuture<T>> request, Consumer<T> onValue, Consumer<SuretyException> onRefusal) {
        once(request.apply(cluster.gateway(anyNode())), onValue, failure -> {
            if (failure.code().retryable()) {
                afterBackoff(() -> insist(request, onValue, onRefusal));
            } else {
                onRefusal.accept(failure);
            }
        });
    }

    public static Violation unexpected(Throwable failure) {
        return new Violation("NoUnexpectedError", failure.toString(), failure);
    }
}
