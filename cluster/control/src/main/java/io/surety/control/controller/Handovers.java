package io.surety.control.controller;

import io.surety.control.ControlMachine;
import io.surety.control.DecidedRun;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.Graph;
import io.surety.control.catalog.Revisions;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.catalog.edits.RevisionEdits;
import io.surety.dataflow.feed.FeedId;
import io.surety.mesh.Async;
import io.surety.platform.Loop;
import java.util.List;
import java.util.Optional;

/**
 * Gives a task to its next revision once that keeps up. The slide that divides them must lie past all that the present one
 * has decided, and a decision may be on its way to the log. So decisions past the slide are held back, a barrier brings in
 * the rest, and only then is the switch drafted. The slide lies ahead, so no result waits. Used on the control replica's loop.
 */
final class Handovers {
    private static final long LOOK_PERIOD_MS = 250;

    /** Time for every node to hear of the switch before it is due. */
    private static final long NOTICE_SLIDES = 2;

    /** With results so far apart, to wait for one as proof would put the switch off by a whole step. */
    private static final long LONG_STEP_SECONDS = 60;

    private record Switch(long presentId, long nextId, long slide) {}

    private final ControlReplica replica;
    private final Controller controller;
    private List<Switch> drafting = List.of();
    private boolean looking;
    private boolean stopped;

    Handovers(ControlReplica replica, Controller controller) {
        this.replica = replica;
        this.controller = controller;
    }

    void stateChanged() {
        if (!looking && !stopped && replica.state().map().tasks().stream().anyMatch(TaskEntry::warmsUp)) {
            looking = true;
            replica.loop().schedule(LOOK_PERIOD_MS, this::look);
        }
    }

    void stop() {
        stopped = true;
    }

    /** Whether some of these decisions may be another revision's to take. */
    boolean holdBack(List<ControlMachine.Decision> decisions) {
        return drafting.stream()
                .anyMatch(next -> decisions.stream()
                        .anyMatch(decision -> decision.feed().owner() == next.presentId
                                && decision.span().through() > next.slide));
    }

    private void look() {
        drafting = stopped
                ? List.of()
                : Revisions.allIn(replica.state().map()).stream()
                        .filter(task -> task.newest().warmsUp() && task.newest().first() != null)
                        .flatMap(task -> switchOf(task.shown().getLast(), task.newest()).stream())
                        .toList();
        Runnable again = () -> {
            drafting = List.of();
            looking = false;
            stateChanged();
        };
        if (drafting.isEmpty()) {
            again.run();
            return;
        }
        Loop loop = replica.loop();
        Async.when(
                loop,
                Async.then(
                        loop,
                        Async.call(loop, controller::barrier),
                        _ -> controller.edit(draft -> drafting.forEach(next -> draft(draft, next)))),
                _ -> again.run(),
                _ -> again.run());
    }

    private Optional<Switch> switchOf(TaskEntry present, TaskEntry next) {
        long decided = replica.machine().decidedThrough(FeedId.globals(present.id()));
        long due = dueThrough(present);
        boolean live = streamOf(present).definition().wallClock();
        // Decisions run on to just before the next result, so the notice counts from the last one.
        long near = Math.max(present.resultThrough(decided), due) + (live ? NOTICE_SLIDES : 0);
        long slide = RevisionEdits.lastBefore(present, next, Math.max(decided, near));
        return !live || (keepsUp(present, witnessOf(next)) && (!fails(next) || fails(present)))
                ? Optional.of(new Switch(present.id(), next.id(), slide))
                : Optional.empty();
    }

    private boolean fails(TaskEntry revision) {
        return DecidedRun.newestFailureOf(replica.machine(), revision) != null;
    }

    /** An alert makes nothing until it knows which keys to take over, so its query must speak for it. */
    private TaskEntry witnessOf(TaskEntry next) {
        return next.definition().alert() == null
                ? next
                : new Graph(replica.state().map()).tasksRead(next).getFirst();
    }

    /** Whether it has shown that it answers as soon as it can, or at least as soon as the present revision. */
    private boolean keepsUp(TaskEntry present, TaskEntry next) {
        long decided = replica.machine().decidedThrough(FeedId.results(next.id()));
        long wanted = Math.min(dueThrough(next), replica.machine().decidedThrough(FeedId.results(present.id())));
        return next.resultAfter(decided) >= wanted
                && !replica.state().map().stopped().containsKey(next.id())
                && (decided > next.start()
                        || (next.schedule().longestStepSeconds() >= LONG_STEP_SECONDS
                                && next.start() + 1 == next.resultAfter(dueThrough(next))));
    }

    private void draft(Draft draft, Switch planned) {
        TaskEntry present = draft.map().task(planned.presentId).orElse(null);
        TaskEntry next = draft.map().task(planned.nextId).orElse(null);
        if (present != null
                && next != null
                && next.warmsUp()
                && replica.machine().decidedThrough(FeedId.globals(present.id())) <= planned.slide) {
            RevisionEdits.handOver(draft, present, next, planned.slide);
        }
    }

    private long dueThrough(TaskEntry task) {
        StreamEntry stream = streamOf(task);
        return replica.state().dueThrough(stream, replica.state().clockMs(stream, replica.bestTimeMs()));
    }

    private StreamEntry streamOf(TaskEntry task) {
        return replica.state().map().stream(task.streamId()).orElseThrow();
    }
}
