package io.surety.cluster.results;

import io.surety.api.ResultQuery;
import io.surety.control.catalog.TaskEntry;
import java.math.BigInteger;
import java.util.Objects;
import java.util.stream.LongStream;

/** Counts through the results that a query asks for. */
final class WantedSlides {
    /** In place of a slide, once no more are wanted. */
    static final long NO_MORE = Long.MAX_VALUE;

    /** Later than any clock can show, and small enough to add steps to. */
    private static final long FAR_FUTURE = 1L << 40;

    /** Days and months have no cycle to search, so a step that meets none of these is taken to meet no more. */
    private static final int MOST_PERIODS_TRIED = 4_000;

    private final TaskEntry task;
    private final ResultQuery query;
    private final long step;
    private final long resultStep;
    private final long origin;
    private long sent;
    private long next;

    /** {@code from} is the first slide wanted, and the one that steps count from; Long.MIN_VALUE for the task's first. */
    WantedSlides(TaskEntry task, ResultQuery query, long from) {
        this.task = task;
        this.query = query;
        this.step = Math.min(query.step(), 2 * FAR_FUTURE);
        this.resultStep =
                task.plan().calendar() == null ? task.schedule().evenSteps().stepSeconds() : 1;
        this.origin = meetingSlides(Math.floorMod(from == Long.MIN_VALUE ? task.start() + 1 : from, step));
        skipTo(from);
    }

    /** The first second from this one on whose steps ever fall on a window_end. */
    private long meetingSlides(long second) {
        long spacing =
                BigInteger.valueOf(step).gcd(BigInteger.valueOf(resultStep)).longValueExact();
        return second + Math.floorMod(task.resultThrough(second) - second, spacing);
    }

    long next() {
        return next;
    }

    void countSent() {
        sent++;
        skipTo(next + 1);
    }

    /** Goes on to the first window_end from a slide on that falls on a step. */
    void skipTo(long earliest) {
        long first = task.resultAfter(Math.max(Math.min(earliest, FAR_FUTURE), task.start() + 1) - 1);
        long last = Math.min(FAR_FUTURE, Objects.requireNonNullElse(query.until(), FAR_FUTURE));
        if (task.plan().calendar() != null) {
            next = LongStream.iterate(first, end -> sent < query.limit() && end <= last, task::resultAfter)
                    .limit(MOST_PERIODS_TRIED)
                    .filter(end -> Math.floorMod(end - origin, step) == 0)
                    .findFirst()
                    .orElse(NO_MORE);
            return;
        }
        long slide = first + Math.floorMod(origin - first, step);
        next = NO_MORE;
        for (long tries = 0; sent < query.limit() && tries < resultStep && slide <= last; tries++, slide += step) {
            if (task.schedule().isEnd(slide)) {
                next = slide;
                return;
            }
        }
    }

    /** Never goes back. */
    void skipToLastBefore(long slide) {
        long last = task.resultThrough(slide - 1);
        if (last > next) {
            skipTo(last);
        }
    }
}
