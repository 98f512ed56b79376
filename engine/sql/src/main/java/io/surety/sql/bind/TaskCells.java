package io.surety.sql.bind;

import io.surety.protocol.Column;
import io.surety.query.plan.Expression;
import io.surety.query.plan.QueryPlan;
import io.surety.query.plan.ResultShape;
import io.surety.query.plan.Stage;
import java.util.ArrayList;
import java.util.List;

/** Reads from a task's plan which of its result's columns are keys, and which keys are never null. */
final class TaskCells {
    private TaskCells() {}

    /** Whether a column of its result is that very term. */
    static boolean computes(QueryPlan plan, String column, Expression term) {
        List<Stage> stages = plan.gather().rows().stages();
        int place = plan.gather().keys().size()
                + plan.columns().stream().map(Column::name).toList().indexOf(column);
        return !stages.isEmpty()
                && stages.getLast() instanceof Stage.Select select
                && select.columns().get(place).equals(term);
    }

    /** For its keys, and then its result's columns. A column that shows a key has that key's cell. */
    static List<Cell> of(QueryPlan plan) {
        List<Integer> copies = ResultShape.firstCopies(plan);
        List<Cell> cells = new ArrayList<>();
        for (Column key : plan.gather().keys()) {
            cells.add(Cell.flat(cells.size(), key.type(), plan.keyPositionOf(cells.size()) < 0));
        }
        for (Column column : plan.columns()) {
            int first = copies.get(cells.size());
            cells.add(first < cells.size() ? cells.get(first) : Cell.flat(first, column.type(), true));
        }
        return cells;
    }
}
