package io.surety.operators.keyed;

import io.surety.operators.expression.Vector;
import io.surety.operators.keyed.group.Grouping;
import io.surety.operators.stage.Changes;
import io.surety.operators.stage.Row;
import io.surety.storage.HeapSize;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.Stream;

/**
 * Each group's aggregates at the last result, and whether its row was handed on. Keys are not kept: a group's number is
 * reused only after its row has been withdrawn, so its grouping still knows them.
 */
final class GroupRows {
    private final Grouping grouping;
    private final int keyCount;
    private final long[][] values;
    private final BitSet[] nulls;
    private final BitSet existing = new BitSet();
    private final BitSet shown = new BitSet();
    private int limit;
    private int count;

    GroupRows(Grouping grouping, int keyCount, int aggregateCount) {
        this.grouping = grouping;
        this.keyCount = keyCount;
        values = new long[aggregateCount][0];
        nulls = Stream.generate(BitSet::new).limit(aggregateCount).toArray(BitSet[]::new);
    }

    void grow(int groupLimit) {
        if (groupLimit > limit) {
            limit = groupLimit;
            Arrays.setAll(values, column -> Arrays.copyOf(values[column], groupLimit));
        }
    }

    long heapBytes() {
        return HeapSize.of(values) + (2L + nulls.length) * limit / Byte.SIZE;
    }

    boolean isEmpty() {
        return count == 0;
    }

    boolean exists(int group) {
        return existing.get(group);
    }

    /** One aggregate of some groups. */
    Vector read(int column, int[] groups, int size) {
        Vector read = Vector.of(new long[size], size);
        for (int i = 0; i < size; i++) {
            read.numbers()[i] = values[column][groups[i]];
            if (nulls[column].get(groups[i])) {
                read.setNull(i);
            }
        }
        return read;
    }

    void remove(int group, Changes changes) {
        if (shown.get(group)) {
            changes.add(rowOf(group), -1);
            shown.clear(group);
        }
        if (existing.get(group)) {
            existing.clear(group);
            count--;
        }
    }

    /** Gives a group one row of some columns as its aggregates. */
    void set(int group, Vector[] columns, int index, boolean show, Changes changes) {
        boolean wasShown = shown.get(group);
        if (wasShown && show && isSame(group, columns, index)) {
            return;
        }
        Row before = wasShown ? rowOf(group) : null;
        for (int column = 0; column < columns.length; column++) {
            values[column][group] = columns[column].numbers()[index];
            if (nulls[column].get(group) == columns[column].hasValue(index)) {
                nulls[column].flip(group);
            }
        }
        if (!existing.get(group)) {
            existing.set(group);
            count++;
        }
        if (before != null) {
            changes.add(before, -1);
        }
        if (show) {
            changes.add(before == null ? rowOf(group) : filled(before.prefix(keyCount, before.width()), group), 1);
        }
        if (show != wasShown) {
            shown.flip(group);
        }
    }

    private boolean isSame(int group, Vector[] columns, int index) {
        for (int column = 0; column < columns.length; column++) {
            if (values[column][group] != columns[column].numbers()[index]
                    || nulls[column].get(group) == columns[column].hasValue(index)) {
                return false;
            }
        }
        return true;
    }

    private Row rowOf(int group) {
        return filled(grouping.newRow(group, keyCount + values.length), group);
    }

    private Row filled(Row row, int group) {
        for (int column = 0; column < values.length; column++) {
            if (nulls[column].get(group)) {
                row.setNull(keyCount + column);
            } else {
                row.set(keyCount + column, values[column][group]);
            }
        }
        return row;
    }
}
