package io.surety.ingest;

import io.surety.protocol.HashRange;
import io.surety.protocol.StreamSchema;

/**
 * What every replica of a partition is created with.
 *
 * @param schema as it was when the stream started, since the log holds every later timing, and all columns that may be null
 * @param origin the slide that its blocks start after
 * @param streamOrigin the slide up to which the stream has no readings
 * @param child whether it imports its slides until it inherits: from the one that it was split from, or for good from a vertex
 */
public record PartitionSpec(
        StreamSchema schema, int partition, HashRange keys, long origin, long streamOrigin, boolean child) {
    /** One of the equal partitions that a stream begins with. */
    public PartitionSpec(StreamSchema schema, int partition, int partitionCount, long origin) {
        this(schema, partition, HashRange.ALL.part(partition, partitionCount), origin, origin, false);
    }
}
