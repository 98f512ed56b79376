package io.surety.cluster.root;

import io.surety.cluster.catalog.GlobalWindow;
import io.surety.cluster.catalog.Overload;
import io.surety.cluster.catalog.StreamEntry;
import io.surety.cluster.catalog.TaskEntry;
import io.surety.cluster.control.ResultHeader;
import io.surety.cluster.net.Async;
import io.surety.cluster.net.ClusterClock;
import io.surety.operators.Globals;
import io.surety.platform.Loop;
import io.surety.query.manifest.Contract;
import io.surety.query.plan.GlobalAggregate;
import io.surety.query.plan.QueryPlan;
import io.surety.storage.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one task's contract: the one place that decides when a result may be less than exact, and that labels it. It is
 * consulted about the oldest undecided result while the exact answer to that is not in, and about every exact answer,
 * which may be more than an overloaded cluster can afford.
 */
final class ContractKeeper {
    /** Input that moved this recently is catching up, and will soon give the exact answer. */
    private static final long CATCHING_UP_MS = 100;

    private static final long RETRY_MS = 100;
    private static final long OVERDUE_RETRY_MS = 300;

    private final ClusterClock clock;
    private final Loop loop;
    private final Map<GlobalWindow, WindowSeries> series;
    private final RowProgress rows;
    private final Runnable wake;
    private final Supplier<Overload> overload;
    private final HeldQuantiles held;
    private final long startedAtMs;
    private Loop.@Nullable Timer timer;
    private long timerAtMs;
    private boolean asking;
    private long nextAskAtMs;
    private long exactAtMs;
    private long estimatedSlide = Long.MIN_VALUE;
    private @Nullable Globals bestEstimate;
    private long coveredSlide = Long.MIN_VALUE;
    private ResultHeader.@Nullable Coverage coverage;

    /** Why the results up to a slide were held up, as seen when the last of them needed a remedy or came due. */
    private String obstacle = "";

    private long obstacleThrough = Long.MIN_VALUE;

    /** The last overload, and the slide up to which results may bear its marks. */
    private String overloadCause = "";

    private long overloadThrough = Long.MIN_VALUE;

    ContractKeeper(
            ClusterClock clock,
            Loop loop,
            Map<GlobalWindow, WindowSeries> series,
            RowProgress rows,
            Supplier<Overload> overload,
            Runnable wake) {
        this.overload = overload;
        this.clock = clock;
        this.loop = loop;
        this.series = series;
        this.rows = rows;
        this.wake = wake;
        this.held = new HeldQuantiles(series);
        this.startedAtMs = clock.nowMs();
    }

    /** The globals to decide, given the exact ones. They differ only for a task that is on its fallback. */
    Globals affordable(TaskEntry task, long windowEnd, Globals exact, boolean onFallback) {
        exactAtMs = clock.nowMs();
        Contract.Fallback fallback = task.contractAt(windowEnd).contract().fallback();
        if (fallback == null || !onFallback) {
            held.release(task);
            return exact;
        }
        noteOverload(windowEnd);
        return held.hold(task, windowEnd, exact, fallback.rankError());
    }

    /** Globals that the contract allows now, or null. Arranges to wake the root when that may change. */
    @Nullable
    Globals approximateGlobals(StreamEntry stream, TaskEntry task, long windowEnd) {
        Contract contract = task.contractAt(windowEnd).contract();
        Deadlines deadlines = Deadlines.of(windowEnd, stream.schema().latenessMs(), contract);
        if (!isTime(deadlines.estimateAtMs())) {
            return null;
        }
        long nowMs = clock.nowMs();
        noteObstacle(
                stream,
                nowMs < deadlines.closeAtMs()
                        ? "slide " + windowEnd + " to close"
                        : WindowSeries.slowest(series.values()).waitingFor(),
                windowEnd);
        boolean canAnswer = task.plan().globals().stream().allMatch(GlobalAggregate::mayBeApproximate);
        if (!canAnswer || (contract.rankError() == 0 && contract.fallback() == null)) {
            return null;
        }
        if (estimatedSlide != windowEnd) {
            estimatedSlide = windowEnd;
            bestEstimate = null;
            nextAskAtMs = nowMs < deadlines.closeAtMs()
                    ? nowMs
                    : WindowSeries.slowest(series.values()).progressedAtMs() + CATCHING_UP_MS;
        }
        Contract.Fallback fallback = contract.fallback();
        double allowed =
                fallback != null && isTime(deadlines.degradeAtMs()) ? fallback.rankError() : contract.rankError();
        if (stream.definition().maxRate() == 0) {
            obstacle += "; with no max_rate, no rank error could be proven";
        } else if (bestEstimate != null && bestEstimate.rankError() < 1) {
            obstacle += String.format(Locale.ROOT, "; the best proven rank error was %.2g", bestEstimate.rankError());
        }
        if (bestEstimate != null && bestEstimate.rankError() <= allowed) {
            return bestEstimate;
        }
        if (!asking && isTime(nextAskAtMs)) {
            estimate(stream, task, windowEnd, nowMs > deadlines.withholdAtMs() ? OVERDUE_RETRY_MS : RETRY_MS);
        }
        return null;
    }

