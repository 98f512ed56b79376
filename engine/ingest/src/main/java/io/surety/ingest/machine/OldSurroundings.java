package io.surety.ingest.machine;

import io.surety.ingest.format5.Surroundings;
import io.surety.protocol.Outage;
import org.jspecify.annotations.Nullable;

/** Shows the old rule for holds what it needs of the rest of the replicated state. */
record OldSurroundings(Cutoffs cutoffs, Tenure tenure) implements Surroundings {
    @Override
    public @Nullable Outage outage() {
        return cutoffs.timing().outage();
    }

    @Override
    public long lateThrough() {
        return cutoffs.lateThrough();
    }

    @Override
    public long latenessMs(long slide) {
        return cutoffs.timetable().latenessMs(slide);
    }

    @Override
    public boolean oldRules() {
        return cutoffs.oldRules();
    }

    @Override
    public boolean isBackfilling() {
        return cutoffs.isBackfilling();
    }

    @Override
    public long liveFrom() {
        return cutoffs.liveFrom();
    }

    @Override
    public long ownsAfter() {
        return tenure.after();
    }

    @Override
    public long ownsThrough() {
        return tenure.through();
    }
}
