package io.surety.protocol.merge;

import io.surety.protocol.SentBackException;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdicts;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One sender's rows, collecting their verdicts. Owned by one thread once queued. */
public final class Send implements Sender {
    public final CompletableFuture<Verdicts> future = new CompletableFuture<>();
    private final Verdicts.Builder verdicts = new Verdicts.Builder();
    private final int rows;
    private final boolean failsAtOnce;
    private int unanswered;
    private @Nullable SuretyException failure;

    /** @param failsAtOnce false if a failure is to wait until the batches with its other rows have ended too */
    public Send(int rows, boolean failsAtOnce) {
        this.failsAtOnce = failsAtOnce;
        this.rows = rows;
        unanswered = rows;
    }

    @Override
    public void note(int row, Verdicts.Run run) {
        verdicts.add(row, run.verdict(), run.detail());
    }

    @Override
    public void fail(int row, SuretyException cause) {
        failure = failure == null || cause instanceof SentBackException ? cause : failure;
        if (failsAtOnce) {
            future.completeExceptionally(cause);
        }
    }

    @Override
    public @Nullable SuretyException failure() {
        return failure;
    }

    @Override
    public void answered(int[] own, int from, int to) {
        answered(to - from);
    }

    public void answered(int count) {
        unanswered -= count;
        if (unanswered <= 0 && failure != null) {
            future.completeExceptionally(failure);
        } else if (unanswered == 0) {
            future.complete(verdicts.build(rows));
        }
    }
}
