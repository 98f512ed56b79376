package io.surety.sql.bind;

import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.query.graph.AlertRule;
import io.surety.query.graph.FlatRows;
import io.surety.query.manifest.AlertDefinition;
import io.surety.query.manifest.Contract;
import io.surety.query.manifest.StreamDefinition;
import io.surety.query.manifest.TaskDefinition;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Expression.Input;
import io.surety.query.plan.Gather;
import io.surety.query.plan.QueryPlan;
import io.surety.query.plan.ResultKey;
import io.surety.sql.bind.Relation.Field;
import io.surety.sql.manifest.AlertFields;
import io.surety.sql.manifest.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a query into one whose rows are its keys that fire. The query becomes an inner task with the two conditions as
 * further columns, and the rest reads the state that is made from that.
 *
 * @param task its entry in the manifest
 * @param earlier the plan of the revision whose firing keys it may take over
 */
public record AlertBinder(
        Entry task,
        int revision,
        AlertDefinition alert,
        @Nullable QueryPlan earlier) {
    public BoundQuery bind(BoundQuery query, Catalog catalog) {
        Relation rows = query.result();
        Entry entry = task.get("alert");
        if (rows.fields().stream().anyMatch(field -> field.name().equalsIgnoreCase(AlertRule.SINCE.name()))) {
            throw entry.error("adds a column called since, and the query has one; give that another name with AS");
        }
        Frame frame = rows.frame();
        AlertRule rule = new AlertRule(
                task.name(),
                revision,
                frame.slideSeconds(),
                frame.offsetSeconds(),
                frame.calendar(),
                rows.keys().size(),
                rows.keys().size() + rows.fields().size(),
                AlertFields.slidesOf(entry.get("for"), frame.schedule()),
                AlertFields.slidesOf(entry.get("clear_for"), frame.schedule()),
                Math.ceilDiv(alert.forgetMs(), 1000));
        Expression when = condition(entry.get("when"), rows.fields());
        Expression clear = alert.clear() == null
                ? Terms.not(when)
                : Terms.choose(
                        when,
                        Expression.Literal.of(0, ColumnType.BOOLEAN),
                        condition(entry.get("clear"), rows.fields()));
        Terms.checkSize(clear);
        List<Field> judged = Stream.concat(
                        rows.fields().stream(), Stream.of(new Field("when", when), new Field("clear", clear)))
                .toList();
        TaskDefinition inner = catalog.innerTask(new BoundQuery(rows.withFields(judged), query.globals(), List.of()));
        Frame state = frame.over(new Origin.Alerted(inner, rule));
        // It shows no globals, since a webhook would be called whenever one changed.
        return new BoundQuery(firing(state, inner.plan(), rule), List.of(), List.of());
    }

    /** It relies only on what every revision has in common, since a row may have come from an earlier one. */
    private Relation firing(Frame state, QueryPlan query, AlertRule rule) {
        List<Cell> cells = new ArrayList<>(state.origin().cells());
        List<ResultKey.Part> shown = ResultKey.of(query);
        for (int key = 0; key < rule.keys(); key++) {
            boolean nullable = query.keyPositionOf(key) < 0
                    || (earlier != null && key < earlier.gather().keys().size() && earlier.keyPositionOf(key) < 0);
            cells.set(key, Cell.flat(key, cells.get(key).value().type(), nullable));
            Integer column = shown.get(key).column();
            if (column != null) {
                cells.set(rule.keys() + column, cells.get(key));
            }
        }
        List<Cell> keys = cells.subList(0, rule.keys());
        List<Field> fields = Relations.fieldsOf(
                query.columns().subList(0, rule.width() - rule.keys()), cells.subList(rule.keys(), rule.width()));
        fields.add(new Field(AlertRule.SINCE.name(), new Input(rule.sinceColumn(), AlertRule.SINCE.type())));
        return new Relation(
                Relations.rowsOf(state, keys),
                new Input(rule.sinceColumn() + 1, ColumnType.BOOLEAN),
                null,
                Relations.fieldsOf(query.gather().keys(), keys),
                fields);
    }

    /** It is bound as the one column of a query over the columns, which are then replaced by what they stand for. */
    private static Expression condition(Entry text, List<Field> columns) {
        try {
            Relation bound = BoundQuery.of(
                            "SELECT (" + text.text() + "\n) AS c FROM " + Columns.NAME, new Columns(columns))
                    .result();
            if (!(bound.source() instanceof Source.Rows)
                    || bound.filter() != null
                    || bound.guard() != null
                    || bound.fields().size() != 1
                    || !bound.fields().getFirst().value().type().equals(ColumnType.BOOLEAN)) {
                throw new Refusal("this is not true or false for each row");
            }
            Expression condition = over(columns, bound.fields().getFirst().value());
            Terms.checkSize(condition);
            return condition;
        } catch (Refusal refusal) {
            throw text.error("must be a condition on the query's columns, which are "
                    + String.join(", ", columns.stream().map(Field::name).toList())
                    + ", with no aggregate or subquery: " + refusal.reason());
        }
    }

    private static Expression over(List<Field> columns, Expression part) {
        for (int column = 0; column < columns.size(); column++) {
            Expression value = columns.get(column).value();
            Cell cell = Cell.flat(column, value.type(), true);
            if (part.equals(cell.expression()) || part.equals(cell.value())) {
                return value;
            }
            if (part instanceof Input input && input.index() == FlatRows.flagOf(column)) {
                return Terms.not(Terms.isNull(value));
            }
        }
        return part instanceof Expression.Call call
                ? new Expression.Call(
                        call.operator(),
                        call.operands().stream()
                                .map(operand -> over(columns, operand))
                                .toList(),
                        call.type())
                : part;
    }

    /** A catalog with nothing but one task of some columns. */
    private record Columns(List<Field> fields) implements Catalog {
        static final String NAME = "the_query";

        @Override
        public List<StreamDefinition> streams() {
            return List.of();
        }

        @Override
        public List<String> taskNames() {
            return List.of(NAME);
        }

        @Override
        public TaskDefinition task(String name) {
            Gather gather =
                    new Gather(List.of(), new Gather.Branch(Gather.NO_FEED, List.of(), null), List.of(), List.of());
            List<Column> columns = fields.stream()
                    .map(field -> new Column(field.name(), field.value().type()))
                    .toList();
            return new TaskDefinition(
                    NAME, "", new Contract(0, 1, null, 0), 0, "", new QueryPlan(1, List.of(), null, gather, columns));
        }

        @Override
        public TaskDefinition innerTask(BoundQuery part) {
            throw new Refusal("this reads other rows");
        }

        @Override
        public void noteUnlikeKey() {}
    }
}
