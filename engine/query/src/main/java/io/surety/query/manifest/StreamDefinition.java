package io.surety.query.manifest;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.surety.protocol.Outage;
import io.surety.protocol.StreamSchema;
import io.surety.query.graph.Vertex;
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
 * @param retainMs how long closed seconds are kept, whatever its tasks need; 0 if it does not say
 * @param derivation null for a stream that clients write
 */
public record StreamDefinition(
        String name,
        StreamSchema schema,
        boolean wallClock,
        long maxRate,
        boolean fixedRanges,
        int partitions,
        List<TopicMapping> mqtt,
        @Nullable Outage outage,

        @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        long retainMs,

        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Derivation derivation) {
    public static final int MAX_PARTITIONS = 500;

    /**
     * Where a derived stream's readings come from.
     *
     * @param clock the ingested stream whose clock and lateness it follows
     */
    public record Derivation(String vertex, String clock) {}

    public StreamDefinition {
        // Absent from definitions that were stored without it.
        mqtt = Objects.requireNonNullElse(mqtt, List.of());
    }

    public StreamDefinition(String name, StreamSchema schema, boolean wallClock, long maxRate) {
        this(name, schema, wallClock, maxRate, false, 0, List.of(), null);
    }

    public StreamDefinition(
            String name,
            StreamSchema schema,
            boolean wallClock,
            long maxRate,
            boolean fixedRanges,
            int partitions,
            List<TopicMapping> mqtt,
            @Nullable Outage outage) {
        this(name, schema, wallClock, maxRate, fixedRanges, partitions, mqtt, outage, 0, null);
    }

    /** A vertex's output, shuffled by its first key column. The catalog gives it the terms of its clock's stream. */
    public static StreamDefinition derived(String name, Vertex vertex, String clockStream) {
        return new StreamDefinition(
                name,
                vertex.output(),
                false,
                0,
                false,
                0,
                List.of(),
                null,
                0,
                new Derivation(vertex.name(), clockStream));
    }

    /** This derived stream with the terms of its clock's. Nothing is ever sent to it again, so it remembers nothing. */
    public StreamDefinition following(StreamDefinition clock) {
        StreamSchema timed = schema.withTimes(clock.schema.latenessMs(), clock.schema.aheadMs(), 0);
        return new StreamDefinition(
                name, timed, clock.wallClock, 0, false, clock.partitions, List.of(), null, 0, derivation);
    }

    public StreamDefinition withPartitions(int fewest) {
        return new StreamDefinition(
                name, schema, wallClock, maxRate, fixedRanges, fewest, mqtt, outage, retainMs, derivation);
    }

    public StreamDefinition withOutage(@Nullable Outage newOutage) {
        return new StreamDefinition(
                name, schema, wallClock, maxRate, fixedRanges, partitions, mqtt, newOutage, retainMs, derivation);
    }

    public StreamDefinition withoutMappings() {
        return new StreamDefinition(
                name, schema, wallClock, maxRate, fixedRanges, partitions, List.of(), outage, retainMs, derivation);
    }

    public StreamDefinition retaining(long newRetainMs) {
        return new StreamDefinition(
                name, schema, wallClock, maxRate, fixedRanges, partitions, mqtt, outage, newRetainMs, derivation);
    }
}
