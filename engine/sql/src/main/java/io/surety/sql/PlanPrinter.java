package io.surety.sql;

import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.StreamSchema;
import io.surety.query.manifest.Durations;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Gather;
import io.surety.query.plan.GlobalAggregate;
import io.surety.query.plan.KeyedPlan;
import io.surety.query.plan.Measure;
import io.surety.query.plan.QueryPlan;
import io.surety.query.plan.Schedule;
import io.surety.query.plan.Stage;
import io.surety.query.plan.WindowAggregate;
import io.surety.query.plan.WindowAggregation;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Describes a plan for people. A stage calls the columns of the rows before it $0, $1 and so on. */
final class PlanPrinter {
    private final QueryPlan plan;
    private final StreamSchema schema;
    private final List<String> lines = new ArrayList<>();

    private PlanPrinter(QueryPlan plan, StreamSchema schema) {
        this.plan = plan;
        this.schema = schema;
    }

    static List<String> print(QueryPlan plan, StreamSchema schema) {
        return new PlanPrinter(plan, schema).print();
    }

    private List<String> print() {
        lines.add("a result every "
                + (plan.calendar() == null ? evenly(plan.schedule().evenSteps()) : plan.calendar()));
        for (GlobalAggregate global : plan.globals()) {
            lines.add("from value-range counts: " + global.name() + " = "
                    + aggregate(global.kind(), global.quantile(), measure(global.measure())) + " over "
                    + Durations.format(global.windowSeconds() * 1000));
        }
        KeyedPlan keyed = plan.keyed();
        for (int index = 0; keyed != null && index < keyed.feeds().size(); index++) {
            lines.add("at each partition, feed " + index + ":");
            window(keyed.windows().get(keyed.feeds().get(index).window()));
            keyed.feeds().get(index).stages().forEach(this::stage);
        }
        int first = plan.globals().size();
        for (Gather.Summary summary : plan.gather().summaries()) {
            branch("global_" + first + " and on", summary.branch());
            first += summary.width();
        }
        branch("rows", plan.gather().rows());
        lines.add("key (" + join(plan.gather().keys(), Column::name) + "), columns ("
                + join(plan.columns(), column -> column.name() + " " + column.type()) + ")");
        return lines;
    }

    private static String evenly(Schedule.EvenSteps steps) {
        return Durations.format(steps.stepSeconds() * 1000)
                + (steps.offsetSeconds() == 0 ? "" : ", offset by " + Durations.format(steps.offsetSeconds() * 1000));
    }

    private void window(WindowAggregation window) {
        List<String> groups = new ArrayList<>();
        window.keyPositions()
                .forEach(position -> groups.add(column(schema.keyColumns().get(position))));
        window.valueGroups().forEach(value -> groups.add(text(value, true)));
        lines.add("  window of "
                + (plan.calendar() == null ? Durations.format(window.windowSeconds() * 1000) : "a " + plan.calendar())
                + clause("where", window.where(), true) + " by (" + String.join(", ", groups) + "): "
                + join(window.aggregates(), this::aggregate));
    }

    private void branch(String yields, Gather.Branch branch) {
        lines.add("at the reader, " + yields + (branch.feed() == Gather.NO_FEED ? "" : " from feed " + branch.feed())
                + clause("while", branch.guard(), false) + ":");
        branch.stages().forEach(this::stage);
    }

    private void stage(Stage stage) {
        lines.add(
                switch (stage) {
                    case Stage.Select select ->
                        "  select " + join(select.columns(), value -> text(value, false))
                                + clause("where", select.filter(), false);
                    case Stage.Regroup regroup ->
                        "  regroup by " + regroup.keyCount() + " leading: "
                                + join(regroup.aggregates(), PlanPrinter::aggregate);
                    case Stage.Top top ->
                        "  keep " + top.limit() + " after " + top.offset() + " by "
                                + join(
                                        top.order(),
                                        order -> "$" + order.column() + (order.descending() ? " DESC" : ""));
                });
    }

