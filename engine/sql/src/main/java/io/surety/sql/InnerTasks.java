package io.surety.sql;

import io.surety.query.manifest.TaskDefinition;
import io.surety.query.plan.Expression;
import io.surety.query.plan.WindowAggregate;
import io.surety.sql.bind.BoundQuery;
import io.surety.sql.bind.Cell;
import io.surety.sql.bind.Origin;
import io.surety.sql.bind.Relation.Field;
import io.surety.sql.bind.Source;
import io.surety.sql.lower.PlannedQuery;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/**
 * The inner tasks of one query. An aggregate must fail only a query that uses it, so the columns that nothing reads become
 * constants. The query is bound once, to the whole tasks, and their names say which is which.
 */
final class InnerTasks {
    private record Part(BoundQuery query, TaskDefinition whole) {}

    private final String suffix;

    /** Each comes after those that it reads. */
    private final SequencedMap<String, Part> parts = new LinkedHashMap<>();

    /** By a task's name, the columns of its flat rows that are read. */
    private final Map<String, Set<Integer>> read = new HashMap<>();

    private final Map<String, TaskDefinition> finished = new HashMap<>();
    private boolean canFail;

    /** @param suffix goes in the names of the steps */
    InnerTasks(String suffix) {
        this.suffix = suffix;
    }

    TaskDefinition add(BoundQuery part, PlannedQuery planned) {
        TaskDefinition whole = ManifestCompiler.innerTaskOf(planned, suffix);
        parts.putIfAbsent(whole.name(), new Part(part, whole));
        canFail |=
                canFail(part.result().source()) || part.globals().stream().anyMatch(global -> canFail(global.groups()));
        return whole;
    }

    /** Plans the query that they are parts of. Where nothing can fail they stay whole, so that more tasks share them. */
    PlannedQuery planReader(BoundQuery query) {
        PlannedQuery overWhole = PlannedQuery.of(query, suffix, this::noteRead);
        if (!canFail) {
            return overWhole;
        }
        SequencedMap<String, BoundQuery> blanked = new LinkedHashMap<>();
        parts.reversed().forEach((name, part) -> {
            Set<Integer> wanted = read.get(name);
            if (wanted != null) {
                BoundQuery less = blanked(part, wanted);
                blanked.putFirst(name, less);
                var _ = PlannedQuery.of(less, suffix, this::noteRead);
            }
        });
        blanked.forEach((name, less) -> finished.put(
                name, ManifestCompiler.innerTaskOf(PlannedQuery.of(less, suffix, this::asItRuns), suffix)));
        return PlannedQuery.of(query, suffix, this::asItRuns);
    }

    private TaskDefinition noteRead(TaskDefinition task, List<Integer> columns) {
        read.computeIfAbsent(task.name(), _ -> new HashSet<>()).addAll(columns);
        return task;
    }

    private TaskDefinition asItRuns(TaskDefinition task, List<Integer> columns) {
        if (!read.getOrDefault(task.name(), Set.of()).containsAll(columns)) {
            throw PlannedQuery.faulty("it reads a column that its subquery leaves out");
        }
        return finished.getOrDefault(task.name(), task);
    }

    /** With a constant for each unread number. They differ, or the columns would be merged. */
    private static BoundQuery blanked(Part part, Set<Integer> read) {
        List<Cell> cells = new Origin.Task(part.whole).cells();
        int keys = part.whole.plan().gather().keys().size();
        List<Field> columns = new ArrayList<>();
        for (Field column : part.query.result().fields()) {
            Expression blank = switch (column.value().type().kind()) {
                case VARCHAR, BOOLEAN -> column.value();
                default -> Expression.Literal.of(columns.size(), column.value().type());
            };
            List<Integer> held = cells.get(keys + columns.size()).inputs().stream()
                    .map(Expression.Input::index)
                    .toList();
            columns.add(Collections.disjoint(held, read) ? new Field(column.name(), blank) : column);
        }
        return new BoundQuery(part.query.result().withFields(columns), part.query.globals(), part.query.shown());
    }

    private static boolean canFail(Source source) {
        return switch (source) {
            case Source.Groups groups ->
                groups.aggregates().stream()
                                .anyMatch(aggregate ->
                                        aggregate.measure().canFail() || aggregate.kind() == WindowAggregate.Kind.SUM)
                        || canFail(groups.input());
            case Source.First first -> canFail(first.input());
            default -> false;
        };
    }
}
