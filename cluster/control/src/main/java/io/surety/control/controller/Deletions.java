package io.surety.control.controller;

import io.surety.control.ControlMachine;
import io.surety.control.catalog.Revisions;
import io.surety.control.catalog.TaskEntry;
import io.surety.mesh.Async;
import io.surety.mesh.Links;
import io.surety.platform.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Brings the record up to date before a task or a stream goes, since what it has yet to count goes with them. Used on the
 * control replica's loop.
 */
public final class Deletions {
    /** A deletion may be what a cluster in trouble needs, so it waits no longer for the record. */
    private static final long PATIENCE_MS = 500;

    private final Links links;
    private final ControlReplica replica;
    private final Recorder recorder;
    private final Supplier<CompletableFuture<Survey>> survey;
    private final Supplier<CompletableFuture<Long>> barrier;
    private final Loop loop;
    /** The ids of the tasks that are being deleted, once for each call. */
    private final List<Long> closing = new ArrayList<>();

    Deletions(
            Links links,
            ControlReplica replica,
            Recorder recorder,
            Supplier<CompletableFuture<Survey>> survey,
            Supplier<CompletableFuture<Long>> barrier) {
        this.barrier = barrier;
        this.survey = survey;
        this.links = links;
        this.replica = replica;
        this.recorder = recorder;
        this.loop = replica.loop();
    }

    /** Whether some of these decisions would come too late to be counted. */
    public boolean holdBack(List<ControlMachine.Decision> decisions) {
        return decisions.stream()
                .anyMatch(decision -> closing.contains(decision.feed().owner()));
    }

    public CompletableFuture<Long> ofTask(String name, Supplier<CompletableFuture<Long>> delete) {
        Revisions task = Revisions.named(replica.state().map(), name).orElse(null);
        if (task == null || task.first() == null) {
            return delete.get();
        }
        List<Long> ids = task.all().stream().map(TaskEntry::id).toList();
        closing.addAll(ids);
        long untilMs = nowMs() + PATIENCE_MS;
        // The barrier follows the decisions that are on their way.
        CompletableFuture<Long> deleted =
                after(Async.then(loop, barrier.get(), _ -> countAll(task.taskId(), untilMs)), delete);
        Runnable reopen = () -> ids.forEach(closing::remove);
        loop.when(deleted, _ -> reopen.run(), _ -> reopen.run());
        return deleted;
    }

    /** Asks the nodes for their refusals first. */
    public CompletableFuture<Long> ofStream(Supplier<CompletableFuture<Long>> delete) {
        return after(Async.then(loop, survey.get(), _ -> recorder.countNow()), delete);
    }

    private CompletableFuture<Long> after(
            CompletableFuture<Boolean> counted, Supplier<CompletableFuture<Long>> delete) {
        return Async.then(
                loop, Async.orElse(Async.within(loop, PATIENCE_MS, "the record", counted), false), _ -> delete.get());
    }

    private CompletableFuture<Boolean> countAll(long taskId, long untilMs) {
        ControlMachine machine = replica.machine();
        if (nowMs() >= untilMs
                || Revisions.of(replica.state().map(), taskId)
                        .filter(task -> task.first() != null
                                && machine.history().countedThrough(taskId) < task.through(machine::decidedThrough))
                        .isEmpty()) {
            return CompletableFuture.completedFuture(true);
        }
        return Async.then(
                loop, recorder.countNow(), _ -> Async.then(loop, Async.delay(loop, 1), _ -> countAll(taskId, untilMs)));
    }

    private long nowMs() {
        return links.platform().clock().monotonicMs();
    }
}
