package io.surety.cli.ingest;

import io.surety.protocol.StreamSchema;

/** What a load has sent since it last sealed. A seal costs one wait for the cluster, and spares it a spill. */
final class OpenWeight {
    private static final int MAX_ROWS = 1 << 21;

    /** Each takes some hundred bytes of heap, however few rows it has. */
    private static final int MAX_PARTITION_SECONDS = 20_000;

    private final int partitions;
    private long rows;
    private long partitionSeconds;
    private long slide = Long.MIN_VALUE;
    private long rowsOfSlide;

    OpenWeight(int partitions) {
        this.partitions = partitions;
    }

    /** Takes rows in order of time. */
    void add(long timeMs) {
        if (StreamSchema.slideOf(timeMs) != slide) {
            slide = StreamSchema.slideOf(timeMs);
            rowsOfSlide = 0;
        }
        rows++;
        partitionSeconds += rowsOfSlide++ < partitions ? 1 : 0;
    }

    /** Whether the seconds before that of a row should be sealed first. */
    boolean isFullBefore(long timeMs) {
        return slide < StreamSchema.slideOf(timeMs) && (rows >= MAX_ROWS || partitionSeconds >= MAX_PARTITION_SECONDS);
    }

    void clear() {
        rows = 0;
        partitionSeconds = 0;
    }
}
