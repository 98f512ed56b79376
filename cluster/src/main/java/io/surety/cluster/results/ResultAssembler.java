package io.surety.cluster.results;

import io.surety.cluster.api.ResultQuery;
import io.surety.cluster.catalog.PartitionEntry;
import io.surety.cluster.catalog.TaskEntry;
import io.surety.cluster.control.ResultHeader;
import io.surety.cluster.feed.FeedId;
import io.surety.operators.Globals;
import io.surety.operators.rows.RowView;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.protocol.bytes.ByteWriter;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Puts results together from a task's feeds: the header, the globals and each partition's rows. */
final class ResultAssembler {

    private final TaskEntry task;
    private final ResultQuery query;

    private final ResultLines lines;
    private final FeedCursor headers;
    private final TaskRows rows;
    private final boolean needsRows;
    private final RowView view;
    private @Nullable Settled settled;

    private record Settled(long windowEnd, ResultHeader header, Globals globals) {}

    ResultAssembler(TaskFeeds feeds, TaskEntry task, ResultQuery query) {

        this.task = task;
        this.query = query;

        this.lines = new ResultLines(task.name(), query.rows());
        this.headers = feeds.cursor(FeedId.results(task.id()), task.start());

        this.view = new RowView(task.plan(), query.key(), query.share());
        this.rows = new TaskRows(feeds, task, query.share(), view);
        this.needsRows = task.plan().keyed() != null
                && (query.rows() != ResultQuery.Rows.NONE
                        || query.skipEmpty()
                        || !task.plan().gather().summaries().isEmpty());
    }

    /** Whether a result can be written. If not, starts the reads that it needs. Results are taken in slide order. */
    boolean gather(long windowEnd, List<PartitionEntry> owners) {
        headers.skipThrough(windowEnd - 1);

        // A header stands at the last slide of its run, and a read that meets a hole can stop short of it.
        if (headers.peek() == null) {
            headers.reaches(headers.through() + 1, 0);
            settled = null;
            rows.readAhead(windowEnd);
            return false;
        }
        settled = null;
        return rows.read(windowEnd, needsRows ? owners : List.of(), header().coverage()::withholds);
    }

    /** Fixes a result that needs no more reads. Returns false if it is empty and the subscriber skips those. */
    boolean settle(long windowEnd) {
        Globals values = rows.globalsAt(windowEnd);
        String failure = view.settle(windowEnd, values, header().failure());
        if (failure != null) {
            throw new SuretyException(
                    ErrorCode.QUERY_FAILED, "the query failed at window_end " + windowEnd + ": " + failure);
        }
        settled = new Settled(windowEnd, header(), values);
        return view.size() > 0 || !query.skipEmpty();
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
        // The next header may tell of a failure among rows that are not read here.
        return Math.min(
                rows.nextPossibleItem(), Objects.requireNonNull(headers.peek()).slide() + 1);
    }

    private ResultHeader header() {
        return ResultHeader.decode(Objects.requireNonNull(headers.peek()).value());
    }
}
