package io.surety.operators.keyed.aggregate;

import io.surety.storage.block.Block;
import io.surety.storage.block.KeySet;
import io.surety.storage.column.Branchless;
import io.surety.storage.column.ValueSample;

/** The readings of one slide that count for an aggregate. The arrays are borrowed, and may be longer than the size. */
public sealed interface GroupedValues extends SlideValues {
    int size();

    /** Each reading's group. */
    int[] groups();

    long[] values();

    /** The same groups in no order, which may be far cheaper. */
    KeySet groupSet();

    /** In place of the value, where that is text. */
    default String textAt(int row) {
        throw new UnsupportedOperationException("these values are numbers");
    }

    /** A whole stored column, where a key's id is its group. Only {@link #groups} and {@link #values} decode it. */
    record OfColumn(Block block, int column) implements GroupedValues {
        @Override
        public int size() {
            return block.size();
        }

        @Override
        public int[] groups() {
            return block.keyIds();
        }

        @Override
        public long[] values() {
            return block.column(column);
        }

        @Override
        public KeySet groupSet() {
            return block.keys();
        }

        @Override
        public long[] sample() {
            return block.sample(column);
        }

        @Override
        public GroupedValues between(long low, long high) {
            return new OfColumn(block.between(column, low, high), column);
        }

        @Override
        public KeySet groupsBetween(long low, long high) {
            return block.keysBetween(column, low, high);
        }
    }

    record OfArrays(int size, int[] groups, long[] values, String[] texts) implements GroupedValues {
        private static final String[] NO_TEXTS = {};

        public OfArrays(int size, int[] groups, long[] values) {
            this(size, groups, values, NO_TEXTS);
        }

        @Override
        public KeySet groupSet() {
            return KeySet.of(groups, size);
        }

        @Override
        public String textAt(int row) {
            return texts[row];
        }

        @Override
        public long[] sample() {
            return ValueSample.of(row -> values[row], size, size == 0 ? 0 : values[size / 2]);
        }

        @Override
        public GroupedValues between(long low, long high) {
            int count = 0;
            for (int row = 0; row < size; row++) {
                count += Branchless.isWithin(values[row], low, high);
            }
            int[] keptGroups = new int[count + 1];
            long[] keptValues = new long[count + 1];
            for (int row = 0, kept = 0; kept < count; row++) {
                keptGroups[kept] = groups[row];
                keptValues[kept] = values[row];
                kept += Branchless.isWithin(values[row], low, high);
            }
            return new OfArrays(count, keptGroups, keptValues);
        }
    }
}
