package io.surety.client;

import io.surety.protocol.Verdicts;
import io.surety.protocol.wire.VerdictGatherer;
import java.util.concurrent.CompletableFuture;

/** One call of {@link StreamWriter#send}, collecting its rows' verdicts. Owned by the callback thread once queued. */
final class Send {
    final CompletableFuture<Verdicts> future = new CompletableFuture<>();
    private final VerdictGatherer verdicts;
    private int unanswered;

    Send(int rows) {
        verdicts = new VerdictGatherer(rows);
        unanswered = rows;
    }

    /** Records the verdict of a row that was not saved. */
    void note(int row, Verdicts.Run run) {
        verdicts.put(row, run);
    }

    void answered(int rows) {
        unanswered -= rows;
        if (unanswered == 0) {
            future.complete(verdicts.build());
        }
    }
}
