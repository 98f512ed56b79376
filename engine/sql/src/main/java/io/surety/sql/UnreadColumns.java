package io.surety.sql;

import io.surety.query.graph.OperatorSpec;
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
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the inner tasks' columns that nothing reads, since an aggregate must fail only a query that uses it. An inner task is
 * planned before its reader, so the query has to be planned again without them.
 */
final class UnreadColumns {
    /** By the order in which inner tasks are made. */
    private record Place(int task, int column) {}

    private final Set<Place> unread = new HashSet<>();
    private final List<TaskDefinition> made = new ArrayList<>();
    private boolean canFail;

    /** The next inner task's query, with a constant for each unread number. They differ, or the columns would be merged. */
    BoundQuery blankedIn(BoundQuery part) {
        canFail |=
                canFail(part.result().source()) || part.globals().stream().anyMatch(global -> canFail(global.groups()));
        List<Field> columns = new ArrayList<>();
        for (Field column : part.result().fields()) {
            Expression blank = switch (column.value().type().kind()) {
                case VARCHAR, BOOLEAN -> column.value();
                default -> Expression.Literal.of(columns.size(), column.value().type());
            };
            columns.add(
                    unread.contains(new Place(made.size(), columns.size())) ? new Field(column.name(), blank) : column);
        }
        return new BoundQuery(part.result().withFields(columns), part.globals(), part.shown());
    }

    void note(TaskDefinition inner) {
        made.add(inner);
    }

    /** Whether planning again would leave out more. Where nothing can fail they stay, so that more tasks share an inner one. */
    boolean findMoreIn(PlannedQuery query) {
        int known = unread.size();
        for (int task = 0; canFail && task < made.size(); task++) {
            TaskDefinition inner = made.get(task);
            Set<Integer> read = columnsRead(inner, query);
            List<Cell> cells = new Origin.Task(inner).cells();
            int keys = inner.plan().gather().keys().size();
            for (int cell = keys; cell < cells.size(); cell++) {
                if (cells.get(cell).inputs().stream().noneMatch(input -> read.contains(input.index()))) {
                    unread.add(new Place(task, cell - keys));
                }
            }
        }
        made.clear();
        return unread.size() > known;
    }

    private static Set<Integer> columnsRead(TaskDefinition inner, PlannedQuery query) {
        return query.upstream().vertices().stream()
                .filter(vertex -> vertex.inputs().getFirst().from().name().equals(inner.name()))
                .flatMap(vertex -> ((OperatorSpec.TaskRows) vertex.spec()).columns().stream())
                .collect(Collectors.toSet());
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
