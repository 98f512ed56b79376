package io.surety.sql.bind;

import io.surety.protocol.ColumnType;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Expression.Call;
import io.surety.query.plan.Expression.Input;
import io.surety.query.plan.Measure;
import io.surety.query.plan.Operator;
import io.surety.query.plan.WindowAggregate;
import io.surety.query.plan.WindowAggregate.Kind;
import io.surety.sql.bind.Relation.Field;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.jspecify.annotations.Nullable;

/** One GROUP BY. It collects the aggregates of the expressions that are bound through it. */
final class Grouping {
    private final Consumed consumed;
    private final Relation input;
    private final ExpressionBinder inputBinder;
    private final boolean overReadings;
    private final boolean hasGlobals;
    private final List<Expression> keys = new ArrayList<>();
    private final List<Field> keyFields = new ArrayList<>();
    private final List<WindowAggregate> aggregates = new ArrayList<>();

    /** The grouped rows, and the rule that makes an expression from {@link #binder} refer to them. */
    record Result(Relation relation, UnaryOperator<Expression> adapt) {}

    Grouping(SqlSelect select, Scope scope, Consumed consumed) {
        this.consumed = consumed;
        input = scope.relation();
        inputBinder = scope.binder(consumed);
        overReadings = input.source() instanceof Source.Readings;
        hasGlobals = scope.readsGlobals();
        if (input.source() instanceof Source.Readings readings && readings.windowSeconds() == 0) {
            throw new Refusal(Objects.requireNonNull(select.getFrom()), "a stream is read through HOP or TUMBLE");
        }
        boolean byWindowEnd = false;
        Set<Expression> seen = new HashSet<>();
        for (SqlNode item : Objects.<List<SqlNode>>requireNonNullElse(select.getGroup(), List.of())) {
            Expression key = inputBinder.bind(item);
            byWindowEnd |= key instanceof Expression.WindowEnd;
            if (!key.readsInput() || !seen.add(key)) {
                continue;
            }
            columnsOf(key, item).stream()
                    .filter(column -> !keys.contains(column))
                    .forEach(keys::add);
            String name = item instanceof SqlIdentifier identifier ? identifier.names.getLast() : item.toString();
            keyFields.add(new Field(name, overKeys(key)));
        }
        if (!byWindowEnd) {
            SqlNode place = select.getGroup() == null ? select : select.getGroup();
            throw new Refusal(place, "aggregates must be grouped by window_end");
        }
        if (input.isGlobal()) {
            throw new Refusal(select, "global aggregates are already one row a slide, and cannot be grouped again");
        }
        requireFixedForReading(input.filter(), Objects.requireNonNullElse(select.getWhere(), select));
    }

    /** A column that may be null is grouped by as it is held, so that it can be a derived stream's key. */
    private List<? extends Expression> columnsOf(Expression key, SqlNode place) {
        Origin origin = input.frame().origin();
        Cell cell = overReadings || input.source() instanceof Source.Rows ? origin.cellOf(key) : null;
        if (overReadings && !(cell == null ? isMadeOfKeys(key, origin) || isOfLocalTime(key) : cell.groupable())) {
            throw new Refusal(
                    place,
                    "readings can be grouped only by window_end and the stream's key columns"
                            + (origin instanceof Origin.Ingested ? "" : ", or the columns of a table or a task"));
        }
        return cell == null ? List.of(key) : cell.inputs();
    }

    /** Such as the hour, or a tariff that follows from it. A window has few of those. */
    private boolean isOfLocalTime(Expression key) {
        Expression time = Windows.timeOf(input.frame());
        Expression rest = key.rewrite(part -> part instanceof Call call
                        && call.operator() == Operator.LOCAL
                        && call.operands().getFirst().equals(time)
                ? Expression.Literal.of(0, part.type())
                : part);
        return !rest.readsInput()
                && !key.readsSlide()
                && !key.canFail()
                && !key.type().equals(ColumnType.DOUBLE);
    }

