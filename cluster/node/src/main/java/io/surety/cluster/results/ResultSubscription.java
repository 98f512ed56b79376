package io.surety.cluster.results;

import io.surety.api.NodeAddress;
import io.surety.api.ResultQuery;
import io.surety.api.ResultsGoneException;
import io.surety.api.Subscription;
import io.surety.cluster.services.NodeServices;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.Revisions;
import io.surety.mesh.Nudge;
import io.surety.platform.Loop;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Hands one subscriber its lines, for as long as this node may serve. Runs on a subscriber loop. */
final class ResultSubscription implements Subscription {
    private static final long RETRY_DELAY_MS = 25;
    private static final long REVIEW_MS = 500;
    /** A subscriber is promised a sign of life each second, so its reply must begin by then. */
    private static final long LONGEST_LOAD_MS = 1_000;

    private final NodeServices services;
    private final Recency recency;
    private final Loop loop;
    private final TaskViews views;
    private final long taskId;
    private final ResultQuery query;
    private final long from;
    private final Consumer<ResultSubscription> onClose;
    private final UnsentLines.Queue queue;
    private final Nudge serve;
    private final ProgressLines progress;
    private final CompletableFuture<Boolean> dropped = new CompletableFuture<>();
    private @Nullable Reader reader;
    private @Nullable CompletableFuture<Subscription> loading;
    private @Nullable CompletableFuture<byte[]> pending;
    private volatile @Nullable CompletableFuture<byte[]> latestReply;
    private volatile @Nullable SuretyException endCause;
    private boolean polling;
    private boolean reviewing;
    /** How long it has polled since this node last knew its catalog to be current. */
    private long unsureMs;

    /** {@code from} is as for {@link WantedSlides}. */
    ResultSubscription(
            NodeServices services,
            TaskViews views,
            long taskId,
            ResultQuery query,
            long from,
            Consumer<ResultSubscription> onClose) {
        this.services = services;
        this.views = views;
        this.recency = new Recency(services.control(), taskId);
        this.loop = views.loopFor(recency);
        this.taskId = taskId;
        this.query = query;
        this.from = from;
        this.onClose = onClose;
        recency.wants(from);
        String zone = services.control()
                .map()
                .node(services.links().self())
                .map(NodeAddress::zone)
                .orElse("");
        this.progress = new ProgressLines(query, taskId, from, zone);
        this.serve = new Nudge(loop, this::serve);
        this.queue = views.unsent().new Queue(() -> {
            boolean isWriting = pending == null;
            end(views.shortage());
            if (isWriting) {
                dropped.complete(true);
            }
        });
    }

    /** Refuses a slide whose result was dropped. */
    static void requireRetained(ControlState.StartedTask task, long from) {
        long oldest = task.oldestResult();
        if (oldest > task.entry().start() + 1 && from <= task.entry().schedule().endBefore(oldest)) {
            long first = task.entry().start() + 1;
            throw from < first ? new ResultsGoneException(first, oldest) : new ResultsGoneException(oldest);
        }
    }

    static SuretyException taskDeleted() {
        return new SuretyException(ErrorCode.NOT_FOUND, "the task was deleted");
    }

    long taskId() {
        return taskId;
    }

    TaskViews views() {
        return views;
    }

    /** Makes the first line before anyone asks, since only that shows whether the rows fit. Fails only as overloaded. */
    CompletableFuture<Subscription> loaded() {
        CompletableFuture<Subscription> granted = new CompletableFuture<>();
        // By the main loop, since this one may be busy loading.
        services.links().platform().mainLoop().schedule(LONGEST_LOAD_MS, () -> granted.complete(this));
        loop.execute(() -> {
            loading = granted;
            serve();
        });
        return granted;
    }

    @Override
    public CompletableFuture<byte[]> next() {
        CompletableFuture<byte[]> reply = new CompletableFuture<>();
        latestReply = reply;
        tellIfEnded();
        loop.execute(() -> {
            queue.passedOn();
            pending = reply;
            serve();
        });
        return reply;
    }

    @Override
    public CompletableFuture<Boolean> dropped() {
        return dropped;
    }

    @Override
    public void close() {
        end(SuretyException.unavailable("the subscription was closed"));
    }

    /** Any loop may call. */
    void end(SuretyException cause) {
        endCause = Objects.requireNonNullElse(endCause, cause);
        tellIfEnded();
        onClose.accept(this);
        loop.execute(this::serve);
    }

