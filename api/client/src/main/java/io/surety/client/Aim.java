package io.surety.client;

import io.surety.protocol.Ticks;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;

/** Finds the moments at which a batch must leave to arrive just before one of the cluster's {@link Ticks}. Owned by the client's loop. */
final class Aim {
    /** For encoding a batch, and for the node to hand it to its partition. */
    private static final int LEAD_MS = 4;

    private static final int SAMPLES = 5;

    /** The nodes' time when a request arrived, less this machine's when it left. So each includes the way there. */
    private final Deque<Long> offsetsMs = new ArrayDeque<>();

    private long passed;

    void observe(long sentMs, long arrivedMs) {
        offsetsMs.add(arrivedMs - sentMs);
        if (offsetsMs.size() > SAMPLES) {
            offsetsMs.remove();
        }
    }

    long untilNextMs(long wallMs) {
        return Ticks.untilNextMs(wallMs + LEAD_MS + (offsetsMs.isEmpty() ? 0 : Collections.min(offsetsMs)));
    }

    void pass() {
        passed++;
    }

    /** How many such moments have passed. */
    long passed() {
        return passed;
    }
}
