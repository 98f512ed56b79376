package io.surety.ingest;

import io.surety.protocol.StreamSchema;

/**
 * What every replica of a partition is created with.
 *
 * @param origin the newest slide that was already closed when the stream's clock started
 */
public record PartitionSpec(StreamSchema schema, int partition, int partitionCount, long origin) {}
