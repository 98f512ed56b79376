package io.surety.kafka;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;

/** The deliveries that are not finished, oldest first. */
final class Backlog {
    private static final long MAX_BYTES = 32 << 20;

    private final DeadLetters deadLetters;
    private final Offsets offsets;
    private final Runnable requestCommit;
    private final ArrayDeque<Delivery> deliveries = new ArrayDeque<>();
    private long bytes;
    private boolean anyReadingJudged;
    private @Nullable RuntimeException failure;

    Backlog(DeadLetters deadLetters, Offsets offsets, Runnable requestCommit) {
        this.offsets = offsets;
        this.deadLetters = deadLetters;
        this.requestCommit = requestCommit;
    }

    void add(Delivery delivery) {
        deliveries.add(delivery);
        bytes += delivery.bytes();
    }

    boolean isEmpty() {
        return deliveries.isEmpty();
    }

    /**
     * Waits a while for room for another delivery. Until the first verdicts there is room for one, since a manual clock
     * may not be set, and a later record could win an identity from one that waits to be sent again.
     */
    boolean makeRoom(Duration patience) {
        return shrinkTo(anyReadingJudged ? MAX_BYTES : 0, patience);
    }

    /** Drops what is finished, and waits a while until at most so many bytes are left. Returns whether they are. */
    boolean shrinkTo(long maxBytes, Duration patience) {
        long deadlineNs = System.nanoTime() + patience.toNanos();
        try {
            while (failure == null
                    && !deliveries.isEmpty()
                    && deliveries.element().finish(deadLetters, bytes > maxBytes ? deadlineNs : System.nanoTime())) {
                Delivery done = deliveries.remove();
                bytes -= done.bytes();
                done.ends().forEach(offsets::finish);
                anyReadingJudged |= done.hasReadings();
                if (done.mustNotBeReplayed()) {
                    requestCommit.run();
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            failure = new ConnectException(e);
        } catch (RuntimeException e) {
            failure = e;
        }
        return bytes <= maxBytes;
    }

    /** Not thrown where it arises, since Connect takes a failure at a commit as a request to read again. */
    void throwAnyFailure() {
        if (failure != null) {
            throw failure;
        }
    }

    /** Whoever gets these partitions next reads on from their committed offsets. */
    void revoke(Collection<TopicPartition> partitions, Runnable abandonSends) {
        offsets.revoke(partitions);
        boolean anyMayBeRepeated = false;
        for (Delivery delivery : deliveries) {
            anyMayBeRepeated |= delivery.revoke(partitions);
        }
        // The next renewal would vouch for their readings too.
        if (anyMayBeRepeated) {
            abandonSends.run();
            deliveries.forEach(Delivery::sendAgain);
        }
    }
}
