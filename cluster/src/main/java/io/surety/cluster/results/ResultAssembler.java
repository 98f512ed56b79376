package io.surety.cluster.results;

import io.surety.cluster.api.ResultQuery;
import io.surety.cluster.catalog.PartitionEntry;
import io.surety.cluster.catalog.TaskEntry;
import io.surety.cluster.control.ResultHeader;
import io.surety.cluster.feed.FeedId;
import io.surety.cluster.feed.FeedReader;
import io.surety.operators.Globals;
import io.surety.operators.keyed.KeyedOperators;
import io.surety.operators.rows.RowChanges;
import io.surety.operators.rows.RowView;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.Span;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Puts results together from a task's feeds: the header, the globals and each partition's rows. */
final class ResultAssembler {
    private final TaskFeeds feeds;
    private final TaskEntry task;
    private final ResultQuery query;

    private final ResultLines lines;
    private final FeedCursor headers;
    private final FeedCursor globals;
    private final Map<Integer, FeedCursor> rows = new TreeMap<>();
    private final boolean needsRows;
    private final RowView view;
    private @Nullable Settled settled;

    private record Settled(long windowEnd, ResultHeader header, Globals globals) {}

    ResultAssembler(TaskFeeds feeds, TaskEntry task, ResultQuery query) {
        this.feeds = feeds;
        this.task = task;
        this.query = query;

        this.lines = new ResultLines(task.name(), query.rows());
        this.headers = feeds.cursor(FeedId.results(task.id()), task.start());
        this.globals = feeds.cursor(FeedId.globals(task.id()), task.start());
        this.view = new RowView(task.plan(), query.key(), query.share());
        this.needsRows = task.plan().keyed() != null
                && (query.rows() != ResultQuery.Rows.NONE
                        || query.skipEmpty()
                        || !task.plan().gather().summaries().isEmpty());
    }

    /** Whether a result can be written. If not, starts the reads that it needs. Results are taken in slide order. */
    boolean gather(long windowEnd, List<PartitionEntry> owners) {
        headers.skipThrough(windowEnd - 1);
        globals.skipThrough(windowEnd - 1);

        // A header stands at the last slide of its run, and a read that meets a hole can stop short of it.
        if (headers.peek() == null) {
            headers.reaches(headers.through() + 1, 0);
            readAhead(windowEnd);
            return false;
        }
        settled = null;
        boolean ready = globals.reaches(windowEnd, FeedReader.PATIENCE_FOR_KNOWN_MS);
        if (!needsRows) {
            return ready;
        }
        List<PartitionEntry> wanted = owners.stream()
                .filter(owner -> owner.keys().overlaps(query.share()))
                .toList();
        dropAllBut(wanted);
        feeds.follow(wanted);
        ResultHeader.Coverage coverage = header().coverage();
        for (PartitionEntry owner : wanted) {
            int partition = owner.number();
            if (coverage.withholds(owner.keys())) {
                forget(partition, Long.MIN_VALUE);
                continue;
            }
            long base = KeyedOperators.baseOf(task.plan(), owner.rowsStart(task) + 1, windowEnd);
            FeedCursor known = rows.get(partition);
            FeedCursor cursor = known == null || known.through() < base - 1 ? forget(partition, base - 1) : known;
            cursor.takeThrough(windowEnd, changes -> apply(partition, changes));
            ready &= cursor.reaches(windowEnd, FeedReader.PATIENCE_FOR_KNOWN_MS);
        }
        return ready;
    }

    /**
     * The next result's globals and rows exist before its header does, so they are read and taken in meanwhile. Should
     * the header withhold some, they are dropped again.
     */
    private void readAhead(long windowEnd) {
        globals.reaches(windowEnd, FeedReader.PATIENCE_FOR_NEW_MS);
        rows.forEach((partition, cursor) -> {
            if (cursor.hasRead() && cursor.through() >= windowEnd - task.plan().slideSeconds()) {
                cursor.takeThrough(windowEnd, changes -> apply(partition, changes));
                cursor.reaches(windowEnd, FeedReader.PATIENCE_FOR_NEW_MS);
            }
        });
        // An aggregate over the rows would change with each partition's, and every row would be judged again.
        if (settled == null && task.plan().gather().summaries().isEmpty()) {
            view.digest();
        }
    }

    private void apply(int partition, byte[] changes) {
        settled = null;
        view.apply(partition, changes);
    }

    /** Fixes a result that needs no more reads. Returns false if it is empty and the subscriber skips those. */
    boolean settle(long windowEnd) {
        Span.Item item = globals.peek();
        Globals values = item != null && item.slide() == windowEnd
                ? Globals.decode(item.value())
                : Globals.ofEmptyWindows(task.plan());
        int rowCount = view.settle(windowEnd, values);
        settled = new Settled(windowEnd, header(), values);
        return rowCount > 0 || !query.skipEmpty();
    }

    /** Whether a result is the settled one, and no later one's rows have come in since. */
    boolean stillShows(long windowEnd) {
        return settled != null && settled.windowEnd == windowEnd;
    }

    /** The settled result's line, with every row or with the changes since the last line. */
    byte[] write(boolean whole) {
        Settled result = Objects.requireNonNull(settled);
        ByteWriter out = new ByteWriter();
        lines.write(out, result.windowEnd, result.header, result.globals, view, whole);
        return out.toBytes();
    }

    /** After an empty result, the first slide whose result may have rows. This is what makes idle years cheap to skip. */
    long nextPossiblyFull() {
        return Stream.concat(Stream.of(globals), rows.values().stream())
                .mapToLong(FeedCursor::nextPossibleItem)
                .min()
                .orElseThrow();
    }

    private ResultHeader header() {
        return ResultHeader.decode(Objects.requireNonNull(headers.peek()).value());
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
        apply(partition, RowChanges.none(Objects.requireNonNull(task.plan().keyed())));
        FeedCursor cursor = feeds.cursor(FeedId.rows(task.id(), partition), resumeAfter);
        rows.put(partition, cursor);
        return cursor;
    }
}
