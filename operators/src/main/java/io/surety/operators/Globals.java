package io.surety.operators;

import io.surety.operators.expression.Numbers;
import io.surety.protocol.ColumnType;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.query.plan.GlobalAggregate;
import io.surety.query.plan.QueryPlan;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A task's global aggregates at one slide, in the plan's order, held as {@link ColumnType} describes.
 *
 * @param slideReadings the readings in the task's newest slide
 * @param rankError the proven bound on the quantiles' rank error; 0 if they are exact
 * @param failure why the aggregates could not be computed, such as an overflow
 */
public record Globals(
        List<@Nullable Long> values,
        long slideReadings,
        double rankError,
        @Nullable String failure) {
    /** In place of {@code slideReadings}, where the partitions count them for the result's header. */
    public static final long UNCOUNTED = -1;

    /** What a slide has when its windows are empty: counts of 0, and nulls. Such slides are left out of spans. */
    public static Globals ofEmptyWindows(QueryPlan plan) {
        List<@Nullable Long> values = new ArrayList<>();
        for (GlobalAggregate global : plan.globals()) {
            values.add(global.kind() == GlobalAggregate.Kind.COUNT ? Long.valueOf(0) : null);
        }
        return new Globals(values, 0, 0, null);
    }

    /**
     * The SUM or AVG of a window that has readings.
     *
     * @throws ArithmeticException if it does not fit its type
     */
    public static long ofTotal(GlobalAggregate aggregate, long count, BigInteger sum) {
        if (!Numbers.isDouble(aggregate.type())) {
            return sum.longValueExact();
        }
        int scale = Objects.requireNonNull(aggregate.measure().value()).type().scale();
        return Numbers.bits(
                Numbers.quotient(new BigDecimal(sum, scale), aggregate.kind() == GlobalAggregate.Kind.AVG ? count : 1));
    }

    public byte[] encode() {
        ByteWriter out = new ByteWriter().putVarint(values.size());
        for (Long value : values) {
            out.putBoolean(value != null).putSigned(value == null ? 0 : value);
        }
        out.putVarint(slideReadings).putVarint(Double.doubleToLongBits(rankError));
        return out.putString(failure == null ? "" : failure).toBytes();
    }

    public static Globals decode(byte[] encoded) {
        ByteReader in = new ByteReader(encoded);
        List<@Nullable Long> values = new ArrayList<>();
        for (int left = in.getCount(in.remaining()); left > 0; left--) {
            boolean present = in.getBoolean();
            long value = in.getSigned();
            values.add(present ? Long.valueOf(value) : null);
        }
        long slideReadings = in.getVarint();
        double rankError = Double.longBitsToDouble(in.getVarint());
        String failure = in.getString();
        return new Globals(values, slideReadings, rankError, failure.isEmpty() ? null : failure);
    }
}
