package io.surety.cluster.past;

import io.surety.dataflow.feed.FeedId;
import io.surety.ingest.past.Place;
import io.surety.ingest.past.Wanted;
import org.jspecify.annotations.Nullable;

/**
 * What is left of a read at one partition.
 *
 * @param replica the one that gave its last page
 */
record Leg(
        FeedId blocks, Wanted wanted, Place place, @Nullable String replica) {
    Leg(FeedId blocks, Wanted wanted) {
        this(blocks, wanted, Place.startOf(wanted), null);
    }

    boolean isDone() {
        return place.after() >= wanted.through();
    }
}
