package io.surety.operators.stage;

import io.surety.operators.expression.Failure;
import io.surety.operators.expression.Scalars;
import io.surety.operators.keyed.aggregate.Aggregator;
import io.surety.operators.keyed.aggregate.Aggregators;
import io.surety.query.plan.Stage;
import io.surety.storage.HeapSize;
import it.unimi.dsi.fastutil.booleans.BooleanArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps aggregates for each group, and takes back what a leaving row once added. */
final class RegroupStep implements Step {
    private final int keyCount;
    private final List<Stage.Aggregate> aggregates;
    /** By column. The parts of one state share theirs. */
    private final Aggregator[] aggregators;

    private final GroupFailures[] failures;
    private final RowMap groups;
    private long[] rowCounts = {};
    private boolean[] isTouched = {};

    RegroupStep(Stage.Regroup regroup) {
        this.keyCount = regroup.keyCount();
        this.aggregates = regroup.aggregates();
        this.aggregators = new Aggregator[aggregates.size()];
        this.failures = new GroupFailures[aggregates.size()];
        for (int index = 0; index < aggregators.length; index++) {
            Stage.Aggregate aggregate = aggregates.get(index);
            failures[index] = aggregate.part() > 1 ? failures[index - 1] : new GroupFailures();
            aggregators[index] = aggregate.part() > 1
                    ? aggregators[index - 1]
                    : Aggregators.of(
                            aggregate.kind(), aggregate.quantile(), aggregate.argumentType(), aggregate.type());
        }
        this.groups = new RowMap(keyCount);
    }

    @Override
    public Changes apply(Changes input, Scalars scalars) {
        IntArrayList touched = new IntArrayList();
        List<@Nullable Row> outputsBefore = new ArrayList<>();
        for (int index = 0; index < input.size(); index++) {
            groups.fetchAhead(input, index);
            Row row = input.row(index);
            int group = groups.numberOfKey(row);
            if (group >= rowCounts.length) {
                grow();
            }
            if (!isTouched[group]) {
                isTouched[group] = true;
                touched.add(group);
                outputsBefore.add(outputOf(group));
            }
            add(group, row, input.sign(index));
        }
        Changes output = new Changes();
        for (int index = 0; index < touched.size(); index++) {
            int group = touched.getInt(index);
            isTouched[group] = false;
            output.replace(outputsBefore.get(index), outputOf(group));
            if (rowCounts[group] == 0) {
                groups.remove(group);
            }
        }
        return output;
    }

    @Override
    public long heapBytes() {
        return groups.heapBytes()
                + HeapSize.of(rowCounts)
                + isTouched.length
                + Arrays.stream(failures).mapToLong(GroupFailures::heapBytes).sum()
                + Arrays.stream(aggregators)
                        .mapToLong(each -> each.heapBytes(rowCounts.length))
                        .sum();
    }

    private void grow() {
        rowCounts = LongArrays.grow(rowCounts, groups.limit());
        isTouched = BooleanArrays.ensureCapacity(isTouched, rowCounts.length);
        for (Aggregator aggregator : aggregators) {
            aggregator.grow(rowCounts.length);
        }
    }

    private void add(int group, Row row, int sign) {
        rowCounts[group] += sign;
        for (int index = 0; index < aggregators.length; index++) {
            Stage.Aggregate aggregate = aggregates.get(index);
            Failure failure = row.failure(aggregate.column());
            if (aggregate.part() <= 1 && failure != null) {
                BigInteger wideSum = aggregate.weightColumn() < 0 ? row.wideSum(aggregate.column()) : null;
                if (wideSum == null || !aggregators[index].addWide(group, wideSum, sign)) {
                    failures[index].add(group, failure, sign);
                }
            } else if (aggregate.part() <= 1 && !row.isNull(aggregate.column())) {
                add(aggregators[index], aggregate, group, row, sign);
            }
        }
    }

    private static void add(Aggregator aggregator, Stage.Aggregate aggregate, int group, Row row, int sign) {
        int column = aggregate.column();
        long copies = aggregate.weightColumn() < 0 ? 1 : row.number(aggregate.weightColumn());
        String text = row.textOrNull(column);
        if (aggregate.merges()) {
            long[] parts = new long[aggregate.kind().parts()];
            Arrays.setAll(parts, part -> row.number(column + part));
            aggregator.merge(group, parts, sign);
        } else if (text != null) {
            aggregator.add(group, text, sign * copies);
        } else if (sign > 0) {
            aggregator.add(group, row.number(column), copies);
        } else {
            aggregator.remove(group, row.number(column), copies);
        }
    }

    /** A group's row, or null if it is empty. */
    private @Nullable Row outputOf(int group) {
        if (rowCounts[group] < 0) {
            throw new IllegalStateException("more rows left group " + groups.get(group) + " than entered it");
        }
        if (rowCounts[group] == 0) {
            return null;
        }
        Row row = groups.key(group, keyCount + aggregators.length);
        for (int index = 0; index < aggregators.length; index++) {
            Aggregator aggregator = aggregators[index];
            int part = aggregates.get(index).part();
            Failure failure = failures[index].of(group);
            if (failure != null) {
                row.setFailed(keyCount + index, failure, null);
            } else if (part > 0) {
                row.set(keyCount + index, aggregator.part(group, part - 1));
            } else if (aggregator.isNull(group)) {
                row.setNull(keyCount + index);
            } else if (aggregator.overflows(group)) {
                row.setFailed(keyCount + index, Failure.OVERFLOW, aggregator.wideSum(group));
            } else {
                row.set(keyCount + index, aggregator.finish(group));
            }
        }
        return row;
    }
}
