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
     * @param asked the number of the latest request for the very latest clock that has been answered
     * @param tried the number of the latest such request that has ended
     */
    record Seen(Sighting sighting, long lastTimeMs, long asked, long tried) {}

    private static final Seen NOTHING = new Seen(new Sighting(Long.MIN_VALUE, 0), Long.MIN_VALUE, 0, 0);

    /** For a second's rounding, and nodes' clocks that differ. */
    private static final long CLOCK_SLACK_MS = 2_000;

    private final boolean leased;
    private final Host host;
    private volatile Seen offered = NOTHING;
    private volatile Seen inUse = NOTHING;
    private long requests;
    private long latestRequest;
    private long wanted;
    private long answered;
    private long answeredAtNs;
    private long leastRememberMs = Long.MAX_VALUE;

    /** @param leased whether a sighting is used only after {@link #renewIf} */
    Horizon(boolean leased, Host host) {
        this.host = host;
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
        return !seen.equals(NOTHING) && latestMs <= seen.lastTimeMs ? seen : after(request);
    }

    /** What is known once a request has ended, or null until it has. */
    @Nullable
    Seen after(long request) {
        Seen seen = inUse;
        if (seen.tried >= request) {
            return seen;
        }
        wanted = Math.max(wanted, request);
        return null;
    }

    /** What a wall clock showed at least, at a time of this machine. Long.MIN_VALUE if none has been sighted. */
    long clockMsAt(long atNs) {
        long sightedMs = offered.sighting.clockMs();
        return sightedMs == Long.MIN_VALUE || sightedMs == Sighting.NONE.clockMs()
                ? Long.MIN_VALUE
                : sightedMs + (atNs - answeredAtNs) / 1_000_000;
    }

    void noteRemember(long rememberMs) {
        leastRememberMs = Math.min(leastRememberMs, rememberMs);
    }

    /** Whether the stream still knows, at one time of its clock, every row that it has saved since another. */
    boolean remembers(long sinceMs, long atMs) {
        return sinceMs != NOTHING.sighting.clockMs()
                && atMs != Sighting.NONE.clockMs()
                && Math.max(0, atMs - sinceMs) < leastRememberMs - CLOCK_SLACK_MS;
    }

    /** Whether a batch waits for a request to end. */
    boolean awaited() {
        return wanted > offered.tried;
    }

    /** Whether a batch waits for a request that has yet to be made. */
    boolean unrequested() {
        return wanted > latestRequest;
    }

    long beginRequest() {
        requests++;
        latestRequest = awaited() ? requests : latestRequest;
        return requests;
    }

    /** @param latest whether it asked for the very latest clock. Any other reply may come from a node that is behind. */
    void answer(long request, boolean latest, Sighting sighting, long aheadMs) {
        Seen last = offered;
        // An earlier sighting must not pass for the very latest.
        if (request > answered && (latest || sighting.clockMs() >= last.sighting.clockMs())) {
            answered = request;
            answeredAtNs = host.nowNs();
            long lastTimeMs = Math.min(sighting.clockMs(), Long.MAX_VALUE - aheadMs) + aheadMs;
            offer(new Seen(
                    sighting,
                    lastTimeMs,
                    latest ? request : last.asked,
                    latest ? Math.max(request, last.tried) : last.tried));
        }
    }

    /** Ends an awaited request, if it had no answer. An old sighting is safe too. Batches leave with it, and their own replies say what is wrong. */
    void fail(long request) {
        Seen last = offered;
        if (request > last.tried) {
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
