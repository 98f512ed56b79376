package io.surety.client;

import java.util.function.BooleanSupplier;

/**
 * A writer whose readings another process may take over, as in a consumer group. Even after a long pause, it saves none
 * that the other may have had refused as `future`: it sends by the stream's clock as of its last renewal.
 */
public final class LeasedWriter {
    private final StreamWriter writer;
    private final Horizon horizon;
    private final Runnable abandon;

    LeasedWriter(StreamWriter writer, Horizon horizon, Runnable abandon) {
        this.writer = writer;
        this.horizon = horizon;
        this.abandon = abandon;
    }

    public StreamWriter writer() {
        return writer;
    }

    /**
     * Call it often while any send has no verdict, since sends may be waiting for it. It usually does nothing.
     *
     * @param stillMine shows that nobody has taken over any such send. It runs on the caller's thread, about once a second.
     */
    public void renewIf(BooleanSupplier stillMine) {
        horizon.renewIf(stillMine);
    }

    /** Fails every send that has no verdict, with its outcome unknown, and sends none of them again. */
    public void abandonSends() {
        abandon.run();
    }
}
