package io.surety.operators.keyed;

import io.surety.operators.Slice;
import io.surety.operators.expression.Failed;
import io.surety.operators.expression.Failure;
import io.surety.operators.expression.Scalars;
import io.surety.operators.keyed.aggregate.Accumulator;
import io.surety.operators.keyed.aggregate.Aggregator;
import io.surety.operators.keyed.aggregate.Aggregators;
import io.surety.operators.keyed.aggregate.Counts;
import io.surety.operators.keyed.aggregate.Extremes;
import io.surety.operators.keyed.aggregate.GroupSet;
import io.surety.operators.keyed.aggregate.Increases;
import io.surety.operators.keyed.aggregate.Integrals;
import io.surety.operators.keyed.aggregate.Lasts;
import io.surety.operators.keyed.aggregate.OrderedCounts;
import io.surety.operators.keyed.aggregate.Steps;
import io.surety.operators.keyed.aggregate.WindowReadings;
import io.surety.operators.keyed.index.ValueIndexes;
import io.surety.operators.keyed.threshold.Motion;
import io.surety.operators.keyed.threshold.Thresholds;
import io.surety.operators.stage.GroupFailures;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Measure;
import io.surety.query.plan.Quantile;
import io.surety.query.plan.QueryPlan;
import io.surety.query.plan.WindowAggregate;
import io.surety.query.plan.WindowAggregation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** Chooses the accumulators for a window's aggregates, and reads the aggregates' values from them. */
final class AggregateColumns {
    /** One aggregate's value for each group. Where it has a failure, the value leaves out the readings that failed. */
    record Column(IntPredicate isNull, IntToLongFunction value, IntFunction<@Nullable Failed> failure) {
        Column(IntPredicate isNull, IntToLongFunction value) {
            this(isNull, value, _ -> null);
        }

        Column failingWith(GroupFailures readings) {
            return new Column(isNull, value, group -> {
                Failure ofReading = readings.of(group);
                return ofReading == null ? failure.apply(group) : new Failed(ofReading, null);
            });
        }
    }

    /** A QUANTILE_EXCEEDS aggregate, with the threshold that it is at. */
    private static final class Comparison {
        final WindowAggregate aggregate;
        final Thresholds thresholds;
        boolean hasThreshold;

        @Nullable
        Failure ofBound;

        Comparison(WindowAggregate aggregate, Thresholds thresholds) {
            this.aggregate = aggregate;
            this.thresholds = thresholds;
        }
    }

    private final WindowAggregation plan;
    private final QueryPlan query;
    private final BlockWindow window;
    private final GroupSet touched;
    private final ValueIndexes indexes;
    private final List<Column> columns = new ArrayList<>();
    private final List<Comparison> comparisons = new ArrayList<>();
    private final List<Steps> steps = new ArrayList<>();
    private final List<Integrals> integrals = new ArrayList<>();
    private final List<Aggregator> finished = new ArrayList<>();
    private final Map<WindowAggregate, Aggregator> ofParts = new HashMap<>();
    private final Map<Measure, OrderedCounts> orderedCounts = new HashMap<>();
    private final Accumulator presence;
    private @Nullable Accumulator ofEveryReading;
    private Measure everyReading = Measure.EVERY_READING;
    private boolean nullnessChanged;

    AggregateColumns(
            WindowAggregation plan, QueryPlan query, BlockWindow window, GroupSet touched, ValueIndexes indexes) {
        this.plan = plan;
        this.query = query;
        this.window = window;
        this.touched = touched;
        this.indexes = indexes;
        for (WindowAggregate aggregate : plan.aggregates()) {
            columns.add(columnOf(aggregate).failingWith(window.failuresOf(aggregate.measure())));
        }
        presence = ofEveryReading != null ? ofEveryReading : register(Measure.EVERY_READING, new Counts());
    }

    List<Column> columns() {
        return columns;
    }

    boolean hasRow(int group) {
        boolean has = !presence.isEmpty(group);
        // A value may hold from before the window, and windows would not add up without it.
        for (int i = 0; !has && i < integrals.size(); i++) {
            has = !integrals.get(i).isEmpty(group);
        }
        return has;
    }

    /** Whether a group's earlier readings may bear on this result or a later one. */
    boolean remembers(int group, long windowEnd) {
        for (Steps each : steps) {
            if (each.reaches(group, startMs(windowEnd))) {
                return true;
            }
        }
        return false;
    }

    /** Why it is unknown which groups have rows, if it is. The measure of every reading fails only with the WHERE. */
    @Nullable
    Failure failureOfWhere() {
        return window.failuresOf(everyReading).ofAny();
    }

    boolean someBoundFails() {
        return comparisons.stream().anyMatch(comparison -> comparison.ofBound != null);
    }

    boolean overflows(int group) {
        for (int i = 0; i < finished.size(); i++) {
            if (finished.get(i).overflows(group)) {
                return true;
            }
        }
        return false;
    }

    /** Works towards a slide's thresholds, and says whether all are there. */
    boolean moveThresholds(Scalars scalars, Slice slice) {
        for (Comparison comparison : comparisons) {
            Long threshold = scalars.threshold(comparison.aggregate);
            if (threshold != null && !comparison.thresholds.moveTo(threshold, slice)) {
                return false;
            }
            Expression bound =
                    Objects.requireNonNull(comparison.aggregate.bound()).value();
            Failure ofBound = threshold == null ? scalars.evaluate(bound).failure(0) : null;
            nullnessChanged |= comparison.hasThreshold != (threshold != null) || comparison.ofBound != ofBound;
            comparison.ofBound = ofBound;
            comparison.hasThreshold = threshold != null;
        }
        return true;
    }

