package io.surety.operators.rows;

import io.surety.operators.expression.Vector;
import io.surety.operators.stage.Changes;
import io.surety.operators.stage.Rows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** A reader's copy of one feed at every partition. It turns their items into the changes that stages take. */
final class FeedCopy {
    private static final int STRING_BYTES = 48;

    /** What the stages make of so many rows stays in the cache, and is measured in between. */
    private static final int ROWS_AT_A_TIME = 1_024;

    private final int keyCount;
    private final UnaryOperator<Rows> wanted;
    private final Growth growth;
    private final Map<Integer, SortedRows> partitions = new HashMap<>();
    private List<Changes> pending = new ArrayList<>();
    private int pendingCount;
    private long pendingBytes;
    private long textBytes;

    FeedCopy(int keyCount, UnaryOperator<Rows> wanted, Growth growth) {
        this.growth = growth;
        this.wanted = wanted;
        this.keyCount = keyCount;
    }

    void apply(int partition, boolean base, RowChanges.Delta delta) {
        SortedRows rows = partitions.computeIfAbsent(partition, _ -> new SortedRows(keyCount));
        Rows upserted = wanted.apply(Rows.from(delta.upserted()));
        // A row whose text has changed has a new key here, but not in the result, which its old form must leave first.
        for (Rows keys : piecesOf(Rows.from(delta.removedKeys()))) {
            remove(rows, keys);
        }
        if (base && rows.size() > 0) {
            keysMissingFrom(upserted, rows).forEach(keys -> remove(rows, keys));
        }
        for (Rows piece : piecesOf(upserted)) {
            growth.expect(4 * piece.heapBytes() + textBytesOf(piece));
            put(rows, piece);
        }
    }

    private void remove(SortedRows rows, Rows keys) {
        Rows removed = rows.remove(keys);
        growth.expect(removed.heapBytes());
        textBytes -= textBytesOf(removed);
        add(Changes.of(removed, -1));
    }

    private void put(SortedRows rows, Rows piece) {
        SortedRows.Outcome outcome = rows.put(piece, true);
        boolean[] altered = new boolean[piece.size()];
        for (int i = 0; i < outcome.alteredCount(); i++) {
            altered[outcome.altered()[i]] = true;
        }
        textBytes += textBytesOf(piece) - textBytesOf(outcome.before());
        add(Changes.between(
                outcome.before(), row -> altered[row] && !outcome.isNew()[row], piece, row -> altered[row]));
    }

    private List<Rows> keysMissingFrom(Rows base, SortedRows rows) {
        growth.borrow((long) RowSort.BYTES_PER_ROW * base.size());
        int[] order = RowSort.lastOfEachKey(base, keyCount);
        List<Rows> missing = new ArrayList<>();
        int next = 0;
        for (Rows piece : (Iterable<Rows>) rows.pieces()::iterator) {
            int[] absent = new int[piece.size()];
            int count = 0;
            for (int row = 0; row < absent.length; row++) {
                int relation = -1;
                while (next < order.length && (relation = base.compare(order[next], piece, row, keyCount)) < 0) {
                    next++;
                }
                absent[count] = row;
                count += relation == 0 ? 0 : 1;
            }
            if (count > 0) {
                missing.add(piece.keys(keyCount).select(absent, count));
                growth.borrow(missing.getLast().heapBytes());
            }
        }
        return missing;
    }

    private static Iterable<Rows> piecesOf(Rows rows) {
        return () -> IntStream.range(0, Math.ceilDiv(rows.size(), ROWS_AT_A_TIME))
                .map(piece -> piece * ROWS_AT_A_TIME)
                .mapToObj(from -> rows.subList(from, Math.min(rows.size(), from + ROWS_AT_A_TIME)))
                .iterator();
    }

    private void add(Changes changes) {
        if (changes.size() > 0) {
            pending.add(changes);
            pendingCount += changes.size();
            pendingBytes += changes.heapBytes();
        }
    }

    /** With the keys' texts, which the stages' rows share with these. */
    long heapBytes() {
        return partitions.values().stream().mapToLong(SortedRows::heapBytes).sum() + textBytes + pendingBytes;
    }

    private long textBytesOf(Rows rows) {
        long bytes = 0;
        for (int column = 0; column < keyCount && !rows.isEmpty(); column++) {
            Vector cells = rows.column(column);
            for (int row = 0; cells.isText() && row < rows.size(); row++) {
                String text = cells.hasValue(row) ? cells.textAt(row) : null;
                bytes += text == null ? 0 : bytesOf(text);
            }
        }
        return bytes;
    }

    static long bytesOf(String text) {
        return (long) STRING_BYTES + text.length();
    }

    boolean isEmpty() {
        return partitions.values().stream().allMatch(rows -> rows.size() == 0);
    }

    int pendingChanges() {
        return pendingCount;
    }

    List<Changes> takeChanges() {
        List<Changes> taken = pending;
        pending = new ArrayList<>();
        pendingCount = 0;
        pendingBytes = 0;
        return taken;
    }
}
