package io.surety.ingest;

/** A stream's {@code max_rate} from a slide on; 0 means none. */
public record RateLimit(long fromSlide, long readingsPerSlide) {}
