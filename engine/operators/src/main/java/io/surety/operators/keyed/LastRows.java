package io.surety.operators.keyed;

import io.surety.kernels.Marks;
import io.surety.operators.keyed.group.Grouping;
import io.surety.operators.stage.Row;
import io.surety.query.plan.WindowAggregate;
import io.surety.query.plan.WindowAggregation;
import io.surety.storage.HeapSize;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The row that each group last had, so that it can be withdrawn. Only the aggregates are kept, since a group keeps its key
 * until then. A truth takes one bit.
 */
final class LastRows {
    private final Grouping grouping;
    private final int keyCount;
    private final boolean[] isTruth;
    private final long[][] values;
    private final long[][] nulls;
    /** These are rare, and kept whole. */
    private final Int2ObjectMap<Row> failed = new Int2ObjectOpenHashMap<>(0);

    private long[] present = {};

    LastRows(WindowAggregation plan, Grouping grouping) {
        this.grouping = grouping;
        keyCount = plan.keyPositions().size() + plan.valueGroups().size();
        isTruth = new boolean[plan.aggregates().size()];
        for (int i = 0; i < isTruth.length; i++) {
            isTruth[i] = plan.aggregates().get(i).kind() == WindowAggregate.Kind.QUANTILE_EXCEEDS;
        }
        values = new long[isTruth.length][0];
        nulls = new long[isTruth.length][0];
    }

    void grow(int groupLimit) {
        int words = Marks.wordsOf(groupLimit);
        if (words > present.length) {
            present = Arrays.copyOf(present, words);
            for (int i = 0; i < values.length; i++) {
                values[i] = Arrays.copyOf(values[i], isTruth[i] ? words : words * Long.SIZE);
                nulls[i] = Arrays.copyOf(nulls[i], words);
            }
        }
    }

    boolean has(int group) {
        return bit(present, group);
    }

    /** Whether a group's row has just these aggregates, and no failure. The value of a null is 0. */
    boolean has(int group, long[] newValues, boolean[] newNulls) {
        boolean same = has(group) && (failed.isEmpty() || !failed.containsKey(group));
        for (int i = 0; same && i < values.length; i++) {
            same = valueOf(i, group) == newValues[i] && bit(nulls[i], group) == newNulls[i];
        }
        return same;
    }

    @Nullable
    Row get(int group) {
        Row whole = failed.isEmpty() ? null : failed.get(group);
        return whole != null || !has(group) ? whole : make(group);
    }

    /** Returns the new row. */
    Row set(int group, long[] newValues, boolean[] newNulls) {
        clear(group);
        setBit(present, group, true);
        for (int i = 0; i < values.length; i++) {
            setBit(nulls[i], group, newNulls[i]);
            if (isTruth[i]) {
                setBit(values[i], group, newValues[i] != 0);
            } else {
                values[i][group] = newValues[i];
            }
        }
        return make(group);
    }

    /** Notes that the row just set has had failures added. */
    void setFailed(int group, Row row) {
        failed.put(group, row);
    }

    void clear(int group) {
        setBit(present, group, false);
        if (!failed.isEmpty()) {
            failed.remove(group);
        }
    }

    void clear() {
        Arrays.fill(present, 0);
        failed.clear();
    }

    long heapBytes() {
        return HeapSize.of(present)
                + HeapSize.of(values)
                + HeapSize.of(nulls)
                + failed.size() * Row.mostBytes(keyCount + values.length)
                + HeapSize.ofHashTable(failed.size(), Integer.BYTES + HeapSize.REFERENCE);
    }

    private Row make(int group) {
        Row row = grouping.newRow(group, keyCount + values.length);
        for (int i = 0; i < values.length; i++) {
            if (bit(nulls[i], group)) {
                row.setNull(keyCount + i);
            } else {
                row.set(keyCount + i, valueOf(i, group));
            }
        }
        return row;
    }

    private long valueOf(int aggregate, int group) {
        return isTruth[aggregate] ? values[aggregate][group >>> 6] >>> group & 1 : values[aggregate][group];
    }

    private static boolean bit(long[] words, int group) {
        return (words[group >>> 6] >>> group & 1) != 0;
    }

    private static void setBit(long[] words, int group, boolean value) {
        words[group >>> 6] = (words[group >>> 6] & ~(1L << group)) | ((value ? 1L : 0) << group);
    }
}
