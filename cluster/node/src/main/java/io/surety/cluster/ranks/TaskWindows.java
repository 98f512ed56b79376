package io.surety.cluster.ranks;

import io.surety.control.catalog.GlobalWindow;
import io.surety.control.catalog.StreamEntry;
import io.surety.mesh.Async;
import io.surety.operators.Globals;
import io.surety.operators.GlobalsBuilder;
import io.surety.platform.Loop;
import io.surety.query.plan.GlobalAggregate;
import io.surety.query.plan.QueryPlan;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The windows that one task's global aggregates come from. Under a plan with a fault, they fail every result. */
public record TaskWindows(QueryPlan plan, Map<GlobalWindow, WindowSeries> series) {
    /** In place of 0, where a missing reading cannot move the answer, but could make the query fail. */
    private static final double LEAST_ERROR = 1e-9;

    public WindowSeries of(GlobalWindow window) {
        return Objects.requireNonNull(series.get(window));
    }

    public WindowSeries slowest() {
        return series.values().stream()
                .min(Comparator.comparingLong(WindowSeries::newest))
                .orElseThrow();
    }

    /** How far all of them are known past a slide that the task has decided. */
    public long throughFrom(long decided) {
        return series.values().stream()
                .mapToLong(window -> window.throughFrom(decided))
                .min()
                .orElseThrow();
    }

    public boolean emptyAt(long slide) {
        return plan.fault() == null
                && plan.calendar() == null
                && series.values().stream().allMatch(window -> window.at(slide).isEmpty());
    }

    /** The next slide at which some window may differ, or Long.MAX_VALUE. */
    public long changeAfter(long slide) {
        return series.values().stream()
                .mapToLong(window -> window.changeAfter(slide))
                .min()
                .orElseThrow();
    }

    public Globals exactAt(long slide) {
        if (plan.fault() != null) {
            return new Globals(Globals.ofEmptyWindows(plan).values(), 0, 0, plan.fault());
        }
        if (plan.calendar() != null) {
            return new GlobalsBuilder().build(Globals.UNCOUNTED, 0);
        }
        return WindowSummary.globalsOf(plan, window -> of(window).at(slide));
    }

    /** The globals as far as they can be seen now; empty if nothing is proven about one of them. */
    public CompletableFuture<Optional<Globals>> estimate(Loop loop, StreamEntry stream, long slide) {
        if (plan.fault() != null) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        // Rows are made from whole slides, so the partitions count the readings of a result that has some.
        List<GlobalWindow> windows = plan.keyed() == null
                ? List.copyOf(series.keySet())
                : plan.globals().stream().map(GlobalWindow::of).distinct().toList();
        List<CompletableFuture<WindowEstimator.Estimate>> estimates = windows.stream()
                .map(window -> of(window).estimate(stream, slide))
                .toList();
        return Async.all(loop, estimates).thenApply(found -> globalsOf(window -> found.get(windows.indexOf(window))));
    }

    private Optional<Globals> globalsOf(Function<GlobalWindow, WindowEstimator.Estimate> estimates) {
        GlobalsBuilder globals = new GlobalsBuilder();
        double error = 0;
        for (GlobalAggregate aggregate : plan.globals()) {
            WindowEstimator.Estimate estimate = estimates.apply(GlobalWindow.of(aggregate));
            if (estimate.failures() > 0) {
                globals.addFailed(aggregate, estimate.present(), estimate.failures());
                continue;
            }
            RankEvidence evidence = estimate.evidence().get(aggregate.quantile());
            if (evidence == null) {
                return Optional.empty();
            }
            globals.add(evidence.value());
            error = Math.max(error, evidence.error(aggregate.quantile()));
            if (evidence.maxMissing() > 0 && aggregate.measure().canFail()) {
                error = Math.max(error, LEAST_ERROR);
            }
        }
        if (plan.keyed() != null) {
            return Optional.of(globals.build(Globals.UNCOUNTED, error));
        }
        WindowEstimator.Estimate newest = estimates.apply(GlobalWindow.newestSlideOf(plan));
        boolean sawReadings = plan.globals().stream()
                .anyMatch(
                        aggregate -> estimates.apply(GlobalWindow.of(aggregate)).seen());
        // A quantile that is only carried over from an earlier slide has seen none of this one's readings.
        return sawReadings && !newest.seen() ? Optional.empty() : Optional.of(globals.build(newest.present(), error));
    }
}
