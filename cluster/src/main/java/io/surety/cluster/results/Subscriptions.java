package io.surety.cluster.results;

import io.surety.cluster.api.ResultQuery;
import io.surety.cluster.api.Subscription;
import io.surety.cluster.catalog.TaskEntry;
import io.surety.cluster.control.ControlCalls;
import io.surety.cluster.control.ControlView;
import io.surety.cluster.dataflow.NodeServices;
import io.surety.cluster.net.Async;
import io.surety.cluster.net.Peers;
import io.surety.operators.rows.RowView;
import io.surety.platform.Loop;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.HashRange;
import io.surety.protocol.SuretyException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** This node's subscribers. They all end when it is cut off. Used on the main loop. */
public final class Subscriptions {
    private static final int MAX_SUBSCRIBERS = 1_024;

    private final NodeServices services;
    private final Loop loop;
    private final Set<ResultSubscription> open = new LinkedHashSet<>();
    private final Map<Kind, LineMakers> shared = new HashMap<>();
    private int started;

    private record Kind(long taskId, ResultQuery.Rows rows, HashRange share) {}

    public Subscriptions(NodeServices services) {
        this.services = services;
        this.loop = services.links().platform().mainLoop();
        var _ = new Gathers(services);
        Peers peers = services.links().peers();
        peers.onCutOffChange(() -> {
            if (peers.cutOff()) {
                List.copyOf(open).forEach(subscription -> subscription.end(peers.cutOffError()));
            }
        });
    }

    public CompletableFuture<Subscription> start(TaskEntry task, ResultQuery query) {
        // Refuses a key or share that does not fit while the reply can still carry an error status.
        var _ = new RowView(task.plan(), query.key(), query.share());
        if (query.from() != null) {
            long from = query.from();
            services.control()
                    .state()
                    .startedTask(task.id())
                    .ifPresent(started -> ResultSubscription.requireRetained(started, from));
            return CompletableFuture.completedFuture(open(task, query, Math.max(from, Long.MIN_VALUE + 1)));
        }
        return Async.map(
                loop, services.control().ask(ControlCalls.DECIDED, task.id(), ControlView.PATIENCE_MS), decided -> {
                    boolean hasResult = task.first() != null && decided > task.start();
                    return open(task, query, hasResult ? task.resultThrough(decided) : Long.MIN_VALUE);
                });
    }

    private Subscription open(TaskEntry task, ResultQuery query, long from) {
        services.links().peers().requireMajority();
        if (services.control().map().task(task.id()).isEmpty()) {
            throw new SuretyException(ErrorCode.NOT_FOUND, "the task " + task.name() + " was deleted");
        }
        if (open.size() >= MAX_SUBSCRIBERS) {
            throw new SuretyException(
                    ErrorCode.OVERLOADED, "this node has " + MAX_SUBSCRIBERS + " subscribers; use another");
        }
        ResultSubscription subscription = new ResultSubscription(
                services,
                makersFor(task, query),
                task.id(),
                query,
                from,
                ended -> loop.execute(() -> open.remove(ended)));
        open.add(subscription);
        return subscription;
    }

    /** Subscribers who want every result and every row of the same share have common lines. Any other has lines of its own. */
    private LineMakers makersFor(TaskEntry task, ResultQuery query) {
        shared.keySet()
                .removeIf(kind -> services.control().map().task(kind.taskId).isEmpty());
        if (shared.size() > MAX_SUBSCRIBERS) {
            // Shares come in any number. Those in use keep their makers, and only later subscribers miss them.
            shared.clear();
        }
        Supplier<LineMakers> fresh = () ->
                new LineMakers(services, services.links().platform().subscriberLoop(started++ & Integer.MAX_VALUE));
        boolean plain = query.step() == 1 && query.key().isEmpty() && !query.skipEmpty();
        return plain
                ? shared.computeIfAbsent(new Kind(task.id(), query.rows(), query.share()), _ -> fresh.get())
                : fresh.get();
    }
}
