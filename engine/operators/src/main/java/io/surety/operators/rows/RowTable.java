package io.surety.operators.rows;

import io.surety.operators.stage.Changes;
import io.surety.operators.stage.Rows;
import java.util.ArrayList;
import java.util.List;

/** Rows by their key, which can tell their net change since it was last taken. Changes are only listed until then. */
final class RowTable {
    private static final int LEAST_COMPACTED = 1 << 14;

    /** A take lets go of the list, and then holds three forms of it at most. */
    private static final int COPIES_IN_A_TAKE = 2;

    /**
     * A table's net change.
     *
     * @param replaced if asked for, the earlier form of each row that changed or left, in key order
     */
    record Taken(RowChanges.Delta changes, Rows replaced) {}

    private final int keyCount;
    /** As of the last take. */
    private final SortedRows taken;

    private List<Changes> listed = new ArrayList<>();
    private long listedCount;
    private long listedBytes;
    private int size;

    RowTable(int keyCount) {
        this.keyCount = keyCount;
        taken = new SortedRows(keyCount);
    }

    int size() {
        return size;
    }

    SortedRows taken() {
        return taken;
    }

    long heapBytes() {
        return taken.heapBytes() + listedBytes;
    }

    /** What the next take holds for a moment, on top of {@link #heapBytes}. */
    long takeBytes() {
        return COPIES_IN_A_TAKE * listedBytes + RowSort.BYTES_PER_ROW * listedCount;
    }

    /** Whether the list has grown so far past the table that it is time to {@link #compact} it. */
    boolean isCluttered() {
        return listedCount > LEAST_COMPACTED + 2L * ((long) size + taken.size()) || listed.size() > LEAST_COMPACTED;
    }

    void apply(Changes changes) {
        size += changes.growth();
        list(changes.withoutOverridden(keyCount));
    }

    /** Keeps one change for each key, so that rows which come and go between two takes leave nothing, however rarely those come. */
    void compact() {
        Changes net = unlist();
        list(net.where(index -> net.sign(index) > 0 || taken.hasKeyOf(net.rows(), index)));
    }

    /** Has every row leave. */
    void clear() {
        var _ = unlist();
        taken.pieces().forEach(piece -> list(Changes.of(piece, -1)));
        size = 0;
    }

    Taken takeChanges(boolean wantsReplaced) {
        Changes net = unlist();
        Rows removed = taken.remove(net.where(index -> net.sign(index) < 0).rows());
        Rows entering = net.where(index -> net.sign(index) > 0).rows();
        SortedRows.Outcome outcome = taken.put(entering, wantsReplaced);
        if (taken.size() != size) {
            throw new IllegalStateException("a table has " + taken.size() + " rows, but its changes add up to " + size);
        }
        int count = outcome.alteredCount();
        Rows upserted = count == entering.size() ? entering : entering.select(outcome.altered(), count);
        return new Taken(
                new RowChanges.Delta(upserted, removed.keys(keyCount)),
                wantsReplaced ? replaced(removed, outcome) : Rows.NONE);
    }

    /** Every row as it is now, in key order. */
    Rows rows() {
        compact();
        List<Changes> all = new ArrayList<>();
        taken.pieces().forEach(piece -> all.add(Changes.of(piece, 1)));
        all.addAll(listed);
        Changes net = lastOfEachKey(Changes.concat(all));
        return net.where(index -> net.sign(index) > 0).rows();
    }

    private Rows replaced(Rows removed, SortedRows.Outcome outcome) {
        int[] changed = new int[outcome.alteredCount()];
        int count = 0;
        for (int i = 0; i < changed.length; i++) {
            changed[count] = outcome.altered()[i];
            count += outcome.isNew()[changed[count]] ? 0 : 1;
        }
        Rows all = Rows.concat(List.of(removed, outcome.before().select(changed, count)));
        return all.select(RowSort.lastOfEachKey(all, keyCount), all.size());
    }

    private void list(Changes changes) {
        if (changes.size() > 0) {
            listed.add(changes);
            listedCount += changes.size();
            listedBytes += changes.heapBytes();
        }
    }

    /** Empties the list, and returns each key's last change, in key order. */
    private Changes unlist() {
        if (listed.isEmpty()) {
            return Changes.NONE;
        }
        Changes all = Changes.concat(listed);
        listed = new ArrayList<>();
        listedCount = 0;
        listedBytes = 0;
        return lastOfEachKey(all);
    }

    private Changes lastOfEachKey(Changes changes) {
        int[] order = RowSort.lastOfEachKey(changes.rows(), keyCount);
        return changes.select(order, order.length);
    }
}
