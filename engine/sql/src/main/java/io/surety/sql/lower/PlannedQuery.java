package io.surety.sql.lower;

import io.surety.query.manifest.StreamDefinition;
import io.surety.query.manifest.TaskDefinition;
import io.surety.query.manifest.Upstream;
import io.surety.query.plan.QueryPlan;
import io.surety.query.plan.WindowAggregation;
import io.surety.sql.bind.BoundQuery;
import io.surety.sql.bind.Origin;
import io.surety.sql.bind.Refusal;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * A query's plan, and the vertices that its readings come through.
 *
 * @param stream the one that the plan reads
 */
public record PlannedQuery(String stream, QueryPlan plan, Upstream upstream) {
    /** Told which columns of a task's flat rows a plan reads. Returns the task that is to give them, under the same numbers. */
    public interface Inputs {
        TaskDefinition read(TaskDefinition task, List<Integer> columns);
    }

    /** The refusal of a plan that would give wrong answers. */
    public static Refusal faulty(String fault) {
        return new Refusal("Surety planned this query wrongly, which is a bug to report: " + fault);
    }

    public static PlannedQuery of(BoundQuery query) {
        return of(query, "");
    }

    /** With a suffix in the names of its vertices. */
    public static PlannedQuery of(BoundQuery query, String suffix) {
        return of(query, suffix, (task, _) -> task);
    }

    public static PlannedQuery of(BoundQuery query, String suffix, Inputs inputs) {
        Origin origin = query.result().frame().origin();
        if (!(origin instanceof Origin.Ingested(StreamDefinition stream))) {
            return derived(query, suffix, inputs, DerivedKey.of(query));
        }
        PlannedQuery inPlace = inPlace(query, stream);
        List<Integer> keys = stream.schema().keyColumns();
        return toShuffle(inPlace.plan)
                .flatMap(window -> window.keyPositions().stream())
                .distinct()
                .map(lead -> derived(
                        query,
                        suffix,
                        inputs,
                        Stream.concat(Stream.of(keys.get(lead)), keys.stream())
                                .distinct()
                                .toList()))
                .filter(shuffled -> toShuffle(shuffled.plan).count()
                        < toShuffle(inPlace.plan).count())
                .findFirst()
                .orElse(inPlace);
    }

    /** At a stream's own partitions, with no shuffle. */
    public static PlannedQuery inPlace(BoundQuery query, StreamDefinition stream) {
        return new PlannedQuery(
                stream.name(), Planner.plan(query, stream.schema().keyColumns()), Upstream.NONE);
    }

    /**
     * The aggregations whose groups span partitions, and that either can be folded first or would bring their whole window to
     * the control nodes. Others are cheaper merged there than shuffled: see journal/decisions/derived-streams.md.
     */
    private static Stream<WindowAggregation> toShuffle(QueryPlan plan) {
        List<WindowAggregation> windows =
                plan.keyed() == null ? List.of() : plan.keyed().windows();
        return windows.stream()
                .filter(window ->
                        (Combining.canFold(plan) || !window.valueGroups().isEmpty())
                                && !window.keyPositions().contains(0));
    }

    private static PlannedQuery derived(BoundQuery query, String suffix, Inputs inputs, List<Integer> keys) {
        Origin origin = query.result().frame().origin();
        QueryPlan plan = Planner.plan(query, keys);

        // The derived stream has only what the plan reads, and its first key.
        Set<Integer> read = new TreeSet<>(List.of(keys.getFirst()));
        var _ = plan.renumbered(column -> noted(read, column), position -> noted(read, keys.get(position)));
        List<Integer> keptKeys = keys.stream().filter(read::contains).toList();
        List<Integer> columns = Stream.of(List.of(origin.timeColumn()), keptKeys, read)
                .flatMap(Collection::stream)
                .distinct()
                .toList();
        QueryPlan shuffled = plan.renumbered(columns::indexOf, position -> keptKeys.indexOf(keys.get(position)));
        Combining combining = Vertices.hasIngested(origin) ? Combining.of(shuffled) : null;
        Vertices vertices =
                new Vertices(plan.keyed() == null ? 0 : plan.keyed().longestWindowSeconds(), suffix, inputs);
        String stream = vertices.derive(
                origin,
                columns,
                keptKeys.size(),
                plan.rowsCanBeShared() && plan.globals().isEmpty(),
                combining);
        return new PlannedQuery(stream, combining == null ? shuffled : combining.plan(), vertices.upstream());
    }

    private static int noted(Set<Integer> read, int column) {
        read.add(column);
        return column;
    }
}
