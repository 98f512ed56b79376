package io.surety.cluster.partition;

import io.surety.cluster.services.FailedSlides;
import io.surety.cluster.services.PartitionCalls;
import io.surety.control.catalog.TaskEntry;
import io.surety.dataflow.feed.Feed;
import io.surety.ingest.replica.Partition;
import io.surety.operators.Globals;
import io.surety.operators.keyed.KeyedOperators;
import io.surety.operators.rows.RowChanges;
import io.surety.protocol.SuretyException;
import io.surety.storage.Span;
import io.surety.storage.block.BlockSource;
import io.surety.storage.block.Tiles;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Tells the root what a partition's rows of one task come to, from the first bytes of their items. */
final class RowReports {
    private static final int MAX_ITEMS_PER_REPORT = 1_024;
    private static final RowChanges NO_ROWS = new RowChanges(true, 0, List.of(), List.of());

    private final Feed rows;
    private final Partition partition;
    private final TaskEntry task;
    private final long start;

    // A long slide takes a while to count, and the root asks again.
    private long countedResult = Long.MIN_VALUE;
    private long countedReadings;

    /** {@code start} is the slide that the rows start after. */
    RowReports(Feed rows, Partition partition, TaskEntry task, long start) {
        this.rows = rows;
        this.partition = partition;
        this.task = task;
        this.start = start;
    }

    /** On the slides past {@code after} that the feed holds. */
    PartitionCalls.RowsReached ofFeed(long after, long held, long limit) {
        long through = Math.min(held, limit);
        long result = task.resultAfter(after);
        RowChanges head = headAt(task.resultThrough(Math.min(result, through)));
        List<FailedSlides> failures = new ArrayList<>();
        for (int items = 1; result <= through; items++) {
            long next = rows.log().nextItem(result);
            if (items == MAX_ITEMS_PER_REPORT) {
                through = Math.min(through, next - 1);
            }
            noteFailure(head, result - 1, Math.min(through, next - 1), failures);
            result = next;
            head = result <= through ? headOfItem(result) : head;
        }
        return new PartitionCalls.RowsReached(through, head.rowCount(), readingsAt(through, limit), failures);
    }

    /** On the changes at a base slide, which are known before its item. Earlier results in their span are idle. */
    PartitionCalls.RowsReached ofChanges(Span changes, long limit) {
        RowChanges head = changes.items().isEmpty()
                ? headAt(task.resultThrough(changes.after()))
                : RowChanges.headOf(_ -> changes.items().getFirst().value());
        long through = changes.through();
        List<FailedSlides> failures = new ArrayList<>();
        noteFailure(head, through - 1, through, failures);
        return new PartitionCalls.RowsReached(through, head.rowCount(), readingsAt(through, limit), failures);
    }

    private void noteFailure(RowChanges head, long after, long through, List<FailedSlides> failures) {
        if (head.failure() != null) {
            new FailedSlides(after, through, head.failure()).appendTo(failures);
        }
    }

    private RowChanges headAt(long windowEnd) {
        if (windowEnd <= start) {
            return NO_ROWS;
        }
        long base = KeyedOperators.baseOf(task.plan(), start + 1, windowEnd);
        long item = rows.log().previousItem(windowEnd);
        if (rows.log().heldThrough(Math.max(item, base) - 1) < windowEnd) {
            throw SuretyException.unavailable(rows.id() + " has a hole");
        }
        return item < base ? NO_ROWS : headOfItem(item);
    }

    private RowChanges headOfItem(long slide) {
        return RowChanges.headOf(length -> rows.log().getPart(slide, 0, length));
    }

    private long readingsAt(long slide, long limit) {
        long windowEnd = task.resultThrough(slide);
        if (limit == Long.MAX_VALUE || partition.closedThrough() < windowEnd) {
            return Globals.UNCOUNTED;
        }
        if (countedResult != windowEnd) {
            BlockSource blocks = partition.blocks();
            Integer weight = task.plan().weightColumn();
            long readings = 0;
            for (long next = blocks.nextBlock(task.resultThrough(windowEnd - 1));
                    next <= windowEnd;
                    next = blocks.nextBlock(next)) {
                readings += weight == null
                        ? blocks.sizeOf(next)
                        : sumOf(weight, blocks.read(next).tiles());
            }
            countedResult = windowEnd;
            countedReadings = readings;
        }
        return countedReadings;
    }

    private static long sumOf(int column, Tiles tile) {
        long sum = 0;
        while (tile.next()) {
            sum += Arrays.stream(tile.values(column), 0, tile.size()).sum();
        }
        return sum;
    }
}
