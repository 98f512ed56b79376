package io.surety.dataflow;

import io.surety.dataflow.load.BackgroundPace;
import io.surety.dataflow.load.Lane;
import io.surety.dataflow.load.PartLoop;
import io.surety.dataflow.load.Precedence;
import io.surety.dataflow.load.Urgency;
import io.surety.mesh.Waiters;
import io.surety.platform.Buffers;
import io.surety.platform.Loop;
import io.surety.platform.Timings;
import io.surety.protocol.SuretyException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one operator: gives it slices in its turn, charges its heap, checkpoints it, and starts another when it has been
 * dropped. Used on its part's loop.
 */
public final class OperatorHost<O extends Operator> {
    /** In place of a task, for an operator that any number of them rely on. If that fails, the node halts. */
    public static final long SHARED = 0;

    private static final Logger LOG = LoggerFactory.getLogger(OperatorHost.class);
    private static final long FIRST_RETRY_MS = 1_000;
    private static final long LONGEST_RETRY_MS = 60_000;

    /** A long rest is taken in parts, since it shrinks when the node has room again. */
    private static final long LONGEST_REST_MS = 2_000;

    /**
     * What is hosted.
     *
     * @param state what it holds, for people, such as "the groups"
     * @param claim a task needs all its parts, so those on a node that have the same claim stop and start together
     */
    public record Spec(
            String state, String claim, long task, @Nullable Checkpoints checkpoints) {}

    /** Where an operator's state is saved, and after how many slides at least. */
    public record Checkpoints(String path, long everySlides) {}

    private final Hosting hosting;
    private final PartLoop loop;
    private final Spec spec;
    private final Function<Operator.Context, O> start;
    private final Lane lane;
    private final Waiters questions;
    private final List<CompletableFuture<?>> replies = new ArrayList<>();
    private final @Nullable CheckpointFile checkpoints;

    private Demand demand = new Demand("", Precedence.SPARE);
    private OperatorHeap.@Nullable Part heap;
    private @Nullable Run run;
    private boolean wanted;
    private boolean skipsCheckpoint;
    private boolean sliceQueued;
    private Loop.@Nullable Timer resting;
    private long restsUntilMs;
    private @Nullable Failure failure;

    /** It stands until an operator has come past its slide. */
    private record Failure(String cause, long slide, long retryMs, long retryAtMs) {}

    /** Nothing runs until {@link #assign}. */
    public OperatorHost(Hosting hosting, PartLoop loop, Spec spec, Function<Operator.Context, O> start) {
        this.hosting = hosting;
        this.loop = loop;
        this.spec = spec;
        this.start = start;
        this.lane = loop.lane(Precedence.SPARE);
        this.questions = new Waiters(loop);
        this.restsUntilMs = nowMs();
        Checkpoints saved = spec.checkpoints;
        this.checkpoints =
                saved == null ? null : new CheckpointFile(hosting.platform(), loop, saved.path, saved.everySlides);
    }

    /** Runs the operator for these tasks, and wakes it, since a new control state may let it go on. */
    public void assign(Demand newer) {
        if (heap == null || !newer.equals(demand)) {
            int priority = newer.precedence().priority();
            if (heap == null || priority != demand.precedence().priority()) {
                leaveHeap();
                heap = hosting.heap().join(spec.claim + " at " + priority, loop, this::wake);
            }
            demand = newer;
            heap.describe(spec.state + " of " + newer.tasks(), priority);
        }
        wanted = true;
        wake();
    }

    /** Drops the operator until the next {@link #assign}. */
    public void suspend() {
        wanted = false;
        drop();
    }

    /** Drops it for good, with its checkpoint. */
    public void delete() {
        suspend();
        leaveHeap();
        hosting.recovered(this);
        if (checkpoints != null) {
            checkpoints.delete();
        }
    }

