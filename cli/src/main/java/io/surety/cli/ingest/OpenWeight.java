package io.surety.cli.ingest;

import io.surety.protocol.StreamSchema;

/**
 * Estimates, in rows, the heap that a stream needs for what it was sent since the load last closed seconds. Each second counts too,
 * in every partition that may have a row of it.
 */
final class OpenWeight {
    private static final int MAX_ROWS = 1 << 21;

    /** The most that a partition charges for an open second. */
    private static final int ROWS_A_SECOND = 7;

    /** At this price the seconds take a few megabytes, so a heap that has room for the rows has room for both. */
    private static final int WARY_ROWS_A_SECONDS_COLUMN = 32;

    /** A partition charges nothing for so many. */
    private static final int FREE_SECONDS = 64;

    private final int partitions;
    private final long rowsASecond;
    private long rows;
    private long partitionSeconds;
    private long slide = Long.MIN_VALUE;
    private long rowsOfSlide;
    private long firstSlide = Long.MAX_VALUE;

    /** @param keepOpen a later load may have rows of these seconds, so they should not close sooner than they must */
    OpenWeight(StreamSchema schema, int partitions, boolean keepOpen) {
        this.partitions = partitions;
        rowsASecond = keepOpen
                ? ROWS_A_SECOND
                : (long) WARY_ROWS_A_SECONDS_COLUMN * schema.columns().size();
    }

    /** Takes rows in order of time. */
    void add(long timeMs) {
        if (StreamSchema.slideOf(timeMs) != slide) {
            slide = StreamSchema.slideOf(timeMs);
            rowsOfSlide = 0;
        }
        firstSlide = Math.min(firstSlide, slide);
        rows++;
        if (rowsOfSlide++ < partitions) {
            partitionSeconds++;
        }
    }

    /** Takes a batch that an earlier load has left open. */
    void addEarlier(LoadNotes.Period times, int batchRows) {
        long seconds = StreamSchema.slideOf(times.lastMs()) - StreamSchema.slideOf(times.firstMs()) + 1;
        firstSlide = Math.min(firstSlide, StreamSchema.slideOf(times.firstMs()));
        rows += batchRows;
        partitionSeconds += Math.min(batchRows, seconds * partitions);
    }

    /** Whether the seconds before that of a row should close to make room for it. */
    boolean isFullBefore(long timeMs) {
        return firstSlide < StreamSchema.slideOf(timeMs)
                && rows + rowsASecond * Math.max(0, partitionSeconds - (long) FREE_SECONDS * partitions) >= MAX_ROWS;
    }

    boolean isAllAfter(long closedSlide) {
        return firstSlide > closedSlide;
    }

    void clear() {
        firstSlide = Long.MAX_VALUE;
        rows = 0;
        partitionSeconds = 0;
    }
}
