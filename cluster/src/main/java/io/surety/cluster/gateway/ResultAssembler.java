package io.surety.cluster.gateway;

import io.surety.cluster.api.ResultQuery;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Puts one subscriber's results together from a task's feeds: the header, the globals and each partition's rows. */
final class ResultAssembler {
    private final FeedReader reader;
    private final TaskEntry task;
    private final ResultQuery query;

    private final ResultLines lines;
    private final FeedCursor headers;
    private final FeedCursor globals;
    private final List<FeedCursor> rows = new ArrayList<>();
    private final RowView view;

    ResultAssembler(FeedReader reader, TaskEntry task, int partitionCount, ResultQuery query) {
        this.reader = reader;
        this.task = task;
        this.query = query;

        this.lines = new ResultLines(task.name(), query.rows());
        this.headers = new FeedCursor(FeedId.results(task.id()), task.start());
        this.globals = new FeedCursor(FeedId.globals(task.id()), task.start());
        this.view = new RowView(task.plan(), partitionCount, query.key());
        if (task.plan().keyed() != null
                && (query.rows() != ResultQuery.Rows.NONE
                        || query.skipEmpty()
                        || !task.plan().gather().summaries().isEmpty())) {
            IntStream.range(0, partitionCount)
                    .forEach(partition -> rows.add(new FeedCursor(FeedId.rows(task.id(), partition), task.start())));
        }
    }

    /** The reads that a result still needs; none once it can be written. Results are taken in slide order. */
    List<Supplier<CompletableFuture<Runnable>>> readsFor(long windowEnd) {
        headers.skipThrough(windowEnd - 1);
        if (headers.peek() == null) {
            return List.of(() -> headers.fetch(reader, Long.MAX_VALUE, 0));
        }
        List<Supplier<CompletableFuture<Runnable>>> fetches = new ArrayList<>();
        long limit = Math.min(headers.through(), query.until() == null ? Long.MAX_VALUE : query.until());
        globals.skipThrough(windowEnd - 1);
        if (globals.through() < windowEnd) {
            fetches.add(() -> globals.fetch(reader, limit, FeedReader.PATIENCE_FOR_KNOWN_MS));
        }
        ResultHeader.Coverage coverage = rows.isEmpty() ? null : header().coverage();
        for (int index = 0; coverage != null && index < rows.size(); index++) {
            int partition = index;
            if (coverage.withholds(partition)) {
                forget(partition, Long.MIN_VALUE);
                continue;
            }
            long base = KeyedOperators.baseOf(task.plan(), task.start() + 1, windowEnd);
            if (rows.get(partition).through() < base - 1) {
                forget(partition, base - 1);
            }
            FeedCursor cursor = rows.get(partition);
            cursor.takeThrough(windowEnd, changes -> view.apply(partition, changes));
            if (cursor.through() < windowEnd) {
                fetches.add(() -> cursor.fetch(reader, limit, FeedReader.PATIENCE_FOR_KNOWN_MS));
            }
        }
        return fetches;
    }

    /** Writes a result that needs no more reads, unless it is empty and the subscriber skips those. */
    boolean write(ByteWriter out, long windowEnd) {
        Span.Item item = globals.peek();
        Globals values = item != null && item.slide() == windowEnd
                ? Globals.decode(item.value())
                : Globals.ofEmptyWindows(task.plan());
        if (view.settle(windowEnd, values) == 0 && query.skipEmpty()) {
            return false;
        }
        lines.write(out, windowEnd, header(), values, view);
        return true;
    }

    /** After an empty result, the first slide whose result may have rows. This is what makes idle years cheap to skip. */
    long nextPossiblyFull() {
        return Stream.concat(Stream.of(globals), rows.stream())
                .mapToLong(FeedCursor::nextPossibleItem)
                .min()
                .orElseThrow();
    }

    private ResultHeader header() {
        return ResultHeader.decode(Objects.requireNonNull(headers.peek()).value());
    }

    /** Drops a partition's rows, to withhold them or to replay them from a later base. */
    private void forget(int partition, long resumeAfter) {
        view.apply(partition, RowChanges.none(Objects.requireNonNull(task.plan().keyed())));
        rows.set(partition, new FeedCursor(FeedId.rows(task.id(), partition), resumeAfter));
    }
}
