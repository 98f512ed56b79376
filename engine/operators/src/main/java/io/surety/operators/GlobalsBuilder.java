package io.surety.operators;

import io.surety.operators.expression.Failed;
import io.surety.operators.expression.Numbers;
import io.surety.query.plan.GlobalAggregate;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Makes a slide's {@link Globals} from what each aggregate's window holds, in the plan's order. */
public final class GlobalsBuilder {
    private final List<@Nullable Long> values = new ArrayList<>();
    private final Map<Integer, Failed> failed = new TreeMap<>();
    private @Nullable String failure;
    private boolean failsWhole;

    /** {@code failures} counts the further readings whose measure cannot be computed. */
    public void add(GlobalAggregate aggregate, long count, BigInteger sum, long failures, LongSupplier quantile) {
        if (failures > 0) {
            addFailed(aggregate, count, failures);
        } else if (aggregate.kind() == GlobalAggregate.Kind.COUNT) {
            add(count);
        } else if (count == 0) {
            values.add(null);
        } else if (aggregate.kind() == GlobalAggregate.Kind.QUANTILE) {
            add(quantile.getAsLong());
        } else if (Numbers.isDouble(aggregate.type())) {
            int scale =
                    Objects.requireNonNull(aggregate.measure().value()).type().scale();
            long divisor = aggregate.kind() == GlobalAggregate.Kind.AVG ? count : 1;
            add(Numbers.bits(Numbers.quotient(new BigDecimal(sum, scale), divisor)));
        } else if (sum.bitLength() < Long.SIZE) {
            add(sum.longValue());
        } else {
            fail(aggregate.name() + " overflows 64 bits", sum);
        }
    }

    public void add(long value) {
        values.add(value);
    }

    public void addFailed(GlobalAggregate aggregate, long count, long failures) {
        // With no sound reading, a filter that failed leaves it open whether the window has any.
        failsWhole |= count == 0
                && aggregate.measure().filter() != null
                && aggregate.measure().filter().canFail();
        fail(
                aggregate.name() + " cannot be computed for " + failures + " readings: overflow or division by zero",
                null);
    }

    public Globals build(long slideReadings, double rankError) {
        return new Globals(values, slideReadings, rankError, failure, failsWhole ? Map.of() : failed);
    }

    private void fail(String cause, @Nullable BigInteger sum) {
        failure = cause;
        failed.put(values.size(), Failed.sumOf(sum));
        values.add(null);
    }
}
