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

/** A join on window_end with global aggregates is a broadcast: they become constants of the other side's rows. */
final class Joins {
    private Joins() {}

    /** Joins two scopes. A join with no condition of its own may have it in the query's {@code where}. */
    static Scope join(SqlJoin join, Scope left, Scope right, @Nullable SqlNode where, Consumed consumed) {
        List.of(join, join.isNaturalNode(), join.getJoinTypeNode(), join.getConditionTypeNode())
                .forEach(consumed::node);
        boolean outer = join.getJoinType() == JoinType.LEFT;
        if (!outer && !List.of(JoinType.INNER, JoinType.COMMA, JoinType.CROSS).contains(join.getJoinType())) {
            throw new Refusal(join, "only JOIN and LEFT JOIN are supported");
        }
        if (!right.relation().isGlobal() && (outer || !left.relation().isGlobal())) {
            throw new Refusal(
                    join,
                    (outer ? "the right side of a LEFT JOIN" : "one side of a join")
                            + " must be global aggregates, grouped by window_end alone");
        }
        Scope rows = right.relation().isGlobal() ? left : right;
        Scope globals = right.relation().isGlobal() ? right : left;
        Scope both = new Scope(rows.relation(), concat(left.tables(), right.tables()));
        Expression condition =
                Terms.andThen(globals.relation().guard(), condition(join, left, right, both, where, consumed));
        if (!outer) {
            return new Scope(rows.relation().where(condition), both.tables());
        }
        List<Scope.Table> optional = new ArrayList<>();
        for (Scope.Table table : right.tables()) {
            optional.add(new Scope.Table(
                    table.alias(),
                    table.fields().stream()
                            .map(field -> new Field(field.name(), Expression.when(condition, field.value())))
                            .toList()));
        }
        return new Scope(left.relation(), concat(left.tables(), optional));
    }

    /** What the join asks for besides equal window ends, which it must ask for. */
    private static @Nullable Expression condition(
            SqlJoin join, Scope left, Scope right, Scope both, @Nullable SqlNode where, Consumed consumed) {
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
            onWindowEnd |= join.getCondition() == null
                    && conjuncts(where, consumed).stream().anyMatch(part -> linksWindowEnds(part, left, right));
        }
        if (!onWindowEnd) {
            throw new Refusal(join, "a join must be on window_end");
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
