package io.surety.cluster.results;

import io.surety.api.ResultQuery;
import io.surety.api.Subscription;
import io.surety.cluster.services.NodeServices;
import io.surety.control.ControlCalls;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.Doubt;
import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.Revisions;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.view.ControlView;
import io.surety.dataflow.load.WorkerLoop;
import io.surety.mesh.Async;
import io.surety.mesh.Peers;
import io.surety.operators.rows.ItemShare;
import io.surety.operators.rows.RowView;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.HashRange;
import io.surety.protocol.SuretyException;
import io.surety.query.plan.ResultShape;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** This node's subscribers. They all end when it is cut off. Used on the main loop. */
public final class Subscriptions {
    private static final int MAX_SUBSCRIBERS = 1_024;
    private static final int FEW_VIEWS_OF_A_KEY = 4;
    private static final long LOOK_PERIOD_MS = 500;
    private static final long LAST_WINDOW_END =
            Instant.parse("+10000-01-01T00:00:00Z").getEpochSecond();

    private final NodeServices services;
    private final Loop loop;
    private final Set<ResultSubscription> open = new LinkedHashSet<>();
    private final Map<ViewKind, TaskViews> shared = new HashMap<>();
    private List<Doubt> knownDoubts = List.of();

    public Subscriptions(NodeServices services) {
        this.services = services;
        this.loop = services.links().platform().mainLoop();

        Peers peers = services.links().peers();
        peers.onCutOffChange(() -> {
            if (peers.cutOff()) {
                List.copyOf(open).forEach(subscription -> subscription.end(peers.cutOffError()));
            }
        });
        services.control().onChange(this::endThoseThatMayDiffer);
        KeyRows.serve(services);
        endStarved(Set.of());
    }

    /** Their views may hold an odd replica's rows, and so may their subscribers, whom no change would put right. */
    private void endThoseThatMayDiffer() {
        ClusterMap map = services.control().map();
        List<Doubt> before = knownDoubts;
        knownDoubts = map.backups().doubts();
        if (knownDoubts.equals(before)) {
            return;
        }
        for (Doubt doubt : knownDoubts) {
            if (!before.contains(doubt)) {
                map.tasks().stream().filter(doubt::isDifferenceIn).forEach(task -> endAllOf(task, doubt));
            }
        }
    }

    private void endAllOf(TaskEntry task, Doubt difference) {
        shared.keySet().removeIf(kind -> kind.taskId() == task.taskId());
        SuretyException cause = SuretyException.unavailable("replicas computed different rows, so results after "
                + difference.from() + " may have been wrong; read them again");
        List.copyOf(open).stream()
                .filter(subscription -> subscription.taskId() == task.taskId())
                .forEach(subscription -> subscription.end(cause));
    }

    /** Another node may have time for what higher priorities keep this one from writing. One look may catch a pause's end. */
    private void endStarved(Set<TaskViews> starvedBefore) {
        Set<TaskViews> starved = open.stream()
                .map(ResultSubscription::views)
                .distinct()
                .filter(TaskViews::isStarved)
                .collect(Collectors.toSet());
        for (ResultSubscription subscription : List.copyOf(open)) {
            if (starved.contains(subscription.views()) && starvedBefore.contains(subscription.views())) {
                subscription.end(SuretyException.unavailable("node "
                        + services.links().self() + " has no time to write these results; go on at another node"));
            }
        }
        loop.schedule(LOOK_PERIOD_MS, () -> endStarved(starved));
    }

    public CompletableFuture<Subscription> start(TaskEntry task, ResultQuery query) {
        Long followed = query.tracking().taskId();
        if (followed != null && followed != task.taskId()) {
            throw new SuretyException(
                    ErrorCode.NOT_FOUND, "the task " + task.name() + " was deleted, and another now has its name");
        }
        // Refuses a key or share that does not fit while the reply can still carry an error status.
        RowView.requireFit(makerOf(task, query.from()).plan(), query.key(), query.share());
        requireSeconds("from", query.from());
        requireSeconds("until", query.until());
        if (query.from() != null) {
            long from = query.from();
            Revisions.asOne(services.control().state(), task.taskId())
                    .ifPresent(started -> ResultSubscription.requireRetained(started, from));
            return open(task, query, from);
        }
        return Async.then(
                loop, services.control().ask(ControlCalls.DECIDED, task.taskId(), ControlView.PATIENCE_MS), decided -> {
                    Long first = Revisions.of(services.control().map(), task.taskId())
                            .map(Revisions::first)
                            .orElse(null);
                    boolean hasResult = first != null && decided >= first;
                    return open(task, query, hasResult ? task.resultThrough(decided) : ResultQuery.FIRST);
                });
    }

