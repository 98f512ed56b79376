package io.surety.cluster.gateway;

import io.surety.api.StreamsView;
import io.surety.control.ControlView;
import io.surety.control.catalog.ControlState;
import io.surety.mesh.Links;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Notices when this node has stood still. What it reads just afterwards may have waited in a socket all that time, while
 * its sender gave up and asked another node. Used on the main loop.
 */
final class Stalls {
    private static final long LOOK_PERIOD_MS = 100;
    private static final long LEAST_STALL_MS = 500;

    /** How long the requests that queued up may take to be read and parsed. */
    private static final long BACKLOG_MS = 2_000;

    /** What this node knew of the time, at a moment when it was running. */
    record Moment(long monotonicMs, long clusterTimeMs, ControlState state) {}

    private record Stall(Moment before, long endMs) {}

    private final Links links;
    private final ControlView control;
    private final Deque<Stall> recent = new ArrayDeque<>();
    private Moment last;
    private volatile Moment oldestRemembered;

    Stalls(Links links, ControlView control) {
        this.links = links;
        this.control = control;
        last = now();
        oldestRemembered = last;
        keepLooking();
    }

    /** The moment before a stall in which a request that arrives now may have been sent, or null if there was none. */
    @Nullable
    Moment beforeRecent() {
        look();
        return recent.isEmpty() ? null : recent.element().before;
    }

    /** Safe on any loop. */
    Moment now() {
        return new Moment(links.platform().clock().monotonicMs(), links.clock().nowMs(), control.state());
    }

    /** Safe on any loop, even before the main loop has noticed a stall. */
    StreamsView streams() {
        Moment now = now();
        Moment earlier = oldestRemembered;
        return new KnownStreams(now, now.monotonicMs - earlier.monotonicMs > LEAST_STALL_MS ? earlier : now);
    }

    private void keepLooking() {
        look();
        links.platform().mainLoop().schedule(LOOK_PERIOD_MS, this::keepLooking);
    }

    private void look() {
        Moment now = now();
        if (now.monotonicMs - last.monotonicMs > LEAST_STALL_MS) {
            recent.add(new Stall(last, now.monotonicMs));
        }
        while (!recent.isEmpty() && now.monotonicMs - recent.element().endMs > BACKLOG_MS) {
            recent.remove();
        }
        last = now;
        oldestRemembered = recent.isEmpty() ? now : recent.element().before;
    }
}
