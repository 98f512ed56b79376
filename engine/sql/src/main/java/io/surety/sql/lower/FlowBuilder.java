package io.surety.sql.lower;

import io.surety.protocol.ColumnType;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Expression.Input;
import io.surety.query.plan.Measure;
import io.surety.query.plan.Stage;
import io.surety.query.plan.WindowAggregate;
import io.surety.query.plan.WindowAggregation;
import io.surety.sql.bind.Source;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns sources into stages. It computes only what is wanted, and stays at the partitions for as long as it can. */
final class FlowBuilder {
    private final List<Integer> keyColumns;
    private final UnaryOperator<Expression> renumberGlobal;
    private final Predicate<Expression> onlyAtReader;
    private final List<WindowAggregation> windows = new ArrayList<>();

    /** A flow, and what was wanted of it, now in terms of its columns. */
    private record Lowered(Flow flow, Wanted wanted) {}

    /** Both functions take the query's own numbering of globals, which stays in use until a stage is made. */
    FlowBuilder(
            List<Integer> keyColumns, UnaryOperator<Expression> renumberGlobal, Predicate<Expression> onlyAtReader) {
        this.keyColumns = keyColumns;
        this.renumberGlobal = renumberGlobal;
        this.onlyAtReader = onlyAtReader;
    }

    List<WindowAggregation> windows() {
        return List.copyOf(windows);
    }

    /** A flow that ends at the reader, which computes the values: a global that is only selected changes no feed. */
    Flow build(Source source, Wanted wanted) {
        Lowered lowered = lower(source, wanted);
        Flow flow = lowered.flow();
        Wanted rest = lowered.wanted();
        if (flow.atPartitions() && rest.filter() != null && !rest.filter().contains(onlyAtReader)) {
            Wanted values = new Wanted(null, rest.values());
            rest = values.over(selectWithKeys(flow, rest.filter(), values.inputs()));
        }
        flow.gather();
        select(flow, rest, 0);
        return flow;
    }

    private Lowered lower(Source source, Wanted wanted) {
        return switch (source) {
            case Source.Groups groups
            when groups.input() instanceof Source.Readings readings -> window(readings, groups, wanted);
            case Source.Groups groups -> regroup(groups, wanted);
            case Source.First first -> top(first, wanted);
            case Source.Rows rows -> rows(rows, wanted);
            case Source.Readings _, Source.OneRow _ -> throw new IllegalArgumentException(source + " has no stages");
        };
    }

    private Lowered window(Source.Readings readings, Source.Groups groups, Wanted asked) {
        List<Expression> keys = groups.keys().stream()
                .sorted(Comparator.<Expression, Boolean>comparing(key -> keyPosition(key) < 0)
                        .thenComparingInt(this::keyPosition))
                .toList();
        int keyCount = (int) keys.stream().filter(key -> keyPosition(key) >= 0).count();
        // Computed keys are value groups, which are always merged.
        boolean local = groups.followsOrder()
                || (keyCount == keys.size() && keys.stream().anyMatch(this::isPartitionKey));
        List<WindowAggregate> all = new ArrayList<>(groups.aggregates());
        // A value index is shared by the length of its window.
        Wanted wanted = local && readings.frame().calendar() == null
                ? new QuantileComparisons(keys.size(), all, onlyAtReader).rewrite(asked)
                : asked;
        List<Expression> columns = new ArrayList<>();
        keys.forEach(key -> columns.add(new Input(groups.keys().indexOf(key), key.type())));
        List<WindowAggregate> used = used(all, wanted, columns);
        Partials parts = local
                ? new Partials(List.of(), used, List.of())
                : Partials.split(keys.size(), used, this::isPartitionKey);

        // Key columns are grouped by id, with no lookup for each reading, but only in the order of the stream's key.
        List<Expression> groupedBy = concat(keys, parts.valueGroups());
        while (keyCount < groupedBy.size()
                && keyPosition(groupedBy.get(keyCount))
                        > (keyCount == 0 ? -1 : keyPosition(groupedBy.get(keyCount - 1)))) {
            keyCount++;
        }
        WindowAggregation aggregation = new WindowAggregation(
                readings.windowSeconds(),
                groups.filter(),
                groupedBy.subList(0, keyCount).stream().map(this::keyPosition).toList(),
                groupedBy.subList(keyCount, groupedBy.size()),
                parts.partial().stream()
                        .map(aggregate -> aggregate.withBoundRewritten(renumberGlobal))
                        .toList());
        List<ColumnType> types = new ArrayList<>();
        groupedBy.forEach(key -> types.add(key.type()));
        parts.partial().forEach(aggregate -> types.add(aggregate.type()));
        Flow flow = new Flow(Wanted.place(windows, aggregation), types, groupedBy.size());
        if (local) {
            flow.partitionedBy(keys.isEmpty() ? -1 : 0);
        } else {
            flow.gather();
            flow.regroup(keys.size(), parts.merge());
        }
        return new Lowered(flow, wanted.over(columns));
    }

