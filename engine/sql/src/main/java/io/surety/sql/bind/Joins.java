package io.surety.sql.bind;

import io.surety.query.plan.Expression;
import io.surety.query.plan.Operator;
import io.surety.sql.bind.Relation.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.jspecify.annotations.Nullable;

/**
 * One join of a FROM clause. Global aggregates over the other side's readings become constants of its rows, within one plan.
 * Any other right side is looked up by its key: see {@link Lookup}.
 */
final class Joins {
    private final SqlJoin join;
    private final @Nullable SqlNode where;
    private final Relations relations;
    private final Consumed consumed;
    private final boolean outer;

    /** A join with no condition of its own may have it in the query's {@code where}. */
    Joins(SqlJoin join, @Nullable SqlNode where, Relations relations, Consumed consumed) {
        this.join = join;
        this.where = join.getCondition() == null && !join.isNatural() ? where : null;
        this.relations = relations;
        this.consumed = consumed;
        List.of(join, join.isNaturalNode(), join.getJoinTypeNode(), join.getConditionTypeNode())
                .forEach(consumed::node);
        outer = join.getJoinType() == JoinType.LEFT;
        if (!outer && !List.of(JoinType.INNER, JoinType.COMMA, JoinType.CROSS).contains(join.getJoinType())) {
            throw new Refusal(join, "only JOIN and LEFT JOIN are supported");
        }
    }

    Scope onWindowEnd(Scope left, Scope right) {
        Frame frame = left.relation().frame();
        Frame other = right.relation().frame();
        if (frame.slideSeconds() > 0
                && other.slideSeconds() > 0
                && !frame.over(other.origin()).equals(other)) {
            throw new Refusal(
                    join,
                    frame.calendar() != null || other.calendar() != null
                            ? "a join's sides share their ends and their zone's rules, but these end "
                                    + frame.schedule() + " and " + other.schedule()
                            : "a join's sides share one "
                                    + (frame.slideSeconds() == other.slideSeconds()
                                            ? "offset, but these have " + frame.offsetSeconds() + " s and "
                                                    + other.offsetSeconds()
                                            : "slide, but these have " + frame.slideSeconds() + " s and "
                                                    + other.slideSeconds())
                                    + " s");
        }
        boolean swapped = !outer
                && left.relation().keys().isEmpty()
                && isAggregated(left)
                && !right.relation().isGlobal();
        if (frame.equals(other) && (swapped ? left : right).relation().isGlobal()) {
            return withGlobals(left, right, swapped);
        }
        if (!isAggregated(left) || !isAggregated(right)) {
            throw new Refusal(join, "single readings can be joined only to a table; aggregate them first");
        }
        Lookup lookup = new Lookup(
                decided(swapped ? right : left), relations.decided(swapped ? left : right, List.of()), outer, swapped);
        return finish(lookup, true);
    }

    /** Joins a table as of a time, which the left side gives. */
    Scope asOf(Scope left, Scope table, SqlNode period) {
        Expression time = period instanceof SqlIdentifier name ? left.find(name) : null;
        boolean fits = isAggregated(left)
                ? Relations.WINDOW_END.equals(time) || Relations.WINDOW_TIME.equals(time)
                : Windows.timeOf(left.relation().frame()).equals(time);
        if (!fits) {
            throw new Refusal(
                    period,
                    "a table is joined AS OF the time column of readings, or the window_end of aggregated rows");
        }
        if (!isAggregated(left) && left.readsGlobals()) {
            throw new Refusal(join, "join the table before the global aggregates");
        }
        return finish(new Lookup(isAggregated(left) ? decided(left) : left, table, outer, false), false);
    }

    /** The side that looks the other up, with a column of its own for each that the join equates. */
    private Scope decided(Scope side) {
        Stream<SqlNode> equated = join.getCondition() instanceof SqlNodeList using
                ? using.stream()
                : conjuncts(where == null ? join.getCondition() : where, consumed).stream()
                        .filter(part -> part.getKind() == SqlKind.EQUALS)
                        .flatMap(part -> ((SqlCall) part).getOperandList().stream());
        return relations.decided(
                side,
                equated.flatMap(node -> Stream.ofNullable(node instanceof SqlIdentifier name ? side.find(name) : null))
                        .filter(Expression::readsInput)
                        .toList());
    }

    private static boolean isAggregated(Scope side) {
        return !(side.relation().source() instanceof Source.Readings);
    }

