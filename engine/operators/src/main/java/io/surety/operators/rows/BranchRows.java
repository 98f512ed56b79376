package io.surety.operators.rows;

import io.surety.operators.Slice;
import io.surety.operators.expression.Failure;
import io.surety.operators.expression.Scalars;
import io.surety.operators.expression.Vector;
import io.surety.operators.stage.Changes;
import io.surety.operators.stage.Pipeline;
import io.surety.operators.stage.Row;
import io.surety.operators.stage.Rows;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Gather;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs one branch of a gather. Its stages follow the feed even while the guard hides their rows. */
final class BranchRows {

    private final int keyCount;
    private final Pipeline.FailedColumns failed;
    private final RowTable table;
    private final Growth growth;
    private Gather.Branch branch;
    private Pipeline pipeline;
    private boolean makesObjects;

    private boolean started;
    private boolean open;
    private boolean openWhenTaken;
    private long takenBytes;
    private @Nullable Failure failure;

    BranchRows(Gather.Branch branch, int keyCount, Pipeline.FailedColumns failed, Growth growth) {
        this.growth = growth;
        this.branch = branch;
        this.keyCount = keyCount;
        this.failed = failed;
        this.pipeline = new Pipeline(branch.stages(), failed);
        this.makesObjects = pipeline.keepsRows();
        this.table = new RowTable(keyCount);
    }

    /** Starts again with another branch, whose rows are of the same shape. The next changes are those from the rows last taken. */
    void follow(Gather.Branch other) {
        branch = other;
        pipeline = new Pipeline(other.stages(), failed);
        makesObjects = pipeline.keepsRows();
        started = false;
        growth.expect(table.taken().unpackedBytes());
        table.clear();
    }

    int feed() {
        return branch.feed();
    }

    /** Takes the changes of every feed, and the slide's scalars. */
    void advance(List<List<Changes>> feeds, Scalars scalars) {
        List<Changes> input = feed() != Gather.NO_FEED
                ? feeds.get(feed())
                : started ? List.of() : List.of(Changes.of(Rows.blank(1, 0), 1));
        started = true;
        var _ = pipeline.rebind(scalars, new Slice(Long.MAX_VALUE), this::enter);
        for (Changes part : input) {
            growth.expect(2 * (makesObjects ? part.size() * part.rowBytes() : part.heapBytes()));
            enter(pipeline.apply(part, scalars));
        }
        var _ = pipeline.flush(scalars, new Slice(Long.MAX_VALUE), this::enter);
        Vector guard = scalars.evaluate(Objects.requireNonNullElse(branch.guard(), Expression.Literal.TRUE));
        open = guard.isTrue(0);
        failure = open ? pipeline.failure() : guard.failure(0);
    }

    private void enter(Changes changes) {
        growth.expect(2 * changes.heapBytes());
        table.apply(changes);
        if (table.isCluttered()) {
            try (var _ = growth.step()) {
                growth.borrow(table.takeBytes());
                table.compact();
            }
        }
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
        return openWhenTaken ? table.taken().size() : 0;
    }

    Rows rows() {
        if (!open) {
            return Rows.NONE;
        }
        try (var _ = growth.step()) {
            growth.borrow(table.takeBytes() + 3 * table.taken().unpackedBytes());
            return table.rows();
        }
    }

    /** The visible rows that start with some columns, as of the last {@link #takeChanges}, a few at a time. */
    Stream<Rows> takenRows(Row prefix) {
        if (!openWhenTaken) {
            return Stream.empty();
        }
        SortedRows rows = table.taken();
        return prefix.width() == 0 ? rows.pieces() : rows.piecesStartingWith(Rows.from(List.of(prefix)));
    }

    /** So many of those rows, of which there must be some. */
    Rows takenSample(int count) {
        return table.taken().sample(count);
    }

    /** With the changes that it last gave. */
    long heapBytes() {
        return pipeline.heapBytes() + table.heapBytes() + takenBytes;
    }

    /** The net change of the visible rows since the last call. */
    RowTable.Taken takeChanges(boolean wantsReplaced) {
        try (var _ = growth.step()) {
            return take(wantsReplaced);
        }
    }

    private RowTable.Taken take(boolean wantsReplaced) {
        boolean wasOpen = openWhenTaken;
        openWhenTaken = open;
        growth.borrow(table.takeBytes());
        Rows hidden = wasOpen && !open ? allTaken() : Rows.NONE;
        RowTable.Taken taken = table.takeChanges(wantsReplaced && wasOpen && open);
        if (!wasOpen || !open) {
            Rows shown = open ? allTaken() : Rows.NONE;
            taken = new RowTable.Taken(new RowChanges.Delta(shown, hidden.keys(keyCount)), hidden);
        }
        takenBytes = Rows.from(taken.changes().upserted()).heapBytes()
                + Rows.from(taken.changes().removedKeys()).heapBytes();
        return taken;
    }

    private Rows allTaken() {
        growth.borrow(2 * table.taken().unpackedBytes());
        return Rows.concat(table.taken().pieces().toList());
    }
}
