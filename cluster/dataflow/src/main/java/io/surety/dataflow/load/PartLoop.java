package io.surety.dataflow.load;

import io.surety.platform.Platform;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** One replica's view of its worker loop, which times every step that it runs there. */
public final class PartLoop extends WorkerLoop {
    private final Platform platform;
    private final Map<Long, Long> nanosByTask;
    private final BackgroundPace pace;
    private long restsUntilMs;

    PartLoop(Platform platform, Worker worker, Work own, Map<Long, Long> nanosByTask, BackgroundPace pace) {
        super(worker, platform, own);
        this.platform = platform;
        this.pace = pace;
        this.restsUntilMs = platform.clock().monotonicMs();
        this.nanosByTask = nanosByTask;
    }

    /** Runs a slice of a task's operators, at the priority of some work. */
    public void executeSlice(long taskId, Work work, Urgency urgency, Runnable slice) {
        worker().submit(work, urgency, () -> runSlice(taskId, slice));
    }

    private long runSlice(long taskId, Runnable slice) {
        long sliceNanos = charge(slice, true);
        nanosByTask.merge(taskId, sliceNanos, Long::sum);
        return sliceNanos;
    }

    /** How long the next {@link #executeInBackground} must be put off, at the node's pace for such work. */
    public long restMs() {
        return pace.outsideQuiet(Math.clamp(restsUntilMs - platform.clock().monotonicMs(), 0, pace.backlogMs()));
    }

    /** Runs a slice that only gets ready for the next slide, once the cores are no longer wanted for the last one's results. */
    public void executeAhead(long taskId, Supplier<Optional<Runnable>> ifStillWanted) {
        Runnable submit = () -> worker().submit(
                        new Work.Task(taskId),
                        Urgency.AHEAD,
                        () -> ifStillWanted
                                .get()
                                .map(slice -> runSlice(taskId, slice))
                                .orElse(0L));
        long restMs = pace.restBeforePreparing();
        if (restMs == 0) {
            submit.run();
        } else {
            worker().loop().schedule(restMs, submit);
        }
    }

    /** Runs a slice that no result waits for, last of all. */
    public void executeInBackground(Runnable slice) {
        worker().submit(new Work.Spare(), Urgency.LOADING, () -> {
            long sliceNanos = charge(slice, true);
            long nextRestMs = pace.restAfterComputing(sliceNanos / 1e6);
            restsUntilMs = platform.clock().monotonicMs() + nextRestMs;
            return sliceNanos;
        });
    }
}
