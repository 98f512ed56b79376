package io.surety.server.request;

import io.surety.api.Gateway;
import io.surety.api.StreamsView;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.SuretyException;
import java.time.Duration;

/**
 * The streams' clocks as a request came in. While a request waits inside a node, its sender may send it elsewhere and be
 * told `future`. So once it has been held up, it must save no row that was ahead of these clocks.
 */
public record Arrival(StreamsView streams, long atNs) {
    private static final long PROMPT_NS = Duration.ofMillis(500).toNanos();

    public static Arrival now(Gateway gateway) {
        return new Arrival(gateway.streams(), System.nanoTime());
    }

    /** What the sender of such a row is told. */
    public static SuretyException sendAgain() {
        return SuretyException.unavailable("the readings were held up; send them again");
    }

    public long waitedNs() {
        return System.nanoTime() - atNs;
    }

    public boolean heldUp() {
        return waitedNs() >= PROMPT_NS;
    }

    /** No row up to this time can have been in the future since the request was sent. */
    public long horizonMs(long streamId, long aheadMs) {
        return streams.clockBeforePauseMs(streamId) + aheadMs;
    }

    public boolean anyRowWasAhead(long streamId, ReadingBatch readings) {
        return readings.latestMs() > horizonMs(streamId, readings.schema().aheadMs());
    }
}
