package io.surety.stages.root;

import io.surety.control.ControlReplica;
import io.surety.control.catalog.ExactLease;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.dataflow.feed.Feed;
import io.surety.dataflow.feed.FeedId;
import io.surety.mesh.ClusterClock;
import io.surety.mesh.Waiters;
import io.surety.operators.Globals;
import io.surety.platform.Timings;
import io.surety.protocol.SuretyException;
import io.surety.stages.tree.Offer;
import io.surety.storage.MissingSlidesException;
import io.surety.storage.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One task's globals as a control node knows them: those that are decided, and the exact ones that follow. It hands the
 * latter out at once, so no keyed operator waits for a commit or for a controller.
 */
final class TaskGlobals {
    private static final int MAX_PER_SPAN = 4_096;
    private static final int FULL_SPAN_BYTES = 1 << 20;

    private final ClusterClock clock;
    private final ControlReplica control;
    private final long taskId;
    private final TaskWindows windows;
    private final Waiters readers;
    private boolean stopped;

    TaskGlobals(ClusterClock clock, ControlReplica control, long taskId, TaskWindows windows) {
        this.clock = clock;
        this.control = control;
        this.taskId = taskId;
        this.windows = windows;
        this.readers = new Waiters(control.loop());
    }

    TaskWindows windows() {
        return windows;
    }

    TaskEntry task() {
        return control.state().map().task(taskId).orElseThrow();
    }

    StreamEntry stream() {
        return control.state().map().stream(task().streamId()).orElseThrow();
    }

    long decidedThrough() {
        return control.machine().decidedThrough(FeedId.globals(taskId));
    }

    /** The newest slide whose exact globals have been found. */
    long foundThrough() {
        return windows.slowest().through();
    }

    /** The newest slide whose globals can no longer change, committed or not. */
    long standingThrough() {
        long decided = decidedThrough();
        return foundThrough() <= decided
                ? decided
                : control.state()
                        .startedTask(taskId)
                        .map(task -> Math.min(foundThrough(), ExactLease.through(task, stream(), decided)))
                        .orElse(decided);
    }

    /** Whether a decided result's globals pass a test, as they are taken to while this node's copy is under repair. */
    boolean mayBe(long windowEnd, Predicate<Globals> test) {
        try {
            byte[] globals = feed().log().get(windowEnd);
            return globals != null && test.test(Globals.decode(globals));
        } catch (MissingSlidesException underRepair) {
            return true;
        }
    }

    /** The globals of found slides past a decided one, as {@code choice} makes them from the exact ones. May stop short. */
    Span span(long after, long through, BiFunction<Long, Globals, Globals> choice) {
        TaskEntry task = task();
        List<Span.Item> items = new ArrayList<>();
        long bytes = 0;
        long next = task.resultAfter(after);
        while (next <= through) {
            if (windows.emptyAt(next)) {
                next = task.resultAfter(Math.min(windows.changeAfter(next) - 1, through));
                continue;
            }
            items.add(new Span.Item(
                    next, choice.apply(next, windows.exactAt(next)).encode()));
            bytes += items.getLast().value().length;
            if (items.size() == MAX_PER_SPAN || bytes >= FULL_SPAN_BYTES) {
                return new Span(after, next, items);
            }
            next = task.resultAfter(next);
        }
        return new Span(after, through, items);
    }

    Span exact(long after, long through) {
        return span(after, through, (_, exact) -> exact);
    }

    CompletableFuture<Offer> offer(Offer.Wanted wanted) {
        return readers.await(Timings.LONG_POLL_MS, "the globals of task " + taskId, () -> offerNow(wanted));
    }

    void wake() {
        readers.wake();
    }

    void stop() {
        stopped = true;
        wake();
    }

    private @Nullable Offer offerNow(Offer.Wanted wanted) {
        if (stopped) {
            throw SuretyException.unavailable("the root of task " + taskId + " is starting afresh");
        }
        long after = wanted.after();
        if (after < decidedThrough()) {
            return Offer.standing(feed().readHeld(after, wanted.through()));
        }
        if (after < standingThrough()) {
            return Offer.standing(exact(after, Math.min(wanted.through(), standingThrough())));
        }
        return wanted.eager() && after < foundThrough() && after == decidedThrough() && isLikelyExact(after + 1)
                ? new Offer(exact(after, after + 1), true)
                : null;
    }

    /** A wrong guess makes the operators load their windows again, so none is made once the fallback is in sight. */
    private boolean isLikelyExact(long slide) {
        TaskEntry task = task();
        StreamEntry stream = stream();
        long nowMs = clock.nowMs();
        Deadlines deadlines = Deadlines.of(
                slide,
                stream.timetable().latenessMs(slide),
                task.contractAt(slide).contract());
        return stream.definition().wallClock()
                && nowMs != ClusterClock.UNKNOWN
                && nowMs < (deadlines.closeAtMs() + deadlines.estimateAtMs()) / 2
                && !control.state().map().overload().degrades(taskId)
                && !mayBe(
                        task.resultThrough(slide - 1),
                        last -> last.rankError() > 0 || last.slideReadings() == Globals.UNCOUNTED);
    }

    private Feed feed() {
        return control.machine().feed(FeedId.globals(taskId));
    }
}
