package io.surety.operators.keyed;

import io.surety.kernels.Marks;
import io.surety.operators.expression.Failed;
import io.surety.operators.expression.Vector;
import io.surety.operators.keyed.group.Grouping;
import io.surety.operators.stage.Changes;
import io.surety.operators.stage.Rows;
import io.surety.query.plan.WindowAggregate;
import io.surety.query.plan.WindowAggregation;
import io.surety.storage.HeapSize;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The row that each group last had, so that it can be withdrawn. Only the aggregates are kept, since a group keeps its key
 * until then. A truth takes one bit.
 */
final class LastRows {
    private static final int FAILED_BYTES = 96;

    /**
     * The rows that some groups are to have.
     *
     * @param wanted whether each group has a row
     * @param failures by group, for the rows that have any: of their value groups, and then of their aggregates
     */
    record Next(int[] groups, boolean[] wanted, Rows aggregates, Int2ObjectMap<List<@Nullable Failed>> failures) {}

    private final Grouping grouping;
    private final int keyPositions;
    private final boolean[] isTruth;
    private final long[][] values;
    private final long[][] nulls;
    private final Int2ObjectMap<List<@Nullable Failed>> failed = new Int2ObjectOpenHashMap<>(0);
    private long[] present = {};
    private int size;

    LastRows(WindowAggregation plan, Grouping grouping) {
        this.grouping = grouping;
        keyPositions = plan.keyPositions().size();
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

    boolean isEmpty() {
        return size == 0;
    }

    /** Gives some groups their next rows, and returns how that changes them. */
    Changes replace(Next next) {
        int[] groups = next.groups;
        boolean[] differs = differences(next);
        // For each change, its place among the groups.
        int[] places = new int[2 * groups.length];
        byte[] signs = new byte[places.length];
        int count = 0;
        for (int place = 0; place < groups.length; place++) {
            places[count] = place;
            signs[count] = -1;
            count += differs[place] ? bit(present, groups[place]) : 0;
            places[count] = place;
            signs[count] = 1;
            count += differs[place] && next.wanted[place] ? 1 : 0;
        }
        if (count == 0) {
            return Changes.NONE;
        }
        int[] groupOfChange = new int[count];
        for (int change = 0; change < count; change++) {
            groupOfChange[change] = groups[places[change]];
        }
        Rows aggregates = Rows.blank(count, values.length);
        for (int column = 0; column < values.length; column++) {
            exchange(column, next.aggregates.column(column), places, groupOfChange, signs, aggregates.column(column));
        }
        Rows rows = grouping.keysOf(groupOfChange, count).beside(aggregates);
        for (int change = 0; change < count; change++) {
            setBit(present, groupOfChange[change], signs[change] > 0 ? 1 : 0);
            size += signs[change];
            if (!failed.isEmpty() || !next.failures.isEmpty()) {
                exchangeFailures(groupOfChange[change], signs[change] > 0, next, rows, change);
            }
        }
        return new Changes(rows, signs);
    }

    void clear() {
        Arrays.fill(present, 0);
        failed.clear();
        size = 0;
    }

    long heapBytes() {
        return HeapSize.of(present)
                + HeapSize.of(values)
                + HeapSize.of(nulls)
                + (long) failed.size() * FAILED_BYTES
                + HeapSize.ofHashTable(failed.size(), Integer.BYTES + HeapSize.REFERENCE);
    }

    private boolean[] differences(Next next) {
        int[] groups = next.groups;
        boolean[] differs = new boolean[groups.length];
        for (int column = 0; column < values.length; column++) {
            Vector cells = next.aggregates.column(column);
            for (int place = 0; place < groups.length; place++) {
                differs[place] |= valueOf(column, groups[place]) != cells.numberAt(place)
                        || bit(nulls[column], groups[place]) != (cells.hasValue(place) ? 0 : 1);
            }
        }
        boolean someFail = !failed.isEmpty() || !next.failures.isEmpty();
        for (int place = 0; place < groups.length; place++) {
            int group = groups[place];
            differs[place] |= bit(present, group) == 0
                    || !next.wanted[place]
                    || (someFail && !Objects.equals(failed.get(group), next.failures.get(group)));
        }
        return differs;
    }

    /** Fills one column of the changes: a row that leaves has what was kept, and one that enters is kept first. */
    private void exchange(int column, Vector next, int[] places, int[] groups, byte[] signs, Vector into) {
        for (int change = 0; change < groups.length; change++) {
            int group = groups[change];
            if (signs[change] > 0) {
                setBit(nulls[column], group, next.hasValue(places[change]) ? 0 : 1);
                if (isTruth[column]) {
                    setBit(values[column], group, next.numberAt(places[change]));
                } else {
                    values[column][group] = next.numberAt(places[change]);
                }
            }
            into.numbers()[change] = valueOf(column, group);
            if (bit(nulls[column], group) != 0) {
                into.setNull(change);
            }
        }
    }

    /** A row that enters has no failures kept, since they went when it last left. */
    private void exchangeFailures(int group, boolean enters, Next next, Rows rows, int change) {
        List<@Nullable Failed> failures = enters ? next.failures.get(group) : failed.remove(group);
        if (enters && failures != null) {
            failed.put(group, failures);
        }
        for (int i = 0; failures != null && i < failures.size(); i++) {
            Failed failure = failures.get(i);
            if (failure != null) {
                rows.column(keyPositions + i).setFailed(change, failure.failure(), failure.sum());
            }
        }
    }

    private long valueOf(int aggregate, int group) {
        return isTruth[aggregate] ? bit(values[aggregate], group) : values[aggregate][group];
    }

    private static int bit(long[] words, int group) {
        return (int) (words[group >>> 6] >>> group) & 1;
    }

    private static void setBit(long[] words, int group, long bit) {
        words[group >>> 6] = (words[group >>> 6] & ~(1L << group)) | (bit << group);
    }
}
