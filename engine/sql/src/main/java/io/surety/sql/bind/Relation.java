package io.surety.sql.bind;

import io.surety.query.plan.Expression;
import io.surety.query.plan.Operator;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One slide's rows of a query or subquery. Projections, filters and joins with globals fold into its expressions, so
 * only grouping and LIMIT make a new source.
 *
 * @param filter a condition on the source's rows
 * @param guard a condition on the slide alone, without which there are no rows
 * @param keys the GROUP BY columns without window_end
 */
public record Relation(
        Source source,
        @Nullable Expression filter,
        @Nullable Expression guard,
        List<Field> keys,
        List<Field> fields) {
    /** A named column. */
    public record Field(String name, Expression value) {
        static List<Field> mapped(List<Field> fields, UnaryOperator<Expression> change) {
            fields.forEach(field -> Effort.spendOn(field.value));
            return fields.stream()
                    .map(field -> new Field(field.name, change.apply(field.value)))
                    .toList();
        }
    }

    public Relation {
        Terms.checkSize(filter);
        Terms.checkSize(guard);
    }

    public Relation withFields(List<Field> replacement) {
        return new Relation(source, filter, guard, keys, replacement);
    }

    public Frame frame() {
        return source.frame();
    }

    /** The same rows from another source, given what becomes of each expression. */
    Relation over(Source other, UnaryOperator<Expression> change) {
        return new Relation(other, null, null, Field.mapped(keys, change), Field.mapped(fields, change))
                .where(guard == null ? null : change.apply(guard))
                .where(filter == null ? null : change.apply(filter));
    }

    /** Keeps the rows that pass a further condition. */
    Relation where(@Nullable Expression condition) {
        if (condition == null || condition.equals(Expression.Literal.TRUE)) {
            return this;
        }
        if (!condition.readsInput()) {
            return new Relation(source, filter, Terms.andThen(guard, condition), keys, fields);
        }
        if (condition instanceof Expression.Call call && call.operator() == Operator.AND && !call.canFail()) {
            return where(call.operands().getFirst()).where(call.operands().getLast());
        }
        return new Relation(source, Terms.andThen(filter, condition), guard, keys, fields);
    }

    /** Whether the relation has at most one row, made of globals. */
    boolean isGlobal() {
        return source instanceof Source.OneRow;
    }
}
