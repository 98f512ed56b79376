package io.surety.protocol.merge;

import io.surety.protocol.Verdicts;
import java.util.concurrent.CompletableFuture;

/** One sender's rows, collecting their verdicts. Owned by one thread once queued. */
public final class Send {
    public final CompletableFuture<Verdicts> future = new CompletableFuture<>();
    private final Verdicts.Builder verdicts = new Verdicts.Builder();
    private final int rows;
    private int unanswered;

    public Send(int rows) {
        this.rows = rows;
        unanswered = rows;
    }

    /** Records the verdict of a row that was not saved. */
    public void note(int row, Verdicts.Run run) {
        verdicts.add(row, run.verdict(), run.detail());
    }

    public void answered(int count) {
        unanswered -= count;
        if (unanswered == 0) {
            future.complete(verdicts.build(rows));
        }
    }
}
