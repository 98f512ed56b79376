package io.surety.operators.graph;

import io.surety.protocol.ReadingBatch;
import io.surety.query.graph.FlatRows;
import io.surety.query.graph.OperatorSpec;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Joins readings to a table as of their own times. Its copy of the table comes whole with the first slide after a start. */
final class TableJoin extends SlideBySlide {
    private final OperatorSpec.TableJoin spec;
    private final RightRows table;

    /** The changes of slide {@link #takenThrough} that have yet to be applied. */
    private final Queue<byte[]> changes = new ArrayDeque<>();

    private long changesBytes;
    private long takenThrough;

    TableJoin(OperatorSpec.TableJoin spec, Start start) {
        super(start, spec.join().output());
        this.spec = spec;
        table = new RightRows(spec.join());
        takenThrough = start.position();
    }

    @Override
    public boolean advance(Inputs in, Output out) {
        if (!changes.isEmpty()) {
            changesBytes -= changes.element().length;
            apply(ReadingBatch.decode(spec.table(), changes.remove()));
            return true;
        }
        return takenThrough == position() ? takeChanges(in) : super.advance(in, out);
    }

    @Override
    public long heapBytes() {
        return super.heapBytes() + table.heapBytes() + changesBytes;
    }

    private boolean takeChanges(Inputs in) {
        table.settle();
        Delivery delivery = in.past(1, takenThrough);
        if (delivery != null) {
            takenThrough = firstSlideOf(delivery);
            changes.addAll(batchesOf(delivery, takenThrough));
            changesBytes = changes.stream().mapToLong(batch -> batch.length).sum();
        }
        return delivery != null;
    }

    @Override
    @Nullable
    Slide next(Inputs in) {
        return nextOf(in, spec.local(), spec.join().left().schema(), takenThrough, table::match);
    }

    private void apply(ReadingBatch rows) {
        ReadingBatch flat = new ReadingBatch(spec.join().right().schema(), rows.size());
        flat.resize(rows.size());
        fill(flat, FlatRows.TIME, row -> rows.longs(spec.table().timeColumn())[row]);
        fill(flat, FlatRows.PRESENT, _ -> 1);
        for (int column : IntStream.range(0, spec.table().columns().size()).toArray()) {
            int place = spec.tableColumns().indexOf(FlatRows.valueOf(column));
            if (place >= 0 && rows.strings(column).length > 0) {
                System.arraycopy(rows.strings(column), 0, flat.strings(place), 0, rows.size());
            } else {
                fill(flat, FlatRows.valueOf(column), row -> rows.isNull(row, column) ? 0 : rows.longs(column)[row]);
            }
            fill(flat, FlatRows.flagOf(column), row -> rows.isNull(row, column) ? 0 : 1);
        }
        for (int row = 0; row < rows.size(); row++) {
            table.put(flat, row, rows.deletesKey(row));
        }
    }

    /** Does nothing for a column that the join does not need. */
    private void fill(ReadingBatch flat, int flatColumn, IntToLongFunction valueOfRow) {
        int place = spec.tableColumns().indexOf(flatColumn);
        if (place >= 0) {
            Arrays.setAll(flat.longs(place), valueOfRow);
        }
    }
}
