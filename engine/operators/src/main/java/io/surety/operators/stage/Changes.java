package io.surety.operators.stage;

import io.surety.storage.HeapSize;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rows that enter and leave a table, in order. A row that changes leaves, and then its new form enters. */
public final class Changes {
    private final List<Row> rows = new ArrayList<>();
    private final BitSet leaving = new BitSet();

    /** A test of one change. */
    public interface Test {
        boolean passes(Row row, int sign);
    }

    /** Records a key's change from one row to another, where null is no row. Equal rows record nothing. */
    public void replace(@Nullable Row before, @Nullable Row after) {
        if (before != null && before.equals(after)) {
            return;
        }
        if (before != null) {
            add(before, -1);
        }
        if (after != null) {
            add(after, 1);
        }
    }

    /** Records a row that enters, with sign 1, or leaves, with sign -1. */
    public void add(Row row, int sign) {
        if (sign < 0) {
            leaving.set(rows.size());
        }
        rows.add(row);
    }

    public int size() {
        return rows.size();
    }

    public Row row(int index) {
        return rows.get(index);
    }

    public int sign(int index) {
        return leaving.get(index) ? -1 : 1;
    }

    /** The changes from one index up to another. */
    public Changes part(int from, int to) {
        if (from == 0 && to == size()) {
            return this;
        }
        Changes part = new Changes();
        for (int index = from; index < to; index++) {
            part.add(row(index), sign(index));
        }
        return part;
    }

    /** The changes that pass a test, which is given each row once, with its sign. */
    public Changes where(Test test) {
        Changes kept = null;
        for (int index = 0; index < size(); index++) {
            boolean passes = test.passes(row(index), sign(index));
            if (!passes && kept == null) {
                kept = part(0, index);
            } else if (passes && kept != null) {
                kept.add(row(index), sign(index));
            }
        }
        return kept == null ? this : kept;
    }

    /** Without the rows' texts. */
    public long heapBytes() {
        return size() * (rowBytes() + 2 * HeapSize.REFERENCE);
    }

    /** The heap that each of its rows takes, or 0 if it has none. */
    public long rowBytes() {
        return rows.isEmpty() ? 0 : rows.getFirst().heapBytes();
    }
}