    /** Such as a column that a LEFT JOIN's further condition makes null. */
    private static boolean isMadeOfKeys(Expression key, Origin origin) {
        List<Input> groupable = origin.cells().stream()
                .filter(Cell::groupable)
                .flatMap(cell -> cell.inputs().stream())
                .toList();
        return !(origin instanceof Origin.Ingested)
                && !key.canFail()
                && !key.readsSlide()
                && !key.contains(part ->
                        part instanceof Input && !part.type().equals(ColumnType.BOOLEAN) && !groupable.contains(part));
    }

    /** Binds what follows the grouping: the select list, HAVING and ORDER BY. */
    ExpressionBinder binder() {
        return new ExpressionBinder(consumed, node -> {
            if (AggregateCall.isAggregate(node)) {
                return aggregate(AggregateCall.of((SqlCall) node, consumed), node);
            }
            return AggregateCall.occursIn(node) ? null : overKeys(inputBinder.bind(node));
        });
    }

    /** Ends the grouping. With no keys, its aggregates are added to the query's globals. */
    Result finish(Relations relations, SqlNode place) {
        if (!keys.isEmpty()) {
            Panes.Folded folded = folded(relations, place);
            return new Result(
                    new Relation(
                            folded.groups(), null, input.guard(), Field.mapped(keyFields, folded::adapt), List.of()),
                    folded::adapt);
        }
        Expression present = presence();
        for (WindowAggregate aggregate : aggregates) {
            if (aggregate.kind().keepsRows()) {
                present = Terms.logic(Operator.OR, present, Terms.not(Terms.isNull(register(aggregate))));
            }
        }
        Panes.Folded folded = folded(relations, place);
        Source.Groups groups = folded.groups();
        int first = relations.globals.size();
        for (int index = 0; index < groups.aggregates().size(); index++) {
            relations.globals.add(new GlobalValue(groups, input.guard(), index));
        }
        UnaryOperator<Expression> adapt = expression -> folded.adapt(expression)
                .rewrite(part -> part instanceof Input column
                        ? new Expression.Global(first + column.index(), part.type())
                        : part);
        Relation row = new Relation(new Source.OneRow(groups.frame()), null, input.guard(), List.of(), List.of());
        return new Result(row.where(adapt.apply(present)), adapt);
    }

    private Panes.Folded folded(Relations relations, SqlNode place) {
        Source.Groups groups = new Source.Groups(input.source(), input.filter(), keys, aggregates);
        // Globals belong to the plan over these very readings.
        Panes.Folded folded = hasGlobals ? Panes.Folded.same(groups) : Panes.fold(groups, relations);
        Panes.requireFewReadings(folded.groups(), place);
        return folded;
    }

    /** Whether the one group has rows. Told from a quantile if possible, since only those can be answered early. */
    private Expression presence() {
        for (WindowAggregate aggregate : aggregates) {
            Measure measure = aggregate.measure();
            if (overReadings
                    && aggregate.kind() != Kind.COUNT
                    && GlobalValue.canBeCounted(aggregate)
                    && measure.filter() == null
                    && neverNull(measure.value())) {
                return Terms.not(Terms.isNull(register(aggregate)));
            }
        }
        Expression count = register(WindowAggregate.COUNT_ALL);
        return overReadings
                ? Terms.compare(Operator.GREATER, count, Expression.Literal.of(0, ColumnType.BIGINT))
                : Terms.not(Terms.isNull(count));
    }

    private static boolean neverNull(@Nullable Expression overReadings) {
        return overReadings != null && !overReadings.canBeNull();
    }

    private Expression overKeys(Expression value) {
        if (keys.contains(value)) {
            return new Input(keys.indexOf(value), value.type());
        }
        if (value instanceof Input) {
            throw new Refusal("this column is not being grouped");
        }
        return value instanceof Call call
                ? new Call(
                        call.operator(),
                        call.operands().stream().map(this::overKeys).toList(),
                        call.type())
                : value;
    }

