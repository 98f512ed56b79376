package io.surety.kafka;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Iterator;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;

/**
 * The deliveries that are not finished, oldest first. They wait for verdicts and then for letters, and a wait for letters
 * must not hold up later ones' verdicts, or their readings would turn late.
 */
final class Backlog {
    private static final long MAX_BYTES = 32 << 20;
    private static final long RENEWAL_CHECK_NS = Duration.ofMillis(5).toNanos();

    private final DeadLetters deadLetters;
    private final Offsets offsets;
    private final Runnable requestCommit;
    /** Those whose letters are under way. All are older than the unjudged. */
    private final ArrayDeque<Delivery> judged = new ArrayDeque<>();
    /** The oldest that has not been seen to have its verdicts, and all after it. */
    private final ArrayDeque<Delivery> unjudged = new ArrayDeque<>();

    private long bytes;
    private long added;
    private boolean anyReadingJudged;
    private @Nullable RuntimeException failure;

    Backlog(DeadLetters deadLetters, Offsets offsets, Runnable requestCommit) {
        this.offsets = offsets;
        this.deadLetters = deadLetters;
        this.requestCommit = requestCommit;
    }

    void add(Delivery delivery) {
        unjudged.add(delivery);
        bytes += delivery.bytes();
        added++;
    }

    long added() {
        return added;
    }

    /** How many of those, from the first on, have been seen to have their verdicts. */
    long judged() {
        return added - unjudged.size();
    }

    boolean isEmpty() {
        return judged.isEmpty() && unjudged.isEmpty();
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
            while (failure == null && advance() && bytes > maxBytes && System.nanoTime() - deadlineNs < 0) {
                long untilNs = System.nanoTime() + Math.min(deadlineNs - System.nanoTime(), RENEWAL_CHECK_NS);
                if (judged.isEmpty()) {
                    unjudged.element().awaitVerdicts(untilNs);
                } else {
                    judged.element().awaitLetters(untilNs);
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

    /** Does all that needs no wait for verdicts or letters. Returns false if Kafka did not take a note. */
    private boolean advance() throws InterruptedException {
        dropFinished();
        while (!unjudged.isEmpty() && unjudged.element().awaitVerdicts(System.nanoTime())) {
            unjudged.element().report(deadLetters);
            judged.add(unjudged.remove());
            dropFinished();
        }
        while (dropFinished()) {
            Iterator<Delivery> each = judged.iterator();
            Delivery oldest = each.next();
            // A note and its letters take two round trips, in which several deliveries may come.
            while (each.hasNext() && oldest.absorb(each.next())) {
                each.remove();
            }
            if (!oldest.reportEarly(deadLetters)) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether it stopped at one whose early records are next. */
    private boolean dropFinished() throws InterruptedException {
        while (!judged.isEmpty() && judged.element().awaitLetters(System.nanoTime())) {
            if (judged.element().hasEarly()) {
                return true;
            }
            Delivery done = judged.remove();
            bytes -= done.bytes();
            done.ends().forEach(offsets::finish);
            anyReadingJudged |= done.hasReadings();
            if (done.mustNotBeReplayed()) {
                requestCommit.run();
            }
        }
        return false;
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
        judged.forEach(delivery -> delivery.revoke(partitions));
        boolean anyMayBeRepeated = false;
        for (Delivery delivery : unjudged) {
            anyMayBeRepeated |= delivery.revoke(partitions);
        }
        // The next renewal would vouch for their readings too.
        if (anyMayBeRepeated) {
            abandonSends.run();
            unjudged.forEach(Delivery::sendAgain);
        }
    }
}
