package io.surety.cluster.kept;

import io.surety.api.KeptBatches;
import io.surety.cluster.services.NodeServices;
import io.surety.control.ControlCalls;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.KeptEntry;
import io.surety.control.view.ControlView;
import io.surety.mesh.Async;
import io.surety.mesh.Leaders;
import io.surety.mesh.Method;
import io.surety.platform.Loop;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Takes any node's calls to the group that keeps refused messages, and has that created for the first batch. */
public final class KeptRequests implements KeptBatches {
    private static final long PATIENCE_MS = 2_000;
    private static final long RETRY_GAP_MS = 50;

    private final Loop loop;
    private final Supplier<NodeServices> serving;

    /** @param serving called on the main loop; it refuses unless this node may serve */
    public KeptRequests(Loop mainLoop, Supplier<NodeServices> serving) {
        this.loop = mainLoop;
        this.serving = serving;
    }

    @Override
    public CompletableFuture<Boolean> keep(Space space, byte[] content) {
        return Async.then(
                loop,
                withGroupOr(control -> control.edit(ControlCalls.PLACE_KEPT, true)),
                state -> call(state, KeptCalls.KEEP, new KeptCalls.Keep(space, content)));
    }

    @Override
    public CompletableFuture<Long> newestMs() {
        // Only a commit proves that the leader which answers is the current one.
        return callIfPlaced(KeptCalls.DISCARD, 0L, 0L);
    }

    @Override
    public CompletableFuture<List<Batch>> read(long afterMs, long throughMs) {
        return callIfPlaced(KeptCalls.READ, new KeptCalls.Read(afterMs, throughMs), List.of());
    }

    @Override
    public CompletableFuture<Void> discard(long throughMs) {
        // A call that is repeated, or held up, must not reach batches that are kept after its answer.
        return Async.then(
                        loop,
                        newestMs(),
                        newestMs -> callIfPlaced(KeptCalls.DISCARD, Math.min(throughMs, newestMs), 0L))
                .thenAccept(_ -> {});
    }

    private <Q, A> CompletableFuture<A> callIfPlaced(Method<Q, A> method, Q request, A otherwise) {
        return Async.then(
                loop,
                withGroupOr(ControlView::refresh),
                state -> state.map().kept() == null
                        ? CompletableFuture.completedFuture(otherwise)
                        : call(state, method, request));
    }

    private CompletableFuture<ControlState> withGroupOr(Function<ControlView, CompletableFuture<ControlState>> ask) {
        return Async.call(loop, () -> {
            ControlView control = serving.get().control();
            return control.map().kept() != null
                    ? CompletableFuture.completedFuture(control.state())
                    : ask.apply(control);
        });
    }

    private <Q, A> CompletableFuture<A> call(ControlState state, Method<Q, A> method, Q request) {
        List<String> replicas =
                Objects.requireNonNull(state.map().kept()).placement().replicas();
        return serving.get()
                .links()
                .leaders()
                .call(KeptEntry.NAME, replicas, PATIENCE_MS, RETRY_GAP_MS, method, request)
                .thenApply(Leaders.Reply::value);
    }
}
