package io.surety.ingest;

import org.jspecify.annotations.Nullable;

/**
 * What a stream's partitions judge by, from a slide on.
 *
 * @param readingsPerSlide its max_rate, or 0 for none
 * @param timing null where it is that of the stream's first schema
 */
public record Terms(
        long fromSlide, long readingsPerSlide, @Nullable Timing timing) {
    public Terms(long fromSlide, long readingsPerSlide) {
        this(fromSlide, readingsPerSlide, null);
    }
}
