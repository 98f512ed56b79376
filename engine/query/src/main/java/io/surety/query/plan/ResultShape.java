package io.surety.query.plan;

import io.surety.protocol.Column;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What the revisions of a task must have in common, for those who read its results. */
public final class ResultShape {
    private ResultShape() {}

    /** What a subscriber would find changed, or null. */
    public static @Nullable String difference(QueryPlan old, QueryPlan revised) {
        if (!old.schedule().equals(revised.schedule())) {
            boolean namesakes =
                    old.schedule().toString().equals(revised.schedule().toString());
            return namesakes
                    ? "its time zone's rules, which this node knows otherwise"
                    : "its slide, from " + old.schedule() + " to " + revised.schedule();
        }
        if (!old.gather().keys().equals(revised.gather().keys())) {
            return "its key, from " + listed(old.gather().keys()) + " to "
                    + listed(revised.gather().keys());
        }
        if (!old.columns().equals(revised.columns())) {
            return "its columns, from " + listed(old.columns()) + " to " + listed(revised.columns());
        }
        return ResultKey.of(old).equals(ResultKey.of(revised)) ? null : "which of its columns show its key";
    }

    /** Whether a task that was planned to read one can read the other. Its plan relies on more than a subscriber sees. */
    public static boolean readAlike(QueryPlan one, QueryPlan other) {
        return keyOrigins(one).equals(keyOrigins(other)) && firstCopies(one).equals(firstCopies(other));
    }

    /** The first key that is made from the column by which its rows are shared out, or their number if none is. */
    public static int sharingKey(QueryPlan plan) {
        int keys = plan.gather().keys().size();
        if (!plan.rowsCanBeShared() || plan.gather().rows().feed() == Gather.NO_FEED) {
            return keys;
        }
        KeyedPlan.Feed feed = Objects.requireNonNull(plan.keyed())
                .feeds()
                .get(plan.gather().rows().feed());
        List<Integer> made = List.of(feed.routingColumn());
        for (Stage stage : plan.gather().rows().stages()) {
            List<Expression> columns = ((Stage.Select) stage).columns();
            List<Integer> from = made;
            made = IntStream.range(0, columns.size())
                    .filter(column -> columns.get(column)
                            .contains(part -> part instanceof Expression.Input input && from.contains(input.index())))
                    .boxed()
                    .toList();
        }
        return made.stream().reduce(keys, Math::min);
    }

    /** For each of its keys and then its columns, the first of those that always has the same value. */
    public static List<Integer> firstCopies(QueryPlan plan) {
        List<Stage> stages = plan.gather().rows().stages();
        int keys = plan.gather().keys().size();
        return IntStream.range(0, keys + plan.columns().size())
                .mapToObj(
                        column -> column >= keys && !stages.isEmpty() && stages.getLast() instanceof Stage.Select select
                                ? select.columns().indexOf(select.columns().get(column))
                                : column)
                .toList();
    }

    /** For each key: -1 if it may be null, 0 if its rows are partitioned by it, and else 1. */
    private static List<Integer> keyOrigins(QueryPlan plan) {
        return IntStream.range(0, plan.gather().keys().size())
                .mapToObj(key -> Integer.signum(plan.keyPositionOf(key)))
                .toList();
    }

    private static String listed(List<Column> columns) {
        return columns.stream()
                .map(column -> column.name() + " " + column.type())
                .collect(Collectors.joining(", ", "(", ")"));
    }
}
