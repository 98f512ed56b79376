package io.surety.sql.bind;

import io.surety.query.plan.Expression;
import io.surety.sql.bind.Relation.Field;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlSelectKeyword;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.SqlWithItem;
import org.apache.calcite.sql.validate.SqlValidatorUtil;
import org.jspecify.annotations.Nullable;

/** Walks a validated query, clause by clause, into a {@link Relation}. */
final class QueryBinder {
    private static final int MAX_LIMIT = 1_000_000;

    private final ValidatedSql sql;
    private final Consumed consumed = new Consumed();
    private final Windows windows;
    private final Relations relations;
    private final Map<Frame, List<Field>> shownOver = new HashMap<>();
    private final Set<Field> seenGlobals = new HashSet<>();
    /** Rows that a subquery has put in an order, which is not kept. */
    private final Set<Source> ordered = Collections.newSetFromMap(new IdentityHashMap<>());

    private Map<String, Relation> namedQueries = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

    QueryBinder(ValidatedSql sql, Catalog catalog) {
        this.sql = sql;
        this.relations = new Relations(catalog);
        this.windows = new Windows(relations, consumed);
    }

    BoundQuery bind() {
        Relation result = query(sql.root());
        consumed.refuseRest(sql.root());
        if (result.source() instanceof Source.Readings) {
            throw new Refusal(sql.root(), "a task must aggregate its readings: GROUP BY window_end over HOP or TUMBLE");
        }
        List<Field> shown = shownOver.computeIfAbsent(result.frame(), _ -> new ArrayList<>());
        if (shown.isEmpty()) {
            show(result, "");
        }
        return new BoundQuery(result, relations.globals, Relations.withInnerGlobals(shown, result.frame()));
    }

    private Relation query(SqlNode node) {
        return switch (consumed.node(node)) {
            case SqlSelect select -> select(select);
            case SqlWith with -> with(with);
            case SqlIdentifier name -> {
                if (sql.periodOf(name) != null) {
                    throw new Refusal(
                            name,
                            "FOR SYSTEM_TIME is for a table on the right side of a join. Streams and tasks are joined as aggregated rows, USING (window_end, ...)");
                }
                Relation named = namedQueries.get(name.names.getLast());
                yield named == null ? read(name) : named;
            }
            case SqlCall call
            when call.getKind() == SqlKind.AS -> {
                consumed.node(call.operand(1));
                yield renamed(query(call.operand(0)), call.getOperandList().subList(2, call.operandCount()));
            }
            case SqlCall call
            when call.getKind() == SqlKind.COLLECTION_TABLE -> {
                SqlCall function = consumed.node(call.operand(0));
                Windows.check(function);
                yield windows.window(function, query(function.operand(0)));
            }
            default -> throw new Refusal(node, node.getKind().name().replace('_', ' ') + " is not supported");
        };
    }

    private Relation read(SqlIdentifier name) {
        Relation named = relations.named(name.names.getLast());
        if (named.frame().origin() instanceof Origin.Table) {
            throw new Refusal(
                    name,
                    "a table is read as the right side of a join: JOIN " + name
                            + " FOR SYSTEM_TIME AS OF a time, which is the readings' time column or the rows' window_end");
        }
        return named;
    }

    private Relation with(SqlWith with) {
        Map<String, Relation> outer = namedQueries;
        namedQueries = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        namedQueries.putAll(outer);
        Set<String> declared = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        for (SqlNode node : with.withList) {
            SqlWithItem item = (SqlWithItem) node;
            List.of(item, item.name, item.recursive).forEach(consumed::node);
            if (item.recursive.booleanValue()) {
                throw new Refusal(item.name, "WITH RECURSIVE is not supported");
            }
            if (!declared.add(item.name.getSimple())) {
                throw new Refusal(item.name, "this WITH already has a query called " + item.name);
            }
            List<SqlNode> names = Objects.<List<SqlNode>>requireNonNullElse(item.columnList, List.of());
            namedQueries.put(item.name.getSimple(), renamed(query(item.query), names));
        }
        Relation result = query(with.body);
        namedQueries = outer;
        return result;
    }

