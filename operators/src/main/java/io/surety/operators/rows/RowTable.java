package io.surety.operators.rows;

import io.surety.operators.stage.Changes;
import io.surety.operators.stage.Row;
import io.surety.operators.stage.RowMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Rows by their key, which can tell their net change since it was last taken. */
final class RowTable {
    /** A row as the last take saw it. */
    private record Taken(int number, Row row) {}

    /** A row's places in the lists and bit sets that hold it while it is written out. */
    private static final int LISTED_BYTES = 16;

    private static final int TAKEN_BYTES = 32;

    private final int keyCount;
    // Also holds the rows that have left since the last take.
    private final RowMap rows;
    private final BitSet present = new BitSet();
    private final BitSet added = new BitSet();
    private final BitSet altered = new BitSet();
    // The rows that have changed or left since, in that order, which tends to be that of their numbers and their keys.
    private List<Taken> taken = new ArrayList<>();
    private int size;
    private long rowBytes;

    RowTable(int keyCount) {
        this.keyCount = keyCount;
        this.rows = new RowMap(keyCount);
    }

    int size() {
        return size;
    }

    /** With room for all its rows as objects, which they are whenever they are written out. */
    long heapBytes() {
        return rows.heapBytes() + listedBytes();
    }

    /** The earlier forms of the rows that have changed since the last take. */
    long replacedBytes() {
        return taken.size() * (rowBytes + TAKEN_BYTES);
    }

    /** What a list of all its rows takes. */
    long listedBytes() {
        return Math.max(size, taken.size()) * (rowBytes + LISTED_BYTES);
    }

    void apply(Changes changes) {
        rowBytes = Math.max(rowBytes, changes.rowBytes());
        for (int index = 0; index < changes.size(); index++) {
            Row row = changes.row(index);

            if (changes.sign(index) > 0) {
                enter(row);
            } else {
                leave(row);
            }
            size += changes.sign(index);
        }
    }

    /** Has every row leave. */
    void clear() {
        present.stream().boxed().toList().forEach(number -> leave(rows.get(number)));
        size = 0;
    }

    private void enter(Row row) {
        int number = rows.find(row);
        if (number == RowMap.ABSENT) {
            number = rows.add(row);
            added.set(number);
        } else if (present.get(number)) {
            throw new IllegalStateException(row + " entered a table with " + rows.get(number));
        } else {
            rows.replace(number, row);
        }
        present.set(number);
    }

    private void leave(Row row) {
        int number = rows.find(row);
        if (number == RowMap.ABSENT || !present.get(number) || !row.equals(rows.get(number))) {
            throw new IllegalStateException(row + " left a table that does not have it");
        }
        present.clear(number);
        // A row that came and went between two takes leaves nothing, however rarely they come.
        if (added.get(number)) {
            added.clear(number);
            rows.remove(number);
        } else if (!altered.get(number)) {
            altered.set(number);
            taken.add(new Taken(number, row));
        }
    }

    RowChanges.Delta takeChanges() {
        List<Row> upserted = new ArrayList<>();
        List<Row> removedKeys = new ArrayList<>();
        added.stream().forEach(number -> upserted.add(rows.get(number)));
        for (Taken entry : taken) {
            Row row = rows.get(entry.number());
            if (!present.get(entry.number())) {
                rows.remove(entry.number());
                removedKeys.add(row.key(keyCount));
            } else if (!row.equals(entry.row())) {
                upserted.add(row);
            }
        }
        added.clear();
        altered.clear();
        taken = new ArrayList<>();
        Collections.sort(upserted);
        Collections.sort(removedKeys);
        return new RowChanges.Delta(upserted, removedKeys);
    }

    /** The keys that had rows when the changes were last taken, in order. */
    List<Row> takenKeys() {
        return IntStream.range(0, rows.limit())
                .filter(number -> rows.has(number) && !added.get(number))
                .mapToObj(number -> rows.key(number, keyCount))
                .sorted()
                .toList();
    }

    /** The rows that start with some columns, as they were when the changes were last taken. */
    List<Row> takenRows(Row prefix, Growth growth) {
        IntStream numbers =
                prefix.width() == keyCount ? IntStream.of(rows.find(prefix)) : IntStream.range(0, rows.limit());
        Stream<Row> unchanged = numbers.filter(number ->
                        number != RowMap.ABSENT && rows.has(number) && !added.get(number) && !altered.get(number))
                .mapToObj(rows::get);
        List<Row> found = new ArrayList<>();
        Stream.concat(unchanged, taken.stream().map(Taken::row))
                .filter(row -> prefix.compareTo(row) == 0)
                .forEach(row -> {
                    growth.borrow(rowBytes + LISTED_BYTES);
                    found.add(row);
                });
        Collections.sort(found);
        return found;
    }

    /** The rows that may have changed or left since the changes were last taken, as they were then, in key order. */
    List<Row> replacedRows() {
        return taken.stream().map(Taken::row).sorted().toList();
    }

    /** Every row, in key order. */
    List<Row> rows() {
        return present.stream().mapToObj(rows::get).sorted().toList();
    }
}
