package io.surety.operators.rows;

import io.surety.operators.expression.Evaluator;
import io.surety.operators.expression.Failure;
import io.surety.operators.expression.Vector;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Gather;
import io.surety.query.plan.KeyedPlan;
import io.surety.query.plan.QueryPlan;
import io.surety.query.plan.Stage;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A gather that only filters and projects each row, by its own columns, and keeps its key. Its rows then need no table
 * but the one that they are written from.
 */
record Projection(List<Stage.Select> stages, int keyCount) {
    /** Null if the plan's gather does more. */
    static @Nullable Projection of(QueryPlan plan) {
        Gather.Branch branch = plan.gather().rows();
        if (!plan.rowsStandAlone()) {
            return null;
        }
        KeyedPlan.Feed feed = Objects.requireNonNull(plan.keyed()).feeds().get(branch.feed());
        List<Expression> key = IntStream.range(0, feed.keyCount())
                .<Expression>mapToObj(
                        column -> new Expression.Input(column, feed.columns().get(column)))
                .toList();
        List<Stage.Select> stages =
                branch.stages().stream().map(Stage.Select.class::cast).toList();
        boolean fits = plan.gather().keys().size() == key.size()
                && stages.stream()
                        .allMatch(stage -> stage.columns().stream()
                                        .limit(key.size())
                                        .toList()
                                        .equals(key)
                                && Stream.concat(Stream.ofNullable(stage.filter()), stage.columns().stream())
                                        .noneMatch(Expression::readsSlide));
        return fits ? new Projection(stages, key.size()) : null;
    }

    /** A row that is filtered out becomes absent. The output may share columns with the input. */
    SortedRows apply(SortedRows input) {
        SortedRows rows = input;
        for (Stage.Select stage : stages) {
            rows = select(stage, rows);
        }
        return rows;
    }

    private SortedRows select(Stage.Select stage, SortedRows input) {
        Evaluator evaluator = new Evaluator(input.size(), column -> input.column(column.index()));
        Vector[] columns = stage.columns().stream().map(evaluator::evaluate).toArray(Vector[]::new);
        byte[] states = new byte[input.size()];
        for (int index = 0; index < states.length; index++) {
            states[index] = input.state(index);
        }
        if (stage.filter() != null) {
            Vector passes = evaluator.evaluate(stage.filter());
            markFailures(passes, states);
            for (int index = 0; index < states.length; index++) {
                if (states[index] == SortedRows.SHOWN && !passes.isTrue(index)) {
                    states[index] = SortedRows.ABSENT;
                }
            }
        }
        for (Vector column : columns) {
            markFailures(column, states);
        }
        return new SortedRows(
                new SortedRows.Shape(
                        stage.columns().stream().map(Expression::type).toList(), keyCount),
                columns,
                states);
    }

    private static void markFailures(Vector values, byte[] states) {
        for (int index = 0; !values.allValues() && index < states.length; index++) {
            Failure failure = values.failure(index);
            if (failure != null && states[index] == SortedRows.SHOWN) {
                states[index] = (byte) (SortedRows.FAILED + failure.ordinal());
            }
        }
    }
}
