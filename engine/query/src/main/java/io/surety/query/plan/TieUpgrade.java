package io.surety.query.plan;

import io.surety.protocol.ColumnType;
import io.surety.protocol.StreamSchema;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a stored LIMIT break ties by its GROUP BY columns, where the first release went by the order of the stream's key.
 * The plan's feeds are stored too, so they keep their shape: the columns to sort by are added just for the LIMIT, and are
 * null in the results that were decided already.
 */
public final class TieUpgrade {
    private final Deque<Stage.Top> wanted;
    private final @Nullable Expression undecided;

    private TieUpgrade(List<Stage.Top> wanted, @Nullable Expression undecided) {
        this.wanted = new ArrayDeque<>(wanted);
        this.undecided = undecided;
    }

    /** {@code fresh} is this release's plan of the same query, which knows the order of each GROUP BY. */
    public static QueryPlan of(QueryPlan stored, QueryPlan fresh, StreamSchema schema, @Nullable Long decidedThrough) {
        KeyedPlan keyed = stored.keyed();
        if (keyed == null || topsOf(stored).size() != topsOf(fresh).size()) {
            return stored;
        }
        TieUpgrade upgrade = new TieUpgrade(topsOf(fresh), PlanUpgrade.isAfter(decidedThrough));
        List<KeyedPlan.Feed> feeds = keyed.feeds().stream()
                .map(feed -> feed.withStages(
                        upgrade.stages(feed.stages(), columnsOf(keyed.windows().get(feed.window()), schema))))
                .toList();
        Gather gather = stored.gather();
        List<Gather.Summary> summaries = gather.summaries().stream()
                .map(summary -> new Gather.Summary(upgrade.branch(summary.branch(), feeds), summary.width()))
                .toList();
        return stored.with(
                stored.globals(),
                new KeyedPlan(keyed.windows(), feeds),
                new Gather(summaries, upgrade.branch(gather.rows(), feeds), gather.keys(), gather.shown()));
    }

    /** In the order in which {@link #of} meets them. */
    private static List<Stage.Top> topsOf(QueryPlan plan) {
        List<Stage> stages = new ArrayList<>();
        if (plan.keyed() != null) {
            plan.keyed().feeds().forEach(feed -> stages.addAll(feed.stages()));
        }
        plan.gather()
                .summaries()
                .forEach(summary -> stages.addAll(summary.branch().stages()));
        stages.addAll(plan.gather().rows().stages());
        return stages.stream()
                .filter(Stage.Top.class::isInstance)
                .map(Stage.Top.class::cast)
                .toList();
    }

    private Gather.Branch branch(Gather.Branch branch, List<KeyedPlan.Feed> feeds) {
        List<ColumnType> input = branch.feed() == Gather.NO_FEED
                ? List.of()
                : feeds.get(branch.feed()).columns();
        return new Gather.Branch(branch.feed(), stages(branch.stages(), input), branch.guard());
    }

    private List<Stage> stages(List<Stage> stored, List<ColumnType> input) {
        List<Stage> stages = new ArrayList<>();
        List<ColumnType> columns = input;
        for (Stage stage : stored) {
            stages.addAll(stage instanceof Stage.Top top ? untied(top, wanted.remove(), columns) : List.of(stage));
            columns = columnsAfter(stage, columns);
        }
        return stages;
    }

    /** A LIMIT's rows have their keys first, in the same order in every release, so the fresh plan's numbers hold. */
    private List<Stage> untied(Stage.Top top, Stage.Top fresh, List<ColumnType> types) {
        List<Stage.Order> keys = fresh.order().stream().skip(top.order().size()).toList();
        // Rows that tie are in the order of their columns anyway, though a DOUBLE then goes by its bits.
        boolean inOrder = IntStream.range(0, keys.size())
                .allMatch(index -> keys.get(index).column() == index
                        && !keys.get(index).type().equals(ColumnType.DOUBLE));
        if (inOrder || types.size() + keys.size() > Stage.MAX_COLUMNS) {
            return List.of(top);
        }
        List<Expression> columns = IntStream.range(0, types.size())
                .<Expression>mapToObj(index -> new Expression.Input(index, types.get(index)))
                .toList();
        List<Expression> widened = new ArrayList<>(columns);
        List<Stage.Order> order = new ArrayList<>(top.order());
        for (Stage.Order key : keys) {
            order.add(new Stage.Order(widened.size(), key.type(), key.descending(), key.nullsFirst()));
            widened.add(Expression.when(undecided, columns.get(key.column())));
        }
        return List.of(
                new Stage.Select(null, widened),
                new Stage.Top(order, top.offset(), top.limit()),
                new Stage.Select(null, columns));
    }

    private static List<ColumnType> columnsOf(WindowAggregation window, StreamSchema schema) {
        List<ColumnType> types = new ArrayList<>();
        window.keyPositions()
                .forEach(position -> types.add(
                        schema.columns().get(schema.keyColumns().get(position)).type()));
        window.valueGroups().forEach(group -> types.add(group.type()));
        window.aggregates().forEach(aggregate -> types.add(aggregate.type()));
        return types;
    }

    private static List<ColumnType> columnsAfter(Stage stage, List<ColumnType> before) {
        return switch (stage) {
            case Stage.Select select ->
                select.columns().stream().map(Expression::type).toList();
            case Stage.Regroup regroup ->
                Stream.concat(
                                before.stream().limit(regroup.keyCount()),
                                regroup.aggregates().stream().map(Stage.Aggregate::type))
                        .toList();
            case Stage.Top _ -> before;
        };
    }
}