    private Scope from(SqlNode node, @Nullable SqlNode where) {
        if (node instanceof SqlJoin join) {
            Scope left = from(join.getLeft(), where);
            Joins joins = new Joins(join, where, relations, consumed);
            Scope withTable = joinTable(joins, left, join.getRight());
            if (withTable != null) {
                return withTable;
            }
            Scope right = from(join.getRight(), where);
            for (Scope side : List.of(left, right)) {
                side.tables().forEach(table -> show(side.relation().withFields(table.fields()), table.alias()));
            }
            return joins.onWindowEnd(left, right);
        }
        return Scope.of(SqlValidatorUtil.alias(node, 0), query(node));
    }

    /** Null unless the right side is a table with its FOR SYSTEM_TIME. */
    private @Nullable Scope joinTable(Joins joins, Scope left, SqlNode right) {
        List<SqlNode> parts =
                right.getKind() == SqlKind.AS ? ((SqlCall) right).getOperandList() : List.of(right, right);
        if (!(parts.getFirst() instanceof SqlIdentifier name) || namedQueries.containsKey(name.names.getLast())) {
            return null;
        }
        Relation table = relations.named(name.names.getLast());
        SqlNode period = sql.periodOf(name);
        if (period == null || !(table.frame().origin() instanceof Origin.Table)) {
            return null;
        }
        consumed.whole(right);
        return joins.asOf(
                left,
                Scope.of(SqlValidatorUtil.alias(right, 0), renamed(table, parts.subList(2, parts.size()))),
                period);
    }

    private Relation select(SqlSelect select) {
        if (select.isDistinct()) {
            throw new Refusal(select, "SELECT DISTINCT is not supported; use GROUP BY");
        }
        consumed.whole(select.getModifierNode(SqlSelectKeyword.ALL));
        if (select.getFrom() == null) {
            throw new Refusal(select, "a query needs a FROM clause");
        }
        if (select.getQualify() != null) {
            throw new Refusal(select.getQualify(), "QUALIFY is not supported; use ORDER BY with LIMIT");
        }
        Scope scope = from(select.getFrom(), select.getWhere());
        Relation relation = scope.relation().where(condition(scope.binder(consumed), select.getWhere()));
        scope = new Scope(relation, scope.tables());
        boolean groups = select.getGroup() != null
                || select.getHaving() != null
                || select.getSelectList().stream().anyMatch(AggregateCall::occursIn);
        Grouping grouping = groups ? new Grouping(select, scope, consumed) : null;
        ExpressionBinder binder = grouping == null ? scope.binder(consumed) : grouping.binder();

        List<Field> fields = new ArrayList<>();
        for (SqlNode item : select.getSelectList()) {
            fields.add(new Field(SqlValidatorUtil.alias(item, fields.size()), binder.bind(item)));
        }
        Expression having = condition(binder, select.getHaving());
        List<Source.SortKey> order = order(select, scope, binder);
        if (grouping != null) {
            Grouping.Result grouped = grouping.finish(relations, select);
            UnaryOperator<Expression> adapt = grouped.adapt();
            relation = grouped.relation().where(having == null ? null : adapt.apply(having));
            fields.replaceAll(field -> new Field(field.name(), adapt.apply(field.value())));
            order.replaceAll(key -> new Source.SortKey(adapt.apply(key.value()), key.descending(), key.nullsFirst()));
        }
        Relation result = limited(select, relation.withFields(fields), order);
        if (select.hasOrderBy()) {
            ordered.add(result.source());
        }
        return result;
    }

    private static @Nullable Expression condition(ExpressionBinder binder, @Nullable SqlNode node) {
        return node == null ? null : binder.condition(node);
    }

