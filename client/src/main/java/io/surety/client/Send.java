package io.surety.client;

import io.surety.protocol.Verdicts;
import java.util.concurrent.CompletableFuture;

/** One call of {@link StreamWriter#send}, collecting its rows' verdicts. Owned by the callback thread once queued. */
final class Send {
    final CompletableFuture<Verdicts> future = new CompletableFuture<>();
    private final Verdicts.Builder verdicts = new Verdicts.Builder();
    private final int rows;
    private int unanswered;

    Send(int rows) {
        this.rows = rows;
        unanswered = rows;
    }

    /** Records the verdict of a row that was not saved. */
    void note(int row, Verdicts.Run run) {
        verdicts.add(row, run.verdict(), run.detail());
    }

    void answered(int count) {
        unanswered -= count;
        if (unanswered == 0) {
            future.complete(verdicts.build(rows));
        }
    }
}
