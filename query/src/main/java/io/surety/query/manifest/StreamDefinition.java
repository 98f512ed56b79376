package io.surety.query.manifest;

import io.surety.protocol.StreamSchema;

/**
 * A stream as a manifest declares it.
 *
 * @param maxRate the most readings in one second; 0 for no limit
 * @param fixedRanges whether value-range boundaries stay where they are, whatever the load
 */
public record StreamDefinition(
        String name, StreamSchema schema, boolean wallClock, long maxRate, boolean fixedRanges) {
    public StreamDefinition(String name, StreamSchema schema, boolean wallClock, long maxRate) {
        this(name, schema, wallClock, maxRate, false);
    }
}
