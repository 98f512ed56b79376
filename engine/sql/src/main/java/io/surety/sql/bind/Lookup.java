package io.surety.sql.bind;

import io.surety.protocol.ColumnType;
import io.surety.query.graph.FlatRows;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Expression.Input;
import io.surety.query.plan.Operator;
import io.surety.sql.bind.Relation.Field;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A join in which each row finds at most one other, by that side's key. A vertex does only that. Any further condition is
 * left to the plan, where it drops the row, or for a LEFT JOIN makes the other's columns null.
 */
final class Lookup {
    private final Scope rows;
    private final Relation sought;
    private final boolean outer;
    private final boolean swapped;
    private final Origin origin;
    private final int width;

    /** The side that is looked up, with its columns after the other's. */
    private final Scope found;

    /** @param swapped whether the side that is looked up is written first */
    Lookup(Scope rows, Scope sought, boolean outer, boolean swapped) {
        this.rows = rows;
        this.sought = sought.relation();
        this.outer = outer;
        this.swapped = swapped;
        origin = rows.relation().frame().origin();
        width = origin.columns().size();
        found = sought.over(this.sought.over(this.sought.source(), this::shifted), this::shifted);
    }

    Scope left() {
        return swapped ? found : rows;
    }

    Scope right() {
        return swapped ? rows : found;
    }

    /** @param ofWhere equalities that the query applies later, and that may give the key too */
    Scope on(@Nullable Expression condition, List<Expression> ofWhere, Runnable onUnlikeKey) {
        List<Expression> rest = new ArrayList<>(conjuncts(condition).toList());
        List<Cell> ownKey = new ArrayList<>();
        List<Cell> soughtKey = new ArrayList<>();
        Map<Expression, Expression> equals = new HashMap<>();
        for (Field key : sought.keys()) {
            Expression own = equalOf(key, rest, ofWhere);
            ownKey.add(Objects.requireNonNull(cellUnder(own)));
            if (ownKey.getLast().coded()) {
                throw new Refusal(key.name() + " cannot be looked up by a stream's column that may be null");
            }
            soughtKey.add(Objects.requireNonNull(sought.frame().origin().cellOf(key.value())));
            // The left column can stand in for the key, unless only one is a BIGINT, which divides in another way.
            if (own.type().kind() == key.value().type().kind()) {
                equals.put(shifted(key.value()), own);
            } else {
                onUnlikeKey.run();
            }
        }
        Frame frame = rows.relation()
                .frame()
                .over(new Origin.Joined(origin, sought.frame().origin(), ownKey, soughtKey, outer));
        Relation joined = rows.relation()
                .over(
                        switch (rows.relation().source()) {
                            case Source.Rows decided -> new Source.Rows(frame, decided.keys());
                            case Source.Readings readings -> new Source.Readings(frame, readings.windowSeconds());
                            default -> throw new IllegalStateException("rows are decided before they are joined");
                        },
                        same -> same);
        Expression further = Terms.andThen(
                Terms.andThen(found.relation().guard(), found.relation().filter()),
                rest.stream().reduce(Expression::both).orElse(null));
        Relation result = outer ? joined : joined.where(further);
        Scope other = found.over(result, value -> {
            Expression plain = equals.getOrDefault(value, value);
            return outer ? optional(plain, frame.origin(), further) : plain;
        });
        return swapped ? other.beside(rows, result) : rows.beside(other, result);
    }

    /** The column that a key equals. The equality leaves the conditions, unless the lookup alone would not ensure it. */
    private Expression equalOf(Field key, List<Expression> conditions, List<Expression> ofWhere) {
        Expression wanted = shifted(key.value());
        for (Expression condition :
                Stream.concat(conditions.stream(), ofWhere.stream()).toList()) {
            if (condition instanceof Expression.Call call
                    && call.operator() == Operator.EQUAL
                    && call.operands().contains(wanted)) {
                Expression own = call.operands().get(1 - call.operands().indexOf(wanted));
                if (cellUnder(own) != null
                        && own.type().scale() == wanted.type().scale()) {
                    if (origin.cellOf(own) != null) {
                        conditions.remove(condition);
                    }
                    return own;
                }
            }
        }
        throw new Refusal(
                "a join must be on the right side's whole key, so " + key.name()
                        + " must equal a column of the left side that has its type. If the right side has many rows for one of the left, swap the sides");
    }

    /** Sees through the further condition of an earlier LEFT JOIN. */
    private @Nullable Cell cellUnder(Expression column) {
        Cell cell = origin.cellOf(column);
        return cell == null
                        && column instanceof Expression.Call call
                        && call.operator() == Operator.CASE
                        && call.isOrIsNull(call.operands().get(1))
                ? cellUnder(call.operands().get(1))
                : cell;
    }

    /** A column that is null where a row has no match. One with a flag of its own is so already. */
    private Expression optional(Expression value, Origin joined, @Nullable Expression further) {
        Cell cell = joined.cellOf(value);
        return further == null && cell != null && cell.value().index() >= width
                ? value
                : Expression.when(
                        Terms.andThen(new Input(width + FlatRows.PRESENT, ColumnType.BOOLEAN), further), value);
    }

    private Expression shifted(Expression value) {
        return value.rewrite(
                part -> part instanceof Input input ? new Input(width + input.index(), input.type()) : part);
    }

    private static Stream<Expression> conjuncts(@Nullable Expression condition) {
        return condition instanceof Expression.Call call && call.operator() == Operator.AND
                ? call.operands().stream().flatMap(Lookup::conjuncts)
                : Stream.ofNullable(condition);
    }
}
