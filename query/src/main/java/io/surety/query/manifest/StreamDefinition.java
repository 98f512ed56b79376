package io.surety.query.manifest;

import io.surety.protocol.StreamSchema;
import java.util.List;
import java.util.Objects;

/**
 * A stream as a manifest declares it.
 *
 * @param maxRate the most readings in one second; 0 for no limit
 * @param fixedRanges whether value-range boundaries stay where they are, whatever the load
 * @param partitions the fewest partitions that it should have; 0 leaves that to the controller
 */
public record StreamDefinition(
        String name,
        StreamSchema schema,
        boolean wallClock,
        long maxRate,
        boolean fixedRanges,
        int partitions,
        List<TopicMapping> mqtt) {
    public static final int MAX_PARTITIONS = 500;

    public StreamDefinition {
        // Absent from definitions that were stored without it.
        mqtt = Objects.requireNonNullElse(mqtt, List.of());
    }

    public StreamDefinition(String name, StreamSchema schema, boolean wallClock, long maxRate) {
        this(name, schema, wallClock, maxRate, false, 0, List.of());
    }

    public StreamDefinition withPartitions(int fewest) {
        return new StreamDefinition(name, schema, wallClock, maxRate, fixedRanges, fewest, mqtt);
    }
}
