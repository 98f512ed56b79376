package io.surety.cluster.range;

import io.surety.dataflow.feed.FeedId;
import io.surety.storage.SlideLog;
import java.util.function.LongSupplier;

/**
 * A range's per-slide counts, as its windows read them.
 *
 * @param start no slide up to this one was ever counted
 * @param end the last slide that has been collected
 */
record Ring(FeedId id, SlideLog log, long start, LongSupplier end) {}
