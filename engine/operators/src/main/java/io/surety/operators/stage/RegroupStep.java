package io.surety.operators.stage;

import io.surety.operators.expression.Failure;
import io.surety.operators.expression.Scalars;
import io.surety.operators.expression.Vector;
import io.surety.operators.keyed.aggregate.Aggregator;
import io.surety.operators.keyed.aggregate.Aggregators;
import io.surety.query.plan.Stage;
import io.surety.storage.HeapSize;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps aggregates for each group, and takes back what a leaving row once added. It holds its output back, since a group's
 * rows may be spread over all of a slide's changes.
 */
final class RegroupStep implements Step {
    /** Some groups that have been touched, with their aggregates from before that, where they had a row. */
    private record Touched(int[] groups, boolean[] hadRow, Rows before) {
        long heapBytes() {
            return HeapSize.of(groups) + HeapSize.ofArray(hadRow.length, 1) + before.heapBytes();
        }
    }

    private final List<Stage.Aggregate> aggregates;
    /** By column. The parts of one state share theirs. */
    private final Aggregator[] aggregators;

    private final GroupFailures[] failures;
    private final KeyNumbers groups;
    private final Deque<Touched> touched = new ArrayDeque<>();
    private long touchedBytes;
    private int[] rowCounts = {};
    private long[] isTouched = {};

    RegroupStep(Stage.Regroup regroup) {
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
        this.groups = new KeyNumbers(regroup.keyCount());
    }

    @Override
    public Changes apply(Changes input, Scalars scalars) {
        if (input.size() == 0) {
            return input;
        }
        int[] groupOfRow = groups.numbersOf(input.rows());
        if (groups.limit() > rowCounts.length) {
            grow();
        }
        touch(groupOfRow);
        byte[] signs = input.signs();
        for (int row = 0; row < groupOfRow.length; row++) {
            rowCounts[groupOfRow[row]] += signs[row];
        }
        for (int index = 0; index < aggregators.length; index++) {
            if (aggregates.get(index).part() <= 1) {
                add(index, groupOfRow, input);
            }
        }
        return Changes.NONE;
    }

    @Override
    public @Nullable Changes release() {
        Touched some = touched.poll();
        if (some == null) {
            return null;
        }
        touchedBytes -= some.heapBytes();
        boolean[] hasRow = haveRows(some.groups);
        Rows keys = groups.keysOf(some.groups, some.groups.length);
        Rows after = aggregatesOf(some.groups, hasRow);
        for (int i = 0; i < hasRow.length; i++) {
            isTouched[some.groups[i] >>> 6] &= ~(1L << some.groups[i]);
            if (!hasRow[i]) {
                groups.remove(some.groups[i]);
            }
        }
        return Changes.between(keys.beside(some.before), i -> some.hadRow[i], keys.beside(after), i -> hasRow[i])
                .withoutUnchanged();
    }

    @Override
    public long heapBytes() {
        long bytes = groups.heapBytes() + HeapSize.of(rowCounts) + HeapSize.of(isTouched) + touchedBytes;
        for (int index = 0; index < aggregators.length; index++) {
            if (aggregates.get(index).part() <= 1) {
                bytes += failures[index].heapBytes() + aggregators[index].heapBytes(rowCounts.length);
            }
        }
        return bytes;
    }

    private void grow() {
        rowCounts = Arrays.copyOf(rowCounts, Math.max(groups.limit(), rowCounts.length + rowCounts.length / 8));
        isTouched = Arrays.copyOf(isTouched, Math.ceilDiv(rowCounts.length, Long.SIZE));
        for (Aggregator aggregator : aggregators) {
            aggregator.grow(rowCounts.length);
        }
    }

    private void touch(int[] groupOfRow) {
        int[] fresh = new int[groupOfRow.length];
        int count = 0;
        for (int group : groupOfRow) {
            fresh[count] = group;
            count += (int) (~isTouched[group >>> 6] >>> group & 1);
            isTouched[group >>> 6] |= 1L << group;
        }
        if (count > 0) {
            int[] some = Arrays.copyOf(fresh, count);
            boolean[] hadRow = haveRows(some);
            touched.add(new Touched(some, hadRow, aggregatesOf(some, hadRow)));
            touchedBytes += touched.getLast().heapBytes();
        }
    }

    private boolean[] haveRows(int[] some) {
        boolean[] have = new boolean[some.length];
        for (int i = 0; i < some.length; i++) {
            if (rowCounts[some[i]] < 0) {
                throw new IllegalStateException(
                        "more rows left group " + groups.keysOf(some, i + 1).getLast() + " than entered it");
            }
            have[i] = rowCounts[some[i]] > 0;
        }
        return have;
    }

    private void add(int index, int[] groupOfRow, Changes input) {
        Stage.Aggregate aggregate = aggregates.get(index);
        Vector values = input.rows().column(aggregate.column());
        if (aggregate.weightColumn() < 0 && !aggregate.merges() && !values.hasFailure()) {
            aggregators[index].change(groupOfRow, values, input.signs());
            return;
        }
        for (int row = 0; row < groupOfRow.length; row++) {
            Failure failure = values.failure(row);
            if (failure != null) {
                BigInteger wideSum = aggregate.weightColumn() < 0 ? values.wideSum(row) : null;
                if (wideSum == null || !aggregators[index].addWide(groupOfRow[row], wideSum, input.sign(row))) {
                    failures[index].add(groupOfRow[row], failure, input.sign(row));
                }
            } else if (values.hasValue(row)) {
                add(aggregators[index], aggregate, groupOfRow[row], input, row);
            }
        }
    }

    private static void add(Aggregator aggregator, Stage.Aggregate aggregate, int group, Changes input, int row) {
        Rows rows = input.rows();
        if (aggregate.merges()) {
            long[] parts = new long[aggregate.kind().parts()];
            Arrays.setAll(parts, part -> rows.column(aggregate.column() + part).numberAt(row));
            aggregator.merge(group, parts, input.sign(row));
        } else {
            long copies = aggregate.weightColumn() < 0
                    ? 1
                    : rows.column(aggregate.weightColumn()).numberAt(row);
            aggregator.change(group, rows.column(aggregate.column()), row, input.sign(row), copies);
        }
    }

    private Rows aggregatesOf(int[] some, boolean[] haveRows) {
        Rows rows = Rows.blank(some.length, aggregators.length);
        for (int index = 0; index < aggregators.length; index++) {
            Aggregator aggregator = aggregators[index];
            int part = aggregates.get(index).part();
            Vector column = rows.column(index);
            for (int i = 0; i < some.length; i++) {
                if (!haveRows[i]) {
                    continue;
                }
                Failure failure = failures[index].of(some[i]);
                if (failure != null) {
                    column.setFailed(i, failure, null);
                } else if (part > 0) {
                    column.numbers()[i] = aggregator.part(some[i], part - 1);
                } else if (aggregator.isNull(some[i])) {
                    column.setNull(i);
                } else if (aggregator.overflows(some[i])) {
                    column.setFailed(i, Failure.OVERFLOW, aggregator.wideSum(some[i]));
                } else {
                    column.numbers()[i] = aggregator.finish(some[i]);
                }
            }
        }
        return rows;
    }
}
