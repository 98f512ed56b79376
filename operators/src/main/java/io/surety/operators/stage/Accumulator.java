package io.surety.operators.stage;

import io.surety.operators.counts.WideSum;
import io.surety.operators.expression.Numbers;
import io.surety.protocol.ColumnType;
import io.surety.query.plan.Quantile;
import io.surety.query.plan.Stage;
import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import it.unimi.dsi.fastutil.longs.LongBidirectionalIterator;
import java.math.BigDecimal;

/** One aggregate of one group. Taking a value back leaves no trace of it, not even a rounding error. */
abstract class Accumulator {
    long count;

    static Accumulator of(Stage.Aggregate aggregate) {
        return switch (aggregate.kind()) {
            case COUNT -> new Count();
            case SUM -> Numbers.isDouble(aggregate.type()) ? new DoubleSum() : new ExactSum();
            case QUANTILE -> new Ranked(Quantile.of(aggregate.quantile()), aggregate.type());
        };
    }

    /** Adds copies of a value, or takes them back if {@code copies} is negative. */
    void add(long value, long copies) {
        count += copies;
    }

    /** Sets a column to the aggregate, or throws {@link ArithmeticException} if it does not fit. */
    void write(Row row, int column) {
        if (count == 0) {
            row.setNull(column);
        } else {
            row.set(column, result());
        }
    }

    abstract long result();

    private static final class Count extends Accumulator {
        @Override
        void write(Row row, int column) {
            row.set(column, result());
        }

        @Override
        long result() {
            return count;
        }
    }

    /** Sums in 128 bits, so that only the total has to fit. */
    private static final class ExactSum extends Accumulator {
        private final WideSum sum = new WideSum();

        @Override
        void add(long value, long copies) {
            super.add(value, copies);
            sum.addProduct(value, copies);
        }

        @Override
        long result() {
            return sum.longValueExact();
        }
    }

    private static final class DoubleSum extends Accumulator {
        private BigDecimal sum = BigDecimal.ZERO;

        @Override
        void add(long value, long copies) {
            super.add(value, copies);
            sum = sum.add(new BigDecimal(Double.longBitsToDouble(value)).multiply(BigDecimal.valueOf(copies)));
        }

        @Override
        long result() {
            double rounded = sum.doubleValue();
            if (!Double.isFinite(rounded)) {
                throw new ArithmeticException();
            }
            return Numbers.bits(rounded);
        }
    }

    /** Counts each value, and walks from the last answer to the next, which is seldom far. */
    private static final class Ranked extends Accumulator {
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
        void add(long value, long copies) {
            super.add(value, copies);
            long sortable = Numbers.sortable(value, type);
            if (copiesOfValue.addTo(sortable, copies) == -copies) {
                copiesOfValue.remove(sortable);
            }
            if (sortable <= cursor) {
                atMostCursor += copies;
            }
        }

        @Override
        long result() {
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
