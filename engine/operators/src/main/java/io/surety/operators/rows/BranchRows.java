package io.surety.operators.rows;

import io.surety.operators.Slice;
import io.surety.operators.expression.Failure;
import io.surety.operators.expression.Scalars;
import io.surety.operators.expression.Vector;
import io.surety.operators.stage.Changes;
import io.surety.operators.stage.Pipeline;
import io.surety.operators.stage.Row;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Gather;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs one branch of a gather. Its stages follow the feed even while the guard hides their rows. */
final class BranchRows {
    /** The stages take so many rows at a time, so that what they make of them stays small, and is measured in between. */
    private static final int ROWS_AT_A_TIME = 2_048;

    private final Gather.Branch branch;
    private final Pipeline pipeline;
    private final RowTable table;
    private final Growth growth;

    private boolean started;
    private boolean open;
    private boolean openWhenTaken;
    private int takenSize;
    private @Nullable Failure failure;

    BranchRows(Gather.Branch branch, int keyCount, Pipeline.FailedColumns failed, Growth growth) {
        this.growth = growth;
        this.branch = branch;
        this.pipeline = new Pipeline(branch.stages(), failed);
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
        var _ = pipeline.rebind(scalars, new Slice(Long.MAX_VALUE), this::enter);
        for (int from = 0; from < input.size(); from += ROWS_AT_A_TIME) {
            Changes part = input.part(from, Math.min(input.size(), from + ROWS_AT_A_TIME));
            growth.expect(2 * part.heapBytes());
            enter(pipeline.apply(part, scalars));
        }
        Vector guard = scalars.evaluate(Objects.requireNonNullElse(branch.guard(), Expression.Literal.TRUE));
        open = guard.isTrue(0);
        failure = open ? pipeline.failure() : guard.failure(0);
    }

    private void enter(Changes changes) {
        growth.expect(2 * changes.heapBytes());
        table.apply(changes);
    }

    boolean isOpen() {
        return open;
    }

    @Nullable
    Failure failure() {
        return failure;
    }

    /** As of the last {@link #takeChanges}. */
    int takenSize() {
        return takenSize;
    }

    List<Row> rows() {
        return open ? new ArrayList<>(table.rows()) : List.of();
    }

    /** The visible rows that start with some columns, as of the last {@link #takeChanges}. */
    List<Row> takenRows(Row prefix) {
        return openWhenTaken ? table.takenRows(prefix, growth) : List.of();
    }

    /** The visible rows that the next {@link #takeChanges} may replace or remove, in key order. */
    List<Row> replacedRows() {
        return openWhenTaken && open ? table.replacedRows() : takenRows(new Row(0));
    }

    long heapBytes() {
        return pipeline.heapBytes() + table.heapBytes() + table.replacedBytes();
    }

    /** The net change of the visible rows since the last call. */
    RowChanges.Delta takeChanges() {
        boolean wasOpen = openWhenTaken;
        openWhenTaken = open;
        // The table counts one list of its rows, which the last result's changes may still fill.
        growth.borrow(wasOpen == open ? 2 * table.replacedBytes() : table.listedBytes());
        takenSize = open ? table.size() : 0;
        List<Row> hiddenKeys = wasOpen && !open ? table.takenKeys() : List.of();
        RowChanges.Delta changes = table.takeChanges();
        return wasOpen && open
                ? new RowChanges.Delta(new ArrayList<>(changes.upserted()), changes.removedKeys())
                : new RowChanges.Delta(rows(), hiddenKeys);
    }
}
