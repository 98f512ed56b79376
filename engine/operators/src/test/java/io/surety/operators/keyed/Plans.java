package io.surety.operators.keyed;

import static io.surety.protocol.ColumnType.BIGINT;
import static io.surety.protocol.ColumnType.BOOLEAN;

import io.surety.protocol.ColumnType;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Expression.Call;
import io.surety.query.plan.Gather;
import io.surety.query.plan.GlobalAggregate;
import io.surety.query.plan.KeyedPlan;
import io.surety.query.plan.Measure;
import io.surety.query.plan.Operator;
import io.surety.query.plan.QueryPlan;
import io.surety.query.plan.WindowAggregate;
import io.surety.query.plan.WindowAggregate.Kind;
import io.surety.query.plan.WindowAggregation;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongFunction;

/** Plans over {@link Sample}s that publish their windows' rows as they are, and compare with one global. */
final class Plans {
    static final Expression LOAD = new Expression.Input(Sample.LOAD, BIGINT);
    static final Expression TIME = new Expression.Input(Sample.TIME, ColumnType.TIMESTAMP);
    private static final Expression EXTRA = new Expression.Input(Sample.EXTRA, BIGINT);
    private static final Expression DEVICE = new Expression.Input(Sample.DEVICE, BIGINT);

    private Plans() {}

    static WindowAggregate aggregate(Kind kind, Measure measure, String quantile) {
        boolean compares = kind == Kind.QUANTILE_EXCEEDS;
        return new WindowAggregate(
                kind,
                measure,
                new BigDecimal(quantile),
                compares ? new WindowAggregate.Bound(new Expression.Global(0, BIGINT), false) : null,
                kind.resultType(BIGINT));
    }

    /** One aggregate of a column, for each key. */
    static WindowAggregation byKey(long windowSeconds, Kind kind, Expression column) {
        return new WindowAggregation(
                windowSeconds,
                null,
                List.of(0, 1),
                List.of(),
                List.of(aggregate(kind, new Measure(column, null), "0.5")));
    }

    static QueryPlan of(long slideSeconds, List<WindowAggregation> windows) {
        List<KeyedPlan.Feed> feeds = new ArrayList<>();
        for (WindowAggregation window : windows) {
            List<ColumnType> columns = new ArrayList<>();
            window.keyPositions().forEach(position -> columns.add(position == 0 ? ColumnType.VARCHAR : BIGINT));
            window.valueGroups().forEach(value -> columns.add(value.type()));
            int keyCount = columns.size();
            window.aggregates().forEach(aggregate -> columns.add(aggregate.type()));
            feeds.add(new KeyedPlan.Feed(feeds.size(), List.of(), columns, keyCount, -1));
        }
        GlobalAggregate median = new GlobalAggregate(
                "m", GlobalAggregate.Kind.QUANTILE, new Measure(LOAD, null), 1, new BigDecimal("0.5"), BIGINT);
        Gather gather = new Gather(List.of(), new Gather.Branch(0, List.of(), null), List.of(), List.of());
        return new QueryPlan(slideSeconds, List.of(median), new KeyedPlan(windows, feeds), gather, List.of());
    }

    /** The global is otherwise of one second, so that thresholds are expected to leap. */
    static QueryPlan withGlobalOver(long windowSeconds, QueryPlan plan) {
        GlobalAggregate own = plan.globals().getFirst();
        return new QueryPlan(
                plan.version(),
                plan.slideSeconds(),
                plan.offsetSeconds(),
                List.of(new GlobalAggregate("m", own.kind(), own.measure(), windowSeconds, own.quantile(), BIGINT)),
                plan.keyed(),
                plan.gather(),
                plan.columns());
    }

    static QueryPlan random(SplittableRandom random) {
        return withWindows(random, seconds -> randomWindow(random, seconds));
    }

