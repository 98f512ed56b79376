package io.surety.cluster.root;

import io.surety.cluster.catalog.GlobalWindow;
import io.surety.cluster.catalog.StreamEntry;
import io.surety.cluster.catalog.TaskEntry;
import io.surety.cluster.control.ControlMachine;
import io.surety.cluster.control.ControlReplica;
import io.surety.cluster.dataflow.NodeServices;
import io.surety.cluster.feed.FeedId;
import io.surety.cluster.net.Async;
import io.surety.cluster.net.ClusterClock;
import io.surety.operators.Globals;
import io.surety.storage.Span;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Decides one task's results, in two steps: the globals, which the keyed operators then work from; and the header, once
 * every partition has its rows. It keeps nothing that the next leader's root cannot read from the control state.
 */
final class TaskRoot {
    private static final int MAX_GLOBALS_PER_DECISION = 4_096;
    private static final long RETRY_DELAY_MS = 25;

    private final NodeServices services;
    private final ControlReplica control;
    private final long taskId;
    private final Map<GlobalWindow, WindowSeries> series;
    private final Runnable onDecision;
    private final Labeller labeller;
    private final long[] rowsThrough;
    private final Set<FeedId> deciding = new HashSet<>();
    private boolean stopped;

    TaskRoot(
            NodeServices services,
            ControlReplica control,
            TaskEntry task,
            Map<GlobalWindow, WindowSeries> series,
            Runnable onDecision) {
        this.services = services;
        this.control = control;
        this.taskId = task.id();
        this.series = series;
        this.onDecision = onDecision;
        this.labeller = new Labeller(services.links().clock());
        this.rowsThrough =
                new long[task.plan().keyed() == null ? 0 : stream().partitions().size()];
        for (int partition = 0; partition < rowsThrough.length; partition++) {
            rowsThrough[partition] = resultsThrough();
            followRows(partition);
        }
    }

    boolean uses(GlobalWindow window) {
        return series.containsKey(window);
    }

    long globalsThrough() {
        return control.machine().decidedThrough(FeedId.globals(taskId));
    }

    long resultsThrough() {
        return control.machine().decidedThrough(FeedId.results(taskId));
    }

    /** Proposes whatever can be decided now. */
    void advance() {
        if (stopped || services.links().clock().nowMs() == ClusterClock.UNKNOWN) {
            return;
        }
        long known =
                series.values().stream().mapToLong(WindowSeries::through).min().orElseThrow();
        FeedId globals = FeedId.globals(taskId);
        if (known > globalsThrough() && !deciding.contains(globals)) {
            ControlMachine.Decision decision = new ControlMachine.Decision(globals, globalsUpTo(known));
            labeller.noteGlobals(task(), decision.span());
            decide(
                    rowsThrough.length > 0
                            ? List.of(decision)
                            : List.of(decision, headersUpTo(decision.span().through())));
        }
        long rows = Math.min(globalsThrough(), Arrays.stream(rowsThrough).min().orElse(Long.MIN_VALUE));
        if (rows > resultsThrough() && !deciding.contains(FeedId.results(taskId))) {
            decide(List.of(headersUpTo(rows)));
        }
    }

    String waitingFor() {
        if (globalsThrough() > resultsThrough()) {
            int slowest = IntStream.range(0, rowsThrough.length)
                    .boxed()
                    .min(Comparator.comparingLong(partition -> rowsThrough[partition]))
                    .orElse(0);
            return "the rows of partition " + slowest;
        }
        return series.values().stream()
                .min(Comparator.comparingLong(WindowSeries::through))
                .orElseThrow()
                .waitingFor();
    }

    void stop() {
        stopped = true;
    }

    private Span globalsUpTo(long known) {
        TaskEntry task = task();
        long after = globalsThrough();
        List<Span.Item> items = new ArrayList<>();
        long next = task.resultAfter(after);
        while (next <= known) {
            long slide = next;
            if (series.values().stream().allMatch(window -> window.at(slide).isEmpty())) {
                long change = series.values().stream()
                        .mapToLong(window -> window.changeAfter(slide))
                        .min()
                        .orElseThrow();
                next = task.resultAfter(Math.min(change - 1, known));
                continue;
            }
            Globals globals = WindowSummary.globalsOf(
                    task.plan(),
                    window -> Objects.requireNonNull(series.get(window)).at(slide));
            items.add(new Span.Item(slide, globals.encode()));
            if (items.size() == MAX_GLOBALS_PER_DECISION) {
                return new Span(after, slide, items);
            }
            next = task.resultAfter(slide);
        }
        return new Span(after, known, items);
    }

    private ControlMachine.Decision headersUpTo(long through) {
        return new ControlMachine.Decision(
                FeedId.results(taskId), labeller.label(stream(), task(), resultsThrough(), through));
    }

    private void decide(List<ControlMachine.Decision> decisions) {
        FeedId feed = decisions.getFirst().feed();
        deciding.add(feed);
        Runnable done = () -> {
            deciding.remove(feed);
            if (!stopped) {
                onDecision.run();
            }
        };
        control.loop()
                .when(
                        control.decide(decisions),
                        _ -> done.run(),
                        _ -> control.loop().schedule(RETRY_DELAY_MS, done));
    }

    private void followRows(int partition) {
        Async.insist(
                control.loop(),
                () -> !stopped,
                () -> services.feeds().reader().reach(FeedId.rows(taskId, partition), rowsThrough[partition]),
                through -> {
                    rowsThrough[partition] = through;
                    labeller.noteRows(partition);
                    followRows(partition);
                    advance();
                });
    }

    private TaskEntry task() {
        return control.state().map().task(taskId).orElseThrow();
    }

    private StreamEntry stream() {
        return control.state().map().stream(task().streamId()).orElseThrow();
    }
}
