package io.surety.cluster.gateway;

import io.surety.api.StreamsView;
import io.surety.control.catalog.ControlState;
import io.surety.control.view.ControlView;
import io.surety.mesh.Links;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Notices when this node has stood still. What it reads just afterwards may have waited in a socket all that time, while
 * its sender gave up and asked another node. Used on the main loop.
 */
final class Stalls {
    /** A hitch is any gap between two looks that is this long. Shorter ones are no more than a network's delay. */
    static final long LEAST_HITCH_MS = 100;

    private static final long LOOK_PERIOD_MS = 40;
    private static final long LEAST_STALL_MS = 500;

    /** How long the requests that queued up may take to be read and parsed. */
    private static final long BACKLOG_MS = 2_000;

    private static final long BACKLOG_PER_HITCH = BACKLOG_MS / LEAST_STALL_MS;

    /** What this node knew of the time, at a moment when it was running. */
    record Moment(long monotonicMs, long clusterTimeMs, ControlState state) {}

    private record Hitch(Moment before, long endMs) {
        long lengthMs() {
            return endMs - before.monotonicMs;
        }

        boolean isOver(long nowMs) {
            return nowMs - endMs > Math.min(BACKLOG_MS, BACKLOG_PER_HITCH * lengthMs());
        }
    }

    private final Links links;
    private final ControlView control;
    private final Deque<Hitch> recent = new ArrayDeque<>();
    private Moment last;
    private volatile Moment oldestRemembered;
    private volatile Moment earliestArrival;

    Stalls(Links links, ControlView control) {
        this.links = links;
        this.control = control;
        last = now();
        oldestRemembered = last;
        earliestArrival = last;
        keepLooking();
    }

    /** The moment before a stall in which a request that arrives now may have been sent, or null if there was none. */
    @Nullable
    Moment beforeRecent() {
        look();
        return beforeStall();
    }

    /** The earliest that a request which is read now may have reached this node. */
    Moment earliestArrival() {
        look();
        return earliestArrival;
    }

    /** Safe on any loop. */
    Moment now() {
        return new Moment(links.platform().clock().monotonicMs(), links.clock().nowMs(), control.state());
    }

    /** Safe on any loop, even before the main loop has noticed a stall. */
    StreamsView streams() {
        Moment now = now();
        Moment earlier = oldestRemembered;
        return new KnownStreams(
                now, now.monotonicMs - earlier.monotonicMs > LEAST_STALL_MS ? earlier : now, earliestArrival);
    }

    private void keepLooking() {
        look();
        links.platform().mainLoop().schedule(LOOK_PERIOD_MS, this::keepLooking);
    }

    private void look() {
        Moment now = now();
        if (now.monotonicMs - last.monotonicMs >= LEAST_HITCH_MS) {
            recent.add(new Hitch(last, now.monotonicMs));
        }
        recent.removeIf(hitch -> hitch.isOver(now.monotonicMs));
        last = now;
        oldestRemembered = Objects.requireNonNullElse(beforeStall(), now);
        earliestArrival = recent.isEmpty() ? now : recent.element().before;
    }

    private @Nullable Moment beforeStall() {
        for (Hitch hitch : recent) {
            if (hitch.lengthMs() > LEAST_STALL_MS) {
                return hitch.before;
            }
        }
        return null;
    }
}
