package io.surety.query.plan;

import io.surety.protocol.ColumnType;
import io.surety.query.plan.Expression.Call;
import org.jspecify.annotations.Nullable;

/**
 * Mends the means of a stored plan of version 0. There, AVG divided a sum that was already rounded to a DOUBLE. The
 * plan's feeds are stored too, so it keeps its shape, and only that division changes.
 */
public final class PlanUpgrade {
    private PlanUpgrade() {}

    /** Results up to {@code decidedThrough} stay as they were, since subscribers may have seen them. */
    public static QueryPlan withExactMeans(QueryPlan plan, @Nullable Long decidedThrough) {
        return new PlanRewrite(part -> part, part -> exactMean(part, decidedThrough)).of(plan);
    }

    private static Expression exactMean(Expression part, @Nullable Long decidedThrough) {
        if (!(part instanceof Call division) || division.operator() != Operator.DIVIDE) {
            return part;
        }
        Expression sum = beforeCast(division.operands().getFirst());
        Expression count = beforeCast(division.operands().getLast());
        if (sum == null || count == null || !count.type().equals(ColumnType.BIGINT)) {
            return part;
        }
        Expression exact = Call.of(Operator.DIVIDE, ColumnType.DOUBLE, sum, count);
        Expression undecided = isAfter(decidedThrough);
        return undecided == null ? exact : Call.of(Operator.CASE, ColumnType.DOUBLE, undecided, exact, part);
    }

    /** The condition that a result is past a slide; null, which is always true, for no slide. */
    static @Nullable Expression isAfter(@Nullable Long slide) {
        return slide == null
                ? null
                : Call.of(
                        Operator.GREATER,
                        ColumnType.BOOLEAN,
                        new Expression.WindowEnd(),
                        Expression.Literal.of(slide * 1000, ColumnType.TIMESTAMP));
    }

    /** The exact number that is cast to DOUBLE, if that is what this is. */
    private static @Nullable Expression beforeCast(Expression operand) {
        return operand instanceof Call cast
                        && cast.operator() == Operator.CAST
                        && cast.type().equals(ColumnType.DOUBLE)
                ? cast.operands().getFirst()
                : null;
    }
}
