package io.surety.sql.bind;

import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.query.graph.FlatRows;
import io.surety.query.manifest.StreamDefinition;
import io.surety.query.manifest.TaskDefinition;
import io.surety.query.manifest.Upstream;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Expression.Input;
import io.surety.query.plan.Gather;
import io.surety.query.plan.Operator;
import io.surety.query.plan.QueryPlan;
import io.surety.sql.bind.Relation.Field;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Gives the relations of streams, tables and tasks, and makes inner tasks of what must be decided before it is used. */
final class Relations {
    static final Expression WINDOW_END = new Expression.WindowEnd();
    static final Expression WINDOW_TIME = plusMs(WINDOW_END, -1);

    /** A side's joins are planned again at each use, which may double them at each level. With so many, it is a task that its uses share. */
    private static final int MAX_REPEATED_JOINS = 100;

    /** Those of the whole query, whichever plan they belong to. */
    final List<GlobalValue> globals = new ArrayList<>();

    /** By the frame that they are computed in, the globals that an inner task passes on. Their names differ throughout the query. */
    final Map<Frame, List<Field>> toPassOn = new HashMap<>();

    private final Catalog catalog;

    Relations(Catalog catalog) {
        this.catalog = catalog;
    }

    void noteUnlikeKey() {
        catalog.noteUnlikeKey();
    }

    static Expression plusMs(Expression time, long millis) {
        return Expression.Call.of(
                millis < 0 ? Operator.SUBTRACT : Operator.ADD,
                time.type(),
                time,
                Expression.Literal.of(Math.abs(millis), ColumnType.BIGINT));
    }

    TaskDefinition innerTask(Relation rows) {
        return catalog.innerTask(new BoundQuery(rows, List.of(), List.of()));
    }

    /** A stream comes before a task of its name. */
    Relation named(String name) {
        for (StreamDefinition stream : catalog.streams()) {
            if (stream.name().equalsIgnoreCase(name)) {
                return of(stream);
            }
        }
        return of(catalog.task(
                catalog.taskNames().contains(name)
                        ? name
                        : catalog.taskNames().stream()
                                .filter(name::equalsIgnoreCase)
                                .findFirst()
                                .orElseThrow(() -> new Refusal("there is no stream, table or task called " + name))));
    }

    private static Relation of(StreamDefinition stream) {
        Origin origin = stream.schema().ofTable() ? new Origin.Table(stream) : new Origin.Ingested(stream);
        List<Field> fields = fieldsOf(stream.schema().columns(), origin.cells());
        List<Field> keys = stream.schema().ofTable()
                ? stream.schema().keyColumns().stream().map(fields::get).toList()
                : List.of();
        return new Relation(new Source.Readings(new Frame(origin, 0, 0), 0), null, null, keys, fields);
    }

    private static Relation of(TaskDefinition task) {
        QueryPlan plan = task.plan();
        Origin origin = new Origin.Task(task);
        List<Cell> cells = origin.cells();
        List<Cell> keys = cells.subList(0, plan.gather().keys().size());
        List<Field> fields = fieldsOf(plan.columns(), cells.subList(keys.size(), cells.size()));
        for (Field added : List.of(new Field("window_end", WINDOW_END), new Field("window_time", WINDOW_TIME))) {
            makeRoomFor(added, fields, plan);
            fields.add(added);
        }
        Source rows = rowsOf(Frame.of(origin, plan.schedule()), keys);
        return new Relation(rows, null, null, fieldsOf(plan.gather().keys(), keys), fields);
    }

    static Source rowsOf(Frame frame, List<Cell> keys) {
        return new Source.Rows(
                frame,
                keys.isEmpty()
                        ? List.of(new Input(FlatRows.PRESENT, ColumnType.BOOLEAN))
                        : keys.stream()
                                .<Expression>flatMap(key -> key.inputs().stream())
                                .toList());
    }

