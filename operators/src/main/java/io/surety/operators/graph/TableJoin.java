package io.surety.operators.graph;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.query.graph.FlatRows;
import io.surety.query.graph.OperatorSpec;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** Joins readings to a table as of their own times. Its copy of the table comes whole with the first slide after a start. */
final class TableJoin extends SlideBySlide {
    private final OperatorSpec.TableJoin spec;
    private final RightRows table;

    /** The changes of slide {@link #takenThrough} that have yet to be applied. */
    private final Queue<byte[]> changes = new ArrayDeque<>();

    private long takenThrough;

    TableJoin(OperatorSpec.TableJoin spec, Start start) {
        super(start);
        this.spec = spec;
        table = new RightRows(spec.join());
        takenThrough = start.position();
    }

    @Override
    public boolean advance(Inputs in, Output out) {
        if (!changes.isEmpty()) {
            apply(ReadingBatch.decode(spec.table(), changes.remove()));
            return true;
        }
        return takenThrough == position() ? takeChanges(in) : joinNextSlide(in, out);
    }

    @Override
    public long heapBytes() {
        return table.heapBytes();
    }

    private boolean takeChanges(Inputs in) {
        table.settle();
        Delivery delivery = in.past(1, takenThrough);
        if (delivery != null) {
            takenThrough = firstSlideOf(delivery);
            batchesOf(delivery, takenThrough).forEach(changes::add);
        }
        return delivery != null;
    }

    private boolean joinNextSlide(Inputs in, Output out) {
        StreamSchema left = spec.join().left().schema();
        if (spec.local()) {
            long slide = in.blocks().nextBlock(position());
            List<ReadingBatch> readings = slide > takenThrough ? List.of() : BlockReadings.of(in.blocks(), slide, left);
            emit(out, Math.min(slide, takenThrough), readings.stream().map(table::match));
            return true;
        }
        Delivery readings = in.past(0, position());
        if (readings != null) {
            long slide = Math.min(firstSlideOf(readings), takenThrough);
            emit(out, slide, readingsOf(readings, slide, left).map(table::match));
        }
        return readings != null;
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
