package io.surety.cluster.results;

import io.surety.control.ResultHeader;
import io.surety.control.catalog.Backups;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.dataflow.feed.FeedId;
import io.surety.operators.Globals;
import io.surety.operators.rows.RowView;
import io.surety.protocol.FailedSlide;
import io.surety.protocol.HashRange;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Puts results together from a task's feeds: the header, the globals and each partition's rows. */
final class ResultAssembler {
    /** How to read one revision of the task. */
    record Reading(TaskEntry task, TaskFeeds feeds, HashRange share, boolean readsRows) {}

    private final Function<TaskEntry, Reading> readingOf;
    private Reading reading;
    private TaskEntry task;
    private TaskRows rows;
    private FeedCursor headers;
    private long switchedAt = Long.MIN_VALUE;

    ResultAssembler(TaskEntry task, Function<TaskEntry, Reading> readingOf) {
        this.readingOf = readingOf;
        this.task = task;
        this.reading = readingOf.apply(task);
        this.rows = new TaskRows(reading.feeds, task, reading.share);
        this.headers = reading.feeds.cursor(FeedId.results(task.id()), task.start());
    }

    RowView view() {
        return rows.view();
    }

    /** No result before this slide can be made any more. */
    long earliest() {
        return Math.max(switchedAt, rows.earliest());
    }

    /** Whether a revision's result can be made. If not, starts the reads that it needs. */
    boolean gather(TaskEntry maker, long windowEnd, List<PartitionEntry> owners) {
        if (maker.id() != task.id()) {
            switchTo(maker, windowEnd);
        }
        headers = headers.at(windowEnd);
        // A header stands at the last slide of its run, and a read that meets a hole can stop short of it.
        if (awaitsHeader()) {
            headers.reaches(headers.through() + 1, 0);
            rows.readAhead(windowEnd);
            return false;
        }
        return rows.read(windowEnd, reading.readsRows ? owners : List.of(), header().coverage()::withholds);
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
        Backups backups = reading.feeds.backups();
        return new ResultLines(
                task.oneOff() ? "query" : task.name(),
                task.revision(),
                windowEnd,
                header,
                header.gaps(backups.gapsIn(task, windowEnd)),
                header.doubts(backups.doubts().stream()
                        .filter(doubt -> doubt.isDifferenceAt(task, windowEnd))
                        .toList()),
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

    /** The view stays, so its readers go on with changes as between any two results. */
    private void switchTo(TaskEntry maker, long windowEnd) {
        reading = readingOf.apply(maker);
        task = maker;
        switchedAt = windowEnd;
        view().follow(maker.plan(), reading.share);
        rows = new TaskRows(reading.feeds, maker, reading.share, view());
        headers = reading.feeds.cursor(FeedId.results(maker.id()), maker.start());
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
