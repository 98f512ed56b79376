package io.surety.query.plan;

import io.surety.protocol.StreamSchema;
import io.surety.query.plan.Expression.Input;
import io.surety.query.plan.Lineage.Read;
import io.surety.query.plan.Lineage.Reads;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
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
        Set<Input> read = inputsOf(overReadings(stored, schema));
        if (!read.stream().allMatch(input -> isColumnOf(schema, input))) {
            return true;
        }
        if (fresh == null) {
            return false;
        }
        Set<Input> named = inputsOf(overReadings(fresh, schema));
        boolean readsOneForAnother = !named.containsAll(read) && !read.containsAll(named);
        return readsOneForAnother || swapsColumns(Lineage.of(stored, schema), Lineage.of(fresh, schema));
    }

    /**
     * Whether the stored plan has one column where the fresh one has another, and has neither of the two in its right place
     * anywhere. Planners may put a condition's terms in another order, but they do not do so throughout a query.
     */
    private static boolean swapsColumns(Map<String, Reads> stored, Map<String, Reads> fresh) {
        Set<Read> inPlace = new HashSet<>();
        Set<List<Read>> swaps = new HashSet<>();
        stored.forEach((place, found) -> {
            Reads planned = fresh.getOrDefault(place, new Reads(List.of(), true));
            List<Read> reads = found.toCompareWith(planned);
            List<Read> wanted = planned.toCompareWith(found);
            for (int index = 0; reads.size() == wanted.size() && index < reads.size(); index++) {
                Read read = reads.get(index);
                Read right = new Read(wanted.get(index).column(), read.byKey());
                if (read.equals(right)) {
                    inPlace.add(read);
                } else {
                    swaps.add(List.of(read, right));
                }
            }
        });
        return swaps.stream().anyMatch(swap -> Collections.disjoint(swap, inPlace));
    }

    private static boolean isColumnOf(StreamSchema schema, Input input) {
        return input.index() < schema.columns().size() && input.equals(column(schema, input.index()));
    }

    private static Input column(StreamSchema schema, int index) {
        return new Input(index, schema.columns().get(index).type());
    }

    private static List<Expression> overReadings(QueryPlan plan, StreamSchema schema) {
        List<@Nullable Expression> all = new ArrayList<>();
        windowsOf(plan).forEach(window -> {
            all.add(window.where());
            window.keyPositions()
                    .forEach(position ->
                            all.add(column(schema, schema.keyColumns().get(position))));
            all.addAll(window.valueGroups());
        });
        for (Measure measure : plan.measures()) {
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

    private static Stream<WindowAggregation> windowsOf(QueryPlan plan) {
        return plan.keyed() == null ? Stream.empty() : plan.keyed().windows().stream();
    }
}
