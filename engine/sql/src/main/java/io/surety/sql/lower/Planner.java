package io.surety.sql.lower;

import io.surety.protocol.Column;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Gather;
import io.surety.query.plan.GlobalAggregate;
import io.surety.query.plan.KeyedPlan;
import io.surety.query.plan.Measure;
import io.surety.query.plan.PlanCheck;
import io.surety.query.plan.QueryPlan;
import io.surety.query.plan.Stage;
import io.surety.query.plan.WindowAggregate;
import io.surety.sql.bind.BoundQuery;
import io.surety.sql.bind.GlobalValue;
import io.surety.sql.bind.Relation;
import io.surety.sql.bind.Relation.Field;
import io.surety.sql.bind.Source;
import io.surety.sql.bind.Terms;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes a bound query's plan. Globals and summaries enter it when something first reads them. */
public final class Planner {
    private final BoundQuery query;
    private final int firstSummaryColumn;
    private final FlowBuilder flows;
    private final List<GlobalAggregate> globals = new ArrayList<>();
    private final List<KeyedPlan.Feed> feeds = new ArrayList<>();
    private final List<Gather.Summary> summaries = new ArrayList<>();
    private final List<GlobalValue> summaryColumns = new ArrayList<>();

    private Planner(BoundQuery query, List<Integer> keyColumns, int firstSummaryColumn) {
        this.query = query;
        this.firstSummaryColumn = firstSummaryColumn;
        this.flows = new FlowBuilder(
                keyColumns,
                this::renumber,
                part -> part instanceof Expression.Global global
                        && !query.globals().get(global.index()).fromCounts());
    }

    /** @param keyColumns of the stream that it will read, among its origin's columns */
    static QueryPlan plan(BoundQuery query, List<Integer> keyColumns) {
        // Summaries are numbered after the globals, and only a first pass tells how many of those are used.
        int globals = new Planner(query, keyColumns, 0).plan().globals().size();
        QueryPlan plan = new Planner(query, keyColumns, globals).plan();
        String fault = PlanCheck.faultOf(plan, query.result().frame().origin().columns());
        if (fault != null) {
            throw PlannedQuery.faulty(fault);
        }
        return plan;
    }

    private QueryPlan plan() {
        Relation result = query.result();
        List<Gather.Shown> shown = query.shown().stream()
                .map(field -> new Gather.Shown(field.name(), field.value().rewrite(this::renumber)))
                .toList();
        List<Expression> values = Stream.concat(result.keys().stream(), result.fields().stream())
                .map(Field::value)
                .toList();
        Gather.Branch rows = branch(result.source(), new Wanted(result.filter(), values), result.guard());
        return new QueryPlan(
                        QueryPlan.VERSION,
                        result.frame().slideSeconds(),
                        result.frame().offsetSeconds(),
                        IntStream.range(0, globals.size())
                                .mapToObj(index -> finish(index, shown))
                                .toList(),
                        feeds.isEmpty() ? null : new KeyedPlan(flows.windows(), List.copyOf(feeds)),
                        new Gather(List.copyOf(summaries), rows, columns(result.keys()), shown),
                        columns(result.fields()))
                .withCalendar(result.frame().calendar());
    }

    private Gather.Branch branch(Source source, Wanted wanted, @Nullable Expression guard) {
        Expression condition = guard == null ? null : guard.rewrite(this::renumber);
        if (source instanceof Source.OneRow) {
            Flow.checkWidth(wanted.values().size());
            Stage select = new Stage.Select(null, wanted.rewrite(this::renumber).values());
            return new Gather.Branch(Gather.NO_FEED, List.of(select), condition);
        }
        Flow flow = flows.build(source, wanted);
        return new Gather.Branch(Wanted.place(feeds, flow.feed()), flow.gatherStages(), condition);
    }

    private Expression renumber(Expression part) {
        if (!(part instanceof Expression.Global global)) {
            return part;
        }
        GlobalValue value = query.globals().get(global.index());
        if (!value.groups().frame().equals(query.result().frame())) {
            throw PlannedQuery.faulty("it reads a global aggregate of other readings than its own");
        }
        if (value.fromCounts() && value.groups().input() instanceof Source.Readings readings) {
            WindowAggregate aggregate = value.groups().aggregates().get(value.aggregate());
            Expression filter =
                    Terms.andThen(value.groups().filter(), aggregate.measure().filter());
            GlobalAggregate unnamed = new GlobalAggregate(
                    "",
                    aggregate.kind().selects()
                            ? GlobalAggregate.Kind.QUANTILE
                            : GlobalAggregate.Kind.valueOf(aggregate.kind().name()),
                    new Measure(aggregate.measure().value(), filter),
                    readings.windowSeconds(),
                    Partials.quantile(aggregate),
                    aggregate.type());
            return new Expression.Global(Wanted.place(globals, unnamed), part.type());
        }
        if (!summaryColumns.contains(value)) {
            summarise(value.groups(), value.guard());
        }
        return new Expression.Global(firstSummaryColumn + summaryColumns.indexOf(value), part.type());
    }

    private void summarise(Source.Groups groups, @Nullable Expression guard) {
        List<GlobalValue> values = IntStream.range(0, groups.aggregates().size())
                .mapToObj(index -> new GlobalValue(groups, guard, index))
                .filter(value -> !value.fromCounts())
                .toList();
        List<Expression> columns = values.stream()
                .<Expression>map(value -> new Expression.Input(
                        value.aggregate(),
                        groups.aggregates().get(value.aggregate()).type()))
                .toList();
        summaries.add(new Gather.Summary(branch(groups, new Wanted(null, columns), guard), columns.size()));
        summaryColumns.addAll(values);
    }

    /** Names a global, and lets a COUNT(*) read the counts that are kept anyway for a column, which is never null. */
    private GlobalAggregate finish(int index, List<Gather.Shown> shown) {
        GlobalAggregate global = globals.get(index);
        Measure measure = globals.stream()
                .map(GlobalAggregate::measure)
                .filter(other -> other.value() instanceof Expression.Input
                        && new Measure(null, other.filter()).equals(global.measure()))
                .findFirst()
                .orElse(global.measure());
        Expression self = new Expression.Global(index, global.type());
        String name = shown.stream()
                .filter(candidate -> candidate.value() instanceof Expression.Call guarded
                        && guarded.operands().get(1).equals(self))
                .map(Gather.Shown::name)
                .findFirst()
                .orElse(global.kind().name().toLowerCase(Locale.ROOT) + "_" + index);
        return new GlobalAggregate(
                name, global.kind(), measure, global.windowSeconds(), global.quantile(), global.type());
    }

    private static List<Column> columns(List<Field> fields) {
        return fields.stream()
                .map(field -> new Column(field.name(), field.value().type()))
                .toList();
    }
}
