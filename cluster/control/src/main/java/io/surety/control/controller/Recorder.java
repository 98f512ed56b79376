package io.surety.control.controller;

import io.surety.api.ClusterStatus;
import io.surety.api.NodeAddress;
import io.surety.api.RecordReport.NodeEvent;
import io.surety.api.Refusals;
import io.surety.control.ControlMachine;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.Revisions;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.history.Entry;
import io.surety.control.history.History;
import io.surety.control.history.NodeRun;
import io.surety.control.history.NodeState;
import io.surety.control.history.Subject;
import io.surety.control.history.Witness;
import io.surety.dataflow.feed.FeedId;
import io.surety.mesh.Async;
import io.surety.mesh.ClusterClock;
import io.surety.mesh.Links;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/**
 * The controller's part in keeping the {@link History}. It reads results after they are decided, so none waits for it, and
 * keeps no count that the next controller would lack. Used on the control replica's loop.
 */
final class Recorder {
    private static final long LOOK_PERIOD_MS = 250;

    /** A briefer silence is routine on a busy machine. */
    private static final long SILENCE_MS = 1_000;

    /** For all tasks together in one look: a few milliseconds of the loop that results are decided on. */
    private static final int MAX_STEPS = 2_048;

    private static final long BACKLOG_PERIOD_MS = 20;

    /** Results that no replica has any more must not be kept waiting for, and hold back the floor for ever. */
    private static final long REPAIR_PATIENCE_MS = 300_000;

    private final Links links;
    private final ControlReplica replica;
    private final Map<String, Long> silentSinceMs = new TreeMap<>();
    private final Map<Long, Long> unreadableSinceMs = new TreeMap<>();
    private Map<String, NodeRun> runs = Map.of();
    private List<CompletableFuture<Boolean>> awaitingCount = new ArrayList<>();
    /** Only the newest look that was scheduled takes place. */
    private long looks;

    private long newestSurvey;
    private boolean committing;
    private boolean tookOverRecorded;
    private boolean countsDue;
    private boolean stopped;

    Recorder(Links links, ControlReplica replica) {
        this.links = links;
        this.replica = replica;
    }

    void start() {
        lookIn(LOOK_PERIOD_MS);
    }

    void stop() {
        stopped = true;
    }

    /** Each survey brings the nodes' refusals, and sets off a count of results too. One that was overtaken is of no use. */
    void surveyed(long number, Map<String, NodeRun> surveyed) {
        if (number > newestSurvey) {
            newestSurvey = number;
            runs = surveyed;
            surveyed.forEach(this::confirm);
        }
        countsDue = true;
    }

    /** A node keeps its earlier runs until it is told, so a message that is lost is sent again after the next survey. */
    private void confirm(String node, NodeRun run) {
        NodeState recorded = replica.machine().history().nodes().get(node);
        if (!run.earlier().isEmpty() && recorded != null && recorded.generation() == run.generation()) {
            Async.when(
                    replica.loop(),
                    links.rpc().call(node, Witness.RECORDED, run.generation()),
                    _ -> {},
                    Async::expected);
        }
    }

    /** Counts at once. Completes, never with a failure, when a count that began after this call has been tried. */
    CompletableFuture<Boolean> countNow() {
        CompletableFuture<Boolean> counted = new CompletableFuture<>();
        awaitingCount.add(counted);
        if (!committing) {
            lookIn(0);
        }
        return counted;
    }

    /** The slide after which a task's results must be kept until they are counted. */
    long needsAfter(TaskEntry task) {
        long nowMs = links.platform().clock().monotonicMs();
        return nowMs - unreadableSinceMs.getOrDefault(task.taskId(), nowMs) > REPAIR_PATIENCE_MS
                ? Long.MAX_VALUE
                : replica.machine().history().countedThrough(task.taskId());
    }

    List<ClusterStatus.TaskStatus> withTotals(List<ClusterStatus.TaskStatus> tasks) {
        return tasks.stream()
                .map(task -> {
                    long id = replica.state()
                            .map()
                            .task(task.name())
                            .orElseThrow()
                            .taskId();
                    return task.withResults(id, totals(Subject.ofTask(task.name()), id));
                })
                .toList();
    }

    /** By stream id. */
    SortedMap<Long, ClusterStatus.Refused> refused() {
        SortedMap<Long, ClusterStatus.Refused> refused = new TreeMap<>();
        for (StreamEntry stream : replica.state().map().streams()) {
            refused.put(
                    stream.id(),
                    new ClusterStatus.Refused(
                            totals(Subject.ofStream(stream.name(), Refusals.Unit.READINGS), stream.id()),
                            totals(Subject.ofStream(stream.name(), Refusals.Unit.REQUESTS), stream.id())));
        }
        return refused;
    }

    private SortedMap<String, Long> totals(Subject subject, long ownerId) {
        return replica.machine().history().totals(subject, ownerId);
    }

    private void lookIn(long delayMs) {
        long look = ++looks;
        replica.loop().schedule(delayMs, () -> {
            if (look == looks) {
                look();
            }
        });
    }

