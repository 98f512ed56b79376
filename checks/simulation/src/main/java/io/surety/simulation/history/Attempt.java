package io.surety.simulation.history;

import io.surety.protocol.Verdict;
import io.surety.reference.Reading;
import org.jspecify.annotations.Nullable;

/**
 * One sending of one reading.
 *
 * @param earliestClockMs the least that the stream's clock can have shown when it was judged
 * @param latestClockMs the most
 * @param verdict null if none came
 * @param mayHaveCounted whether a refusal's detail admits that an earlier send may have counted
 */
public record Attempt(
        Reading reading,
        long earliestClockMs,
        long latestClockMs,
        @Nullable Verdict verdict,
        boolean mayHaveCounted) {
    public boolean acknowledged() {
        return verdict != null && !verdict.refused();
    }

    /** Whether, for all that the sender knows, this attempt saved the reading. */
    public boolean inDoubt() {
        return verdict == null || mayHaveCounted;
    }

    public long slide() {
        return reading.second() + 1;
    }
}