    private Expression aggregate(AggregateCall call, SqlNode place) {
        Expression filter = call.filter() == null ? null : inputBinder.condition(call.filter());
        Expression value = call.argument() == null ? null : inputBinder.bind(call.argument());
        requireFixedForReading(filter, place);
        requireFixedForReading(value, place);
        if (value == null || call.kind() == Kind.COUNT) {
            return count(value, filter);
        }
        if (call.kind().followsOrder()) {
            return register(new SeriesBinder(input.source(), keys, inputBinder, consumed).bind(call, value, filter));
        }
        if (call.kind() == Kind.COUNT_DISTINCT) {
            requireExactForReading(value);
            return register(call, value, filter, ColumnType.BIGINT);
        }
        // Aggregating the exact numbers, and converting the answer, loses nothing and keeps expiry exact.
        if (value instanceof Call cast
                && cast.operator() == Operator.CAST
                && cast.type().equals(ColumnType.DOUBLE)) {
            Expression exact = cast.operands().getFirst();
            return call.kind() == Kind.SUM
                    ? register(call, exact, filter, ColumnType.DOUBLE)
                    : Terms.cast(aggregate(call, exact, filter), ColumnType.DOUBLE);
        }
        return aggregate(call, value, filter);
    }

    private Expression aggregate(AggregateCall call, Expression value, @Nullable Expression filter) {
        ColumnType type = value.type();
        if (type.equals(ColumnType.VARCHAR) || type.equals(ColumnType.BOOLEAN)) {
            throw new Refusal(call.function() + " of " + type + " is not supported");
        }
        requireExactForReading(value);
        if (overReadings && type.equals(ColumnType.DOUBLE) && call.kind().selects()) {
            return Call.of(
                    Operator.SORTABLE,
                    type,
                    aggregate(call, Call.of(Operator.SORTABLE, ColumnType.BIGINT, value), filter));
        }
        if (call.descending()) {
            Expression mirrored = Terms.mirror(value);
            return Terms.mirror(register(call, mirrored, filter, mirrored.type()));
        }
        return register(
                call, value, filter, call.kind().resultType(call.kind().selects() ? type : Terms.numeric(type)));
    }

    private void requireExactForReading(Expression value) {
        boolean ofTask =
                value.contains(part -> part instanceof Input && part.type().equals(ColumnType.DOUBLE));
        if (overReadings && value.type().equals(ColumnType.DOUBLE) && !ofTask) {
            throw new Refusal("readings are aggregated as exact numbers; CAST the argument to DECIMAL");
        }
    }

    private Expression count(@Nullable Expression value, @Nullable Expression filter) {
        Measure measure;
        if (value == null
                || value.equals(Expression.Literal.of(1, ColumnType.BIGINT))
                || (overReadings && value instanceof Input)) {
            measure = new Measure(null, filter);
        } else if (Terms.isExact(value.type())) {
            measure = new Measure(value, filter);
        } else {
            measure = new Measure(null, Terms.andThen(filter, Terms.not(Terms.isNull(value))));
        }
        return register(new WindowAggregate(Kind.COUNT, measure, BigDecimal.ZERO, null, ColumnType.BIGINT));
    }

    private Expression register(AggregateCall call, Expression value, @Nullable Expression filter, ColumnType type) {
        return register(new WindowAggregate(call.kind(), new Measure(value, filter), call.quantile(), null, type));
    }

    private Expression register(WindowAggregate aggregate) {
        if (!aggregates.contains(aggregate)) {
            aggregates.add(aggregate);
        }
        return new Input(keys.size() + aggregates.indexOf(aggregate), aggregate.type());
    }

    /** A reading is added once and subtracted once, so what it contributes cannot change from slide to slide. */
    private void requireFixedForReading(@Nullable Expression expression, SqlNode place) {
        if (overReadings && expression != null && expression.readsSlide()) {
            throw new Refusal(
                    place,
                    "single readings cannot be combined with window_end or with global aggregates; aggregate them first");
        }
    }
}
