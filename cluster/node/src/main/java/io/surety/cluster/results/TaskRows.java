package io.surety.cluster.results;

import io.surety.control.catalog.Backups;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.feed.FeedReader;
import io.surety.operators.Globals;
import io.surety.operators.keyed.KeyedOperators;
import io.surety.operators.rows.RowChanges;
import io.surety.operators.rows.RowView;
import io.surety.protocol.HashRange;
import io.surety.storage.Span;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Reads a task's globals and its partitions' rows into a view, one result after another. Used on a subscriber loop. */
final class TaskRows {
    private final TaskFeeds feeds;
    private final TaskEntry task;
    private final HashRange share;
    private final RowView view;

    private final Map<Integer, FeedCursor> rows = new TreeMap<>();
    private FeedCursor globals;
    private long rowsAt = Long.MIN_VALUE;
    private long preparedFor = Long.MIN_VALUE;
    private List<? extends Record> knownUpsets = List.of();

    TaskRows(TaskFeeds feeds, TaskEntry task, HashRange share) {
        this(feeds, task, share, new RowView(task.plan(), share));
    }

    /** Into a view that has no input yet. */
    TaskRows(TaskFeeds feeds, TaskEntry task, HashRange share, RowView view) {
        this.feeds = feeds;
        this.task = task;
        this.share = share;
        this.view = view;
        this.globals = feeds.cursor(FeedId.globals(task.id()), task.start());
    }

    RowView view() {
        return view;
    }

    /** No result before this slide can be read any more. */
    long earliest() {
        return rowsAt;
    }

    /**
     * Whether the view has all that a result is made of, which some replica is known to hold. If not, starts the reads
     * that it needs.
     */
    boolean read(long windowEnd, List<PartitionEntry> owners, Predicate<HashRange> withheld) {
        globals = globals.at(windowEnd);
        rowsAt = windowEnd;
        boolean ready = globals.reaches(windowEnd, FeedReader.PATIENCE_FOR_KNOWN_MS);
        List<PartitionEntry> wanted =
                owners.stream().filter(owner -> owner.keys().overlaps(share)).toList();
        dropAllBut(mayHoldOtherRows() ? List.of() : wanted);
        feeds.follow(wanted);
        for (PartitionEntry owner : wanted) {
            int partition = owner.number();
            if (withheld.test(owner.keys())) {
                forget(partition, Long.MIN_VALUE);
                continue;
            }
            long base = KeyedOperators.baseOf(task.plan(), owner.rowsStart(task) + 1, windowEnd);
            FeedCursor known = rows.get(partition);
            FeedCursor cursor = known == null || known.through() < base - 1 ? forget(partition, base - 1) : known;
            cursor.takeThrough(windowEnd, changes -> view.apply(partition, changes));
            ready &= cursor.reaches(windowEnd, FeedReader.PATIENCE_FOR_KNOWN_MS);
        }
        return ready;
    }

    /**
     * The next result's globals and rows exist before its header does, so they are read and taken in meanwhile. Should
     * the header withhold some, they are dropped again.
     */
    void readAhead(long windowEnd) {
        globals = globals.at(windowEnd);
        boolean allIn = globals.reaches(windowEnd, FeedReader.PATIENCE_FOR_NEW_MS);
        for (Map.Entry<Integer, FeedCursor> partition : rows.entrySet()) {
            FeedCursor cursor = partition.getValue();
            if (cursor.hasRead() && cursor.through() >= task.resultThrough(windowEnd - 1)) {
                rowsAt = windowEnd;
                cursor.takeThrough(windowEnd, changes -> view.apply(partition.getKey(), changes));
                allIn &= cursor.reaches(windowEnd, FeedReader.PATIENCE_FOR_NEW_MS);
            }
        }
        if (task.plan().gather().summaries().isEmpty()) {
            view.digest();
        } else if (allIn && preparedFor != windowEnd) {
            // An aggregate over the rows would change with each partition's, and every row would be judged again.
            preparedFor = windowEnd;
            var _ = view.settle(windowEnd, globalsAt(windowEnd), null);
        }
    }

    /** Of the result that has been read. */
    Globals globalsAt(long windowEnd) {
        Span.Item item = globals.peek();
        return item != null && item.slide() == windowEnd
                ? Globals.decode(item.value())
                : Globals.ofEmptyWindows(task.plan());
    }

    /**
     * The first slide, from the result that has been settled, at which the outcome may differ. A query can use window_end,
     * so while there is any input, that may be the very next.
     */
    long nextPossibleChange() {
        if (!view.hasNoInput()) {
            return rowsAt;
        }
        return Stream.concat(Stream.of(globals), rows.values().stream())
                .mapToLong(FeedCursor::nextPossibleItem)
                .min()
                .orElseThrow();
    }

    /** With the view's. */
    long heapBytes() {
        return view.heapBytes()
                + globals.heapBytes()
                + rows.values().stream().mapToLong(FeedCursor::heapBytes).sum();
    }

    /** Rows are made again without readings that were lost, or replace an odd replica's. Later changes then build on those. */
    private boolean mayHoldOtherRows() {
        List<? extends Record> before = knownUpsets;
        Backups backups = feeds.backups();
        knownUpsets = Stream.concat(
                        backups.gaps().stream().filter(gap -> gap.streamId() == task.streamId()),
                        backups.doubts().stream().filter(doubt -> doubt.isDifferenceIn(task)))
                .toList();
        return !knownUpsets.equals(before);
    }

    /** The rows of a partition that was split give way to its children's, in the same result. */
    private void dropAllBut(List<PartitionEntry> owners) {
        Set<Integer> gone = new TreeSet<>(rows.keySet());
        owners.forEach(owner -> gone.remove(owner.number()));
        for (int partition : gone) {
            forget(partition, Long.MIN_VALUE);
            rows.remove(partition);
        }
    }

    /** Drops a partition's rows, to withhold them or to replay them from a later base. */
    private FeedCursor forget(int partition, long resumeAfter) {
        view.apply(partition, RowChanges.none(Objects.requireNonNull(task.plan().keyed())));
        FeedCursor cursor = feeds.cursor(FeedId.rows(task.id(), partition), resumeAfter);
        rows.put(partition, cursor);
        return cursor;
    }
}
