package io.surety.operators.stage;

import io.surety.operators.expression.Failure;
import io.surety.operators.expression.Scalars;
import io.surety.query.plan.Stage;
import it.unimi.dsi.fastutil.booleans.BooleanArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps aggregates for each group, and takes back what a leaving row once added. */
final class RegroupStep implements Step {
    private final int keyCount;
    private final List<Stage.Aggregate> aggregates;
    private final Accumulator[] accumulators;
    private final Failures failures;
    private final RowMap groups;
    private long[] rowCounts = {};
    private boolean[] isTouched = {};

    RegroupStep(Stage.Regroup regroup, Failures failures) {
        this.keyCount = regroup.keyCount();
        this.aggregates = regroup.aggregates();
        this.accumulators = aggregates.stream().map(Accumulator::of).toArray(Accumulator[]::new);
        this.failures = failures;
        this.groups = new RowMap(keyCount);
    }

    @Override
    public Changes apply(Changes input, Scalars scalars) {
        IntArrayList touched = new IntArrayList();
        List<@Nullable Row> outputsBefore = new ArrayList<>();
        for (int index = 0; index < input.size(); index++) {
            Row row = input.row(index);
            int group = groups.numberOfKey(row);
            if (group >= rowCounts.length) {
                grow();
            }
            if (!isTouched[group]) {
                isTouched[group] = true;
                touched.add(group);
                outputsBefore.add(outputOf(group, -1));
            }
            add(group, row, input.sign(index));
        }
        Changes output = new Changes();
        for (int index = 0; index < touched.size(); index++) {
            int group = touched.getInt(index);
            isTouched[group] = false;
            output.replace(outputsBefore.get(index), outputOf(group, 1));
            if (rowCounts[group] == 0) {
                groups.remove(group);
            }
        }
        return output;
    }

    private void grow() {
        rowCounts = LongArrays.grow(rowCounts, groups.limit());
        isTouched = BooleanArrays.ensureCapacity(isTouched, rowCounts.length);
        for (Accumulator accumulator : accumulators) {
            accumulator.grow(rowCounts.length);
        }
    }

    private void add(int group, Row row, int sign) {
        rowCounts[group] += sign;
        for (int index = 0; index < accumulators.length; index++) {
            Stage.Aggregate aggregate = aggregates.get(index);
            if (!row.isNull(aggregate.column())) {
                long weight = aggregate.weightColumn() < 0 ? 1 : row.number(aggregate.weightColumn());
                accumulators[index].add(group, row.number(aggregate.column()), sign * weight);
            }
        }
    }

    /** A group's row, or null if it is empty or overflows. An overflow is counted, times {@code sign}. */
    private @Nullable Row outputOf(int group, int sign) {
        if (rowCounts[group] < 0) {
            throw new IllegalStateException("more rows left group " + groups.get(group) + " than entered it");
        }
        if (rowCounts[group] == 0) {
            return null;
        }
        Row row = groups.key(group, keyCount + accumulators.length);
        try {
            for (int index = 0; index < accumulators.length; index++) {
                accumulators[index].write(group, row, keyCount + index);
            }
            return row;
        } catch (ArithmeticException overflow) {
            failures.add(Failure.OVERFLOW, sign);
            return null;
        }
    }
}