    private void look() {
        List<CompletableFuture<Boolean>> awaiting = awaitingCount;
        awaitingCount = new ArrayList<>();
        countsDue |= !awaiting.isEmpty();
        LongConsumer goOn = delayMs -> {
            committing = false;
            if (!stopped) {
                lookIn(awaitingCount.isEmpty() ? delayMs : 0);
            }
            awaiting.forEach(counted -> counted.complete(true));
        };
        if (stopped) {
            goOn.accept(0);
            return;
        }
        long nowMs = links.clock().nowMs();
        NodeChanges nodes = new NodeChanges(
                replica.machine().history().nodes(), replica.state().map(), nowMs);
        if (nowMs != ClusterClock.UNKNOWN && links.peers().hasMajority()) {
            if (countsDue) {
                runs.values().stream()
                        .flatMap(run -> run.copies().stream())
                        .forEach(copy -> nodes.noteCopy(copy.node(), copy.run()));
            }
            replica.state().map().nodes().stream().map(NodeAddress::id).forEach(node -> lookAt(node, nodes, nowMs));
            if ((countsDue || !nodes.events.isEmpty()) && commit(nodes, nowMs, goOn)) {
                return;
            }
        }
        goOn.accept(LOOK_PERIOD_MS);
    }

    private void lookAt(String node, NodeChanges nodes, long nowMs) {
        NodeRun run = runs.get(node);
        if (countsDue && run != null) {
            nodes.noteRun(node, run);
        }
        if (links.peers().reachable(node)) {
            silentSinceMs.remove(node);
            nodes.noteAnswering(node, true, nowMs);
            return;
        }
        long sinceMs = silentSinceMs.computeIfAbsent(node, _ -> nowMs);
        if (nowMs - sinceMs >= SILENCE_MS) {
            nodes.noteAnswering(node, false, sinceMs);
        }
    }

    /** Whether there was anything to commit. If so, the next look follows the commit. */
    private boolean commit(NodeChanges nodes, long nowMs, LongConsumer goOn) {
        List<Entry.Addition> additions = new ArrayList<>(nodes.refusals());
        SortedMap<Long, Long> countedThrough = new TreeMap<>();
        countsDue = countResults(additions, countedThrough, nowMs);
        if (!tookOverRecorded) {
            nodes.events.add(new NodeEvent(nowMs - replica.ledForMs(), links.self(), History.TOOK_OVER));
        }
        History history = replica.machine().history();
        if (nodes.changed.isEmpty()
                && nodes.events.isEmpty()
                && countedThrough.entrySet().stream()
                        .allMatch(task -> task.getValue() == history.countedThrough(task.getKey()))) {
            return false;
        }
        Entry entry = new Entry(
                history.version() + 1, nowMs, additions, countedThrough, nodes.changed, nodes.removed, nodes.events);
        committing = true;
        Async.when(
                replica.loop(),
                replica.group().propose(ControlMachine.record(entry)),
                taken -> {
                    tookOverRecorded |= taken;
                    goOn.accept(countsDue ? BACKLOG_PERIOD_MS : LOOK_PERIOD_MS);
                },
                _ -> goOn.accept(LOOK_PERIOD_MS));
        return true;
    }

    /** Returns whether more results are ready to be counted. */
    private boolean countResults(List<Entry.Addition> additions, SortedMap<Long, Long> countedThrough, long nowMs) {
        ControlState state = replica.state();
        ControlMachine machine = replica.machine();
        List<Revisions> all = Revisions.allIn(state.map()).stream()
                .filter(task -> !task.newest().oneOff())
                .toList();
        // An entry replaces every task's place, also that of one which is not running.
        all.forEach(task -> countedThrough.put(task.taskId(), machine.history().countedThrough(task.taskId())));
        List<Revisions> tasks = all.stream()
                .filter(task -> state.startedTask(task.shown().getLast().id()).isPresent())
                .toList();
        boolean more = false;
        for (Revisions revisions : tasks) {
            long id = revisions.taskId();
            long after = Math.max(
                    machine.history().countedThrough(id),
                    revisions.expiredThrough(feed -> Objects.requireNonNull(state.markOfPart(feed))));
            TaskEntry task = revisions.at(after + 1);
            long decided = machine.decidedThrough(FeedId.results(task.id()));
            OutcomeReader reader = new OutcomeReader(machine, task, after, nowMs);
            if (reader.read(decided, Math.ceilDiv(MAX_STEPS, tasks.size()))) {
                unreadableSinceMs.remove(id);
                more |= reader.through() < revisions.through(machine::decidedThrough);
            } else {
                unreadableSinceMs.putIfAbsent(id, links.platform().clock().monotonicMs());
            }
            reader.runs().forEach(run -> additions.add(new Entry.Addition(Subject.ofTask(task.name()), id, run)));
            countedThrough.put(id, reader.through());
        }
        unreadableSinceMs.keySet().retainAll(countedThrough.keySet());
        return more;
    }
}
