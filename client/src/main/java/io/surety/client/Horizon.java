package io.surety.client;

import io.surety.protocol.Sighting;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The sighting of the stream's clock that a writer's batches carry. A batch with a row past it first waits for a newer
 * one, so that the cluster need not send it back. Owned by the client's loop, except for {@link #renewIf}.
 */
final class Horizon {
    /**
     * @param lastTimeMs the latest row that was not in the future
     * @param asked the number of the request that it answers, or of an earlier one if that had no answer
     * @param tried the number of the latest request that has ended
     */
    record Seen(Sighting sighting, long lastTimeMs, long asked, long tried) {}

    private static final Seen NOTHING = new Seen(new Sighting(Long.MIN_VALUE, 0), Long.MIN_VALUE, 0, 0);

    private final boolean leased;
    private volatile Seen offered = NOTHING;
    private volatile Seen inUse = NOTHING;
    private long requests;
    private long wanted;

    /** @param leased whether a sighting is used only after {@link #renewIf} */
    Horizon(boolean leased) {
        this.leased = leased;
    }

    /** The number that the next request for a sighting will have. */
    long nextRequest() {
        return requests + 1;
    }

    /** What a batch may leave with, or null if it has to wait for the end of a request. */
    @Nullable
    Seen covering(long latestMs, long request) {
        Seen seen = inUse;
        if (seen.tried > 0 && (latestMs <= seen.lastTimeMs || seen.tried >= request)) {
            return seen;
        }
        wanted = Math.max(wanted, request);
        return null;
    }

    /** Whether a batch waits for a request to end. */
    boolean awaited() {
        return wanted > offered.tried;
    }

    /** Whether a batch waits for a request that has yet to be made. */
    boolean unrequested() {
        return wanted > requests;
    }

    long beginRequest() {
        return ++requests;
    }

    void answer(long request, Sighting sighting, long aheadMs) {
        if (request > offered.asked) {
            long lastTimeMs = Math.min(sighting.clockMs(), Long.MAX_VALUE - aheadMs) + aheadMs;
            offer(new Seen(sighting, lastTimeMs, request, Math.max(request, offered.tried)));
        }
    }

    /** An old sighting is safe too. Batches leave with it, and their own replies say what is wrong. */
    void fail(long request) {
        Seen last = offered;
        if (awaited() && request > last.tried) {
            offer(new Seen(last.sighting, last.lastTimeMs, last.asked, request));
        }
    }

    private void offer(Seen seen) {
        offered = seen;
        if (!leased) {
            inUse = seen;
        }
    }

    /** The proof is made after the sighting that it vouches for. */
    synchronized void renewIf(BooleanSupplier proof) {
        Seen seen = offered;
        if (!seen.equals(inUse) && proof.getAsBoolean()) {
            inUse = seen;
        }
    }
}