    /** Rows come in any order, so an ORDER BY matters only to a LIMIT. */
    private List<Source.SortKey> order(SqlSelect select, Scope scope, ExpressionBinder binder) {
        List<Source.SortKey> order = new ArrayList<>();
        // An item is bound as it is expanded, and checked in that form.
        consumed.whole(select.getOrderList());
        if (select.getOrderList() != null && (select.getFetch() != null || select.getOffset() != null)) {
            for (SqlNode node : select.getOrderList()) {
                OrderItem item = OrderItem.of(node);
                SqlNode expanded = sql.expandOrder(select, item.value(), scope);
                Expression value = binder.bind(expanded);
                consumed.refuseRest(expanded);
                if (value.readsInput()) {
                    order.add(new Source.SortKey(value, item.descending(), item.nullsFirst()));
                }
            }
        }
        return order;
    }

    private Relation limited(SqlSelect select, Relation relation, List<Source.SortKey> order) {
        if (select.getFetch() == null) {
            if (select.getOffset() != null) {
                throw new Refusal(select.getOffset(), "OFFSET needs a LIMIT");
            }
            return relation;
        }
        int limit = Literals.wholeNumber(consumed.node(select.getFetch()), MAX_LIMIT);
        int offset =
                select.getOffset() == null ? 0 : Literals.wholeNumber(consumed.node(select.getOffset()), MAX_LIMIT);
        if (relation.source() instanceof Source.Readings) {
            throw new Refusal(select.getFetch(), "LIMIT applies to aggregated rows, not to readings");
        }
        if (relation.isGlobal()) {
            return limit > 0 && offset == 0 ? relation : relation.where(Terms.not(Expression.Literal.TRUE));
        }
        if (!select.hasOrderBy() && ordered.contains(relation.source())) {
            throw new Refusal(
                    select.getFetch(), "a subquery's ORDER BY does not order this LIMIT; give it its own ORDER BY");
        }
        List<Source.SortKey> untied = new ArrayList<>(order);
        relation.keys().forEach(key -> untied.add(new Source.SortKey(key.value(), false, false)));
        Source first = new Source.First(relation.source(), relation.filter(), untied, offset, limit);
        return new Relation(first, null, relation.guard(), relation.keys(), relation.fields());
    }

    /** Notes a global relation's columns for the result's {@code globals}. */
    private void show(Relation relation, String alias) {
        for (Field field : relation.isGlobal() ? relation.fields() : List.<Field>of()) {
            Expression value = field.value();
            if (value.contains(Expression.Global.class::isInstance) && seenGlobals.add(field)) {
                List<Field> shown = shownOver.computeIfAbsent(relation.frame(), _ -> new ArrayList<>());
                Expression guarded = Expression.when(relation.guard(), value);
                shown.add(new Field(unusedName(shown, field.name(), alias), guarded));
                List<Field> passed = relations.toPassOn.values().stream()
                        .flatMap(List::stream)
                        .toList();
                relations
                        .toPassOn
                        .computeIfAbsent(relation.frame(), _ -> new ArrayList<>())
                        .add(new Field(unusedName(passed, field.name(), alias), guarded));
            }
        }
    }

    private static String unusedName(List<Field> shown, String name, String alias) {
        Stream<String> qualified = Stream.of(alias + "." + name).filter(_ -> !alias.isEmpty());
        return Stream.concat(
                        Stream.concat(Stream.of(name), qualified),
                        Stream.iterate(2, number -> number + 1).map(number -> name + "_" + number))
                .filter(candidate ->
                        shown.stream().noneMatch(other -> other.name().equals(candidate)))
                .findFirst()
                .orElseThrow();
    }

    private Relation renamed(Relation relation, List<SqlNode> names) {
        List<Field> fields = new ArrayList<>(relation.fields());
        for (int index = 0; index < names.size(); index++) {
            fields.set(
                    index,
                    new Field(
                            ((SqlIdentifier) consumed.node(names.get(index))).getSimple(),
                            fields.get(index).value()));
        }
        return relation.withFields(fields);
    }
}