    private String aggregate(WindowAggregate aggregate) {
        WindowAggregate.Series series = aggregate.series();
        if (series != null) {
            String second =
                    aggregate.kind().looksBack() ? Durations.format(series.gapMs()) : column(schema.timeColumn());
            return aggregate.kind() + "(" + measure(aggregate.measure()) + ", " + second + ")";
        }
        WindowAggregate.Bound bound = aggregate.bound();
        if (bound == null) {
            return part(aggregate.part())
                    + aggregate(aggregate.kind(), aggregate.quantile(), measure(aggregate.measure()));
        }
        return aggregate(WindowAggregate.Kind.QUANTILE, aggregate.quantile(), measure(aggregate.measure()))
                + (bound.inclusive() ? " >= " : " > ") + text(bound.value(), false) + " by counting";
    }

    private static String aggregate(Stage.Aggregate aggregate) {
        String weight = aggregate.weightColumn() < 0 ? "" : " times $" + aggregate.weightColumn();
        String argument = (aggregate.merges() ? "parts from $" : "$") + aggregate.column() + weight;
        return part(aggregate.part()) + aggregate(aggregate.kind(), aggregate.quantile(), argument);
    }

    private static String part(int part) {
        return part == 0 ? "" : "part " + part + " of ";
    }

    private static String aggregate(Enum<?> kind, BigDecimal quantile, String argument) {
        return kind + "(" + (kind.name().equals("QUANTILE") ? quantile.toPlainString() + ", " : "") + argument + ")";
    }

    private String measure(Measure measure) {
        return (measure.value() == null ? "*" : text(measure.value(), true)) + clause("where", measure.filter(), true);
    }

    private String clause(String word, @Nullable Expression condition, boolean overReadings) {
        return condition == null ? "" : " " + word + " " + text(condition, overReadings);
    }

    private String text(Expression expression, boolean overReadings) {
        return switch (expression) {
            case Expression.Input input -> overReadings ? column(input.index()) : "$" + input.index();
            case Expression.Global global ->
                global.index() < plan.globals().size()
                        ? plan.globals().get(global.index()).name()
                        : "global_" + global.index();
            case Expression.WindowEnd _ -> "window_end";
            case Expression.LocalPart local -> local.part() + " in " + local.zone();
            case Expression.Literal literal -> literal(literal);
            case Expression.Constants(List<Long> numbers, List<String> texts, ColumnType type) ->
                join(numbers, number -> literal(Expression.Literal.of(number, type)))
                        + join(texts, text -> literal(new Expression.Literal(null, text, type)));
            case Expression.Call call ->
                template(call)
                        .formatted(call.operands().stream()
                                .map(part -> text(part, overReadings))
                                .toArray());
        };
    }

    private static String template(Expression.Call call) {
        return switch (call.operator()) {
            case ADD -> "(%s + %s)";
            case SUBTRACT -> "(%s - %s)";
            case MULTIPLY -> "(%s * %s)";
            case DIVIDE -> "(%s / %s)";
            case REMAINDER -> "MOD(%s, %s)";
            case EQUAL -> "(%s = %s)";
            case NOT_EQUAL -> "(%s <> %s)";
            case LESS -> "(%s < %s)";
            case LESS_OR_EQUAL -> "(%s <= %s)";
            case GREATER -> "(%s > %s)";
            case GREATER_OR_EQUAL -> "(%s >= %s)";
            case IN -> "(%s IN (%s))";
            case AND, OR -> "(%s " + call.operator() + " %s)";
            case IS_NULL -> "(%s IS NULL)";
            case NOT -> "NOT %s";
            case DECODE -> "%s";
            case LOCAL -> "(%2$s of %1$s)";
            case ABS, FLOOR, CEIL, SORTABLE -> call.operator() + "(%s)";
            case CASE -> "IF(%s, %s, %s)";
            case COALESCE -> "COALESCE(%s, %s)";
            case CAST -> "CAST(%s AS " + call.type() + ")";
        };
    }

    private static String literal(Expression.Literal literal) {
        Long number = literal.number();
        if (number == null) {
            return literal.text() == null ? "NULL" : "'" + literal.text() + "'";
        }
        return switch (literal.type().kind()) {
            case DOUBLE -> Double.toString(Double.longBitsToDouble(number));
            case BOOLEAN -> Boolean.toString(number != 0).toUpperCase(Locale.ROOT);
            case TIMESTAMP -> Instant.ofEpochMilli(number).toString();
            default -> BigDecimal.valueOf(number, literal.type().scale()).toPlainString();
        };
    }

    private String column(int index) {
        return schema.columns().get(index).name().strip();
    }

    private static <T> String join(List<T> items, Function<T, String> text) {
        return items.stream().map(text).collect(Collectors.joining(", "));
    }
}
