package io.surety.cluster.results;

import io.surety.control.ResultHeader;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.dataflow.feed.FeedId;
import io.surety.operators.Globals;
import io.surety.operators.rows.RowView;
import io.surety.protocol.FailedSlide;
import io.surety.protocol.HashRange;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Puts results together from a task's feeds: the header, the globals and each partition's rows. */
final class ResultAssembler {
    private final TaskEntry task;
    private final boolean readsRows;

    private final TaskRows rows;
    private final TaskFeeds feeds;
    private FeedCursor headers;

    ResultAssembler(TaskFeeds feeds, TaskEntry task, HashRange share, boolean readsRows) {
        this.task = task;
        this.feeds = feeds;
        this.readsRows = readsRows;

        this.rows = new TaskRows(feeds, task, share);
        this.headers = feeds.cursor(FeedId.results(task.id()), task.start());
    }

    RowView view() {
        return rows.view();
    }

    /** No result before this slide can be made any more. */
    long earliest() {
        return rows.earliest();
    }

    /** Whether a result can be made. If not, starts the reads that it needs. */
    boolean gather(long windowEnd, List<PartitionEntry> owners) {
        headers = headers.at(windowEnd);
        // A header stands at the last slide of its run, and a read that meets a hole can stop short of it.
        if (awaitsHeader()) {
            headers.reaches(headers.through() + 1, 0);
            rows.readAhead(windowEnd);
            return false;
        }
        return rows.read(windowEnd, readsRows ? owners : List.of(), header().coverage()::withholds);
    }

    boolean awaitsHeader() {
        return headers.peek() == null;
    }

    /** Publishes a result that needs no more reads. Throws if the query fails there; later ones can still be made. */
    ResultLines make(long windowEnd) {
        String failure = publish(windowEnd);
        if (failure != null) {
            throw FailedSlide.at(windowEnd, failure);
        }
        ResultHeader header = header();
        return new ResultLines(
                task.oneOff() ? "query" : task.name(),
                windowEnd,
                header,
                header.gaps(feeds.backups().gapsIn(task, windowEnd)),
                globalsAt(header, windowEnd),
                view(),
                nextChange());
    }

    /** Makes such a result the view's. Returns why the query fails there, if it does. */
    @Nullable
    String publish(long windowEnd) {
        ResultHeader header = header();
        String failure = header.failureOfInput() != null
                ? header.failureOfInput()
                : view().settle(windowEnd, globalsAt(header, windowEnd), header.failure());
        if (failure == null) {
            view().publish();
        }
        return failure;
    }

    /** The first slide, from the last result on, whose result may have other rows. */
    long nextChange() {
        // The next header may tell of a failure among rows that are not read here.
        return Math.min(
                rows.nextPossibleChange(),
                Objects.requireNonNull(headers.peek()).slide() + 1);
    }

    private Globals globalsAt(ResultHeader header, long windowEnd) {
        return header.shown(task.plan(), rows.globalsAt(windowEnd));
    }

    long heapBytes() {
        return rows.heapBytes() + headers.heapBytes();
    }

    private ResultHeader header() {
        return ResultHeader.decode(Objects.requireNonNull(headers.peek()).value());
    }
}