    /** With aggregates that follow the order of readings, beside any others. */
    static QueryPlan randomInOrder(SplittableRandom random) {
        return withWindows(random, seconds -> {
            WindowAggregation others = randomWindow(random, seconds);
            List<WindowAggregate> aggregates = new ArrayList<>(random.nextBoolean() ? others.aggregates() : List.of());
            // By one key column, a group has several keys, as it may in a derived stream. Loads break ties.
            List<Integer> keys = random.nextInt(3) == 0 ? List.of(1) : List.of(0, 1);
            Expression sequence = keys.size() == 1 || random.nextBoolean() ? LOAD : null;
            for (int left = random.nextInt(1, 4); left > 0; left--) {
                Kind kind = pick(random, kinds(true));
                long gapMs = kind.looksBack() ? pick(random, 1, 700, 1000, 4500, 30_000, 100_000) : 0;
                aggregates.add(new WindowAggregate(
                        kind,
                        new Measure(sequence == null ? pick(random, EXTRA, TIME) : LOAD, randomFilter(random)),
                        new WindowAggregate.Series(gapMs, sequence),
                        kind.looksBack() && random.nextBoolean() ? ColumnType.DOUBLE : kind.resultType(BIGINT)));
            }
            return new WindowAggregation(seconds, others.where(), keys, List.of(), aggregates);
        });
    }

    private static Kind[] kinds(boolean inOrder) {
        return Arrays.stream(Kind.values())
                .filter(kind -> kind.followsOrder() == inOrder)
                .toArray(Kind[]::new);
    }

    private static QueryPlan withWindows(SplittableRandom random, LongFunction<WindowAggregation> windowOf) {
        long slideSeconds = pick(random, 1, 1, 1, 2, 7);
        List<WindowAggregation> windows = new ArrayList<>();
        for (int left = pick(random, 1, 1, 2); left > 0; left--) {
            long windowSeconds =
                    slideSeconds * pick(random, 1, 2, 5, 10, 40 / (int) slideSeconds) + pick(random, 0, 0, 1);
            windows.add(windowOf.apply(windowSeconds));
        }
        QueryPlan plan = of(slideSeconds, windows);
        return new QueryPlan(
                plan.version(),
                slideSeconds,
                random.nextLong(slideSeconds),
                plan.globals(),
                plan.keyed(),
                plan.gather(),
                plan.columns());
    }

    private static WindowAggregation randomWindow(SplittableRandom random, long windowSeconds) {
        boolean byValue = random.nextInt(8) == 0;
        List<WindowAggregate> aggregates = new ArrayList<>();
        for (int left = random.nextInt(4); left > 0; left--) {
            Kind kind = byValue
                    ? pick(random, Kind.COUNT, Kind.SUM, Kind.MIN)
                    : random.nextInt(3) == 0 ? Kind.QUANTILE_EXCEEDS : pick(random, kinds(false));
            Expression value = kind == Kind.COUNT && random.nextBoolean()
                    ? null
                    : pick(
                            random,
                            LOAD,
                            LOAD,
                            LOAD,
                            LOAD,
                            EXTRA,
                            TIME,
                            DEVICE,
                            Call.of(Operator.DIVIDE, BIGINT, LOAD, EXTRA));
            String quantile = pick(random, "0.5", "0.5", "0", "1", "0.9", "0.333333333");
            aggregates.add(aggregate(kind, new Measure(value, randomFilter(random)), quantile));
        }
        List<Integer> keys = switch (random.nextInt(6)) {
            case 0 -> List.of();
            case 1 -> List.of(0);
            case 2 -> List.of(1);
            default -> List.of(0, 1);
        };
        return new WindowAggregation(
                windowSeconds, randomFilter(random), keys, byValue ? List.of(LOAD) : List.of(), aggregates);
    }

    private static Expression randomFilter(SplittableRandom random) {
        Expression bound = Expression.Literal.of(random.nextInt(100), BIGINT);
        return random.nextInt(4) > 0 ? null : Call.of(Operator.GREATER, BOOLEAN, pick(random, LOAD, EXTRA), bound);
    }

    @SafeVarargs
    static <T> T pick(SplittableRandom random, T... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
