package io.surety.operators.graph;

import io.surety.protocol.ReadingBatch;
import io.surety.query.graph.FlatRows;
import io.surety.query.graph.Join;
import io.surety.storage.block.KeyOfRows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.BitSet;

/** The right side of a {@link Join}, by key. It keeps a key's earlier rows until told, for readings that precede a change. */
final class RightRows {
    private static final int NONE = -1;

    /** The slot whose columns a row with no match gets. */
    private static final int BLANK = 0;

    private final Join join;
    private final KeyOfRows leftKey;
    private final KeyOfRows rightKey;
    private final int[] textColumns;
    private final ReadingBatch slots;
    private final Object2IntOpenHashMap<Object> newest = new Object2IntOpenHashMap<>();
    private final IntArrayList earlier = new IntArrayList();
    private final BitSet deletes = new BitSet();
    private final IntArrayList unsettled = new IntArrayList();
    private final IntArrayList free = new IntArrayList();
    private long textBytes;

    RightRows(Join join) {
        this.join = join;
        leftKey = new KeyOfRows(join.left().keys());
        rightKey = new KeyOfRows(join.right().keys());
        textColumns = join.right().schema().textColumns();
        slots = new ReadingBatch(join.right().schema(), 0);
        newest.defaultReturnValue(NONE);
        blank(newSlot());
    }

    long heapBytes() {
        return slots.size() * join.bytesPerRightRow() + textBytes;
    }

    /** Takes a row that is newer than any other of its key. */
    void put(ReadingBatch rows, int row, boolean deletesKey) {
        if (!hasKey(join.right(), rows, row)) {
            return;
        }
        int slot = free.isEmpty() ? newSlot() : free.popInt();
        for (int column = 0; column < slots.schema().columns().size(); column++) {
            slots.copyCell(slot, column, rows, row);
        }
        textBytes += textBytesOf(slot);
        deletes.set(slot, deletesKey);
        earlier.set(slot, newest.put(rightKey.of(rows, row), slot));
        if (deletesKey || earlier.getInt(slot) != NONE) {
            unsettled.add(slot);
        }
    }

    /** Forgets the rows that have been replaced or deleted. */
    void settle() {
        for (int slot : unsettled.toIntArray()) {
            if (earlier.getInt(slot) != NONE) {
                release(earlier.set(slot, NONE));
            }
            if (deletes.get(slot) && newest.remove(rightKey.of(slots, slot), slot)) {
                release(slot);
            }
        }
        unsettled.clear();
    }

    /** The join's output for some left rows, in their order. Each sees its key's newest row up to its own time. */
    ReadingBatch match(ReadingBatch left) {
        int[] leftRows = new int[left.size()];
        int[] rightRows = new int[left.size()];
        IntArrayList starts = leftKey.startsOfRuns(left);
        boolean neverNull = join.left().flags().isEmpty();
        long[] timesMs = left.longs(FlatRows.TIME);
        long[] sinceMs = slots.longs(FlatRows.TIME);
        int count = 0;
        for (int row = 0, run = 0, found = NONE; row < left.size(); row++) {
            if (row == starts.getInt(run)) {
                found = newest.getInt(leftKey.of(left, row));
                run++;
            }
            int slot = neverNull || hasKey(join.left(), left, row) ? found : NONE;
            while (slot != NONE && sinceMs[slot] > timesMs[row]) {
                slot = earlier.getInt(slot);
            }
            boolean matches = slot != NONE && !deletes.get(slot);
            leftRows[count] = row;
            rightRows[count] = matches ? slot : BLANK;
            count += matches || join.outer() ? 1 : 0;
        }
        ReadingBatch output = new ReadingBatch(join.output(), count);
        output.resize(count);
        int leftWidth = left.schema().columns().size();
        for (int column = 0; column < join.columns().size(); column++) {
            int from = join.columns().get(column);
            if (from < leftWidth) {
                output.fillColumn(column, left, from, leftRows);
            } else {
                output.fillColumn(column, slots, from - leftWidth, rightRows);
            }
        }
        return output;
    }

    private int newSlot() {
        earlier.add(NONE);
        return slots.addRow();
    }

    private void release(int slot) {
        textBytes -= textBytesOf(slot);
        blank(slot);
        free.add(slot);
    }

    private void blank(int slot) {
        for (int column : textColumns) {
            slots.strings(column)[slot] = "";
        }
    }

    private long textBytesOf(int slot) {
        long bytes = 0;
        for (int column : textColumns) {
            bytes += slots.strings(column)[slot].length();
        }
        return bytes;
    }

    private static boolean hasKey(Join.Side side, ReadingBatch rows, int row) {
        for (int index = 0; index < side.flags().size(); index++) {
            int flag = side.flags().get(index);
            if (rows.strings(flag).length > 0 ? rows.strings(flag)[row].isEmpty() : rows.longs(flag)[row] == 0) {
                return false;
            }
        }
        return true;
    }
}
