package io.surety.stages.shared;

import io.surety.dataflow.Quality;
import io.surety.dataflow.feed.FeedId;
import io.surety.ingest.Extract;
import io.surety.ingest.Receipt;
import io.surety.mesh.Method;
import io.surety.operators.Globals;
import io.surety.operators.counts.ValueRange;
import io.surety.platform.Network;
import io.surety.protocol.HashRange;
import io.surety.storage.Span;
import java.util.List;

/** What is asked of a partition. */
public final class PartitionCalls {
    /** Asks for the counts of one measure and value range in the closed slides past {@code after}. */
    public record CountsRequest(FeedId blocks, long countsId, ValueRange range, long after) {}

    /** Asks what has changed in the slides that follow, open or not, given the version known of each. */
    public record OpenRequest(CountsRequest counts, List<Long> knownVersions) {}

    /**
     * The counts of some of a slide's saved readings, sliced to a range.
     *
     * @param version how many readings were counted, or {@link #CLOSED}
     */
    public record Piece(long slide, long version, byte[] counts) {
        public static final long CLOSED = Long.MAX_VALUE;
    }

    /** Asks how far past {@code after} a task's rows are, up to a limit. */
    public record RowsRequest(FeedId blocks, long taskId, long after, long limit) {}

    /**
     * How far a partition's rows have come, and how many it has there.
     *
     * @param slideReadings in the newest slide of the result there. Counted only for a request with a limit, and only by
     *     a replica that has closed that slide; otherwise {@link Globals#UNCOUNTED}.
     * @param provisional whether its one slide was made from the exact globals, and counts only if those are decided
     */
    public record RowsReached(Quality quality, long rowCount, long slideReadings, boolean provisional) {}

    /** Asks a parent for the readings of a child's keys in the closed slides past {@code after}, but for the first {@code skipped}. */
    public record ExtractRequest(FeedId blocks, HashRange keys, long after, int skipped) {}

    /** A client's batch, and the stream's clock when a node took it in. */
    public record Send(long enteredMs, byte[] batch) {}

    public static final Method<Send, Receipt> INGEST = new Method<>("ingest", Network.Lane.BULK) {};

    public static final Method<ExtractRequest, Extract> EXTRACT =
            new Method<>("partition.extract", Network.Lane.BULK) {};

    public static final Method<byte[], byte[]> LEND = new Method<>("lend", Network.Lane.URGENT) {};

    public static final Method<CountsRequest, Span> COUNTS = new Method<>("partition.counts", Network.Lane.URGENT) {};

    public static final Method<OpenRequest, List<Piece>> OPEN_COUNTS =
            new Method<>("partition.open-counts", Network.Lane.URGENT) {};

    public static final Method<RowsRequest, RowsReached> ROWS_REACHED =
            new Method<>("partition.rows-reached", Network.Lane.URGENT) {};

    /**
     * Unlike a read of the feed, it may give a short form. With no limit, that is a base slide's changes alone, for a reader
     * who has all earlier rows. With one, it is a later base, for a reader who wants no result before the limit.
     */
    public static final Method<RowsRequest, Span> NEXT_ROWS =
            new Method<>("partition.next-rows", Network.Lane.URGENT) {};

    private PartitionCalls() {}
}
