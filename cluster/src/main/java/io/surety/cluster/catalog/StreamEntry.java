package io.surety.cluster.catalog;

import io.surety.ingest.RateLimit;
import io.surety.protocol.StreamSchema;
import io.surety.query.manifest.StreamDefinition;
import io.surety.query.plan.Measure;
import java.math.BigInteger;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A stream in the catalog.
 *
 * @param start null until its clock has started; only then do its partitions exist
 */
public record StreamEntry(
        long id,
        StreamDefinition definition,
        @Nullable Start start,
        List<RateLimit> rateLimits,
        List<Placement> partitions,
        List<CountsEntry> counts) {
    /**
     * How a stream's clock started.
     *
     * @param origin the newest slide that was closed already
     * @param version the control state's version that started it
     */
    public record Start(long origin, long version) {}

    public String name() {
        return definition.name();
    }

    public StreamSchema schema() {
        return definition.schema();
    }

    public long origin() {
        return Objects.requireNonNull(start).origin;
    }

    public Optional<CountsEntry> countsOf(Measure measure) {
        return counts.stream().filter(entry -> entry.measure().equals(measure)).findFirst();
    }

    /** The most readings that the slides (after, through] can ever hold; empty if ingest enforces no limit on some. */
    public OptionalLong maxReadings(long after, long through) {
        BigInteger readings = BigInteger.ZERO;
        long end = through;
        for (RateLimit limit : rateLimits.reversed()) {
            long start = Math.max(Math.max(after, origin()) + 1, limit.fromSlide());
            if (start <= end) {
                if (limit.readingsPerSlide() == 0) {
                    return OptionalLong.empty();
                }
                readings = readings.add(
                        BigInteger.valueOf(end - start + 1).multiply(BigInteger.valueOf(limit.readingsPerSlide())));
                end = start - 1;
            }
        }
        // Far beyond any useful bound, and small enough to add to.
        return readings.bitLength() < 60 ? OptionalLong.of(readings.longValue()) : OptionalLong.empty();
    }

    /** The name of a partition's consensus group. */
    public String groupOf(int partition) {
        return "partition-" + id + "-" + partition;
    }

    public StreamEntry withDefinition(StreamDefinition newDefinition, List<RateLimit> newLimits) {
        return new StreamEntry(id, newDefinition, start, newLimits, partitions, counts);
    }

    public StreamEntry withStart(Start newStart) {
        return new StreamEntry(id, definition, newStart, rateLimits, partitions, counts);
    }

    public StreamEntry withLayout(List<Placement> newPartitions, List<CountsEntry> newCounts) {
        return new StreamEntry(id, definition, start, rateLimits, newPartitions, newCounts);
    }
}
