package io.surety.operators.stage;

import io.surety.operators.expression.Failure;
import io.surety.operators.expression.Scalars;
import io.surety.query.plan.Stage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Keeps aggregates for each group, and takes back what a leaving row once added. */
final class RegroupStep implements Step {
    private final int keyCount;
    private final List<Stage.Aggregate> aggregates;
    private final Failures failures;
    private final Map<Row, Group> groups = new HashMap<>();

    private static final class Group {
        final Row key;
        final Accumulator[] accumulators;
        long rows;
        boolean touched;
        boolean overflowed;

        @Nullable
        Row output;

        Group(Row key, List<Stage.Aggregate> aggregates) {
            this.key = key;
            this.accumulators = new Accumulator[aggregates.size()];
            for (int index = 0; index < accumulators.length; index++) {
                accumulators[index] = Accumulator.of(aggregates.get(index));
            }
        }
    }

    RegroupStep(Stage.Regroup regroup, Failures failures) {
        this.keyCount = regroup.keyCount();
        this.aggregates = regroup.aggregates();
        this.failures = failures;
    }

    @Override
    public Changes apply(Changes input, Scalars scalars) {
        List<Group> touched = new ArrayList<>();
        for (int index = 0; index < input.size(); index++) {
            Row row = input.row(index);
            Group group = groups.computeIfAbsent(row.key(keyCount), key -> new Group(key, aggregates));
            if (!group.touched) {
                group.touched = true;
                touched.add(group);
            }
            add(group, row, input.sign(index));
        }
        Changes output = new Changes();
        for (Group group : touched) {
            Row before = group.output;
            settle(group);
            output.replace(before, group.output);
        }
        return output;
    }

    private void add(Group group, Row row, int sign) {
        group.rows += sign;
        for (int index = 0; index < aggregates.size(); index++) {
            Stage.Aggregate aggregate = aggregates.get(index);
            if (!row.isNull(aggregate.column())) {
                long weight = aggregate.weightColumn() < 0 ? 1 : row.number(aggregate.weightColumn());
                group.accumulators[index].add(row.number(aggregate.column()), sign * weight);
            }
        }
    }

    private void settle(Group group) {
        if (group.rows < 0) {
            throw new IllegalStateException("more rows left group " + group.key + " than entered it");
        }
        failures.add(Failure.OVERFLOW, group.overflowed ? -1 : 0);
        group.touched = false;
        group.overflowed = false;
        group.output = null;
        if (group.rows == 0) {
            groups.remove(group.key);
            return;
        }
        Row row = group.key.prefix(keyCount, keyCount + aggregates.size());
        try {
            for (int index = 0; index < aggregates.size(); index++) {
                group.accumulators[index].write(row, keyCount + index);
            }
            group.output = row;
        } catch (ArithmeticException overflow) {
            group.overflowed = true;
            failures.add(Failure.OVERFLOW, 1);
        }
    }
}
