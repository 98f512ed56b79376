package io.surety.stages.root;

import io.surety.control.catalog.StreamEntry;
import io.surety.mesh.Async;
import io.surety.operators.Globals;
import io.surety.platform.Loop;
import io.surety.query.plan.GlobalAggregate;
import io.surety.query.plan.GlobalWindow;
import io.surety.query.plan.Quantile;
import io.surety.query.plan.QueryPlan;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The windows that one task's global aggregates come from. */
record TaskWindows(QueryPlan plan, Map<GlobalWindow, WindowSeries> series) implements ContractKeeper.Windows {
    /** The rest allows for ranks being whole numbers. */
    private static final double SHARE_OF_ERROR = 0.9;

    WindowSeries of(GlobalWindow window) {
        return Objects.requireNonNull(series.get(window));
    }

    WindowSeries slowest() {
        return series.values().stream()
                .min(Comparator.comparingLong(WindowSeries::through))
                .orElseThrow();
    }

    @Override
    public String waitingFor() {
        return slowest().waitingFor();
    }

    @Override
    public long progressedAtMs() {
        return slowest().progressedAtMs();
    }

    boolean emptyAt(long slide) {
        return series.values().stream().allMatch(window -> window.at(slide).isEmpty());
    }

    /** The next slide at which some window may differ, or Long.MAX_VALUE. */
    long changeAfter(long slide) {
        return series.values().stream()
                .mapToLong(window -> window.changeAfter(slide))
                .min()
                .orElseThrow();
    }

    Globals exactAt(long slide) {
        return WindowSummary.globalsOf(plan, window -> of(window).at(slide));
    }

    /** The first slide keeps its exact quantiles, since the values on each side of them are found only from then on. */
    @Override
    public Globals rounded(long taskId, long slide, Globals exact, double error) {
        series.values().forEach(window -> window.forgetExtras(taskId));
        if (error == 0 || exact.failure() != null) {
            return exact;
        }
        BigDecimal margin = BigDecimal.valueOf(error * SHARE_OF_ERROR).setScale(Quantile.MAX_SCALE, RoundingMode.FLOOR);
        List<@Nullable Long> values = new ArrayList<>(exact.values());
        double worst = 0;
        for (int index = 0; index < values.size() && plan.followsGlobalQuantiles(); index++) {
            GlobalAggregate aggregate = plan.globals().get(index);
            if (aggregate.mayBeApproximate()) {
                WindowSeries window = of(GlobalWindow.of(aggregate));
                RankEvidence low = window.alsoFind(
                        taskId, aggregate.quantile().subtract(margin).max(BigDecimal.ZERO), slide);
                RankEvidence high =
                        window.alsoFind(taskId, aggregate.quantile().add(margin).min(BigDecimal.ONE), slide);
                RankEvidence round = low == null || high == null ? null : RankEvidence.roundest(low, high);
                if (round != null && round.error(aggregate.quantile()) <= error) {
                    values.set(index, round.value());
                    worst = Math.max(worst, round.error(aggregate.quantile()));
                }
            }
        }
        boolean byKey = plan.findsQuantilesByKey();
        return new Globals(values, exact.slideReadings(), byKey ? error : worst, null, byKey, exact.tables());
    }

    @Override
    public CompletableFuture<Optional<Globals>> estimate(Loop loop, StreamEntry stream, long slide) {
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
        List<@Nullable Long> values = new ArrayList<>();
        double error = 0;
        for (GlobalAggregate aggregate : plan.globals()) {
            RankEvidence evidence =
                    estimates.apply(GlobalWindow.of(aggregate)).evidence().get(aggregate.quantile());
            if (evidence == null) {
                return Optional.empty();
            }
            values.add(evidence.value());
            error = Math.max(error, evidence.error(aggregate.quantile()));
        }
        if (plan.keyed() != null) {
            return Optional.of(new Globals(values, Globals.UNCOUNTED, error, null));
        }
        WindowEstimator.Estimate newest = estimates.apply(GlobalWindow.newestSlideOf(plan));
        boolean sawReadings = plan.globals().stream()
                .anyMatch(
                        aggregate -> estimates.apply(GlobalWindow.of(aggregate)).seen());
        // A quantile that is only carried over from an earlier slide has seen none of this one's readings.
        return sawReadings && !newest.seen()
                ? Optional.empty()
                : Optional.of(new Globals(values, newest.present(), error, null));
    }
}
