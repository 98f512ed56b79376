package io.surety.operators.rows;

import io.surety.operators.Slice;
import io.surety.operators.stage.Changes;
import io.surety.operators.stage.Row;
import io.surety.operators.stage.RowMap;
import io.surety.operators.stage.RowSlots;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Rows by their key, which can tell their net change since it was last taken. */
final class RowTable {
    /** A row's places in the lists and bit sets that hold it while it is written out. */
    private static final int LISTED_BYTES = 16;

    private static final int TAKEN_BYTES = 16;
    private static final int FEW_TAKEN = 256;

    private final int keyCount;
    // Also holds the rows that have left since the last take.
    private final RowMap rows;
    private final KeyOrder order;
    private final BitSet present = new BitSet();
    private final BitSet added = new BitSet();
    private final BitSet altered = new BitSet();
    // The rows that have changed or left since, as they then were.
    private IntArrayList takenNumbers = new IntArrayList();
    private RowSlots taken = new RowSlots();
    private int size;
    private long rowBytes;

    RowTable(int keyCount) {
        this.keyCount = keyCount;
        this.rows = new RowMap(keyCount);
        this.order = new KeyOrder(rows);
    }

    int size() {
        return size;
    }

    /** With room for all its rows as objects, which they are whenever they are written out. */
    long heapBytes() {
        return rows.heapBytes() + order.heapBytes() + listedBytes();
    }

    /** For a table that is only ever encoded, which needs no objects. It has room for every row to change at once. */
    long encodedHeapBytes() {
        return rows.heapBytes() + order.heapBytes() + rows.rowsBytes() + (long) size * TAKEN_BYTES;
    }

    /** The earlier forms of the rows that have changed since the last take. */
    long replacedBytes() {
        return takenNumbers.size() * (rowBytes + TAKEN_BYTES);
    }

    /** What a list of all its rows takes. */
    long listedBytes() {
        return Math.max(size, takenNumbers.size()) * (rowBytes + LISTED_BYTES);
    }

    void apply(Changes changes) {
        rowBytes = Math.max(rowBytes, changes.rowBytes());
        for (int index = 0; index < changes.size(); index++) {
            rows.fetchAhead(changes, index);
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
            order.add(number);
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
        if (number == RowMap.ABSENT || !present.get(number) || !rows.holds(number, row)) {
            throw new IllegalStateException(row + " left a table that does not have it");
        }
        present.clear(number);
        // A row that came and went between two takes leaves nothing, however rarely they come.
        if (added.get(number)) {
            added.clear(number);
            remove(number);
        } else if (!altered.get(number)) {
            altered.set(number);
            taken.set(takenNumbers.size(), row);
            takenNumbers.add(number);
        }
    }

    private void remove(int number) {
        order.remove(number);
        rows.remove(number);
    }

    /** Sorts many new keys in slices, ahead of a take, and says whether that is done. */
    boolean sortKeys(Slice slice) {
        return order.settle(slice);
    }

    /** Its new and changed rows are made whenever they are read, which must be before the table changes again. */
    RowChanges.Delta takeChanges() {
        var _ = sortKeys(new Slice(Long.MAX_VALUE));
        IntArrayList upserted = IntArrayList.toList(added.stream());
        IntArrayList removed = new IntArrayList();
        for (int i = 0; i < takenNumbers.size(); i++) {
            int number = takenNumbers.getInt(i);
            if (!present.get(number)) {
                removed.add(number);
            } else if (!rows.holds(number, earlierForm(i))) {
                upserted.add(number);
            }
        }
        RowChanges.Delta changes = new RowChanges.Delta(
                viewOf(order.sorted(upserted)),
                Arrays.stream(order.sorted(removed))
                        .mapToObj(number -> rows.key(number, keyCount))
                        .toList());
        forgetChanges();
        return changes;
    }

    /** A take whose changes nobody wants. */
    void forgetChanges() {
        for (int i = 0; i < takenNumbers.size(); i++) {
            if (!present.get(takenNumbers.getInt(i))) {
                remove(takenNumbers.getInt(i));
            }
        }
        added.clear();
        altered.clear();
        taken = takenNumbers.size() > FEW_TAKEN ? new RowSlots() : taken;
        takenNumbers = new IntArrayList();
    }

    private Stream<Row> earlierForms() {
        return IntStream.range(0, takenNumbers.size()).mapToObj(this::earlierForm);
    }

    private Row earlierForm(int index) {
        return Objects.requireNonNull(taken.get(index));
    }

    private List<Row> viewOf(int[] numbers) {
        return new AbstractList<>() {
            @Override
            public Row get(int index) {
                return rows.get(numbers[index]);
            }

            @Override
            public int size() {
                return numbers.length;
            }
        };
    }

    /** The keys that had rows when the changes were last taken, in order. */
    List<Row> takenKeys() {
        return Arrays.stream(order.all())
                .filter(number -> !added.get(number))
                .mapToObj(number -> rows.key(number, keyCount))
                .toList();
    }

    /** The rows that start with some columns, as they were when the changes were last taken. Read them before the next change. */
    List<Row> takenRows(Row prefix, Growth growth) {
        if (prefix.width() == 0 && added.isEmpty() && takenNumbers.isEmpty()) {
            return rows();
        }
        IntStream numbers =
                prefix.width() == keyCount ? IntStream.of(rows.find(prefix)) : IntStream.range(0, rows.limit());
        Stream<Row> unchanged = numbers.filter(number ->
                        number != RowMap.ABSENT && rows.has(number) && !added.get(number) && !altered.get(number))
                .mapToObj(rows::get);
        List<Row> found = new ArrayList<>();
        Stream.concat(unchanged, earlierForms())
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
        return earlierForms().sorted().toList();
    }

    /** Every row, in key order, made as it is needed. The table must not change meanwhile. */
    List<Row> rows() {
        int[] numbers = order.all();
        return viewOf(
                numbers.length == size
                        ? numbers
                        : Arrays.stream(numbers).filter(present::get).toArray());
    }
}
