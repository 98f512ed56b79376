package io.surety.sql.bind;

import io.surety.protocol.ColumnType;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Expression.Call;
import io.surety.query.plan.Expression.Literal;
import io.surety.query.plan.Operator;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Binds {@code value IN (items)}. The constants become one set, since a plan repeats a WHERE for each aggregate, and every
 * node holds every plan.
 */
final class InList {
    private InList() {}

    static Expression of(Expression value, List<Expression> items) {
        SortedSet<Long> numbers = new TreeSet<>();
        SortedSet<String> texts = new TreeSet<>();
        List<Expression> conditions = new ArrayList<>();
        for (Expression item : items) {
            Literal constant = item instanceof Literal literal ? literal.asConstantOf(value.type()) : null;
            if (constant != null && constant.number() != null) {
                numbers.add(constant.number());
            } else if (constant != null && constant.text() != null) {
                texts.add(constant.text());
            } else {
                conditions.add(Terms.compare(Operator.EQUAL, value, item));
            }
        }
        if (conditions.size() < items.size()) {
            Expression set = new Expression.Constants(List.copyOf(numbers), List.copyOf(texts), value.type());
            conditions.add(Call.of(Operator.IN, ColumnType.BOOLEAN, value, set));
        }
        return any(conditions);
    }

    /** A balanced tree, so that a long list is not a deep one. */
    private static Expression any(List<Expression> conditions) {
        int half = conditions.size() / 2;
        return half == 0
                ? conditions.getFirst()
                : Terms.logic(
                        Operator.OR,
                        any(conditions.subList(0, half)),
                        any(conditions.subList(half, conditions.size())));
    }
}
