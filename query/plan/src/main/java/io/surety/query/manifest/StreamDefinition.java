package io.surety.query.manifest;

import io.surety.protocol.Outage;
import io.surety.protocol.StreamSchema;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A stream as a manifest declares it.
 *
 * @param maxRate the most readings in one second; 0 for no limit
 * @param fixedRanges whether value-range boundaries stay where they are, whatever the load
 * @param partitions the fewest partitions that it should have; 0 leaves that to the controller
 * @param outage null if no second is ever held
 */
public record StreamDefinition(
        String name,
        StreamSchema schema,
        boolean wallClock,
        long maxRate,
        boolean fixedRanges,
        int partitions,
        List<TopicMapping> mqtt,
        @Nullable Outage outage) {
    public static final int MAX_PARTITIONS = 500;

    public StreamDefinition {
        // Absent from definitions that were stored without it.
        mqtt = Objects.requireNonNullElse(mqtt, List.of());
    }

    public StreamDefinition(String name, StreamSchema schema, boolean wallClock, long maxRate) {
        this(name, schema, wallClock, maxRate, false, 0, List.of(), null);
    }

    public StreamDefinition withPartitions(int fewest) {
        return new StreamDefinition(name, schema, wallClock, maxRate, fixedRanges, fewest, mqtt, outage);
    }

    public StreamDefinition withOutage(@Nullable Outage newOutage) {
        return new StreamDefinition(name, schema, wallClock, maxRate, fixedRanges, partitions, mqtt, newOutage);
    }
}
