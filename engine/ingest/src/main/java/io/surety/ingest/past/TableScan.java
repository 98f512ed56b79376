package io.surety.ingest.past;

import io.surety.ingest.machine.TableHistory;
import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** One page of a table's rows, or of its changes. Void changes never took effect, and are left out of both. */
public final class TableScan {
    private final TableHistory table;
    private final Wanted wanted;
    private final PageRows rows;
    private final StreamSchema schema;
    private final KeyPrefix prefix;

    public TableScan(TableHistory table, Wanted wanted, PageRows rows) {
        this.table = table;
        this.wanted = wanted;
        this.rows = rows;
        this.schema = rows.batch().schema();
        this.prefix = new KeyPrefix(schema, wanted.key());
    }

    /** Fills the page, and says where the next one starts. The wanted slides must be closed, and the next one past the floor. */
    public Place fill(Place start) {
        Place place = start;
        do {
            long slide = wanted.standing() ? wanted.through() : table.nextSlide(place.after());
            place = slide > wanted.through() ? place.at(wanted.through(), 0, 0) : readOn(place, slide);
        } while (place.after() < wanted.through() && !rows.isOver());
        return place;
    }

    private Place readOn(Place place, long slide) {
        NavigableMap<Integer, Supplier<List<ReadingBatch>>> buckets =
                table.rowsIn(slide, wanted.standing()).tailMap(place.part(), true);
        OptionalInt only = prefix.bucket();
        for (var bucket : buckets.entrySet()) {
            int number = bucket.getKey();
            if (only.orElse(number) != number) {
                continue;
            }
            ReadingBatch chosen = choose(bucket.getValue().get());
            for (int row = number == place.part() ? place.row() : 0; row < chosen.size(); row++) {
                if (rows.isFull()) {
                    return place.at(slide - 1, number, row);
                }
                rows.batch().addRow(chosen, row);
                rows.noteRow();
            }
            if (rows.isOver()) {
                return place.at(slide - 1, number + 1, 0);
            }
        }
        return place.at(slide, 0, 0);
    }

    /** In key order, since the order in which a bucket holds them changes as it is merged. */
    private ReadingBatch choose(List<ReadingBatch> inTimeOrder) {
        ReadingBatch all = new ReadingBatch(schema, 0);
        inTimeOrder.forEach(some -> all.addRows(some.inEffect()));
        long[] timesMs = all.longs(schema.timeColumn());
        Comparator<Integer> byKey = keyOrder(all);
        List<Integer> sorted = IntStream.range(0, all.size())
                .filter(row -> wanted.hasTime(timesMs[row]) && prefix.matches(all, row))
                .boxed()
                .sorted(byKey)
                .toList();
        IntStream kept = IntStream.range(0, sorted.size());
        if (wanted.standing()) {
            kept = kept.filter(at -> at + 1 == sorted.size() || byKey.compare(sorted.get(at), sorted.get(at + 1)) != 0)
                    .filter(at -> !all.deletesKey(sorted.get(at)));
        }
        return all.select(kept.map(sorted::get).toArray());
    }

    private Comparator<Integer> keyOrder(ReadingBatch batch) {
        return schema.keyColumns().stream()
                .map(column -> schema.columns().get(column).type().equals(ColumnType.VARCHAR)
                        ? Comparator.<Integer, String>comparing(row -> batch.strings(column)[row])
                        : Comparator.<Integer>comparingLong(row -> batch.longs(column)[row]))
                .reduce(Comparator::thenComparing)
                .orElseThrow();
    }
}
