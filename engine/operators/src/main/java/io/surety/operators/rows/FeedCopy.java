package io.surety.operators.rows;

import io.surety.operators.stage.Changes;
import io.surety.operators.stage.Row;
import io.surety.operators.stage.RowMap;
import io.surety.protocol.ColumnType;
import io.surety.query.plan.KeyedPlan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A reader's copy of one feed at every partition. It turns their items into the changes that stages take. */
final class FeedCopy {
    private static final int STRING_BYTES = 48;

    private final int keyCount;
    private final int[] textKeys;
    private final Predicate<Row> wanted;
    private final Growth growth;
    private final Map<Integer, RowMap> partitions = new HashMap<>();
    private Changes pending = new Changes();
    private long size;
    private long textBytes;

    FeedCopy(KeyedPlan.Feed feed, Predicate<Row> wanted, Growth growth) {
        this.growth = growth;
        this.wanted = wanted;
        this.keyCount = feed.keyCount();
        this.textKeys = IntStream.range(0, keyCount)
                .filter(column -> feed.columns().get(column).kind() == ColumnType.Kind.VARCHAR)
                .toArray();
    }

    void apply(int partition, boolean base, RowChanges.Delta delta) {
        RowMap rows = partitions.computeIfAbsent(partition, _ -> new RowMap(keyCount));
        for (Row key : delta.removedKeys()) {
            remove(rows, rows.find(key));
        }
        BitSet upserted = new BitSet();
        List<Row> entering = new ArrayList<>();
        for (Row row : delta.upserted()) {
            if (!wanted.test(row)) {
                continue;
            }
            growth.expect(2 * row.heapBytes());
            int number = rows.find(row);
            if (number == RowMap.ABSENT) {
                entering.add(row);
                textBytes += textBytesOf(row);
                number = rows.add(row);
                size++;
            } else {
                pending.replace(rows.get(number), row);
                rows.replace(number, row);
            }
            upserted.set(number);
        }
        for (int number = 0; base && number < rows.limit(); number++) {
            if (!upserted.get(number)) {
                remove(rows, number);
            }
        }
        // A row whose text has changed has a new key here, but not in the result, which its old form must leave first.
        entering.forEach(row -> pending.add(row, 1));
    }

    private void remove(RowMap rows, int number) {
        if (number != RowMap.ABSENT && rows.has(number)) {
            Row row = rows.get(number);
            growth.expect(row.heapBytes());
            pending.add(row, -1);
            textBytes -= textBytesOf(row);
            rows.remove(number);
            size--;
        }
    }

    /** With the keys' texts, which the stages' rows share with these. */
    long heapBytes() {
        return partitions.values().stream().mapToLong(RowMap::heapBytes).sum() + textBytes + pending.heapBytes();
    }

    private long textBytesOf(Row row) {
        long bytes = 0;
        for (int column : textKeys) {
            bytes += row.isNull(column) ? 0 : bytesOf(row.text(column));
        }
        return bytes;
    }

    static long bytesOf(String text) {
        return (long) STRING_BYTES + text.length();
    }

    boolean isEmpty() {
        return size == 0;
    }

    int pendingChanges() {
        return pending.size();
    }

    Changes takeChanges() {
        Changes taken = pending;
        pending = new Changes();
        return taken;
    }
}
