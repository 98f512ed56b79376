package io.surety.sql.lower;

import io.surety.protocol.ColumnType;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Expression.Call;
import io.surety.query.plan.Expression.Input;
import io.surety.query.plan.Operator;
import io.surety.query.plan.WindowAggregate;
import io.surety.sql.bind.Terms;
import java.util.List;
import java.util.function.Predicate;

/** Replaces a keyed quantile that is only ever compared with globals by the comparisons, which counts can answer. */
final class QuantileComparisons {
    private static final List<Operator> ORDERINGS =
            List.of(Operator.LESS, Operator.LESS_OR_EQUAL, Operator.GREATER_OR_EQUAL, Operator.GREATER);

    private final int keyCount;
    private final List<WindowAggregate> aggregates;
    private final Predicate<Expression> onlyAtReader;

    /** The new aggregates are added to {@code aggregates}, whose columns follow the keys. */
    QuantileComparisons(int keyCount, List<WindowAggregate> aggregates, Predicate<Expression> onlyAtReader) {
        this.keyCount = keyCount;
        this.aggregates = aggregates;
        this.onlyAtReader = onlyAtReader;
    }

    Wanted rewrite(Wanted wanted) {
        Wanted result = wanted;
        for (int index = aggregates.size() - 1; index >= 0; index--) {
            WindowAggregate aggregate = aggregates.get(index);
            if (aggregate.kind() == WindowAggregate.Kind.QUANTILE) {
                Input column = new Input(keyCount + index, aggregate.type());
                Wanted rewritten = result.rewrite(part -> replace(part, column, aggregate));
                result = rewritten.contains(column::equals) ? result : rewritten;
            }
        }
        return result;
    }

    private Expression replace(Expression part, Input column, WindowAggregate quantile) {
        if (!(part instanceof Call call) || !ORDERINGS.contains(call.operator())) {
            return part;
        }
        boolean onLeft = isQuantile(call.operands().getFirst(), column);
        Expression other = call.operands().get(onLeft ? 1 : 0);
        if (!(onLeft || isQuantile(call.operands().getLast(), column))
                || other.contains(
                        onlyAtReader.or(term -> term instanceof Input || term instanceof Expression.WindowEnd))) {
            return part;
        }
        Operator operator = onLeft ? call.operator() : ORDERINGS.reversed().get(ORDERINGS.indexOf(call.operator()));
        boolean inclusive = operator == Operator.GREATER_OR_EQUAL || operator == Operator.LESS;
        Expression exceeds = exceeds(quantile, new WindowAggregate.Bound(other, inclusive));
        return operator == Operator.LESS || operator == Operator.LESS_OR_EQUAL ? Terms.not(exceeds) : exceeds;
    }

    private static boolean isQuantile(Expression operand, Input column) {
        return operand.equals(column) || operand.equals(Call.of(Operator.CAST, ColumnType.DOUBLE, column));
    }

    private Expression exceeds(WindowAggregate quantile, WindowAggregate.Bound bound) {
        ColumnType type = quantile.type();
        WindowAggregate comparison = new WindowAggregate(
                WindowAggregate.Kind.QUANTILE_EXCEEDS,
                quantile.measure(),
                quantile.quantile(),
                bound,
                ColumnType.BOOLEAN);
        Expression exceeds = new Input(keyCount + Wanted.place(aggregates, comparison), ColumnType.BOOLEAN);
        boolean hasLowestLong = type.equals(ColumnType.BIGINT) || type.precision() == Expression.FULL_PRECISION;
        boolean allMayExceed =
                hasLowestLong && (bound.inclusive() || !bound.value().type().equals(type));
        if (!allMayExceed && !bound.value().canFail()) {
            return exceeds;
        }
        // A threshold cannot say that even the lowest long exceeds the bound, nor that the bound failed. This can.
        Expression allExceed = Terms.compare(
                bound.inclusive() ? Operator.GREATER_OR_EQUAL : Operator.GREATER,
                Expression.Literal.of(Long.MIN_VALUE, type),
                bound.value());
        return Terms.choose(allExceed, Terms.logic(Operator.OR, exceeds, Terms.not(exceeds)), exceeds);
    }
}
