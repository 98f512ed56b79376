package io.surety.sql.bind;

import io.surety.protocol.ColumnType;
import io.surety.query.manifest.TaskDefinition;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Expression.Input;
import io.surety.query.plan.LocalCalendar;
import io.surety.query.plan.Measure;
import io.surety.query.plan.Operator;
import io.surety.query.plan.Schedule;
import io.surety.query.plan.WindowAggregate;
import io.surety.query.plan.WindowAggregate.Kind;
import io.surety.sql.bind.Relation.Field;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlNode;

/**
 * Builds a local day from quarters of an hour, and a month from days, so that neither keeps its readings. Each level is an
 * inner task, whose rows are the exact parts of the next one's aggregates. See journal/decisions/local-days-and-months.md.
 */
final class Panes {
    private static final long DAY_SECONDS = 86_400;

    /**
     * A grouping that gives the same answers.
     *
     * @param columns for each key and aggregate of the original, its value in terms of this one's
     */
    record Folded(Source.Groups groups, List<Expression> columns) {
        static Folded same(Source.Groups groups) {
            List<Expression> columns = new ArrayList<>();
            groups.keys().forEach(key -> columns.add(new Input(columns.size(), key.type())));
            groups.aggregates().forEach(aggregate -> columns.add(new Input(columns.size(), aggregate.type())));
            return new Folded(groups, columns);
        }

        Expression adapt(Expression value) {
            return value.rewrite(part -> part instanceof Input input ? columns.get(input.index()) : part);
        }
    }

    private final List<Expression> keys = new ArrayList<>();
    private final List<WindowAggregate> merges = new ArrayList<>();
    private final List<WindowAggregate> parts;
    private final List<Cell> partCells;

    private Panes(List<WindowAggregate> parts, List<Cell> partCells) {
        this.parts = parts;
        this.partCells = partCells;
    }

    /** When an origin's rows come. */
    static Schedule scheduleOf(Origin origin) {
        return switch (origin) {
            case Origin.Joined joined -> scheduleOf(joined.left());
            case Origin.Task(TaskDefinition task) -> task.plan().schedule();
            case Origin.Alerted alerted -> alerted.rule().schedule();
            case Origin.Ingested _, Origin.Table _ -> Schedule.every(1, 0);
        };
    }

    /** Unchanged unless it is over a calendar's window, and has parts that are fewer than its readings. */
    static Folded fold(Source.Groups groups, Relations relations) {
        LocalCalendar calendar = groups.frame().calendar();
        if (calendar == null
                || !(groups.input() instanceof Source.Readings)
                || !groups.aggregates().stream().allMatch(Panes::addsUp)) {
            return Folded.same(groups);
        }
        Origin origin = groups.frame().origin();
        long givenSeconds = scheduleOf(origin).longestStepSeconds();
        Schedule finer = calendar.unit() == LocalCalendar.Unit.MONTH
                ? Schedule.of(new LocalCalendar(calendar.zone(), LocalCalendar.Unit.DAY))
                : Schedule.every(LocalCalendar.PANE_SECONDS, 0);
        if (givenSeconds >= Math.min(DAY_SECONDS, finer.longestStepSeconds())) {
            return Folded.same(groups);
        }
        List<WindowAggregate> parts =
                groups.aggregates().stream().flatMap(Panes::partsOf).distinct().toList();
        Source readings = new Source.Readings(Frame.of(origin, finer), finer.longestStepSeconds());
        Folded inner = fold(new Source.Groups(readings, groups.filter(), groups.keys(), parts), relations);

        int keyCount = groups.keys().size();
        List<Field> fields = new ArrayList<>();
        inner.columns.forEach(column ->
                fields.add(new Field((fields.size() < keyCount ? "key_" : "part_") + fields.size(), column)));
        Origin panes = new Origin.Task(relations.innerTask(new Relation(
                inner.groups, null, null, fields.subList(0, keyCount), fields.subList(keyCount, fields.size()))));
        List<Cell> cells = panes.cells();
        return new Panes(parts, cells.subList(keyCount, cells.size()))
                .merge(
                        groups,
                        cells.subList(0, keyCount),
                        new Source.Readings(groups.frame().over(panes), calendar.longestSeconds()));
    }

