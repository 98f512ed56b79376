package io.surety.operators.rows;

import io.surety.operators.expression.Failure;
import io.surety.operators.expression.Scalars;
import io.surety.operators.expression.Vector;
import io.surety.operators.stage.Changes;
import io.surety.operators.stage.Pipeline;
import io.surety.operators.stage.Row;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Gather;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs one branch of a gather. Its stages follow the feed even while the guard hides their rows. */
final class BranchRows {
    private final Gather.Branch branch;
    private final Pipeline pipeline;
    private final RowTable table;

    private boolean started;
    private boolean open;

    private @Nullable Failure failure;

    BranchRows(Gather.Branch branch, int keyCount) {
        this.branch = branch;
        this.pipeline = new Pipeline(branch.stages());
        this.table = new RowTable(keyCount);
    }

    int feed() {
        return branch.feed();
    }

    /** Takes the changes of every feed, and the slide's scalars. */
    void advance(List<Changes> feeds, Scalars scalars) {
        Changes input = feed() == Gather.NO_FEED ? new Changes() : feeds.get(feed());
        if (feed() == Gather.NO_FEED && !started) {
            input.add(new Row(0), 1);
        }
        started = true;
        table.apply(pipeline.apply(input, scalars));
        Vector guard = scalars.evaluate(Objects.requireNonNullElse(branch.guard(), Expression.Literal.TRUE));
        open = guard.isTrue(0);
        failure = open ? pipeline.failure() : guard.failure(0);
    }

    boolean isOpen() {
        return open;
    }

    @Nullable
    Failure failure() {
        return failure;
    }

    List<Row> rows() {
        return open ? table.rows() : List.of();
    }

    long heapBytes() {
        return pipeline.heapBytes() + table.heapBytes();
    }

    /** The net change of its rows since the last call, visible or not. */
    SortedRows takeChanges(SortedRows.Shape shape) {
        RowChanges.Delta changes = table.takeChanges();
        return SortedRows.of(shape, changes.upserted(), SortedRows.SHOWN)
                .overlaid(SortedRows.of(shape, changes.removedKeys(), SortedRows.ABSENT));
    }
}
