package io.surety.operators.rows;

import io.surety.operators.expression.Vector;
import io.surety.storage.column.RadixSorter;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Sorts rows that are in columns. */
final class RowOrder {
    private RowOrder() {}

    /** The rows' indexes, in the order of their first {@code keyCount} columns. */
    static int[] of(Vector[] columns, int keyCount, int size) {
        int[] order = IntStream.range(0, size).toArray();
        // Sorting by the first column's digits leaves few rows to compare.
        boolean byDigits = keyCount > 0 && columns[0].allValues() && !columns[0].isText();
        long[] first = byDigits ? Arrays.copyOf(columns[0].numbers(), size) : new long[size];
        if (byDigits) {
            long[] indexes = IntStream.range(0, size).asLongStream().toArray();
            new RadixSorter().sort(first, indexes, size);
            Arrays.setAll(order, place -> (int) indexes[place]);
        }
        for (int from = 0, to = 0; from < size; from = to) {
            while (to < size && first[to] == first[from]) {
                to++;
            }
            if (to - from > 1) {
                IntArrays.stableSort(order, from, to, (left, right) -> compare(columns, keyCount, left, right));
            }
        }
        return order;
    }

    private static int compare(Vector[] columns, int keyCount, int left, int right) {
        int order = 0;
        for (int column = 0; column < keyCount && order == 0; column++) {
            order = SortedRows.compare(columns[column], left, columns[column], right);
        }
        return order;
    }
}