    /** A task's own column of that name goes if it is the same time, and otherwise gets an underscore. */
    private static void makeRoomFor(Field time, List<Field> fields, QueryPlan plan) {
        fields.removeIf(field ->
                field.name().equalsIgnoreCase(time.name()) && TaskCells.computes(plan, field.name(), time.value()));
        for (int at = 0; at < fields.size(); at++) {
            Field own = fields.get(at);
            if (own.name().equalsIgnoreCase(time.name())) {
                String free = Stream.iterate(own.name(), name -> name + "_")
                        .filter(name ->
                                fields.stream().noneMatch(other -> other.name().equalsIgnoreCase(name)))
                        .findFirst()
                        .orElseThrow();
                fields.set(at, new Field(free, own.value()));
            }
        }
    }

    static List<Field> fieldsOf(List<Column> columns, List<Cell> cells) {
        List<Field> fields = new ArrayList<>();
        columns.forEach(column ->
                fields.add(new Field(column.name(), cells.get(fields.size()).expression())));
        return fields;
    }

    /**
     * Aggregated rows as some task's results. An inner task gives only their keys and aggregates. What is computed from
     * those is left to the reader, so that it can fail only where it is used.
     *
     * @param joinedOn columns that it must give even if they are computed
     */
    Scope decided(Scope scope, List<Expression> joinedOn) {
        Relation rows = scope.relation();
        if (rows.source() instanceof Source.Rows
                && !scope.readsGlobals()
                && joinsIn(rows.frame().origin()) < MAX_REPEATED_JOINS
                && joinedOn.stream().allMatch(column -> rows.frame().origin().cellOf(column) != null)) {
            return scope;
        }
        List<Expression> given =
                new ArrayList<>(rows.keys().stream().map(Field::value).toList());
        List<Expression> whole =
                Stream.concat(given.stream(), joinedOn.stream()).toList();
        List<Field> columns = new ArrayList<>();
        for (Field field : scope.fields().toList()) {
            var _ = replace(field.value(), whole, leaf -> {
                if (!given.contains(leaf)) {
                    given.add(leaf);
                    columns.add(new Field(field.name() + "_" + columns.size(), leaf));
                }
                return leaf;
            });
        }
        List<Field> shown = scope.readsGlobals() ? toPassOn.getOrDefault(rows.frame(), List.of()) : List.of();
        Relation results = of(catalog.innerTask(
                new BoundQuery(rows.withFields(columns), globals, withInnerGlobals(shown, rows.frame()))));
        List<Field> read = Stream.concat(results.keys().stream(), results.fields().stream())
                .toList();
        return scope.over(
                results,
                value -> replace(
                        value, given, leaf -> read.get(given.indexOf(leaf)).value()));
    }

    /** A plan's own globals, and then those under other names of the inner tasks that have a result whenever it has. */
    static List<Field> withInnerGlobals(List<Field> own, Frame frame) {
        List<Field> all = new ArrayList<>(own);
        innerGlobals(frame.origin(), frame).map(Gather.Shown::passedOn).forEach(shown -> {
            if (all.stream().noneMatch(other -> other.name().equals(shown.name()))) {
                all.add(new Field(shown.name(), shown.value()));
            }
        });
        return all;
    }

    private static Stream<Gather.Shown> innerGlobals(Origin origin, Frame frame) {
        return switch (origin) {
            case Origin.Joined joined ->
                Stream.of(joined.left(), joined.right()).flatMap(side -> innerGlobals(side, frame));
            case Origin.Task(TaskDefinition task)
            when Upstream.isInner(task.name())
                    && frame.equals(Frame.of(frame.origin(), task.plan().schedule())) ->
                task.plan().gather().shown().stream();
            default -> Stream.empty();
        };
    }

    private static int joinsIn(Origin origin) {
        return origin instanceof Origin.Joined joined ? 1 + joinsIn(joined.left()) + joinsIn(joined.right()) : 0;
    }

    /** Replaces the largest parts that are keys, columns or globals. */
    private static Expression replace(Expression value, List<Expression> keys, UnaryOperator<Expression> leaf) {
        if (keys.contains(value) || value instanceof Input || value instanceof Expression.Global) {
            return leaf.apply(value);
        }
        return value instanceof Expression.Call call
                ? new Expression.Call(
                        call.operator(),
                        call.operands().stream()
                                .map(part -> replace(part, keys, leaf))
                                .toList(),
                        call.type())
                : value;
    }
}
