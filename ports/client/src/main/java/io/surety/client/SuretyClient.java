package io.surety.client;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.ScopedId;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.protocol.wire.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Connections to a cluster's ingest ports. Thread-safe; one for each process is enough. */
public final class SuretyClient implements AutoCloseable {
    private static final long TICK_NS = Duration.ofMillis(5).toNanos();
    private static final long LOOKUP_RETRY_NS = Duration.ofMillis(100).toNanos();
    private static final long LOOKUP_PATIENCE_NS = Duration.ofSeconds(10).toNanos();

    private final Host host = Host.real();
    private final ClientOptions options;
    // One loop owns all routing state. Callers' futures complete on another thread, so they cannot hold it up.
    private final ScheduledThreadPoolExecutor loop =
            new ScheduledThreadPoolExecutor(1, daemon("surety-client"), new ThreadPoolExecutor.DiscardPolicy());
    private final ExecutorService callbackThread = Executors.newSingleThreadExecutor(daemon("surety-client-verdicts"));
    private final Callbacks callbacks = new Callbacks(callbackThread);
    private final Nodes nodes;
    private final List<Dispatcher> dispatchers = new ArrayList<>();
    private boolean closed;

    private SuretyClient(List<String> ingestAddresses, ClientOptions options) {
        if (ingestAddresses.isEmpty()) {
            throw new IllegalArgumentException("give at least one node's ingest address");
        }
        this.options = options;
        this.nodes = new Nodes(ingestAddresses, host, this::onLoop, options);
    }

    /** Takes the host:port of one or more nodes' ingest ports. The others are learnt from them. */
    public static SuretyClient connect(List<String> ingestAddresses) {
        return connect(ingestAddresses, ClientOptions.DEFAULTS);
    }

    public static SuretyClient connect(List<String> ingestAddresses, ClientOptions options) {
        SuretyClient client = new SuretyClient(ingestAddresses, options);
        var _ = client.loop.scheduleWithFixedDelay(
                () -> client.guard(client::tick), TICK_NS, TICK_NS, TimeUnit.NANOSECONDS);
        return client;
    }

    /**
     * Opens a writer. Share it between threads, so that their sends are merged.
     *
     * @throws SuretyException if the stream does not exist, or no node answers within 10 seconds
     */
    public StreamWriter writer(String stream) {
        return open(stream, false).writer();
    }

    /** Opens a writer as {@link #writer} does, for readings that another process may take over. */
    public LeasedWriter leasedWriter(String stream) {
        return open(stream, true);
    }

    /** Asks for a stream's present schema. A writer's stays as it was, though a manifest may change the lateness. */
    public CompletableFuture<StreamSchema> schemaOf(String stream) {
        CompletableFuture<StreamRoute> found = new CompletableFuture<>();
        loop.execute(() -> lookUp(stream, 0, found, new StringBuilder("no node answered")));
        return found.thenApplyAsync(StreamRoute::schema, callbackThread);
    }

    private synchronized LeasedWriter open(String stream, boolean leased) {
        if (closed) {
            throw new IllegalStateException("the client is closed");
        }
        CompletableFuture<StreamRoute> found = new CompletableFuture<>();
        loop.execute(() -> lookUp(stream, 0, found, new StringBuilder("no node answered")));
        StreamRoute route = await(found);
        Outbox outbox = new Outbox(route, options, callbacks, host);
        Horizon horizon = new Horizon(leased, host);
        Dispatcher dispatcher = await(CompletableFuture.supplyAsync(
                () -> {
                    dispatchers.add(new Dispatcher(stream, route, outbox, horizon, nodes, options));
                    return dispatchers.getLast();
                },
                loop));
        return new LeasedWriter(
                new StreamWriter(
                        ScopedId.local(route.id()), route.schema(), outbox, () -> onLoop(dispatcher::dispatch)),
                horizon,
                () -> abandon(dispatcher));
    }

    private synchronized void abandon(Dispatcher dispatcher) {
        if (!closed) {
            await(CompletableFuture.runAsync(
                    () -> dispatcher.failAll(SuretyException.unavailable("the send was abandoned")), loop));
        }
    }

    /** Stops at once. Sends with no verdict yet fail, with their outcome unknown: close the writers first. */
    @Override
    public synchronized void close() {
        if (closed) {
            return;
        }
        closed = true;
        loop.execute(() -> {
            dispatchers.forEach(dispatcher -> dispatcher.abort(SuretyException.unavailable("the client was closed")));
            nodes.close();
            loop.shutdownNow();
            callbackThread.shutdown();
        });
    }

    static <T> T await(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof SuretyException cause ? cause : e;
        }
    }

    /** Asks one node after another, without waiting for the last, until one knows. */
    private void lookUp(String stream, int turn, CompletableFuture<StreamRoute> found, StringBuilder lastFailure) {
        if (found.isDone()) {
            return;
        }
        if (turn * LOOKUP_RETRY_NS >= LOOKUP_PATIENCE_NS) {
            found.completeExceptionally(SuretyException.unavailable(lastFailure.toString()));
            return;
        }
        NodeLink node = nodes.inTurn(turn);
        node.request(new Message.FindRoute(stream, false), reply -> {
            if (reply instanceof Message.Route answer) {
                if (nodes.followForNewWriter(node, answer.route())) {
                    found.complete(answer.route());
                } else {
                    lastFailure.replace(0, lastFailure.length(), node.name() + " now belongs to another cluster");
                }
            } else if (reply instanceof Message.Failure failure
                    && failure.code().retryable()) {
                lastFailure.replace(0, lastFailure.length(), failure.detail());
            } else if (reply instanceof Message.Failure failure) {
                found.completeExceptionally(failure.toException());
            }
        });
        var _ = loop.schedule(
                () -> lookUp(stream, turn + 1, found, lastFailure), LOOKUP_RETRY_NS, TimeUnit.NANOSECONDS);
    }

    private void tick() {
        nodes.tick();
        dispatchers.removeIf(Dispatcher::finished);
        dispatchers.forEach(Dispatcher::dispatch);
    }

    private void onLoop(Runnable task) {
        loop.execute(() -> guard(task));
    }

    /** The executor would swallow a defect, and leave callers waiting for verdicts that never come. */
    private void guard(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            dispatchers.forEach(
                    dispatcher -> dispatcher.abort(new SuretyException(ErrorCode.INTERNAL, "the client failed: " + e)));
        }
    }

    private static ThreadFactory daemon(String name) {
        return Thread.ofPlatform().daemon().name(name).factory();
    }
}