    /** The rows that the contract allows a result to go without now, or null. */
    ResultHeader.@Nullable Coverage partialCoverage(StreamEntry stream, TaskEntry task, long windowEnd) {
        Contract contract = task.contractAt(windowEnd).contract();
        if (!isTime(
                Deadlines.of(windowEnd, stream.schema().latenessMs(), contract).withholdAtMs())) {
            return null;
        }
        // Rows that follow hard on late globals are not what held the result up.
        boolean globalsWereLate = windowEnd <= obstacleThrough && clock.nowMs() - exactAtMs < OVERDUE_RETRY_MS;
        noteObstacle(stream, globalsWereLate ? obstacle : rows.waitingFor(windowEnd), windowEnd);
        Contract.Fallback fallback = contract.fallback();
        if (fallback == null || !mayWithhold(task, contract)) {
            return null;
        }
        if (coveredSlide == windowEnd && coverage != null && coverage.share() >= fallback.minCoverage()) {
            return coverage;
        }
        long askAtMs = Math.max(
                coveredSlide == windowEnd ? nextAskAtMs : 0, rows.laggardsProgressedAtMs(windowEnd) + CATCHING_UP_MS);
        if (!asking && isTime(askAtMs)) {
            coveredSlide = windowEnd;
            coverage = null;
            ask(rows.coverageAt(windowEnd), OVERDUE_RETRY_MS, found -> coverage = found.orElse(null));
        }
        return null;
    }

    /** The headers of the results in (after, through], decided now: one for each contract that governs some. */
    Span label(StreamEntry stream, TaskEntry task, long after, long through, ResultHeader.@Nullable Coverage partial) {
        List<Span.Item> headers = new ArrayList<>();
        long done = after;
        while (done < through) {
            TaskEntry.EarlierContract terms = task.contractAt(done + 1);
            Contract contract = terms.contract();
            long ceilingMs = stream.definition().wallClock() ? contract.ceilingMs() : 0;
            ResultHeader.Coverage covered = partial != null
                    ? partial
                    : new ResultHeader.Coverage(
                            List.of(), mayWithhold(task, contract) ? rows.lastKnownCounts() : List.of());
            String cause = ceilingMs == 0 ? "" : cause(stream, task.resultAfter(done), ceilingMs);
            done = Math.min(through, terms.through());
            headers.add(new Span.Item(
                    done, new ResultHeader(clock.nowMs(), ceilingMs, contract.rankError(), cause, covered).encode()));
        }
        return new Span(after, through, headers);
    }

    private static boolean mayWithhold(TaskEntry task, Contract contract) {
        return contract.fallback() != null
                && contract.fallback().minCoverage() < 1
                && task.plan().rowsStandAlone();
    }

    private String cause(StreamEntry stream, long windowEnd, long ceilingMs) {
        noteOverload(windowEnd);
        if (windowEnd <= overloadThrough) {
            return "overload: " + overloadCause;
        }
        if (startedAtMs > windowEnd * 1000 + Math.min(ceilingMs, stream.schema().latenessMs())
                && windowEnd > obstacleThrough) {
            return "the controller changed over";
        }
        if (windowEnd <= obstacleThrough) {
            return "waited for " + obstacle;
        }
        return clock.nowMs() > windowEnd * 1000 + ceilingMs ? "the task was catching up" : "";
    }

    private void noteOverload(long windowEnd) {
        if (overload.get().declared()) {
            overloadCause = overload.get().cause();
            overloadThrough = Math.max(overloadThrough, windowEnd);
        }
    }

    /** A result that waits holds up every later one that is due by then. */
    private void noteObstacle(StreamEntry stream, String waitingFor, long windowEnd) {
        noteOverload(windowEnd);
        obstacle = waitingFor;
        obstacleThrough = Math.max(windowEnd, stream.schema().closedThrough(clock.nowMs()));
    }

    private void estimate(StreamEntry stream, TaskEntry task, long windowEnd, long retryMs) {
        List<GlobalWindow> windows = List.copyOf(series.keySet());
        List<CompletableFuture<WindowEstimator.Estimate>> estimates = series.values().stream()
                .map(window -> window.estimator().estimate(stream, windowEnd))
                .toList();
        ask(Async.all(loop, estimates), retryMs, found -> {
            Globals globals = globalsOf(task.plan(), window -> found.get(windows.indexOf(window)));
            if (estimatedSlide == windowEnd
                    && globals != null
                    && (bestEstimate == null || globals.rankError() <= bestEstimate.rankError())) {
                bestEstimate = globals;
            }
        });
    }

    private static @Nullable Globals globalsOf(
            QueryPlan plan, Function<GlobalWindow, WindowEstimator.Estimate> estimates) {
        List<@Nullable Long> values = new ArrayList<>();
        double error = 0;
        for (GlobalAggregate aggregate : plan.globals()) {
            RankEvidence evidence =
                    estimates.apply(GlobalWindow.of(aggregate)).evidence().get(aggregate.quantile());
            if (evidence == null) {
                return null;
            }
            values.add(evidence.value());
            error = Math.max(error, evidence.error(aggregate.quantile()));
        }
        return new Globals(
                values, estimates.apply(GlobalWindow.newestSlideOf(plan)).present(), error, null);
    }

    private <T> void ask(CompletableFuture<T> question, long retryMs, Consumer<T> onAnswer) {
        asking = true;
        loop.when(question, answer -> {
            asking = false;
            nextAskAtMs = clock.nowMs() + retryMs;
            onAnswer.accept(answer);
            wake.run();
        });
    }

    /** Whether a moment has come. If not, the root is woken then, or earlier. */
    private boolean isTime(long atMs) {
        long nowMs = clock.nowMs();
        if (nowMs >= atMs) {
            return true;
        }
        if (timer == null || atMs < timerAtMs) {
            if (timer != null) {
                timer.cancel();
            }
            timerAtMs = atMs;
            timer = loop.schedule(atMs - nowMs, () -> {
                timer = null;
                wake.run();
            });
        }
        return false;
    }
}
