package io.surety.query.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds a row's key among a result's columns. */
public final class ResultKey {
    /**
     * One column of the key.
     *
     * @param column the first of the result's that is a copy of it, from 0; null if it is not selected
     */
    public record Part(String name, @Nullable Integer column) {}

    private ResultKey() {}

    public static List<Part> of(QueryPlan plan) {
        Gather gather = plan.gather();
        List<Stage> stages = new ArrayList<>(gather.rows().stages());
        if (plan.keyed() != null && gather.rows().feed() != Gather.NO_FEED) {
            stages.addAll(0, plan.keyed().feeds().get(gather.rows().feed()).stages());
        }
        int keys = gather.keys().size();
        return IntStream.range(0, keys)
                .mapToObj(key -> new Part(
                        gather.keys().get(key).name(),
                        IntStream.range(0, plan.columns().size())
                                .filter(column -> areCopies(stages, key, keys + column))
                                .boxed()
                                .findFirst()
                                .orElse(null)))
                .toList();
    }

    private static boolean areCopies(List<Stage> stages, int one, int other) {
        if (one == other || stages.isEmpty()) {
            return one == other;
        }
        List<Stage> earlier = stages.subList(0, stages.size() - 1);
        return switch (stages.getLast()) {
            case Stage.Select(var _, List<Expression> columns) ->
                (columns.get(one) instanceof Expression.Input first
                                && columns.get(other) instanceof Expression.Input second)
                        ? areCopies(earlier, first.index(), second.index())
                        : columns.get(one).equals(columns.get(other));
            case Stage.Top _ -> areCopies(earlier, one, other);
            case Stage.Regroup _ -> false;
        };
    }
}
