package io.surety.cluster.results;

import io.surety.cluster.api.ResultQuery;
import io.surety.cluster.api.ResultsGoneException;
import io.surety.cluster.api.Subscription;
import io.surety.cluster.catalog.ControlState;
import io.surety.cluster.catalog.PartitionEntry;
import io.surety.cluster.catalog.StreamEntry;
import io.surety.cluster.catalog.TaskEntry;
import io.surety.cluster.dataflow.NodeServices;
import io.surety.platform.Loop;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.protocol.bytes.ByteWriter;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Walks one subscriber through the slides that it asked for. Runs on a subscriber loop. */
final class ResultSubscription implements Subscription {
    private static final int MAX_BYTES_PER_WRITE = 256 << 10;
    private static final int MAX_SLIDES_PER_TURN = 2_048;
    private static final long RETRY_DELAY_MS = 25;

    /** Later than any clock can show, and small enough to add steps to. */
    private static final long FAR_FUTURE = 1L << 40;

    private final NodeServices services;
    private final Loop loop;
    private final long taskId;
    private final ResultQuery query;
    private final Consumer<ResultSubscription> onClose;
    private final long anchor;
    private final LineMakers makers;
    private final Runnable onInput = this::serve;
    private long lastSent = LineMaker.NOTHING;
    private @Nullable CompletableFuture<byte[]> pending;
    private @Nullable SuretyException failure;
    private volatile @Nullable CompletableFuture<byte[]> latestReply;
    private volatile @Nullable SuretyException endCause;
    private boolean polling;
    private long earliest;
    private long written;

    /** {@code from} is the first slide wanted, and the one that steps count from; Long.MIN_VALUE for the task's first. */
    ResultSubscription(
            NodeServices services,
            LineMakers makers,
            long taskId,
            ResultQuery query,
            long from,
            Consumer<ResultSubscription> onClose) {
        this.services = services;
        this.makers = makers;
        this.loop = makers.loop();
        this.taskId = taskId;
        this.query = query;
        this.onClose = onClose;
        this.anchor = from;
        this.earliest = from;
    }

    /** Refuses a slide whose result was dropped. */
    static void requireRetained(ControlState.StartedTask task, long from) {
        long oldest = task.oldestResult();
        if (oldest > task.entry().start() + 1
                && from <= oldest - task.entry().plan().slideSeconds()) {
            throw new ResultsGoneException(oldest);
        }
    }

    @Override
    public CompletableFuture<byte[]> next() {
        CompletableFuture<byte[]> reply = new CompletableFuture<>();
        latestReply = reply;
        tellIfEnded();
        loop.execute(() -> {
            pending = reply;
            serve();
        });
        return reply;
    }

    @Override
    public void close() {
        end(SuretyException.unavailable("the subscription was closed"));
    }

    /** Any loop may call. */
    void end(SuretyException cause) {
        endCause = cause;
        tellIfEnded();
        onClose.accept(this);
        loop.execute(() -> {
            failure = Objects.requireNonNullElse(failure, cause);
            makers.leave(onInput);
            serve();
        });
    }

    /** Bypasses the worker, which under overload may be seconds behind. */
    private void tellIfEnded() {
        CompletableFuture<byte[]> reply = latestReply;
        SuretyException cause = endCause;
        if (reply != null && cause != null) {
            reply.completeExceptionally(cause);
        }
    }

    private void serve() {
        CompletableFuture<byte[]> reply = pending;
        if (reply == null) {
            return;
        }
        ByteWriter out = new ByteWriter();
        boolean finished = false;
        try {
            finished = failure == null && writeResults(out);
        } catch (SuretyException cause) {
            failure = cause;
        }
        if (finished || failure != null) {
            makers.leave(onInput);
            onClose.accept(this);
        }
        if (out.size() > 0 || finished) {
            pending = null;
            reply.complete(out.toBytes());
        } else if (failure != null) {
            pending = null;
            reply.completeExceptionally(failure);
        }
    }

    /** Writes what is ready, or arranges to be called again. Returns true after the last result. */
    private boolean writeResults(ByteWriter out) {
        ControlState state = services.control().currentOrNull();
        if (state == null) {
            pollSoon();
            return false;
        }
        TaskEntry task = state.map()
                .task(taskId)
                .orElseThrow(() -> new SuretyException(ErrorCode.NOT_FOUND, "the task was deleted"));
        ControlState.StartedTask started = state.startedTask(taskId).orElse(null);
        if (started == null) {
            pollSoon();
            return false;
        }

        StreamEntry stream = state.map().stream(task.streamId()).orElseThrow();
        for (int turn = 0; turn < MAX_SLIDES_PER_TURN && out.size() < MAX_BYTES_PER_WRITE; turn++) {
            long windowEnd = nextWanted(task);
            if (written >= query.limit()
                    || windowEnd == Long.MAX_VALUE
                    || (query.until() != null && windowEnd > query.until())) {
                return true;
            }
            LineMaker maker = makers.join(onInput, task, query, lastSent, windowEnd);
            byte[] line = maker.line(lastSent, windowEnd, slide -> ownersOf(stream, started, slide));
            if (line == null) {
                // A subscriber with a maker of its own again must first be able to read what it was last sent.
                requireRetained(started, maker.isResuming(lastSent) ? lastSent : windowEnd);
                return false;
            }
            out.putRaw(line, 0, line.length);
            earliest = windowEnd + 1;
            if (line.length == 0) {
                earliest = Math.max(earliest, maker.nextPossiblyFull());
            } else {
                written++;
                lastSent = windowEnd;
            }
        }
        if (out.size() == 0) {
            loop.execute(this::serve);
        }
        return false;
    }

    private static List<PartitionEntry> ownersOf(StreamEntry stream, ControlState.StartedTask task, long slide) {
        List<PartitionEntry> owners = stream.ownersOf(slide);
        if (owners.isEmpty() && task.entry().plan().keyed() != null) {
            throw new ResultsGoneException(task.oldestResult());
        }
        return owners;
    }

    private void pollSoon() {
        if (!polling) {
            polling = true;
            loop.schedule(RETRY_DELAY_MS, () -> {
                polling = false;
                serve();
            });
        }
    }

    /** The next window_end that falls on a step, or Long.MAX_VALUE if steps and slides never meet. */
    private long nextWanted(TaskEntry task) {
        long first = task.resultAfter(Math.max(Math.min(earliest, FAR_FUTURE), task.start() + 1) - 1);
        long step = Math.min(query.step(), 2 * FAR_FUTURE);
        long origin = Math.floorMod(anchor == Long.MIN_VALUE ? task.start() + 1 : anchor, step);
        long slide = first + Math.floorMod(origin - first, step);
        for (long tries = 0; tries < task.plan().slideSeconds() && slide <= FAR_FUTURE; tries++, slide += step) {
            if (task.resultThrough(slide) == slide) {
                return slide;
            }
        }
        return Long.MAX_VALUE;
    }
}
