package io.surety.operators.stage;

import io.surety.operators.counts.WideSum;
import io.surety.operators.expression.Numbers;
import io.surety.protocol.ColumnType;
import io.surety.query.plan.Quantile;
import io.surety.query.plan.Stage;
import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import it.unimi.dsi.fastutil.longs.LongBidirectionalIterator;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One aggregate of every group. Taking a value back leaves no trace of it, not even a rounding error, so an emptied
 * group's number can pass to another.
 */
final class Accumulator {
    /** What a group needs besides its count. */
    private interface State {
        void add(long value, long copies);

        long result(long count);
    }

    // Null for a count.
    private final @Nullable Supplier<State> newState;
    private final List<State> states = new ArrayList<>();
    private long[] counts = {};

    private Accumulator(@Nullable Supplier<State> newState) {
        this.newState = newState;
    }

    static Accumulator of(Stage.Aggregate aggregate) {
        return switch (aggregate.kind()) {
            case COUNT -> new Accumulator(null);
            case SUM -> new Accumulator(Numbers.isDouble(aggregate.type()) ? DoubleSum::new : ExactSum::new);
            case QUANTILE -> new Accumulator(() -> new Ranked(Quantile.of(aggregate.quantile()), aggregate.type()));
        };
    }

    void grow(int groupLimit) {
        counts = Arrays.copyOf(counts, groupLimit);
        while (newState != null && states.size() < groupLimit) {
            states.add(newState.get());
        }
    }

    /** Adds copies of a value, or takes them back if {@code copies} is negative. */
    void add(int group, long value, long copies) {
        counts[group] += copies;
        if (newState != null) {
            states.get(group).add(value, copies);
        }
    }

    /** Sets a column to the aggregate, or throws {@link ArithmeticException} if it does not fit. */
    void write(int group, Row row, int column) {
        if (newState == null) {
            row.set(column, counts[group]);
        } else if (counts[group] == 0) {
            row.setNull(column);
        } else {
            row.set(column, states.get(group).result(counts[group]));
        }
    }

    /** Sums in 128 bits, so that only the total has to fit. */
    private static final class ExactSum implements State {
        private final WideSum sum = new WideSum();

        @Override
        public void add(long value, long copies) {
            sum.addProduct(value, copies);
        }

        @Override
        public long result(long count) {
            return sum.longValueExact();
        }
    }

    private static final class DoubleSum implements State {
        private BigDecimal sum = BigDecimal.ZERO;

        @Override
        public void add(long value, long copies) {
            sum = sum.add(new BigDecimal(Double.longBitsToDouble(value)).multiply(BigDecimal.valueOf(copies)));
        }

        @Override
        public long result(long count) {
            double rounded = sum.doubleValue();
            if (!Double.isFinite(rounded)) {
                throw new ArithmeticException();
            }
            return Numbers.bits(rounded);
        }
    }

    /** Counts each value, and walks from the last answer to the next, which is seldom far. */
    private static final class Ranked implements State {
        private final Quantile quantile;
        private final ColumnType type;
        private final Long2LongAVLTreeMap copiesOfValue = new Long2LongAVLTreeMap();
        private long cursor;
        private long atMostCursor;

        Ranked(Quantile quantile, ColumnType type) {
            this.quantile = quantile;
            this.type = type;
        }

        @Override
        public void add(long value, long copies) {
            long sortable = Numbers.sortable(value, type);
            if (copiesOfValue.addTo(sortable, copies) == -copies) {
                copiesOfValue.remove(sortable);
            }
            if (sortable <= cursor) {
                atMostCursor += copies;
            }
        }

        @Override
        public long result(long count) {
            long rank = quantile.rank(count);
            LongBidirectionalIterator values = copiesOfValue.keySet().iterator(cursor);
            while (atMostCursor >= rank) {
                atMostCursor -= copiesOfValue.get(values.previousLong());
            }
            while (atMostCursor < rank) {
                cursor = values.nextLong();
                atMostCursor += copiesOfValue.get(cursor);
            }
            return Numbers.sortable(cursor, type);
        }
    }
}
