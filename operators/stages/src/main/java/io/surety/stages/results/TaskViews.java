package io.surety.stages.results;

import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.TaskEntry;
import io.surety.dataflow.load.Lane;
import io.surety.dataflow.load.PartLoop;
import io.surety.dataflow.load.Precedence;
import io.surety.dataflow.load.Urgency;
import io.surety.platform.Loop;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.HashRange;
import io.surety.protocol.SuretyException;
import io.surety.stages.shared.NodeServices;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * This node's views of one share of a task's rows. Live subscribers all read one. Those who are elsewhere in the history
 * need another, for as long as there is room, and give it up once they have caught up. Used on its loop.
 */
final class TaskViews {
    /** A subscriber joins a view that is at most this many results behind it, which is quicker than loading one. */
    private static final int NEAR_RESULTS = 16;

    private final NodeServices services;
    private final PartLoop thread;
    private final Lane loop;
    private final HashRange share;
    private final boolean readsRows;
    private final UnsentLines unsent;
    private final List<SharedView> views = new ArrayList<>();
    private Precedence live;

    TaskViews(NodeServices services, PartLoop thread, TaskEntry task, HashRange share, boolean readsRows) {
        this.services = services;
        this.thread = thread;
        this.live = precedenceOf(task);
        this.loop = thread.lane(live);
        this.share = share;
        this.readsRows = readsRows;
        this.unsent = new UnsentLines(services.links().platform(), loop);
    }

    Loop loop() {
        return loop;
    }

    /** A lane of its own for a view. */
    Lane newLane() {
        return thread.lane(Precedence.SPARE);
    }

    /** A view of history takes only the time that live ones leave. */
    Precedence precedenceOf(SharedView view, ControlState.StartedTask task) {
        return isNear(view, Long.MAX_VALUE, task) ? live : Precedence.SPARE;
    }

    UnsentLines unsent() {
        return unsent;
    }

    /** Gives a reader the foremost view that suits it, or else a new one. */
    void place(Reader reader, ControlState.StartedTask task) {
        live = precedenceOf(task.entry());
        loop.setPrecedence(live);
        SharedView view = views.stream()
                .filter(known -> known.canMake(reader.wanted()) && isNear(known, reader.wanted(), task))
                .max(Comparator.comparingLong(SharedView::position))
                .orElseGet(() -> open(task.entry(), reader.wanted()));
        reader.moveTo(view, false);
    }

    /** Hands all the readers of a view that has caught up to another, if one can take them. */
    void merge(SharedView view) {
        for (SharedView other : views) {
            boolean sameResult = other.position() == view.position();
            if (other != view
                    && view.position() != Long.MIN_VALUE
                    && other.position() >= view.position()
                    && view.readers().stream()
                            .allMatch(reader ->
                                    other.canMake(reader.wanted()) && (sameResult || !reader.buildsOnLastSent()))) {
                view.readers().forEach(reader -> reader.moveTo(other, sameResult));
                return;
            }
        }
    }

    void remove(SharedView view) {
        views.remove(view);
    }

    /** The foremost view gives way to its own task and to stronger ones. The others give way to everything. */
    int priorityOf(SharedView view) {
        boolean foremost = view.position() == Long.MIN_VALUE
                ? views.stream().allMatch(other -> other == view || other.position() < view.target())
                : views.stream().allMatch(other -> other.position() <= view.position());
        return foremost ? livePriority() : Integer.MIN_VALUE;
    }

    SuretyException shortage() {
        return new SuretyException(
                ErrorCode.OVERLOADED,
                "this node has too little heap left for this subscription; try again, at another node, or with a smaller share");
    }

    private int livePriority() {
        return Math.max(Integer.MIN_VALUE + 1, live.priority()) - 1;
    }

    private static Precedence precedenceOf(TaskEntry task) {
        return new Precedence(task.priority(), Urgency.AWAITED, 0);
    }

    /** Whoever waits for a later result is as near as the newest. */
    private static boolean isNear(SharedView view, long wanted, ControlState.StartedTask task) {
        long nearest = Math.min(wanted, task.results().safe())
                - NEAR_RESULTS * task.entry().plan().slideSeconds();
        return view.target() >= nearest;
    }

    private SharedView open(TaskEntry task, long wanted) {
        long bytes = views.stream().mapToLong(SharedView::heapBytes).max().orElse(0);
        boolean foremost = views.stream().allMatch(other -> other.position() < wanted);
        if (bytes > 0
                && !services.links().platform().heap().admits(bytes, foremost ? livePriority() : Integer.MIN_VALUE)) {
            throw shortage();
        }
        SharedView view = new SharedView(services, this, task, share, readsRows);
        views.add(view);
        return view;
    }
}
