package io.surety.query.plan;

import io.surety.protocol.ColumnType;
import io.surety.query.plan.Expression.Call;
import io.surety.query.plan.Expression.Constants;
import io.surety.query.plan.Expression.Literal;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the comparisons that earlier releases made of an IN list into one set. No value or failure changes. */
public final class ListUpgrade {
    /** A condition that is true of a value that is one of some constants. */
    private record Among(Expression value, Constants set) {}

    private ListUpgrade() {}

    public static QueryPlan of(QueryPlan plan) {
        return new PlanRewrite(ListUpgrade::joined, ListUpgrade::joined).of(plan);
    }

    public static Measure of(Measure measure) {
        return new PlanRewrite(ListUpgrade::joined, ListUpgrade::joined).of(measure);
    }

    private static Expression joined(Expression part) {
        if (!(part instanceof Call or) || or.operator() != Operator.OR) {
            return part;
        }
        Among left = among(or.operands().getFirst());
        Among right = among(or.operands().getLast());
        if (left == null || right == null || !left.value.equals(right.value)) {
            return part;
        }
        Constants both = new Constants(
                union(left.set.numbers(), right.set.numbers()),
                union(left.set.texts(), right.set.texts()),
                left.set.type());
        return Call.of(Operator.IN, ColumnType.BOOLEAN, left.value, both);
    }

    private static @Nullable Among among(Expression condition) {
        if (!(condition instanceof Call call)) {
            return null;
        }
        Expression value = call.operands().getFirst();
        if (call.operands().getLast() instanceof Constants set) {
            return new Among(value, set);
        }
        Literal constant = call.operator() == Operator.EQUAL && call.operands().getLast() instanceof Literal literal
                ? literal.asConstantOf(value.type())
                : null;
        return constant == null
                ? null
                : new Among(
                        value,
                        new Constants(
                                constant.number() == null ? List.of() : List.of(constant.number()),
                                constant.text() == null ? List.of() : List.of(constant.text()),
                                value.type()));
    }

    private static <T extends Comparable<T>> List<T> union(List<T> some, List<T> others) {
        return Stream.concat(some.stream(), others.stream()).distinct().sorted().toList();
    }
}
