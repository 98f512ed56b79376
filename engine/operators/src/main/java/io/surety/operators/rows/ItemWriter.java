package io.surety.operators.rows;

import io.surety.operators.Slice;
import io.surety.operators.stage.Row;
import io.surety.operators.stage.Rows;
import io.surety.protocol.ColumnType;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.query.plan.KeyedPlan;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes {@link RowChanges} in slices, from rows that need not all exist at once. */
final class ItemWriter {
    private static final int WORK_PER_ROW = 5;

    private record Part(Iterator<Rows> pieces, RowColumns columns) {
        Part(List<Row> rows, List<ColumnType> types) {
            this(List.of(Rows.from(rows)).iterator(), new RowColumns(types, rows.size()));
        }
    }

    private final RowChanges item;
    private final List<Part> parts = new ArrayList<>();

    ItemWriter(KeyedPlan plan, RowChanges item) {
        this.item = item;
        for (int index = 0; index < item.feeds().size(); index++) {
            KeyedPlan.Feed feed = plan.feeds().get(index);
            RowChanges.Delta delta = item.feeds().get(index);
            parts.add(new Part(delta.upserted(), feed.columns()));
            parts.add(new Part(delta.removedKeys(), feed.columns().subList(0, feed.keyCount())));
        }
    }

    /** For a base, whose deltas are empty and whose rows are in tables. Those must not change until it is written. */
    ItemWriter(KeyedPlan plan, RowChanges item, List<SortedRows> tables) {
        this(plan, item);
        for (int index = 0; index < tables.size(); index++) {
            SortedRows rows = tables.get(index);
            RowColumns columns = new RowColumns(plan.feeds().get(index).columns(), rows.size());
            parts.set(2 * index, new Part(rows.pieces().iterator(), columns));
        }
    }

    /** The item, or null if that needs another call. */
    byte @Nullable [] write(Slice slice) {
        for (Part part : parts) {
            while (!part.columns.isFull()) {
                if (slice.isOver()) {
                    return null;
                }
                Rows piece = part.pieces.next();
                part.columns.add(piece);
                slice.spend((long) WORK_PER_ROW * piece.size());
            }
        }
        ByteWriter out = new ByteWriter();
        item.writeHeader(out, parts.stream().anyMatch(part -> part.columns.hasFailure()));
        parts.forEach(part -> part.columns.write(out));
        item.writeWithheld(out);
        return out.toBytes();
    }
}
