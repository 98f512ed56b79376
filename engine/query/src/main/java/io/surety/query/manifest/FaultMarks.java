package io.surety.query.manifest;

import io.surety.protocol.Column;
import io.surety.query.graph.FlatRows;
import io.surety.query.graph.OperatorSpec;
import io.surety.query.graph.Source;
import io.surety.query.graph.Vertex;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Gather;
import io.surety.query.plan.QueryPlan;
import io.surety.query.plan.ResultShape;
import io.surety.query.plan.Stage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The marks that the faults of 0.4.0's planner leave. A sound plan may have one by chance, but then so does a fresh plan. */
public final class FaultMarks {
    private FaultMarks() {}

    public static boolean areIn(TaskDefinition task) {
        return !of(task, true).isEmpty();
    }

    /**
     * What is wrong with a stored plan, or null.
     *
     * @param fresh this release's plan of the same query, unless that is refused
     * @param running has the tasks that they read
     */
    public static @Nullable String faultOf(TaskDefinition stored, @Nullable TaskDefinition fresh, Manifest running) {
        List<String> marks = of(stored, fresh != null);
        if (fresh != null) {
            of(fresh, true).forEach(marks::remove);
            for (TaskDefinition input : running.tasks()) {
                if (!columnsRead(stored, input).containsAll(columnsRead(fresh, input))) {
                    marks.add("it reads the columns of task " + input.name() + " as a replaced revision had them");
                }
            }
        }
        return marks.isEmpty() ? null : marks.getFirst();
    }

    /** @param withChance whether to count those in an alert's query, the one inner task that can have constants of its own */
    private static List<String> of(TaskDefinition task, boolean withChance) {
        Upstream steps = task.ownSteps();
        List<String> marks = new ArrayList<>();
        for (TaskDefinition inner : steps.tasks()) {
            for (int column : flatColumnsRead(steps, inner).sorted().boxed().toList()) {
                if (isBlank(inner.plan(), column) && (withChance || !isJudged(steps, inner))) {
                    marks.add("it reads a constant in place of a subquery's column");
                }
            }
            if (givesParts(inner.plan())
                    && Stream.concat(Stream.of(task), steps.tasks().stream())
                            .anyMatch(reader -> readsOnly(steps, reader, inner) && takesReadings(reader.plan()))) {
                marks.add("it takes a global aggregate of a local day from the wrong column");
            }
        }
        return marks;
    }

    private static boolean isJudged(Upstream steps, TaskDefinition inner) {
        return steps.vertices().stream()
                .filter(vertex -> vertex.spec() instanceof OperatorSpec.Alert)
                .anyMatch(alert ->
                        steps.inputsOf(alert.inputs().getFirst().from().name()).contains(inner.name()));
    }

    /** A column that nothing was to read holds its own number. */
    private static boolean isBlank(QueryPlan plan, int flatColumn) {
        int keys = plan.gather().keys().size();
        List<Stage> stages = plan.gather().rows().stages();
        return !stages.isEmpty()
                && stages.getLast() instanceof Stage.Select select
                && IntStream.range(keys, select.columns().size())
                        .filter(cell -> flatColumn == FlatRows.valueOf(cell) || flatColumn == FlatRows.flagOf(cell))
                        .anyMatch(cell -> select.columns().get(cell) instanceof Expression.Literal literal
                                && literal.equals(Expression.Literal.of(cell - keys, literal.type())));
    }

    /** Whether its rows are the parts of a local period's aggregates. */
    private static boolean givesParts(QueryPlan plan) {
        List<Column> all = Stream.concat(plan.gather().keys().stream(), plan.columns().stream())
                .toList();
        int keys = plan.gather().keys().size();
        return plan.gather().rows().feed() != Gather.NO_FEED
                && IntStream.range(0, all.size())
                        .allMatch(at -> all.get(at).name().equals((at < keys ? "key_" : "part_") + at));
    }

    /** Any part may be null. A global's presence is told from a count, or from a value that never is. */
    private static boolean takesReadings(QueryPlan plan) {
        return plan.calendar() != null
                && plan.keyed() != null
                && !plan.gather().summaries().isEmpty()
                && plan.measures().stream()
                        .anyMatch(measure ->
                                measure.value() == null || !measure.value().canBeNull());
    }

    private static boolean readsOnly(Upstream steps, TaskDefinition reader, TaskDefinition inner) {
        return Upstream.isInner(reader.stream())
                && steps.inputsOf(steps.inputsOf(reader.stream()).getFirst()).equals(List.of(inner.name()));
    }

    /** With each column that repeats another taken for that one. */
    private static Set<Integer> columnsRead(TaskDefinition reader, TaskDefinition input) {
        Set<Integer> read = new HashSet<>();
        flatColumnsRead(reader.ownSteps(), input).forEach(read::add);
        List<Integer> copies = ResultShape.firstCopies(input.plan());
        for (int cell = 0; cell < copies.size(); cell++) {
            if (read.remove(FlatRows.valueOf(cell))) {
                read.add(FlatRows.valueOf(copies.get(cell)));
            }
            if (read.remove(FlatRows.flagOf(cell))) {
                read.add(FlatRows.flagOf(copies.get(cell)));
            }
        }
        return read;
    }

    private static IntStream flatColumnsRead(Upstream steps, TaskDefinition input) {
        return steps.vertices().stream()
                .filter(vertex -> vertex.inputs().getFirst().from().equals(Source.task(input.name())))
                .map(Vertex::spec)
                .flatMap(spec -> ((OperatorSpec.TaskRows) spec).columns().stream())
                .mapToInt(Integer::intValue)
                .distinct();
    }
}
