package io.surety.query.plan;

import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Applies a rule to every part of a plan's expressions over readings, and another to those over rows and globals. */
record PlanRewrite(
        UnaryOperator<Expression> overReadings, UnaryOperator<Expression> overRows, IntUnaryOperator keyPosition) {
    PlanRewrite(UnaryOperator<Expression> overReadings, UnaryOperator<Expression> overRows) {
        this(overReadings, overRows, IntUnaryOperator.identity());
    }

    QueryPlan of(QueryPlan plan) {
        KeyedPlan keyed = plan.keyed();
        Gather gather = plan.gather();
        return plan.with(
                each(plan.globals(), this::global),
                keyed == null
                        ? null
                        : new KeyedPlan(
                                each(keyed.windows(), this::window),
                                each(keyed.feeds(), this::feed),
                                keyed.weightColumn()),
                new Gather(
                        each(
                                gather.summaries(),
                                summary -> new Gather.Summary(branch(summary.branch()), summary.width())),
                        branch(gather.rows()),
                        gather.keys(),
                        each(
                                gather.shown(),
                                shown -> new Gather.Shown(
                                        shown.name(), shown.value().rewrite(overRows)))));
    }

    Measure of(Measure measure) {
        return new Measure(rewritten(measure.value(), overReadings), rewritten(measure.filter(), overReadings));
    }

    private GlobalAggregate global(GlobalAggregate global) {
        return new GlobalAggregate(
                global.name(),
                global.kind(),
                of(global.measure()),
                global.windowSeconds(),
                global.quantile(),
                global.type());
    }

    private WindowAggregation window(WindowAggregation window) {
        return new WindowAggregation(
                window.windowSeconds(),
                rewritten(window.where(), overReadings),
                each(window.keyPositions(), keyPosition::applyAsInt),
                each(window.valueGroups(), group -> group.rewrite(overReadings)),
                each(window.aggregates(), this::aggregate));
    }

    private WindowAggregate aggregate(WindowAggregate old) {
        WindowAggregate.Series series = old.series();
        return new WindowAggregate(
                        old.kind(),
                        of(old.measure()),
                        old.quantile(),
                        old.bound(),
                        old.type(),
                        old.part(),
                        series == null
                                ? null
                                : new WindowAggregate.Series(
                                        series.gapMs(), rewritten(series.sequence(), overReadings)))
                .withBoundRewritten(overRows);
    }

    private KeyedPlan.Feed feed(KeyedPlan.Feed feed) {
        return feed.withStages(each(feed.stages(), this::stage));
    }

    private Gather.Branch branch(Gather.Branch branch) {
        return new Gather.Branch(
                branch.feed(), each(branch.stages(), this::stage), rewritten(branch.guard(), overRows));
    }

    private Stage stage(Stage stage) {
        return stage instanceof Stage.Select select
                ? new Stage.Select(
                        rewritten(select.filter(), overRows),
                        each(select.columns(), column -> column.rewrite(overRows)))
                : stage;
    }

    private static @Nullable Expression rewritten(@Nullable Expression expression, UnaryOperator<Expression> rule) {
        return expression == null ? null : expression.rewrite(rule);
    }

    private static <T> List<T> each(List<T> items, UnaryOperator<T> change) {
        return items.stream().map(change).toList();
    }
}