    /** Has the operator advanced soon, if one can run. */
    public void wake() {
        if (!wanted || obstacle() != null) {
            drop();
            return;
        }
        if (run == null) {
            Run fresh = new Run();
            run = fresh;
            fresh.guard(() -> fresh.operator = start.apply(fresh));
        }
        if (run != null) {
            run.wake();
        }
    }

    /** Drops the operator, and starts another. */
    public void restart(boolean fromCheckpoint) {
        drop();
        skipsCheckpoint |= !fromCheckpoint;
        loop.execute(this::wake);
    }

    /** Null while none runs. */
    public @Nullable O operator() {
        return run == null ? null : run.operator;
    }

    /** Refuses while none runs. */
    public O require() {
        O operator = operator();
        if (operator == null) {
            throw SuretyException.unavailable(
                    Objects.requireNonNullElse(obstacle(), spec.state + " of " + demand.tasks() + " are not here"));
        }
        return operator;
    }

    public void ifRunning(Consumer<O> action) {
        O operator = operator();
        if (operator != null) {
            action.accept(operator);
        }
    }

    /** Completes with the operator's first answer that is not null, asking now and after each of its slices. */
    public <T> CompletableFuture<T> ask(String what, Function<O, @Nullable T> question) {
        return questions.await(Timings.LONG_POLL_MS, what, () -> question.apply(require()));
    }

    /** Hands the operator a request that it answers itself. That is refused should it be dropped first. */
    public <T> CompletableFuture<T> call(Function<O, CompletableFuture<T>> request) {
        CompletableFuture<T> reply = request.apply(require());
        replies.removeIf(CompletableFuture::isDone);
        replies.add(reply);
        return reply;
    }

    /** Answers a request in the operator's turn, unless that comes too late to be of use. */
    public <T> CompletableFuture<T> answer(long patienceMs, Function<O, T> request) {
        return lane.answer(patienceMs, () -> CompletableFuture.completedFuture(request.apply(require())));
    }

    /** The slide past which the feed beside it must be kept. */
    public long keepAfter() {
        O operator = operator();
        return operator == null
                ? Long.MAX_VALUE
                : operator.needsAfter(checkpoints == null ? Long.MAX_VALUE : checkpoints.slide());
    }

    /** Why this replica is not ready, or null. A task's failure is no fault of the node's, and must not hold up moves. */
    public @Nullable String waitingFor() {
        if (!wanted || failure != null) {
            return null;
        }
        O operator = operator();
        if (operator == null && obstacle() != null) {
            return obstacle();
        }
        boolean live = operator != null && operator.urgency().compareTo(Urgency.LOADING) < 0;
        return live ? null : "loading " + spec.state + " of " + demand.tasks();
    }

    private @Nullable String obstacle() {
        if (heap != null && heap.isStopped()) {
            return heap.shortage();
        }
        return failure != null && nowMs() < failure.retryAtMs ? failure.cause : null;
    }

    private void queueSlice(O operator) {
        Urgency urgency = operator.urgency();
        lane.setPrecedence(demand.precedence().with(urgency));
        if (resting != null && urgency != Urgency.BACKGROUND) {
            resting.cancel();
            resting = null;
        }
        if (sliceQueued || resting != null) {
            return;
        }
        if (urgency != Urgency.BACKGROUND) {
            submitSlice(false);
            return;
        }
        BackgroundPace pace = hosting.scheduler().pace();
        long restMs = pace.outsideQuiet(Math.clamp(restsUntilMs - nowMs(), 0, pace.backlogMs()));
        resting = loop.schedule(Math.min(restMs, LONGEST_REST_MS), () -> {
            resting = null;
            if (restMs > LONGEST_REST_MS) {
                wake();
            } else {
                submitSlice(true);
            }
        });
    }

