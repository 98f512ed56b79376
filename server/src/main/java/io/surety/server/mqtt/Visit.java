package io.surety.server.mqtt;

import io.surety.server.request.Arrival;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * A message's stay at this node, from its packet to its answer. All its steps run on its connection's loop.
 *
 * @param acknowledged whether the device waits for an answer, and sends the message again if it gets none
 */
record Visit(Device device, Arrival arrival, boolean acknowledged) {
    static final long RETRY_MS = 100;
    private static final long PATIENCE_NS = Duration.ofSeconds(10).toNanos();

    Executor loop() {
        return device.channel.eventLoop();
    }

    /** Whether the device may be sending the message to another node. */
    boolean abandoned() {
        return acknowledged && !device.isConnected();
    }

    boolean halfOver() {
        return arrival.waitedNs() >= PATIENCE_NS / 2;
    }

    /** Returns false, and does nothing, if the message has waited too long. */
    boolean retry(long delayMs, Runnable step) {
        if (arrival.waitedNs() >= PATIENCE_NS) {
            return false;
        }
        var _ = device.channel.eventLoop().schedule(step, delayMs, TimeUnit.MILLISECONDS);
        return true;
    }
}