    /** The revision whose results a subscription begins with. */
    private TaskEntry makerOf(TaskEntry task, @Nullable Long from) {
        return Revisions.of(services.control().map(), task.taskId())
                .map(all -> all.at(from == null ? Long.MAX_VALUE : from))
                .orElse(task);
    }

    /** A time in a finer unit would be waited for without end. */
    private static void requireSeconds(String name, @Nullable Long windowEnd) {
        if (windowEnd != null && windowEnd > LAST_WINDOW_END) {
            throw new SuretyException(
                    ErrorCode.BAD_REQUEST,
                    name + " must be in epoch seconds, not milliseconds: " + windowEnd + " is past the year 9999");
        }
    }

    private CompletableFuture<Subscription> open(TaskEntry task, ResultQuery query, long from) {
        services.links().peers().requireMajority();
        if (Revisions.of(services.control().map(), task.taskId()).isEmpty()) {
            throw new SuretyException(ErrorCode.NOT_FOUND, "the task " + task.name() + " was deleted");
        }
        if (open.size() >= MAX_SUBSCRIBERS) {
            throw new SuretyException(
                    ErrorCode.OVERLOADED, "this node has " + MAX_SUBSCRIBERS + " subscribers; use another");
        }
        ResultSubscription subscription = new ResultSubscription(
                services,
                viewsFor(makerOf(task, from), query, from),
                task.taskId(),
                query,
                from,
                ended -> loop.execute(() -> open.remove(ended)));
        open.add(subscription);
        return hasLineDue(task, query, from) ? subscription.loaded() : CompletableFuture.completedFuture(subscription);
    }

    /** One that may have nothing to send yet is granted at once. */
    private boolean hasLineDue(TaskEntry task, ResultQuery query, long from) {
        return !query.skipEmpty()
                && Revisions.asOne(services.control().state(), task.taskId())
                        .filter(started -> Math.max(from, started.oldestResult())
                                <= started.results().safe())
                        .isPresent();
    }

    private WorkerLoop loopFor(boolean readsRows) {
        Platform platform = services.links().platform();
        List<WorkerLoop> loops = IntStream.rangeClosed(0, platform.cpu().cores())
                .mapToObj(number -> services.meter().ordered(platform.subscriberLoop(number)))
                .toList();
        return ViewLoops.choose(
                loops, shared.values().stream().map(TaskViews::loop).toList(), readsRows);
    }

    private TaskViews viewsFor(TaskEntry task, ResultQuery query, long from) {
        shared.values().retainAll(open.stream().map(ResultSubscription::views).collect(Collectors.toSet()));
        // Without rows, a line needs them only to tell whether it is empty, or for globals that are aggregates of them.
        boolean wantsRows = query.rows() != ResultQuery.Rows.NONE
                || query.skipEmpty()
                || !task.plan().gather().summaries().isEmpty();
        boolean readsRows = wantsRows && task.plan().keyed() != null;
        HashRange share = readsRows ? shareFor(task, query, from) : query.share();
        int sharedBy = query.share().equals(HashRange.ALL) ? ViewKind.NOT_SHARED : ResultShape.sharingKey(task.plan());
        return shared.computeIfAbsent(
                new ViewKind(
                        task.taskId(), wantsRows, share, sharedBy, !share.equals(query.share()), query.background()),
                kind -> new TaskViews(services, loopFor(readsRows), kind));
    }

    /**
     * A key that names the first column needs one partition. A reader of history gets a view of that key alone. Once live,
     * each such view would fetch every result. So live readers, and a crowd that will be, share a view of their partition,
     * or one of all rows that is there anyway.
     */
    private HashRange shareFor(TaskEntry task, ResultQuery query, long from) {
        ControlState state = services.control().state();
        ControlState.StartedTask started = Revisions.asOne(state, task.taskId()).orElse(null);
        HashRange own = ItemShare.of(task.plan(), query.key()).orElse(null);
        // A leap passes over the results in which the view has no input, and only those.
        if (own == null
                || started == null
                || !query.share().equals(HashRange.ALL)
                || query.tracking().leaps() != ResultQuery.Leaps.NEVER) {
            return query.share();
        }
        boolean live = Recency.isNear(Math.max(from, started.oldestResult()), Long.MAX_VALUE, started);
        long ofOneKey = shared.keySet().stream()
                .filter(kind -> kind.share().width() == 1)
                .count();
        if (Recency.isSoon(query.until(), started) || (!live && ofOneKey < FEW_VIEWS_OF_A_KEY)) {
            return own;
        }
        if (live
                && shared.containsKey(new ViewKind(
                        task.taskId(), true, HashRange.ALL, ViewKind.NOT_SHARED, false, query.background()))) {
            return HashRange.ALL;
        }
        return state.map().stream(task.streamId()).orElseThrow().currentPartitions().stream()
                .map(PartitionEntry::keys)
                .filter(keys -> keys.contains(own))
                .findFirst()
                .orElse(HashRange.ALL);
    }
}