    private void submitSlice(boolean paced) {
        sliceQueued = true;
        lane.executeSlice(this::slice, spec.task != SHARED, nanos -> {
            if (paced) {
                restsUntilMs = nowMs() + hosting.scheduler().pace().restAfterComputing((double) nanos / 1e6);
            } else if (spec.task != SHARED) {
                hosting.scheduler().charge(spec.task, nanos);
            }
            sliceQueued = false;
            if (run != null && run.hasMore) {
                wake();
            }
        });
    }

    private void slice() {
        Run current = run;
        if (current != null && current.operator != null) {
            O operator = current.operator;
            current.hasMore = false;
            current.guard(() -> advance(current, operator));
            questions.wake();
        }
    }

    private void advance(Run current, O operator) {
        boolean more = operator.advance();
        if (run != current) {
            return;
        }
        current.hasMore |= more;
        if (!current.mayHold(operator.heapBytes())) {
            drop();
            return;
        }
        lane.setPrecedence(demand.precedence().with(operator.urgency()));
        if (failure != null && operator.position() > failure.slide) {
            failure = null;
            hosting.recovered(this);
        }
        Supplier<byte[]> state = checkpoints == null ? null : operator.checkpoint();
        if (state != null && checkpoints != null) {
            checkpoints.maybeSave(operator.position(), operator::heapBytes, state);
        }
    }

    /** Other replicas may not meet the same fault, and a checkpoint may be its cause, so it is tried again without one. */
    private void fail(Throwable cause, long slide) {
        LOG.error("An operator of {} has failed, and is stopped", demand.tasks(), cause);
        long retryMs = failure == null ? FIRST_RETRY_MS : Math.min(LONGEST_RETRY_MS, 2 * failure.retryMs);
        failure = new Failure("an operator failed: " + cause, slide, retryMs, nowMs() + retryMs);
        hosting.failed(this, spec.task, failure.cause);
        skipsCheckpoint = true;
        drop();
        loop.schedule(retryMs, this::wake);
        hosting.platform().contained(cause);
    }

    private void drop() {
        if (run != null) {
            run = null;
            replies.forEach(
                    reply -> reply.completeExceptionally(SuretyException.unavailable(spec.state + " were dropped")));
            replies.clear();
            Objects.requireNonNull(heap).hold(0);
            questions.wake();
        }
    }

    private void leaveHeap() {
        if (heap != null) {
            heap.leave();
        }
    }

    private long nowMs() {
        return hosting.platform().clock().monotonicMs();
    }

    /** One operator's life. */
    private final class Run implements Operator.Context {
        @Nullable
        O operator;

        boolean hasMore;

        void guard(Runnable step) {
            if (run != this) {
                return;
            }
            try {
                step.run();
            } catch (RuntimeException | StackOverflowError fault) {
                // A disk that fails does so for every task.
                if (spec.task == SHARED || fault instanceof UncheckedIOException) {
                    throw fault;
                }
                fail(fault, operator == null ? Long.MIN_VALUE : operator.position());
            }
        }

        @Override
        public void execute(Runnable task) {
            lane.execute(() -> guard(task));
        }

        @Override
        public Timer schedule(long delayMs, Runnable task) {
            return lane.schedule(delayMs, () -> guard(task));
        }

        @Override
        public Buffers buffers() {
            return lane.buffers();
        }

        @Override
        public void wake() {
            if (run == this) {
                hasMore = true;
                ifRunning(OperatorHost.this::queueSlice);
            }
        }

        @Override
        public byte @Nullable [] checkpoint() {
            boolean skips = skipsCheckpoint;
            skipsCheckpoint = false;
            return checkpoints == null || skips ? null : checkpoints.read();
        }

        @Override
        public void restoredAt(long slide) {
            Objects.requireNonNull(checkpoints).restoredAt(slide);
        }

        @Override
        public boolean mayHold(long bytes) {
            return run == this && Objects.requireNonNull(heap).hold(bytes);
        }

        @Override
        public void restart(boolean fromCheckpoint) {
            if (run == this) {
                OperatorHost.this.restart(fromCheckpoint);
            }
        }
    }
}