    private Scope withGlobals(Scope left, Scope right, boolean swapped) {
        Relation rows = (swapped ? right : left).relation();
        Expression condition = Terms.andThen((swapped ? left : right).relation().guard(), condition(left, right, true));
        return outer
                ? left.beside(right.over(rows, value -> Expression.when(condition, value)), rows)
                : left.beside(right, rows.where(condition));
    }

    private Scope finish(Lookup lookup, boolean needsWindowEnd) {
        Scope both = lookup.left().beside(lookup.right(), lookup.left().relation());
        List<Expression> ofWhere = new ArrayList<>();
        for (SqlNode part : conjuncts(where, consumed)) {
            if (part.getKind() == SqlKind.EQUALS
                    && ((SqlCall) part)
                            .getOperandList().stream()
                                    .allMatch(side -> side instanceof SqlIdentifier name && both.find(name) != null)) {
                ofWhere.add(both.binder(consumed).condition(part));
            }
        }
        try {
            return lookup.on(
                    condition(lookup.left(), lookup.right(), needsWindowEnd), ofWhere, relations::noteUnlikeKey);
        } catch (Refusal refusal) {
            throw refusal.orAt(join);
        }
    }

    /** What the join asks for besides equal window ends. */
    private @Nullable Expression condition(Scope left, Scope right, boolean needsWindowEnd) {
        Scope both = left.beside(right, left.relation());
        boolean onWindowEnd = false;
        Expression rest = null;
        if (join.isNatural() || join.getConditionType() == JoinConditionType.USING) {
            consumed.whole(join.getCondition());
            for (SqlIdentifier name : sharedColumns(join, left, right)) {
                if (join.isNatural() && SqlUtil.isGeneratedAlias(name.getSimple())) {
                    // In SQL such columns have no name to match by, but Calcite gives both the same one.
                    throw new Refusal(
                            join, "both sides have a column with no name; name it, or join USING (window_end)");
                }
                Expression first = Objects.requireNonNull(left.find(name));
                Expression second = Objects.requireNonNull(right.find(name));
                if (first instanceof Expression.WindowEnd && second instanceof Expression.WindowEnd) {
                    onWindowEnd = true;
                } else {
                    rest = Expression.both(rest, Terms.compare(Operator.EQUAL, first, second));
                }
            }
        } else {
            for (SqlNode part : conjuncts(join.getCondition(), consumed)) {
                if (linksWindowEnds(part, left, right)) {
                    consumed.whole(part);
                    onWindowEnd = true;
                } else {
                    rest = Expression.both(rest, both.binder(consumed).condition(part));
                }
            }
            onWindowEnd |= conjuncts(where, consumed).stream().anyMatch(part -> linksWindowEnds(part, left, right));
        }
        if (needsWindowEnd && !onWindowEnd) {
            throw new Refusal(join, "a join must be on window_end, which is equal on both sides");
        }
        return rest;
    }

    private static List<SqlIdentifier> sharedColumns(SqlJoin join, Scope left, Scope right) {
        Stream<String> names = join.getCondition() instanceof SqlNodeList using
                ? using.stream().map(name -> ((SqlIdentifier) name).names.getLast())
                : left.fields().map(Field::name);
        return names.map(name -> new SqlIdentifier(name, SqlParserPos.ZERO))
                .filter(name -> right.find(name) != null)
                .toList();
    }

    private static boolean linksWindowEnds(SqlNode condition, Scope left, Scope right) {
        return condition.getKind() == SqlKind.EQUALS
                && condition instanceof SqlCall call
                && ((isWindowEnd(call.operand(0), left) && isWindowEnd(call.operand(1), right))
                        || (isWindowEnd(call.operand(0), right) && isWindowEnd(call.operand(1), left)));
    }

    private static boolean isWindowEnd(SqlNode node, Scope side) {
        return node instanceof SqlIdentifier name && side.find(name) instanceof Expression.WindowEnd;
    }

    private static List<SqlNode> conjuncts(@Nullable SqlNode condition, Consumed consumed) {
        if (condition instanceof SqlCall call && call.getKind() == SqlKind.AND) {
            consumed.node(call);
            return concat(conjuncts(call.operand(0), consumed), conjuncts(call.operand(1), consumed));
        }
        return condition == null ? List.of() : List.of(condition);
    }

    private static <T> List<T> concat(List<T> first, List<T> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }
}
