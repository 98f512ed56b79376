package io.surety.ingest.format5;

import io.surety.protocol.Outage;
import org.jspecify.annotations.Nullable;

/** A partition's cutoffs, timetable and tenure, under the names that they have there. */
public interface Surroundings {
    @Nullable
    Outage outage();

    long lateThrough();

    long latenessMs(long slide);

    boolean oldRules();

    boolean isBackfilling();

    long liveFrom();

    long ownsAfter();

    long ownsThrough();
}
