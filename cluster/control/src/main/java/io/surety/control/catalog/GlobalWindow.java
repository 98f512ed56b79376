package io.surety.control.catalog;

import io.surety.protocol.ColumnType;
import io.surety.query.plan.Expression;
import io.surety.query.plan.GlobalAggregate;
import io.surety.query.plan.Measure;
import io.surety.query.plan.QueryPlan;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A window over the counts of a measure. Tasks that use the same one share its trees and its rank queries. */
public record GlobalWindow(Measure measure, long seconds) {
    public static GlobalWindow of(GlobalAggregate aggregate) {
        return new GlobalWindow(aggregate.measure(), aggregate.windowSeconds());
    }

    /**
     * The window that counts a result's {@code slide_readings}. Any unfiltered counts that the task has will do. Counts have
     * one length, so under a calendar the partitions count the readings, and this only tells which slides have closed.
     */
    public static GlobalWindow newestSlideOf(QueryPlan plan) {
        long stepSeconds =
                plan.calendar() != null ? 1 : plan.schedule().evenSteps().stepSeconds();
        Integer weight = plan.weightColumn();
        if (weight != null) {
            return new GlobalWindow(new Measure(new Expression.Input(weight, ColumnType.BIGINT), null), stepSeconds);
        }
        Measure measure = plan.globals().stream()
                .map(GlobalAggregate::measure)
                .filter(candidate -> candidate.filter() == null)
                .findFirst()
                .orElse(Measure.EVERY_READING);
        return new GlobalWindow(measure, stepSeconds);
    }

    public static List<GlobalWindow> allOf(QueryPlan plan) {
        return Stream.concat(plan.globals().stream().map(GlobalWindow::of), Stream.of(newestSlideOf(plan)))
                .distinct()
                .toList();
    }

    /** Of all a plan's windows, keyed ones included. */
    public static long longestSeconds(QueryPlan plan) {
        return allOf(plan).stream()
                .mapToLong(GlobalWindow::seconds)
                .reduce(plan.keyed() == null ? 0 : plan.keyed().longestWindowSeconds(), Math::max);
    }

    /** No result past the returned slide depends on the given one. */
    public static long lastHolding(QueryPlan plan, long slide) {
        return plan.calendar() == null
                ? slide + longestSeconds(plan) - 1
                : plan.schedule()
                        .endFrom(slide + Objects.requireNonNull(plan.keyed()).lookBackSeconds());
    }

    /** A result depends on the slides past the returned one. */
    public static long heldAfter(QueryPlan plan, long windowEnd) {
        return plan.calendar() == null
                ? windowEnd - longestSeconds(plan)
                : Objects.requireNonNull(plan.keyed()).readsAfter(plan.schedule(), windowEnd);
    }

    /** The windows that some tasks keep over one measure. */
    public static List<GlobalWindow> over(Measure measure, List<TaskEntry> tasks) {
        return tasks.stream()
                .flatMap(task -> allOf(task.plan()).stream())
                .filter(window -> window.measure.equals(measure))
                .distinct()
                .toList();
    }

    /** Tasks that need only its totals use it apart from those that rank it, so that they never wait for its trees. */
    public boolean isRankedBy(TaskEntry task) {
        return !quantilesFor(List.of(task)).isEmpty();
    }

    /** The quantiles that these tasks ask of this window. */
    public List<BigDecimal> quantilesFor(List<TaskEntry> tasks) {
        return List.copyOf(tasks.stream()
                .flatMap(task -> task.plan().globals().stream())
                .filter(aggregate -> aggregate.kind() == GlobalAggregate.Kind.QUANTILE
                        && of(aggregate).equals(this))
                .map(GlobalAggregate::quantile)
                .collect(Collectors.toCollection(TreeSet::new)));
    }
}
