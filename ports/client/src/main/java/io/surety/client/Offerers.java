package io.surety.client;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * When each of a program's threads last offered readings. One that has offered none since may be waiting for their verdicts, with a
 * backlog that the writer has not seen. Its {@link Outbox} guards it.
 */
final class Offerers {
    /** Just under the time from which a send counts as held up. */
    private static final long SILENT_NS = Duration.ofMillis(400).toNanos();

    /** By thread id, the oldest first. */
    private final SequencedMap<Long, Long> offeredNs = new LinkedHashMap<>();

    /** Its wait for room is known, and counts as {@link SenderLag}. */
    void began() {
        offeredNs.remove(Thread.currentThread().threadId());
    }

    void offered(long nowNs) {
        offeredNs.putLast(Thread.currentThread().threadId(), nowNs);
    }

    /** All that was offered before this time has verdicts. */
    void answeredBefore(long timeNs) {
        while (!offeredNs.isEmpty() && offeredNs.firstEntry().getValue() - timeNs < 0) {
            offeredNs.pollFirstEntry();
        }
    }

    boolean anyMayBeWaiting(long nowNs) {
        return !offeredNs.isEmpty() && nowNs - offeredNs.firstEntry().getValue() >= SILENT_NS;
    }
}
