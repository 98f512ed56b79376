package io.surety.query.plan;

import io.surety.protocol.ColumnType;
import io.surety.query.plan.Expression.Call;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Mends the means of a stored plan of version 0. There, AVG divided a sum that was already rounded to a DOUBLE. The
 * plan's feeds are stored too, so it keeps its shape, and only that division changes.
 */
public final class PlanUpgrade {
    private final UnaryOperator<Expression> rule;

    private PlanUpgrade(UnaryOperator<Expression> rule) {
        this.rule = rule;
    }

    /** Results up to {@code decidedThrough} stay as they were, since subscribers may have seen them. */
    public static QueryPlan withExactMeans(QueryPlan plan, @Nullable Long decidedThrough) {
        return new PlanUpgrade(part -> exactMean(part, decidedThrough)).plan(plan);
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

    private QueryPlan plan(QueryPlan plan) {
        KeyedPlan keyed = plan.keyed();
        Gather gather = plan.gather();
        return plan.with(
                keyed == null
                        ? null
                        : new KeyedPlan(each(keyed.windows(), this::window), each(keyed.feeds(), this::feed)),
                new Gather(
                        each(
                                gather.summaries(),
                                summary -> new Gather.Summary(branch(summary.branch()), summary.width())),
                        branch(gather.rows()),
                        gather.keys(),
                        each(
                                gather.shown(),
                                shown -> new Gather.Shown(
                                        shown.name(), shown.value().rewrite(rule)))));
    }

    private WindowAggregation window(WindowAggregation window) {
        return new WindowAggregation(
                window.windowSeconds(),
                window.where(),
                window.keyPositions(),
                window.valueGroups(),
                each(window.aggregates(), aggregate -> aggregate.withBoundRewritten(rule)));
    }

    private KeyedPlan.Feed feed(KeyedPlan.Feed feed) {
        return feed.withStages(each(feed.stages(), this::stage));
    }

    private Gather.Branch branch(Gather.Branch branch) {
        return new Gather.Branch(branch.feed(), each(branch.stages(), this::stage), condition(branch.guard()));
    }

    private Stage stage(Stage stage) {
        return stage instanceof Stage.Select select
                ? new Stage.Select(condition(select.filter()), each(select.columns(), column -> column.rewrite(rule)))
                : stage;
    }

    private @Nullable Expression condition(@Nullable Expression condition) {
        return condition == null ? null : condition.rewrite(rule);
    }

    private static <T> List<T> each(List<T> items, UnaryOperator<T> change) {
        return items.stream().map(change).toList();
    }
}
