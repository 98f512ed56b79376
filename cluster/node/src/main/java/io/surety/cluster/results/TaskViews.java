package io.surety.cluster.results;

import io.surety.cluster.services.NodeServices;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.Revisions;
import io.surety.control.catalog.TaskEntry;
import io.surety.dataflow.load.Work;
import io.surety.dataflow.load.WorkerLoop;
import io.surety.platform.Loop;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * This node's views of one share of a task's rows. Live subscribers all read one. Those who are elsewhere in the history
 * need another, for as long as there is room, and give it up once they have caught up. Used on its loop.
 */
final class TaskViews {
    private static final long STARVED_MS = 2_000;

    /** A loop that is in one long step, such as a large first line, may be working for this very task. */
    private static final long LONG_STEP_MS = 500;

    private final NodeServices services;
    private final WorkerLoop loop;

    private final ViewKind kind;
    private final UnsentLines unsent;
    private final List<SharedView> views = new ArrayList<>();
    private int taskPriority;

    TaskViews(NodeServices services, WorkerLoop loop, ViewKind kind) {
        this.services = services;
        this.loop = loop;
        this.kind = kind;
        this.unsent = new UnsentLines(services.links().platform(), loop);
    }

    Loop loop() {
        return loop;
    }

    /** The way to the loop for a view or a subscriber. While that is back in the history, it goes after the live ones. */
    Loop loopFor(Recency recency) {
        return kind.background() ? loop.history() : loop.forWorkWhile(work(), recency::isLive);
    }

    /** Whether the loop has long been too busy with other work for this task's live results. Safe on any loop. */
    boolean isStarved() {
        return !kind.background() && loop.lagMs(work()) > STARVED_MS && loop.sinceLastTaskMs() < LONG_STEP_MS;
    }

    UnsentLines unsent() {
        return unsent;
    }

    /** Gives a reader the foremost view that suits it, or else a new one. */
    void place(Reader reader, ControlState.StartedTask task) {
        taskPriority = task.entry().priority();
        SharedView view = views.stream()
                .filter(known -> suits(known, reader, task))
                .max(Comparator.comparingLong(SharedView::position))
                .orElseGet(() -> open(reader.wanted()));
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
                            .allMatch(reader -> other.canServe(reader) && (sameResult || !reader.buildsOnLastSent()))) {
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

    private Work work() {
        return new Work.Task(kind.taskId());
    }

    private int livePriority() {
        return kind.background() ? Integer.MIN_VALUE : Math.max(Integer.MIN_VALUE + 1, taskPriority) - 1;
    }

    private static boolean suits(SharedView view, Reader reader, ControlState.StartedTask task) {
        return view.canServe(reader) && Recency.isNear(view.target(), reader.wanted(), task);
    }

    private SharedView open(long wanted) {
        TaskEntry maker = Revisions.of(services.control().map(), kind.taskId())
                .orElseThrow(ResultSubscription::taskDeleted)
                .at(wanted);
        long bytes = views.stream().mapToLong(SharedView::heapBytes).max().orElse(0);
        boolean foremost = views.stream().allMatch(other -> other.position() < wanted);
        if (bytes > 0
                && !services.links().platform().heap().admits(bytes, foremost ? livePriority() : Integer.MIN_VALUE)) {
            throw shortage();
        }
        SharedView view = new SharedView(services, this, maker, kind);
        views.add(view);
        return view;
    }
}