    /** Refuses a month that would keep all its readings. */
    static void requireFewReadings(Source.Groups groups, SqlNode place) {
        LocalCalendar calendar = groups.frame().calendar();
        if (calendar != null
                && calendar.unit() == LocalCalendar.Unit.MONTH
                && groups.input() instanceof Source.Readings
                && scheduleOf(groups.frame().origin()).longestStepSeconds() < LocalCalendar.PANE_SECONDS) {
            throw new Refusal(
                    place,
                    "a month is added up from parts, which a quantile, COUNT(DISTINCT) and a SUM or AVG of DOUBLEs do not have;"
                            + " take those over days, or over the rows of a task with a slide of 15 minutes or more");
        }
    }

    /** A rounded part of a sum of DOUBLEs would not add up to the exact one. */
    private static boolean addsUp(WindowAggregate aggregate) {
        return switch (aggregate.kind()) {
            case COUNT, MIN, MAX, ARG_MIN, ARG_MAX, INCREASE, INTEGRAL -> true;
            case SUM, AVG -> Terms.isExact(aggregate.argumentType());
            case COUNT_DISTINCT, QUANTILE, QUANTILE_EXCEEDS -> false;
        };
    }

    /** Each is exact, even where the whole is asked for as a DOUBLE. */
    private static Stream<WindowAggregate> partsOf(WindowAggregate whole) {
        return (whole.kind() == Kind.AVG ? Stream.of(Kind.SUM, Kind.COUNT) : Stream.of(whole.kind()))
                .map(kind -> new WindowAggregate(
                        kind,
                        whole.measure(),
                        whole.quantile(),
                        null,
                        kind.resultType(whole.argumentType()),
                        0,
                        whole.series()));
    }

    private Folded merge(Source.Groups whole, List<Cell> keyCells, Source readings) {
        keyCells.forEach(cell -> keys.addAll(cell.inputs()));
        List<Expression> columns = new ArrayList<>();
        keyCells.forEach(cell -> columns.add(cell.expression()
                .rewrite(part -> part instanceof Input ? new Input(keys.indexOf(part), part.type()) : part)));
        whole.aggregates().forEach(aggregate -> columns.add(valueOf(aggregate)));
        return new Folded(new Source.Groups(readings, null, keys, merges), columns);
    }

    private Expression valueOf(WindowAggregate whole) {
        List<WindowAggregate> own = partsOf(whole).toList();
        if (whole.kind() != Kind.AVG) {
            return merged(own.getFirst(), whole.type());
        }
        Expression count = merged(own.getLast(), ColumnType.BIGINT);
        return Expression.when(
                Terms.compare(Operator.GREATER, count, Expression.Literal.of(0, ColumnType.BIGINT)),
                Expression.Call.of(
                        Operator.DIVIDE,
                        ColumnType.DOUBLE,
                        merged(own.getFirst(), own.getFirst().type()),
                        count));
    }

    private Expression merged(WindowAggregate part, ColumnType type) {
        Measure values = new Measure(partCells.get(parts.indexOf(part)).expression(), null);
        WindowAggregate merge = switch (part.kind()) {
            case MIN, MAX -> new WindowAggregate(part.kind(), values, BigDecimal.ZERO, null, type);
            case ARG_MIN, ARG_MAX ->
                new WindowAggregate(part.kind(), values, new WindowAggregate.Series(0, null), type);
            default -> new WindowAggregate(Kind.SUM, values, BigDecimal.ZERO, null, type);
        };
        if (!merges.contains(merge)) {
            merges.add(merge);
        }
        return new Input(keys.size() + merges.indexOf(merge), type);
    }
}