    /** Takes the touched groups, and adds those whose rows may have changed. Their columns can then be read. */
    void findChanged(long windowEnd, GroupSet changed) {
        for (Integrals each : integrals) {
            each.moveEdges(startMs(windowEnd), windowEnd * 1000, window.groupCapacity(), changed);
        }
        for (Accumulator accumulator : window.accumulators()) {
            accumulator.findChanged(touched, changed);
        }
        if (window.takeFailuresChanged()) {
            changed.addAll(touched);
        }
        if (nullnessChanged) {
            changed.addEverything();
        }
        nullnessChanged = false;
        touched.clear();
    }

    /** Says whether more is waiting. */
    boolean prepare(Slice slice) {
        boolean more = false;
        for (Comparison comparison : comparisons) {
            more |= comparison.thresholds.prepare(slice);
        }
        return more;
    }

    void close() {
        comparisons.forEach(comparison -> comparison.thresholds.close());
    }

    private long startMs(long windowEnd) {
        return window.startOf(windowEnd) * 1000;
    }

    private Column columnOf(WindowAggregate aggregate) {
        Measure measure = aggregate.measure();
        return switch (aggregate.kind()) {
            case MIN, MAX -> {
                Extremes extremes = register(
                        measure,
                        new Extremes(
                                aggregate.kind(), window.readingsOf(measure), plan.windowSeconds(), query.schedule()));
                yield new Column(extremes::isEmpty, extremes::extreme);
            }
            case ARG_MIN -> {
                Extremes firsts = new Extremes(
                        aggregate.kind(), window.readingsInOrderOf(aggregate), plan.windowSeconds(), query.schedule());
                window.follow(aggregate, firsts);
                yield new Column(firsts::isEmpty, firsts::extreme);
            }
            case ARG_MAX -> {
                Lasts lasts = new Lasts();
                window.follow(aggregate, lasts);
                yield new Column(lasts::isEmpty, lasts::value);
            }
            case INCREASE ->
                stepsOf(aggregate, new Increases(aggregate.gapMs(), aggregate.argumentType(), aggregate.type()));
            case INTEGRAL -> {
                integrals.add(new Integrals(aggregate.gapMs(), aggregate.argumentType(), aggregate.type()));
                yield stepsOf(aggregate, integrals.getLast());
            }
            case QUANTILE -> {
                OrderedCounts counts = orderedCounts.computeIfAbsent(
                        measure, _ -> register(measure, new OrderedCounts(plan.windowSeconds())));
                yield new Column(counts::isEmpty, counts.select(Quantile.of(aggregate.quantile())));
            }
            case QUANTILE_EXCEEDS -> comparisonOf(aggregate);
            default -> aggregate.part() == 0 ? resultOf(aggregatorOf(aggregate)) : partOf(aggregate);
        };
    }

    private Column stepsOf(WindowAggregate aggregate, Steps accumulator) {
        window.follow(aggregate, accumulator);
        steps.add(accumulator);
        return resultOf(accumulator.totals());
    }

    private Column resultOf(Aggregator aggregator) {
        finished.add(aggregator);
        return new Column(
                group -> aggregator.isNull(group) || aggregator.overflows(group),
                aggregator::finish,
                group -> aggregator.overflows(group) ? Failed.sumOf(aggregator.wideSum(group)) : null);
    }

    private Column partOf(WindowAggregate part) {
        WindowAggregate whole = new WindowAggregate(part.kind(), part.measure(), part.quantile(), null, part.type());
        Aggregator aggregator = ofParts.computeIfAbsent(whole, this::aggregatorOf);
        return new Column(_ -> false, group -> aggregator.part(group, part.part() - 1));
    }

    private Aggregator aggregatorOf(WindowAggregate aggregate) {
        return register(
                aggregate.measure(),
                Aggregators.of(aggregate.kind(), aggregate.quantile(), aggregate.argumentType(), aggregate.type()));
    }

    private Column comparisonOf(WindowAggregate aggregate) {
        Measure measure = aggregate.measure();
        WindowReadings readings = window.readingsOf(measure);
        Thresholds thresholds = register(
                measure,
                new Thresholds(
                        Quantile.of(aggregate.quantile()),
                        Motion.of(Objects.requireNonNull(aggregate.bound()).value(), query, plan.windowSeconds()),
                        readings,
                        plan.windowSeconds(),
                        indexes.open(plan, measure, readings),
                        window.beforeGrowth()));
        Comparison comparison = new Comparison(aggregate, thresholds);
        comparisons.add(comparison);
        return new Column(
                group -> !comparison.hasThreshold || thresholds.isEmpty(group),
                group -> thresholds.isAbove(group) ? 1 : 0,
                _ -> comparison.ofBound == null ? null : new Failed(comparison.ofBound, null));
    }

    private <A extends Accumulator> A register(Measure measure, A accumulator) {
        window.register(measure, accumulator);
        // A stream's own columns are never null.
        if (measure.filter() == null && (measure.value() == null || measure.value() instanceof Expression.Input)) {
            ofEveryReading = accumulator;
            everyReading = measure;
        }
        return accumulator;
    }
}
