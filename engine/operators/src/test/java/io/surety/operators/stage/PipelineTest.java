package io.surety.operators.stage;

import static io.surety.protocol.ColumnType.BIGINT;
import static io.surety.protocol.ColumnType.BOOLEAN;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.operators.Slice;
import io.surety.operators.expression.Scalars;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Operator;
import io.surety.query.plan.Stage;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PipelineTest {
    private static final Expression NUMBER = new Expression.Input(0, BIGINT);

    /** Passes the numbers between two globals, with a stage for each. */
    private final Pipeline pipeline = new Pipeline(List.of(
            new Stage.Select(greater(NUMBER, new Expression.Global(0, BIGINT)), List.of(NUMBER)),
            new Stage.Select(greater(new Expression.Global(1, BIGINT), NUMBER), List.of(NUMBER))));

    private final Set<Long> output = new TreeSet<>();

    @ParameterizedTest
    @ValueSource(ints = {10_240, 10_241, 12_000})
    void newScalarsAreTakenInSlices(int rows) {
        load(rows, between(100, 9000));

        int slices = 1;
        while (!pipeline.rebind(between(5000, 10_000), new Slice(1), this::take)) {
            slices++;
        }

        assertThat(slices).isBetween(15, 25);
        assertThat(output)
                .isEqualTo(Set.copyOf(LongStream.range(5001, 10_000).boxed().toList()));
        assertThat(pipeline.apply(Changes.NONE, between(5000, 10_000)).size()).isZero();
    }

    @Test
    void unchangedScalarsTakeNoWork() {
        load(10_000, between(100, 9000));
        Slice slice = new Slice(1);

        assertThat(pipeline.rebind(between(100, 9000), slice, this::take)).isTrue();
        assertThat(slice.isOver()).isFalse();
    }

    private void load(int rows, Scalars scalars) {
        Changes.Builder all = new Changes.Builder();
        LongStream.range(0, rows).forEach(number -> all.add(new Row(1).set(0, number), 1));
        take(pipeline.apply(all.build(), scalars));
    }

    private void take(Changes changes) {
        for (int index = 0; index < changes.size(); index++) {
            long number = changes.row(index).number(0);
            assertThat(changes.sign(index) > 0 ? output.add(number) : output.remove(number))
                    .isTrue();
        }
    }

    private static Scalars between(long low, long high) {
        return new Scalars(1, List.of(low, high));
    }

    private static Expression greater(Expression left, Expression right) {
        return Expression.Call.of(Operator.GREATER, BOOLEAN, left, right);
    }
}
