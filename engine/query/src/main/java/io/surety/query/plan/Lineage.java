package io.surety.query.plan;

import io.surety.protocol.StreamSchema;
import io.surety.query.plan.Expression.Input;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which of the stream's columns reach each place of a query, such as a column of its result or a condition, in the order
 * in which they are first read. That follows from the query's text, and hardly at all from how a release plans it.
 */
final class Lineage {
    /** A column, which the plan names by its position either in the stream or in the stream's key. */
    record Read(int column, boolean byKey) {}

    /** What reaches a place. Groups are planned in the order of the stream's key, so that their order says nothing. */
    record Reads(List<Read> columns, boolean ordered) {
        List<Read> toCompareWith(Reads other) {
            return ordered
                    ? columns
                    : columns.stream().filter(read -> !other.has(read.column)).toList();
        }

        private boolean has(int column) {
            return columns.stream().anyMatch(read -> read.column == column);
        }
    }

    private final QueryPlan plan;
    private final StreamSchema schema;
    private final List<List<Read>> globals = new ArrayList<>();
    private final Map<String, Reads> places = new LinkedHashMap<>();

    private Lineage(QueryPlan plan, StreamSchema schema) {
        this.plan = plan;
        this.schema = schema;
    }

    /** The places have the same names in every release's plan of a query. */
    static Map<String, Reads> of(QueryPlan plan, StreamSchema schema) {
        return new Lineage(plan, schema).trace();
    }

    private Map<String, Reads> trace() {
        Gather gather = plan.gather();
        for (GlobalAggregate global : plan.globals()) {
            globals.add(ofMeasure(global.measure(), global.kind() == GlobalAggregate.Kind.COUNT));
        }
        // Summaries are numbered as they are shown, and earlier releases did not show two of one name.
        String summary = "summary beside " + gather.shown().size() + " shown, number ";
        for (int index = 0; index < gather.summaries().size(); index++) {
            globals.addAll(trace(summary + index, gather.summaries().get(index).branch()));
        }
        List<List<Read>> result = trace("rows", gather.rows());
        for (int column = 0; column < result.size(); column++) {
            note("column " + column, result.get(column));
        }
        gather.shown().forEach(shown -> note("shown " + shown.name(), ofRow(shown.value(), List.of())));
        return places;
    }

    /** Returns the lineage of each of the branch's columns. */
    private List<List<Read>> trace(String name, Gather.Branch branch) {
        note(name + " guard", ofRow(branch.guard(), List.of()));
        List<List<Read>> columns = List.of();
        List<Stage> stages = new ArrayList<>(branch.stages());
        if (branch.feed() != Gather.NO_FEED) {
            KeyedPlan keyed = Objects.requireNonNull(plan.keyed());
            KeyedPlan.Feed feed = keyed.feeds().get(branch.feed());
            columns = trace(name, keyed.windows().get(feed.window()));
            stages.addAll(0, feed.stages());
        }
        for (Stage stage : stages) {
            columns = trace(name, stage, columns);
        }
        return columns;
    }

    private List<List<Read>> trace(String name, WindowAggregation window) {
        List<List<Read>> columns = new ArrayList<>();
        window.keyPositions()
                .forEach(position ->
                        columns.add(List.of(new Read(schema.keyColumns().get(position), true))));
        window.valueGroups().forEach(group -> columns.add(ofReading(group)));
        note(name + " where", ofReading(window.where()));
        places.put(name + " groups", new Reads(joined(columns.stream()), false));
        for (WindowAggregate aggregate : window.aggregates()) {
            WindowAggregate.Bound bound = aggregate.bound();
            columns.add(joined(Stream.of(
                    ofRow(bound == null ? null : bound.value(), List.of()),
                    ofMeasure(aggregate.measure(), aggregate.kind() == WindowAggregate.Kind.COUNT))));
        }
        return columns;
    }

    private List<List<Read>> trace(String name, Stage stage, List<List<Read>> input) {
        return switch (stage) {
            case Stage.Select select -> {
                if (select.filter() != null) {
                    note(next(name + " filter "), ofRow(select.filter(), input));
                }
                yield select.columns().stream()
                        .map(column -> ofRow(column, input))
                        .toList();
            }
            case Stage.Regroup regroup -> {
                List<List<Read>> keys = input.subList(0, regroup.keyCount());
                places.put(next(name + " regroup "), new Reads(joined(keys.stream()), false));
                yield Stream.concat(keys.stream(), regroup.aggregates().stream().map(each -> input.get(each.column())))
                        .toList();
            }
            case Stage.Top top -> {
                String stageName = next(name + " top ");
                for (int rank = 0; rank < top.order().size(); rank++) {
                    note(
                            "order " + rank + " of " + stageName,
                            input.get(top.order().get(rank).column()));
                }
                note(stageName, List.of());
                yield input;
            }
        };
    }

    private void note(String place, List<Read> reads) {
        places.put(place, new Reads(reads, true));
    }

    /** Numbers the places of one kind. */
    private String next(String kind) {
        return kind
                + places.keySet().stream()
                        .filter(place -> place.startsWith(kind))
                        .count();
    }

    /** A count may borrow any plain column, since none is ever null. */
    private List<Read> ofMeasure(Measure measure, boolean counts) {
        Expression value = counts && measure.value() instanceof Input ? null : measure.value();
        return joined(Stream.of(ofReading(measure.filter()), ofReading(value)));
    }

    private static List<Read> ofReading(@Nullable Expression expression) {
        return leavesOf(expression)
                .filter(Input.class::isInstance)
                .map(leaf -> new Read(((Input) leaf).index(), false))
                .distinct()
                .toList();
    }

    private List<Read> ofRow(@Nullable Expression expression, List<List<Read>> columns) {
        return joined(leavesOf(expression).map(leaf -> switch (leaf) {
            case Input input -> columns.get(input.index());
            case Expression.Global global -> globals.get(global.index());
            default -> List.of();
        }));
    }

    private static Stream<Expression> leavesOf(@Nullable Expression expression) {
        return expression instanceof Expression.Call call
                ? call.operands().stream().flatMap(Lineage::leavesOf)
                : Stream.ofNullable(expression);
    }

    private static List<Read> joined(Stream<List<Read>> parts) {
        return parts.flatMap(List::stream).distinct().toList();
    }
}
