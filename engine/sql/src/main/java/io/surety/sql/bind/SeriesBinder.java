package io.surety.sql.bind;

import io.surety.protocol.ColumnType;
import io.surety.query.manifest.StreamDefinition;
import io.surety.query.manifest.TaskDefinition;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Measure;
import io.surety.query.plan.Operator;
import io.surety.query.plan.WindowAggregate;
import io.surety.query.plan.WindowAggregate.Kind;
import io.surety.query.plan.WindowAggregate.Series;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** Binds the aggregates that follow one key's readings in order, given what is grouped and by which keys. */
record SeriesBinder(Source source, List<Expression> keys, ExpressionBinder binder, Consumed consumed) {
    static String formOf(Kind kind) {
        return kind
                + (kind.looksBack()
                        ? "(x, INTERVAL '5' MINUTE), with the longest gap between readings that counts"
                        : "(x, time)");
    }

    WindowAggregate bind(AggregateCall call, Expression value, @Nullable Expression filter) {
        Kind kind = call.kind();
        Origin origin = source.frame().origin();
        while (origin instanceof Origin.Joined joined) {
            origin = joined.left();
        }
        requireWholeKey(kind, origin);
        SqlNode second = Objects.requireNonNull(call.second());
        if (kind.looksBack()) {
            return total(kind, value, filter, new Series(gapMs(second), sequenceOf(origin)));
        }
        if (!binder.bind(second).equals(Windows.timeOf(source.frame()))) {
            throw new Refusal(
                    second, "the second argument of " + kind + " must be the time column in the window's DESCRIPTOR");
        }
        if (value.type().equals(ColumnType.VARCHAR) || value.type().equals(ColumnType.BOOLEAN)) {
            throw new Refusal(kind + " takes a number or a timestamp, not a " + value.type());
        }
        return new WindowAggregate(kind, new Measure(value, filter), new Series(0, sequenceOf(origin)), value.type());
    }

    /** As with SUM, a CAST to DOUBLE is put off until the exact total is known. */
    private static WindowAggregate total(Kind kind, Expression value, @Nullable Expression filter, Series series) {
        boolean asDouble = Terms.numeric(value.type()).equals(ColumnType.DOUBLE);
        Expression exact = asDouble && value instanceof Expression.Call cast && cast.operator() == Operator.CAST
                ? cast.operands().getFirst()
                : value;
        if (!Terms.isExact(exact.type())) {
            throw new Refusal(kind + " takes exact numbers; CAST the argument to DECIMAL");
        }
        if (kind == Kind.INTEGRAL && exact.type().scale() + Series.SCALE_OF_SECONDS > Terms.MAX_SCALE) {
            throw new Refusal("INTEGRAL adds " + Series.SCALE_OF_SECONDS + " decimal places, and the limit is "
                    + Terms.MAX_SCALE + "; CAST the argument to fewer");
        }
        return new WindowAggregate(
                kind, new Measure(exact, filter), series, asDouble ? ColumnType.DOUBLE : kind.resultType(exact.type()));
    }

    private void requireWholeKey(Kind kind, Origin origin) {
        if (!(source instanceof Source.Readings)) {
            throw new Refusal(kind + " takes the readings of a HOP or TUMBLE, not aggregated rows");
        }
        List<Cell> whole = switch (origin) {
            case Origin.Ingested(StreamDefinition stream) ->
                stream.schema().keyColumns().stream().map(origin.cells()::get).toList();
            case Origin.Task(TaskDefinition task) ->
                origin.cells().subList(0, task.plan().gather().keys().size());
            case Origin.Table _, Origin.Joined _, Origin.Alerted _ ->
                throw new IllegalArgumentException(origin + " has no readings of its own");
        };
        if (!Set.<Expression>copyOf(keys)
                .equals(whole.stream()
                        .<Expression>flatMap(cell -> cell.inputs().stream())
                        .collect(Collectors.toSet()))) {
            String names = whole.stream()
                    .map(cell ->
                            ", " + origin.columns().get(cell.value().index()).name())
                    .collect(Collectors.joining());
            throw new Refusal(kind + " follows the readings of one whole key, so it needs exactly GROUP BY window_end"
                    + names + ". For other groups, put that in a subquery, and aggregate or join its rows");
        }
    }

    private static @Nullable Expression sequenceOf(Origin origin) {
        return origin instanceof Origin.Ingested(StreamDefinition stream)
                        && stream.schema().sequenceColumn() >= 0
                ? origin.cells().get(stream.schema().sequenceColumn()).value()
                : null;
    }

    private long gapMs(SqlNode interval) {
        long millis = Literals.intervalMs(consumed.node(interval));
        if (millis <= 0 || millis > Windows.LONGEST.toMillis()) {
            throw new Refusal(
                    interval,
                    "the longest gap between readings is from 1 millisecond to " + Windows.LONGEST.toDays() + " days");
        }
        return millis;
    }
}
