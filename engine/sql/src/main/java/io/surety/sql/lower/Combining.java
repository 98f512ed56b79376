package io.surety.sql.lower;

import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.StreamSchema;
import io.surety.query.graph.FlatRows;
import io.surety.query.graph.OperatorSpec;
import io.surety.query.graph.Partial;
import io.surety.query.graph.Partial.Fold;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Expression.Call;
import io.surety.query.plan.Expression.Input;
import io.surety.query.plan.Expression.Literal;
import io.surety.query.plan.KeyedPlan;
import io.surety.query.plan.Measure;
import io.surety.query.plan.Operator;
import io.surety.query.plan.QueryPlan;
import io.surety.query.plan.Stage;
import io.surety.query.plan.WindowAggregate;
import io.surety.query.plan.WindowAggregate.Kind;
import io.surety.query.plan.WindowAggregation;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Splits a plan over shuffled readings in two: a vertex that folds them before the shuffle, and a plan that gives the same
 * rows from its partial aggregates. See journal/decisions/shuffling-partial-aggregates.md.
 */
final class Combining {

    private static final Expression ZERO = Literal.of(0, ColumnType.BIGINT);

    private final WindowAggregation window;
    private final List<Expression> arguments = new ArrayList<>();
    private final List<Partial> partials = new ArrayList<>();
    private final QueryPlan plan;

    private Combining(QueryPlan whole, KeyedPlan keyed) {
        window = keyed.windows().getFirst();
        plan = new QueryPlan(
                        whole.version(),
                        whole.slideSeconds(),
                        whole.offsetSeconds(),
                        whole.globals(),
                        overPartials(keyed),
                        whole.gather(),
                        whole.columns())
                .withCalendar(whole.calendar());
    }

    /** Null unless all that the plan reads is one window's sums, counts, means and extremes, within its partitions. */
    static @Nullable Combining of(QueryPlan whole) {
        return canFold(whole) && windowOf(whole).keyPositions().contains(0)
                ? new Combining(whole, Objects.requireNonNull(whole.keyed()))
                : null;
    }

    static boolean canFold(QueryPlan plan) {
        return plan.globals().isEmpty()
                && plan.keyed() != null
                && plan.keyed().windows().size() == 1
                && windowOf(plan).valueGroups().isEmpty()
                && windowOf(plan).aggregates().stream().noneMatch(Partials::hasNoPartialAnswer);
    }

    private static WindowAggregation windowOf(QueryPlan plan) {
        return Objects.requireNonNull(plan.keyed()).windows().getFirst();
    }

    QueryPlan plan() {
        return plan;
    }

    /** @param input the readings that the whole plan would have read */
    OperatorSpec.Combine vertexOver(StreamSchema input, boolean local) {
        List<Integer> keys =
                window.keyPositions().stream().map(input.keyColumns()::get).toList();
        List<Column> columns = new ArrayList<>(List.of(input.columns().get(FlatRows.TIME)));
        keys.forEach(key -> columns.add(input.columns().get(key)));
        for (Partial partial : partials) {
            String name = partial.fold().name().toLowerCase(Locale.ROOT) + " " + partial.argument();
            columns.add(new Column(name, ColumnType.BIGINT));
        }
        StreamSchema output = FlatRows.schemaOf(
                columns, IntStream.rangeClosed(1, keys.size()).boxed().toList());
        return new OperatorSpec.Combine(input, local, keys, List.copyOf(arguments), List.copyOf(partials), output);
    }

    private KeyedPlan overPartials(KeyedPlan whole) {
        Expression every = Partials.argument(WindowAggregate.COUNT_ALL);
        Expression kept = Expression.when(window.where(), every);
        arguments.add(kept);
        Input weight = column(Fold.COUNT, every, ColumnType.BIGINT);

        // A mean is made from the parts of its sum, so that it is rounded once and cannot overflow.
        int keyCount = window.keyPositions().size();
        Partials parts = Partials.split(keyCount, window.aggregates(), _ -> false);
        boolean inParts = window.aggregates().stream().anyMatch(aggregate -> aggregate.kind() == Kind.AVG);
        Flow.checkWidth(keyCount + (inParts ? parts.partial().size() : 0));
        List<Stage> first = inParts ? List.of(new Stage.Regroup(keyCount, parts.merge())) : List.of();

        WindowAggregation merging = new WindowAggregation(
                window.windowSeconds(),
                window.where() == null ? null : hasValues(kept),
                IntStream.range(0, keyCount).boxed().toList(),
                List.of(),
                (inParts ? parts.partial() : window.aggregates())
                        .stream().map(this::overPartials).toList());
        return new KeyedPlan(
                List.of(merging),
                whole.feeds().stream()
                        .map(feed -> feed.withStages(Stream.concat(first.stream(), feed.stages().stream())
                                .toList()))
                        .toList(),
                weight.index());
    }

    private WindowAggregate overPartials(WindowAggregate whole) {
        Expression argument = Partials.argument(whole);

        if (whole.kind() == Kind.COUNT || whole.part() == 1) {
            Measure counts = new Measure(column(Fold.COUNT, argument, ColumnType.BIGINT), failingAs(argument));
            return new WindowAggregate(Kind.SUM, counts, BigDecimal.ZERO, null, ColumnType.BIGINT);
        }
        Expression filter = argument instanceof Input ? null : hasValues(argument);
        Fold fold =
                whole.kind() == Kind.AVG ? Fold.SUM : Fold.valueOf(whole.kind().name());
        Measure values = new Measure(column(fold, argument, argument.type()), filter);
        return new WindowAggregate(whole.kind(), values, whole.quantile(), null, whole.type(), whole.part());
    }

    private Expression hasValues(Expression argument) {
        return Expression.when(failingAs(argument), isNotZero(column(Fold.COUNT, argument, ColumnType.BIGINT)));
    }

    /** A condition that is true, except that it fails where the argument did. Null if that never does. */
    private @Nullable Expression failingAs(Expression argument) {
        if (!argument.canFail()) {
            return null;
        }
        Expression least = Literal.of(Long.MIN_VALUE, ColumnType.BIGINT);
        return isNotZero(
                Call.of(Operator.DIVIDE, ColumnType.BIGINT, least, column(Fold.DIVISOR, argument, ColumnType.BIGINT)));
    }

    private Input column(Fold fold, Expression argument, ColumnType type) {
        int partial = Wanted.place(partials, new Partial(fold, Wanted.place(arguments, argument)));
        return new Input(1 + window.keyPositions().size() + partial, type);
    }

    private static Expression isNotZero(Expression number) {
        return Call.of(Operator.NOT_EQUAL, ColumnType.BOOLEAN, number, ZERO);
    }
}
