package io.surety.stages.results;

import io.surety.api.ResultQuery;
import io.surety.api.Subscription;
import io.surety.control.ControlCalls;
import io.surety.control.ControlView;
import io.surety.control.catalog.TaskEntry;
import io.surety.mesh.Async;
import io.surety.mesh.Peers;
import io.surety.operators.rows.RowView;
import io.surety.platform.Loop;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.HashRange;
import io.surety.protocol.SuretyException;
import io.surety.stages.shared.NodeServices;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** This node's subscribers. They all end when it is cut off. Used on the main loop. */
public final class Subscriptions {
    private static final int MAX_SUBSCRIBERS = 1_024;
    /** Longer than an election. After that a subscription starts without the controller. */
    public static final long CONTROLLER_PATIENCE_MS = 500;

    private static final long LAST_WINDOW_END =
            Instant.parse("+10000-01-01T00:00:00Z").getEpochSecond();

    private final NodeServices services;
    private final Loop loop;
    private final Set<ResultSubscription> open = new LinkedHashSet<>();
    private final Map<Kind, TaskViews> shared = new HashMap<>();

    private record Kind(long taskId, boolean readsRows, HashRange share) {}

    public Subscriptions(NodeServices services) {
        this.services = services;
        this.loop = services.links().platform().mainLoop();

        Peers peers = services.links().peers();
        peers.onCutOffChange(() -> {
            if (peers.cutOff()) {
                List.copyOf(open).forEach(subscription -> subscription.end(peers.cutOffError()));
            }
        });
    }

    public CompletableFuture<Subscription> start(TaskEntry task, ResultQuery query) {
        // Refuses a key or share that does not fit while the reply can still carry an error status.
        RowView.requireFit(task.plan(), query.key(), query.share());
        requireSeconds("from", query.from());
        requireSeconds("until", query.until());
        if (query.from() != null) {
            long from = query.from();
            services.control()
                    .state()
                    .startedTask(task.id())
                    .ifPresent(started -> ResultSubscription.requireRetained(started, from));
            return CompletableFuture.completedFuture(open(task, query, Math.max(from, Long.MIN_VALUE + 1)));
        }
        return Async.map(loop, decidedThrough(task), decided -> {
            boolean hasResult = task.first() != null && decided > task.start();
            return open(task, query, hasResult ? task.resultThrough(decided) : Long.MIN_VALUE);
        });
    }

    /** With no controller, nothing newer is decided than what the remaining replicas have. */
    private CompletableFuture<Long> decidedThrough(TaskEntry task) {
        ControlView control = services.control();
        return Async.recover(
                loop,
                control.ask(ControlCalls.DECIDED, task.id(), CONTROLLER_PATIENCE_MS),
                refusal -> services.links()
                        .relay()
                        .askAll(control.controllers(), CONTROLLER_PATIENCE_MS, ControlCalls.DECIDED, task.id())
                        .thenApply(answers -> answers.values().stream()
                                .filter(decided -> decided > Long.MIN_VALUE || task.first() == null)
                                .max(Long::compare)
                                .orElseThrow(() -> isDeleted(task) ? deleted(task) : refusal)));
    }

    /** A time in a finer unit would be waited for without end. */
    private static void requireSeconds(String name, @Nullable Long windowEnd) {
        if (windowEnd != null && windowEnd > LAST_WINDOW_END) {
            throw new SuretyException(
                    ErrorCode.BAD_REQUEST,
                    name + " must be in epoch seconds, not milliseconds: " + windowEnd + " is past the year 9999");
        }
    }

    private Subscription open(TaskEntry task, ResultQuery query, long from) {
        services.links().peers().requireMajority();
        if (isDeleted(task)) {
            throw deleted(task);
        }
        if (open.size() >= MAX_SUBSCRIBERS) {
            throw new SuretyException(
                    ErrorCode.OVERLOADED, "this node has " + MAX_SUBSCRIBERS + " subscribers; use another");
        }
        ResultSubscription subscription = new ResultSubscription(
                services,
                viewsFor(task, query),
                task.id(),
                query,
                from,
                ended -> loop.execute(() -> open.remove(ended)));
        open.add(subscription);
        return subscription;
    }

    private boolean isDeleted(TaskEntry task) {
        return services.control().map().task(task.id()).isEmpty();
    }

    private static SuretyException deleted(TaskEntry task) {
        return new SuretyException(ErrorCode.NOT_FOUND, "the task " + task.name() + " was deleted");
    }

    private TaskViews viewsFor(TaskEntry task, ResultQuery query) {
        shared.values().retainAll(open.stream().map(ResultSubscription::views).collect(Collectors.toSet()));
        // Without rows, a line needs them only to tell whether it is empty, or for globals that are aggregates of them.
        boolean readsRows = task.plan().keyed() != null
                && (query.rows() != ResultQuery.Rows.NONE
                        || query.skipEmpty()
                        || !task.plan().gather().summaries().isEmpty());
        return shared.computeIfAbsent(
                new Kind(task.id(), readsRows, query.share()),
                _ -> new TaskViews(services, services.hosting().scheduler().jobLoop(), task, query.share(), readsRows));
    }
}
