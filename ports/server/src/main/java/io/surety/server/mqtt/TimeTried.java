package io.surety.server.mqtt;

import java.time.Duration;

/** For how long a message has been tried, leaving out most of any pause of its node. */
final class TimeTried {
    /** About the longest that a running node waits for one attempt. */
    private static final long LONGEST_ATTEMPT_NS = Duration.ofMillis(2_500).toNanos();

    private long lastWaitedNs;
    private long triedNs;

    /** Notes the end of an attempt, so long after the message came, and gives the sum. */
    long afterAttemptNs(long waitedNs) {
        triedNs += Math.min(waitedNs - lastWaitedNs, LONGEST_ATTEMPT_NS);
        lastWaitedNs = waitedNs;
        return triedNs;
    }
}
