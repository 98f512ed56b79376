package io.surety.operators.keyed;

import io.surety.operators.Globals;
import io.surety.operators.stage.Row;
import io.surety.protocol.ColumnType;
import io.surety.query.plan.Expression;
import io.surety.query.plan.WindowAggregate;
import io.surety.query.plan.WindowAggregation;
import io.surety.reference.Reading;
import io.surety.reference.Series;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A window aggregation's rows, straight from their definition. */
final class Recomputation {
    private Recomputation() {}

    /** @throws ArithmeticException if the query fails at this slide */
    static List<Row> rows(
            WindowAggregation plan, NavigableMap<Long, List<Sample>> slides, long windowEnd, Globals globals) {
        int keyCount = plan.keyPositions().size() + plan.valueGroups().size();
        long start = windowEnd - plan.windowSeconds();
        boolean looksBack = plan.aggregates().stream()
                .anyMatch(aggregate -> aggregate.kind().looksBack());
        Map<Row, List<Sample>> groups = new TreeMap<>();
        for (List<Sample> slide : slides.subMap(looksBack ? Long.MIN_VALUE : start, false, windowEnd, true)
                .values()) {
            for (Sample sample : slide) {
                if (passes(plan.where(), sample)) {
                    groups.computeIfAbsent(keyOf(plan, sample, keyCount), _ -> new ArrayList<>())
                            .add(sample);
                }
            }
        }
        List<Row> rows = new ArrayList<>();
        groups.forEach((key, history) -> {
            List<Sample> samples = history.stream()
                    .filter(sample -> sample.timeMs() >= start * 1000)
                    .toList();
            boolean hasRow = !samples.isEmpty();
            Row row = key.prefix(keyCount, keyCount + plan.aggregates().size());
            for (int i = 0; i < plan.aggregates().size(); i++) {
                WindowAggregate aggregate = plan.aggregates().get(i);
                Long value = aggregate.kind().followsOrder()
                        ? inOrder(aggregate, history, start, windowEnd)
                        : aggregate(aggregate, samples, globals);
                hasRow |= value != null && aggregate.kind() == WindowAggregate.Kind.INTEGRAL;
                if (value == null) {
                    row.setNull(keyCount + i);
                } else {
                    row.set(keyCount + i, value);
                }
            }
            if (hasRow) {
                rows.add(row);
            }
        });
        return rows;
    }

    private static Row keyOf(WindowAggregation plan, Sample sample, int keyCount) {
        Row key = new Row(keyCount);
        int column = 0;
        if (plan.keyPositions().contains(0)) {
            key.set(column++, sample.site());
        }
        if (plan.keyPositions().contains(1)) {
            key.set(column++, sample.device());
        }
        for (Expression value : plan.valueGroups()) {
            key.set(column++, evaluate(value, sample));
        }
        return key;
    }

    private static Long inOrder(WindowAggregate aggregate, List<Sample> history, long start, long end) {
        Expression sequence = aggregate.series().sequence();
        // Without a sequence, a block has the readings of one millisecond in the order of their last column.
        Series series = new Series(
                history.stream()
                        .filter(sample -> passes(aggregate.measure().filter(), sample))
                        .map(sample -> new Reading(
                                List.of(),
                                sample.timeMs(),
                                sequence == null ? sample.extra() : evaluate(sequence, sample),
                                evaluate(aggregate.measure().value(), sample)))
                        .toList(),
                start * 1000,
                end * 1000);
        return (switch (aggregate.kind()) {
                    case ARG_MIN -> series.first();
                    case ARG_MAX -> series.last();
                    case INCREASE -> series.increase(aggregate.gapMs()).map(sum -> held(sum, 0, aggregate.type()));
                    default -> series.integral(aggregate.gapMs()).map(sum -> held(sum, 3, aggregate.type()));
                })
                .orElse(null);
    }

    private static long held(BigInteger unscaled, int scale, ColumnType type) {
        return type.equals(ColumnType.DOUBLE)
                ? Double.doubleToLongBits(new BigDecimal(unscaled, scale).doubleValue())
                : unscaled.longValueExact();
    }

    private static Long aggregate(WindowAggregate aggregate, List<Sample> samples, Globals globals) {
        List<Long> values = new ArrayList<>();
        for (Sample sample : samples) {
            if (passes(aggregate.measure().filter(), sample)) {
                Expression value = aggregate.measure().value();
                values.add(value == null ? 0 : evaluate(value, sample));
            }
        }
        if (values.isEmpty()) {
            return aggregate.kind().name().startsWith("COUNT") ? Long.valueOf(0) : null;
        }
        Collections.sort(values);
        int rank = aggregate
                .quantile()
                .multiply(BigDecimal.valueOf(values.size()))
                .setScale(0, RoundingMode.CEILING)
                .intValueExact();
        long quantile = values.get(Math.max(1, rank) - 1);
        BigInteger sum = values.stream().map(BigInteger::valueOf).reduce(BigInteger.ZERO, BigInteger::add);
        Long bound = globals.values().getFirst();
        return switch (aggregate.kind()) {
            case COUNT -> (long) values.size();
            case COUNT_DISTINCT -> values.stream().distinct().count();
            case SUM -> sum.longValueExact();
            case AVG ->
                Double.doubleToLongBits(new BigDecimal(sum)
                        .divide(BigDecimal.valueOf(values.size()), new MathContext(100))
                        .doubleValue());
            case MIN -> values.getFirst();
            case MAX -> values.getLast();
            case QUANTILE -> quantile;
            case QUANTILE_EXCEEDS -> bound == null ? null : Long.valueOf(quantile > bound ? 1 : 0);
            case ARG_MIN, ARG_MAX, INCREASE, INTEGRAL ->
                throw new IllegalArgumentException("these values have lost their order");
        };
    }

    private static boolean passes(Expression condition, Sample sample) {
        return condition == null || evaluate(condition, sample) != 0;
    }

    private static long evaluate(Expression expression, Sample sample) {
        if (expression instanceof Expression.Call call) {
            long left = evaluate(call.operands().getFirst(), sample);
            long right = evaluate(call.operands().getLast(), sample);
            return switch (call.operator()) {
                case GREATER -> left > right ? 1 : 0;
                case DIVIDE -> Math.divideExact(left, right);
                default -> throw new IllegalArgumentException(call.toString());
            };
        }
        return expression instanceof Expression.Input input
                ? sample.column(input.index())
                : ((Expression.Literal) expression).number();
    }
}
