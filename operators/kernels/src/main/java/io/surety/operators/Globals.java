package io.surety.operators;

import io.surety.operators.counts.GroupTable;
import io.surety.operators.expression.Numbers;
import io.surety.protocol.ColumnType;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.query.plan.GlobalAggregate;
import io.surety.query.plan.QueryPlan;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A task's global aggregates at one slide, in the plan's order, held as {@link ColumnType} describes.
 *
 * @param slideReadings the readings in the task's newest slide
 * @param rankError the proven bound on the quantiles' rank error; 0 if they are exact
 * @param failure why the aggregates could not be computed, such as an overflow
 * @param keysRounded whether each key's own quantiles may use that error too
 * @param tables by position, the aggregates that have a value for each group. Their place among the values is null.
 */
public record Globals(
        List<@Nullable Long> values,
        long slideReadings,
        double rankError,
        @Nullable String failure,
        boolean keysRounded,
        SortedMap<Integer, GroupTable> tables) {
    /** In place of {@code slideReadings}, where the partitions count them for the result's header. */
    public static final long UNCOUNTED = -1;

    public Globals(List<@Nullable Long> values, long slideReadings, double rankError, @Nullable String failure) {
        this(values, slideReadings, rankError, failure, false, Collections.emptySortedMap());
    }

    public double keyError() {
        return keysRounded ? rankError : 0;
    }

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
        out.putString(failure == null ? "" : failure);
        if (keysRounded || !tables.isEmpty()) {
            out.putBoolean(keysRounded);
        }
        tables.forEach((position, table) -> table.write(out.putVarint(position)));
        return out.toBytes();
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
        boolean keysRounded = in.remaining() > 0 && in.getBoolean();
        SortedMap<Integer, GroupTable> tables = new TreeMap<>();
        while (in.remaining() > 0) {
            tables.put(in.getCount(values.size()), GroupTable.read(in));
        }
        return new Globals(values, slideReadings, rankError, failure.isEmpty() ? null : failure, keysRounded, tables);
    }
}
