package io.surety.operators.counts;

import io.surety.operators.expression.Readings;
import io.surety.operators.expression.Vector;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.query.plan.Measure;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Counts a block by group and value. A reading whose measure fails is left out: the partition's own operators report
 * that, with its cause.
 */
final class GroupCounter {
    private static final int ABSENT = -1;

    private final List<Vector> keyColumns;
    private final Vector measured;
    private final int[] groupOfRow;
    /** By group: one of its rows. */
    private final IntArrayList samples = new IntArrayList();

    private GroupCounter(List<Vector> keyColumns, Vector measured) {
        this.keyColumns = keyColumns;
        this.measured = measured;
        groupOfRow = new int[measured.size()];
    }

    static byte @Nullable [] count(Measure measure, Readings readings) {
        return count(measure.groupBy().stream().map(readings::evaluate).toList(), readings.measure(measure, null));
    }

    static byte @Nullable [] count(List<Vector> keyColumns, Vector measured) {
        GroupCounter counter = new GroupCounter(keyColumns, measured);
        counter.numberGroups();
        return counter.write();
    }

    private void numberGroups() {
        number(keyColumns.getFirst(), groupOfRow);
        for (Vector column : keyColumns.subList(1, keyColumns.size())) {
            int[] within = new int[groupOfRow.length];
            number(column, within);
            long[] both = new long[within.length];
            Arrays.setAll(both, row -> (long) groupOfRow[row] << Integer.SIZE | within[row]);
            number(Vector.of(both, both.length), groupOfRow);
        }
    }

    /** Numbers a column's distinct values from 0, and notes a row of each. */
    private void number(Vector column, int[] numberOfRow) {
        Long2IntOpenHashMap ofNumber = new Long2IntOpenHashMap();
        Object2IntOpenHashMap<String> ofText = new Object2IntOpenHashMap<>();
        ofNumber.defaultReturnValue(ABSENT);
        ofText.defaultReturnValue(ABSENT);
        samples.clear();
        for (int row = 0; row < numberOfRow.length; row++) {
            int known = column.isText()
                    ? ofText.putIfAbsent(column.texts()[row], samples.size())
                    : ofNumber.putIfAbsent(column.numbers()[row], samples.size());
            numberOfRow[row] = known == ABSENT ? samples.size() : known;
            if (known == ABSENT) {
                samples.add(row);
            }
        }
    }

    private byte @Nullable [] write() {
        int[] starts = new int[samples.size() + 1];
        long[] values = valuesByGroup(starts);
        GroupKey[] keys = samples.intStream().mapToObj(this::keyOf).toArray(GroupKey[]::new);
        int[] order = IntStream.range(0, keys.length).toArray();
        IntArrays.quickSort(order, (one, other) -> keys[one].compareTo(keys[other]));

        GroupedCounts.Writer writer = new GroupedCounts.Writer(2 * values.length);
        Pairs pairs = new Pairs();
        for (int group : order) {
            Arrays.sort(values, starts[group], starts[group + 1]);
            for (int i = starts[group]; i < starts[group + 1]; i++) {
                if (i > starts[group] && values[i] == values[i - 1]) {
                    pairs.counts[pairs.size - 1]++;
                } else {
                    pairs.append(values[i], 1);
                }
            }
            writer.drain(keys[group], pairs);
        }
        return writer.isEmpty() ? null : writer.toBytes();
    }

    /** Puts each group's values together, and notes where they start. */
    private long[] valuesByGroup(int[] starts) {
        for (int row = 0; row < groupOfRow.length; row++) {
            starts[groupOfRow[row]] += measured.hasValue(row) ? 1 : 0;
        }
        for (int group = 1; group < starts.length; group++) {
            starts[group] += starts[group - 1];
        }
        long[] values = new long[starts[starts.length - 1]];
        for (int row = groupOfRow.length - 1; row >= 0; row--) {
            if (measured.hasValue(row)) {
                values[--starts[groupOfRow[row]]] = measured.numbers()[row];
            }
        }
        return values;
    }

    private GroupKey keyOf(int row) {
        ByteWriter key = new ByteWriter(16);
        for (Vector column : keyColumns) {
            GroupKey.append(key, column.numbers()[row], column.isText() ? column.texts()[row] : null);
        }
        return new GroupKey(key.toBytes());
    }
}
