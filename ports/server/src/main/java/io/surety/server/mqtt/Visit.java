package io.surety.server.mqtt;

import io.surety.server.request.Arrival;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * A message's stay at this node, from its packet to its answer. All its steps run on its connection's loop.
 */
record Visit(Device device, ClientSession session, Publication publication, Arrival arrival) {
    static final long RETRY_MS = 100;
    static final Duration PATIENCE = Duration.ofSeconds(10);

    Executor loop() {
        return device.channel.eventLoop();
    }

    /** A message at QoS 0 comes only once, so no other node can have called its rows `future`, and none will save them. */
    boolean mayBeSentAgain() {
        return publication.packetId != 0;
    }

    /** Whether the device may be sending the message to another node. */
    boolean abandoned() {
        return mayBeSentAgain() && !device.isConnected();
    }

    /** Returns false, and does nothing, if the message has waited too long. */
    boolean retry(long delayMs, Runnable step) {
        // What will not come again must outlast a pause of this node.
        long spentNs = mayBeSentAgain() ? arrival.waitedNs() : publication.tried.afterAttemptNs(arrival.waitedNs());
        if (spentNs >= PATIENCE.toNanos()) {
            return false;
        }
        var _ = device.channel.eventLoop().schedule(step, delayMs, TimeUnit.MILLISECONDS);
        return true;
    }
}
