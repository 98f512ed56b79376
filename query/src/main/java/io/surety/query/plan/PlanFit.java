package io.surety.query.plan;

import io.surety.protocol.StreamSchema;
import io.surety.query.plan.Expression.Input;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a stored plan was made for another stream than its own. A plan names columns by position, and releases plan
 * the same query in different ways, so only differences that no planner could have made count.
 */
public final class PlanFit {
    private PlanFit() {}

    /** {@code fresh} is this release's plan of the same query over the stream, if it has one. */
    public static boolean isForAnotherStream(QueryPlan stored, @Nullable QueryPlan fresh, StreamSchema schema) {
        if (windowsOf(stored)
                .flatMap(window -> window.keyPositions().stream())
                .anyMatch(position -> position >= schema.keyColumns().size())) {
            return true;
        }
        List<Expression> old = overReadings(stored, schema);
        Set<Input> read = inputsOf(old);
        if (!read.stream().allMatch(input -> isColumnOf(schema, input))) {
            return true;
        }
        if (fresh == null) {
            return false;
        }
        List<Expression> wanted = overReadings(fresh, schema);
        Set<Input> named = inputsOf(wanted);
        boolean readsOneForAnother = !named.containsAll(read) && !read.containsAll(named);
        boolean differsOnlyInColumns = !old.equals(wanted)
                && withoutColumns(old).equals(withoutColumns(wanted))
                && feedsOf(stored).equals(feedsOf(fresh))
                && stored.gather().equals(fresh.gather());
        return readsOneForAnother || differsOnlyInColumns;
    }

    private static boolean isColumnOf(StreamSchema schema, Input input) {
        return input.index() < schema.columns().size() && input.equals(column(schema, input.index()));
    }

    private static Input column(StreamSchema schema, int index) {
        return new Input(index, schema.columns().get(index).type());
    }

    private static List<Expression> overReadings(QueryPlan plan, StreamSchema schema) {
        List<@Nullable Expression> all = new ArrayList<>();
        List<Measure> measures = new ArrayList<>();
        plan.globals().forEach(global -> measures.add(global.measure()));
        windowsOf(plan).forEach(window -> {
            all.add(window.where());
            window.keyPositions()
                    .forEach(position ->
                            all.add(column(schema, schema.keyColumns().get(position))));
            all.addAll(window.valueGroups());
            window.aggregates().forEach(aggregate -> measures.add(aggregate.measure()));
        });
        for (Measure measure : measures) {
            all.add(measure.value());
            all.add(measure.filter());
        }
        return all.stream().filter(Objects::nonNull).toList();
    }

    private static Set<Input> inputsOf(List<Expression> expressions) {
        Set<Input> inputs = new HashSet<>();
        expressions.forEach(expression -> expression.rewrite(part -> {
            if (part instanceof Input input) {
                inputs.add(input);
            }
            return part;
        }));
        return inputs;
    }

    private static List<Expression> withoutColumns(List<Expression> expressions) {
        return expressions.stream()
                .map(expression -> expression.rewrite(part -> part instanceof Input ? new Input(0, part.type()) : part))
                .toList();
    }

    private static Stream<WindowAggregation> windowsOf(QueryPlan plan) {
        return plan.keyed() == null ? Stream.empty() : plan.keyed().windows().stream();
    }

    private static List<KeyedPlan.Feed> feedsOf(QueryPlan plan) {
        return plan.keyed() == null ? List.of() : plan.keyed().feeds();
    }
}
