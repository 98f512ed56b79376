package io.surety.operators;

import io.surety.operators.expression.Failed;
import io.surety.operators.expression.Failure;
import io.surety.operators.expression.Scalars;
import io.surety.protocol.ColumnType;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.query.plan.GlobalAggregate;
import io.surety.query.plan.QueryPlan;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A task's global aggregates at one slide, in the plan's order, held as {@link ColumnType} describes.
 *
 * @param slideReadings the readings in the task's newest slide
 * @param rankError the proven bound on the quantiles' rank error; 0 if they are exact
 * @param failure why some aggregate could not be computed, such as an overflow
 * @param failed the aggregates that have failed, which fail the result only if it uses them. If there is a failure and this
 *     is empty, the result fails whatever it uses.
 */
public record Globals(
        List<@Nullable Long> values,
        long slideReadings,
        double rankError,
        @Nullable String failure,
        Map<Integer, Failed> failed) {
    /** In place of {@code slideReadings}, where the partitions count them for the result's header. */
    public static final long UNCOUNTED = -1;

    // What is stored in place of a value that is absent.
    private static final int IS_NULL = 0;
    private static final int HAS_FAILED = 1;
    private static final int IS_WIDE_SUM = 2;

    public Globals(List<@Nullable Long> values, long slideReadings, double rankError, @Nullable String failure) {
        this(values, slideReadings, rankError, failure, Map.of());
    }

    /** What a slide has when its windows are empty: counts of 0, and nulls. Such slides are left out of spans. */
    public static Globals ofEmptyWindows(QueryPlan plan) {
        List<@Nullable Long> values = new ArrayList<>();
        for (GlobalAggregate global : plan.globals()) {
            values.add(global.kind() == GlobalAggregate.Kind.COUNT ? Long.valueOf(0) : null);
        }
        return new Globals(values, 0, 0, null);
    }

    /** Why the result fails whatever it uses, if it does. */
    public @Nullable String wholeFailure() {
        return failed.isEmpty() ? failure : null;
    }

    public Scalars at(long windowEnd) {
        return new Scalars(windowEnd, values, failed);
    }

    /** Counts do not tell failures apart, so all go as overflows. This names the aggregate behind such a result's failure. */
    public @Nullable String explain(@Nullable String ofResult) {
        return failure != null && Failure.OVERFLOW.detail().equals(ofResult) ? failure : ofResult;
    }

    public byte[] encode() {
        ByteWriter out = new ByteWriter().putVarint(values.size());
        for (int index = 0; index < values.size(); index++) {
            Long value = values.get(index);
            Failed cause = failed.get(index);
            BigInteger sum = cause == null ? null : cause.sum();
            long whyAbsent = cause == null ? IS_NULL : sum == null ? HAS_FAILED : IS_WIDE_SUM;
            out.putBoolean(value != null).putSigned(value != null ? value : whyAbsent);
            if (sum != null) {
                out.putBytes(sum.toByteArray());
            }
        }
        out.putVarint(slideReadings).putVarint(Double.doubleToLongBits(rankError));
        return out.putString(failure == null ? "" : failure).toBytes();
    }

    /** Also of {@link EarlyGlobals}. */
    public static Globals decode(byte[] encoded) {
        return read(new ByteReader(encoded));
    }

    static Globals read(ByteReader in) {
        List<@Nullable Long> values = new ArrayList<>();
        Map<Integer, Failed> failed = new TreeMap<>();
        for (int left = in.getCount(in.remaining()); left > 0; left--) {
            boolean present = in.getBoolean();
            long value = in.getSigned();
            if (!present && value != IS_NULL) {
                failed.put(values.size(), Failed.sumOf(value == IS_WIDE_SUM ? Failed.readSum(in) : null));
            }
            values.add(present ? Long.valueOf(value) : null);
        }
        long slideReadings = in.getVarint();
        double rankError = Double.longBitsToDouble(in.getVarint());
        String failure = in.getString();
        return new Globals(values, slideReadings, rankError, failure.isEmpty() ? null : failure, failed);
    }
}
