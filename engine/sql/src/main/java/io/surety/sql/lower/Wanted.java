package io.surety.sql.lower;

import io.surety.query.plan.Expression;
import io.surety.query.plan.Expression.Input;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** What is asked of a source: some values, for the rows that pass a filter. */
record Wanted(@Nullable Expression filter, List<Expression> values) {
    Wanted rewrite(UnaryOperator<Expression> rule) {
        return new Wanted(
                filter == null ? null : filter.rewrite(rule),
                values.stream().map(value -> value.rewrite(rule)).toList());
    }

    /** The same, over rows that hold the given expressions as their columns. */
    Wanted over(List<? extends Expression> columns) {
        return rewrite(part -> part instanceof Input ? new Input(columns.indexOf(part), part.type()) : part);
    }

    boolean contains(Predicate<Expression> test) {
        return (filter != null && filter.contains(test)) || values.stream().anyMatch(value -> value.contains(test));
    }

    /** The columns that are read, in order of first use. */
    List<Expression> inputs() {
        List<Expression> inputs = new ArrayList<>();
        contains(part -> {
            if (part instanceof Input) {
                place(inputs, part);
            }
            return false;
        });
        return inputs;
    }

    /** The index of an item in a list, to which it is added if need be. */
    static <T> int place(List<T> list, T item) {
        if (!list.contains(item)) {
            list.add(item);
        }
        return list.indexOf(item);
    }
}