    /** A key has one reading in a slide, so the sum of any other column's bits is that column. */
    private Lowered rows(Source.Rows rows, Wanted wanted) {
        List<Expression> read =
                concat(rows.keys(), wanted.inputs()).stream().distinct().toList();
        List<Expression> keys = read.stream()
                .filter(column -> keyPosition(column) >= 0)
                .sorted(Comparator.comparingInt(this::keyPosition))
                .toList();
        List<Expression> values =
                read.stream().filter(column -> keyPosition(column) < 0).toList();
        WindowAggregation aggregation = new WindowAggregation(
                rows.frame().slideSeconds(),
                null,
                keys.stream().map(this::keyPosition).toList(),
                List.of(),
                values.stream()
                        .map(column -> new Measure(new Input(((Input) column).index(), ColumnType.BIGINT), null))
                        .map(bits -> new WindowAggregate(
                                WindowAggregate.Kind.SUM, bits, BigDecimal.ZERO, null, ColumnType.BIGINT))
                        .toList());
        List<Expression> columns = concat(keys, values);
        Flow flow = new Flow(
                Wanted.place(windows, aggregation),
                columns.stream().map(Expression::type).toList(),
                keys.size());
        flow.partitionedBy(isPartitionKey(keys.getFirst()) ? 0 : -1);
        return new Lowered(flow, wanted.over(columns));
    }

    private Lowered regroup(Source.Groups groups, Wanted wanted) {
        int keyCount = groups.keys().size();
        List<Expression> columns = new ArrayList<>();
        groups.keys().forEach(key -> columns.add(new Input(columns.size(), key.type())));
        List<WindowAggregate> used = used(groups.aggregates(), wanted, columns);
        List<Expression> arguments = used.stream().map(Partials::argument).toList();
        Lowered input = lower(groups.input(), new Wanted(groups.filter(), concat(groups.keys(), arguments)));

        Flow flow = input.flow();
        List<Expression> keys = input.wanted().values().subList(0, keyCount);
        List<WindowAggregate> aggregates = new ArrayList<>();
        for (WindowAggregate aggregate : used) {
            Expression argument = input.wanted().values().get(keyCount + aggregates.size());
            aggregates.add(Partials.withArgument(aggregate, argument));
        }
        if (input.wanted().contains(onlyAtReader)) {
            flow.gather();
        }
        if (!flow.atPartitions() || flow.partitionKeyAmong(keys) >= 0) {
            aggregate(flow, input.wanted().filter(), keys, aggregates);
        } else {
            Partials parts = Partials.split(keyCount, aggregates, value -> flow.partitionKeyAmong(List.of(value)) >= 0);
            aggregate(flow, input.wanted().filter(), concat(keys, parts.valueGroups()), parts.partial());
            flow.gather();
            flow.regroup(keyCount, parts.merge());
        }
        return new Lowered(flow, wanted.over(columns));
    }

    private void aggregate(Flow flow, @Nullable Expression filter, List<Expression> keys, List<WindowAggregate> all) {
        List<Expression> selected = new ArrayList<>(keys);
        List<Stage.Aggregate> aggregates = new ArrayList<>();
        for (WindowAggregate aggregate : all) {
            aggregates.add(Partials.overColumn(aggregate, Wanted.place(selected, Partials.argument(aggregate)), -1));
        }
        select(flow, new Wanted(filter, selected), 0);
        flow.regroup(keys.size(), aggregates);
    }

    /** Only a partition's own first rows can be among the first of all, so it publishes no others. */
    private Lowered top(Source.First first, Wanted wanted) {
        List<Expression> carried = wanted.inputs();
        List<Expression> sortValues =
                first.order().stream().map(Source.SortKey::value).toList();
        Lowered input = lower(first.input(), new Wanted(first.filter(), concat(carried, sortValues)));
        Flow flow = input.flow();
        if (input.wanted().contains(onlyAtReader)) {
            flow.gather();
        }
        List<Expression> values = input.wanted().values();
        List<Expression> selected = selectWithKeys(flow, input.wanted().filter(), values);
        List<Stage.Order> order = new ArrayList<>();
        for (Source.SortKey key : first.order()) {
            int column = selected.indexOf(values.get(carried.size() + order.size()));
            order.add(new Stage.Order(column, key.value().type(), key.descending(), key.nullsFirst()));
        }
        if (flow.atPartitions()) {
            flow.add(new Stage.Top(order, 0, first.offset() + first.limit()));
            flow.gather();
        }
        flow.add(new Stage.Top(order, first.offset(), first.limit()));
        return new Lowered(
                flow,
                wanted.rewrite(part -> part instanceof Input
                        ? new Input(selected.indexOf(values.get(carried.indexOf(part))), part.type())
                        : part));
    }

    /** Selects the flow's keys and some values, and returns the new columns. */
    private List<Expression> selectWithKeys(Flow flow, @Nullable Expression filter, List<Expression> values) {
        List<Expression> selected = new ArrayList<>(flow.keys());
        values.forEach(value -> Wanted.place(selected, value));
        select(flow, new Wanted(filter, selected), flow.keys().size());
        return selected;
    }

    private void select(Flow flow, Wanted wanted, int keyCount) {
        Wanted renumbered = wanted.rewrite(renumberGlobal);
        flow.select(renumbered.filter(), renumbered.values(), keyCount);
    }

    /** The aggregates that are read, or that decide which rows exist. {@code columns} comes with the keys, and gains theirs. */
    private static List<WindowAggregate> used(List<WindowAggregate> all, Wanted wanted, List<Expression> columns) {
        int keyCount = columns.size();
        List<WindowAggregate> used = new ArrayList<>();
        for (int index = 0; index < all.size(); index++) {
            Input column = new Input(keyCount + index, all.get(index).type());
            if (wanted.contains(column::equals) || all.get(index).kind().keepsRows()) {
                used.add(all.get(index));
                columns.add(column);
            }
        }
        return used;
    }

    private boolean isPartitionKey(Expression overReadings) {
        return keyPosition(overReadings) == 0;
    }

    /** Negative for anything but a key column. */
    private int keyPosition(Expression overReadings) {
        return overReadings instanceof Input column ? keyColumns.indexOf(column.index()) : -1;
    }

    private static List<Expression> concat(List<Expression> first, List<Expression> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }
}