    /** Bypasses the loop, which under overload may be seconds behind. */
    private void tellIfEnded() {
        CompletableFuture<byte[]> reply = latestReply;
        SuretyException cause = endCause;
        if (reply != null && cause != null) {
            reply.completeExceptionally(cause);
        }
    }

    private void serve() {
        SuretyException cause = endCause;
        try {
            if (cause != null) {
                letGo(cause);
            } else if (pending != null) {
                answer(pending);
            } else if (loading != null && !loading.isDone()) {
                load(loading);
            }
        } catch (SuretyException failure) {
            end(failure);
        }
        recency.wants(reader == null ? from : reader.next());
        views.unsent().charge();
    }

    private void letGo(SuretyException cause) {
        queue.close();
        if (reader != null) {
            reader.fail(cause);
        }
        if (loading != null) {
            var _ = cause.code() == ErrorCode.OVERLOADED
                    ? loading.completeExceptionally(cause)
                    : loading.complete(this);
        }
    }

    private void load(CompletableFuture<Subscription> granted) {
        ControlState.StartedTask task = servedTask();
        if (task != null && awaitsLines(task)) {
            return;
        }
        SuretyException failure = reader == null ? null : reader.failure();
        // Any other failure is the reply's last line, and so comes after its opening one.
        if (failure != null && failure.code() == ErrorCode.OVERLOADED && queue.isEmpty()) {
            throw failure;
        }
        granted.complete(this);
    }

    /** Sets a view to work for it, unless it has lines already or will get no more. */
    private boolean awaitsLines(ControlState.StartedTask task) {
        if (reader == null) {
            reader = new Reader(query, new WantedSlides(task.entry(), query, from), queue, serve);
        }
        boolean waits = queue.isEmpty() && !reader.isDone();
        reader.setWaiting(waits);
        if (waits) {
            SharedView view = reader.view();
            if (view == null) {
                views.place(reader, task);
            } else {
                view.wake();
            }
        }
        return waits;
    }

    private void answer(CompletableFuture<byte[]> reply) {
        long nowMs = services.links().platform().clock().monotonicMs();
        byte[] opening = progress.opening(nowMs);
        if (opening != null) {
            send(reply, opening);
            return;
        }
        ControlState.StartedTask task = servedTask();
        if (task == null) {
            pollSoon();
            return;
        }
        boolean waits = awaitsLines(task);
        Reader place = Objects.requireNonNull(reader);
        if (!waits) {
            send(reply, queue.isEmpty() ? finish(place, nowMs) : queue.take());
            return;
        }
        byte[] position = progress.after(place.next(), nowMs);
        if (position != null) {
            place.setWaiting(false);
            send(reply, position);
        }
        reviewSoon();
    }

    private void send(CompletableFuture<byte[]> reply, byte[] lines) {
        pending = null;
        // Or it would keep the lines after their charge was given back.
        latestReply = null;
        reply.complete(lines);
    }

    /** Null until the task has started, and while this node cannot know that it still exists. */
    private ControlState.@Nullable StartedTask servedTask() {
        ControlState state = services.control().currentOrNull();
        if (state != null && Revisions.of(state.map(), taskId).isEmpty()) {
            throw taskDeleted();
        }
        unsureMs = state == null ? unsureMs : 0;
        if (unsureMs >= TaskFeeds.STALLED_MS) {
            throw SuretyException.unavailable("node " + services.links().self()
                    + " cannot tell whether its catalog is current; go on at another node");
        }
        return state == null ? null : Revisions.asOne(state, taskId).orElse(null);
    }

    private byte[] finish(Reader done, long nowMs) {
        SuretyException failure = done.failure();
        if (failure != null) {
            throw failure;
        }
        byte[] closing = progress.closing(nowMs);
        if (closing != null) {
            return closing;
        }
        onClose.accept(this);
        return new byte[0];
    }

    /** Nothing else wakes a subscription whose results are all skipped. */
    private void reviewSoon() {
        if (!reviewing) {
            reviewing = true;
            loop.schedule(REVIEW_MS, () -> {
                reviewing = false;
                serve();
            });
        }
    }

    private void pollSoon() {
        if (!polling) {
            polling = true;
            loop.schedule(RETRY_DELAY_MS, () -> {
                polling = false;
                unsureMs += RETRY_DELAY_MS;
                serve();
            });
        }
    }
}
