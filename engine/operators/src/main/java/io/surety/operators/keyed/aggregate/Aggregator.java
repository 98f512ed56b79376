package io.surety.operators.keyed.aggregate;

import io.surety.operators.expression.Vector;
import io.surety.query.plan.WindowAggregate;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * One aggregate function's state for every group, over readings and over rows alike. Removing a value leaves no trace of
 * it, not even a rounding error, so an emptied group's number can pass to another.
 */
public interface Aggregator extends Accumulator {
    void add(int group, long value, long copies);

    /** For the functions that take text. Negative copies remove it. */
    default void add(int group, String text, long copies) {
        throw new UnsupportedOperationException("this aggregate takes no text");
    }

    default void remove(int group, long value, long copies) {
        add(group, value, -copies);
    }

    /** Adds so many copies of a cell that has a value, or removes them if {@code sign} is -1. */
    default void change(int group, Vector values, int row, int sign, long copies) {
        if (values.isText()) {
            add(group, values.texts()[row], sign * copies);
        } else if (sign > 0) {
            add(group, values.numbers()[row], copies);
        } else {
            remove(group, values.numbers()[row], copies);
        }
    }

    /** The same for one copy of each cell, in order. None has failed, and nulls are left out. */
    default void change(int[] groups, Vector values, byte[] signs) {
        for (int row = 0; row < groups.length; row++) {
            if (values.hasValue(row)) {
                change(groups[row], values, row, signs[row], 1);
            }
        }
    }

    /** One of the {@link WindowAggregate.Kind#parts} of a group's state, counted from 0. */
    default long part(int group, int index) {
        throw new UnsupportedOperationException("this aggregate's state has no parts");
    }

    /** Adds the state that another partition has for a group, or removes it if {@code sign} is -1. */
    default void merge(int group, long[] parts, int sign) {
        throw new UnsupportedOperationException("this aggregate's state has no parts");
    }

    default boolean isNull(int group) {
        return isEmpty(group);
    }

    default boolean overflows(int group) {
        return false;
    }

    /** The exact sum of a group that overflows, if the function is such a sum. */
    default @Nullable BigInteger wideSum(int group) {
        return null;
    }

    /** Adds or removes a value that does not fit 64 bits, or says that this function takes none. */
    default boolean addWide(int group, BigInteger value, int sign) {
        return false;
    }

    /** The result of a group that is not null and does not overflow. */
    long finish(int group);

    @Override
    default void add(long slide, GroupedValues readings) {
        int[] groups = readings.groups();
        long[] values = readings.values();
        for (int i = 0; i < readings.size(); i++) {
            add(groups[i], values[i], 1);
        }
    }

    @Override
    default void remove(long slide, GroupedValues readings) {
        int[] groups = readings.groups();
        long[] values = readings.values();
        for (int i = 0; i < readings.size(); i++) {
            remove(groups[i], values[i], 1);
        }
    }
}
