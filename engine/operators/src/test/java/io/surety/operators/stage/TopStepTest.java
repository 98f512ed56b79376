package io.surety.operators.stage;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.operators.expression.Scalars;
import io.surety.protocol.ColumnType;
import io.surety.query.plan.Stage;
import java.util.List;
import java.util.NavigableSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopStepTest {
    private final NavigableSet<Long> shown = new TreeSet<>();

    @ParameterizedTest
    @CsvSource({"0, 0", "0, 1", "0, 5", "3, 0", "1, 1", "4, 6", "15, 20", "0, 40"})
    void itsChangesAddUpToTheRowsBetweenOffsetAndLimit(int offset, int limit) {
        TopStep step = stepOf(offset, limit);
        NavigableSet<Long> all = new TreeSet<>();
        RandomGenerator random = new SplittableRandom(1);
        for (int round = 0; round < 2_000; round++) {
            Changes.Builder input = new Changes.Builder();
            random.longs(random.nextInt(25), 0, 30)
                    .forEach(value -> input.add(new Row(1).set(0, value), toggle(all, value)));
            take(step, input.build());

            assertThat(shown)
                    .containsExactlyElementsOf(
                            all.stream().skip(offset).limit(limit).toList());
        }
    }

    /** Views pass their changes in small parts. Going over the limit's rows for each would take this an hour. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aChangeCostsNoPassOverTheRowsThatAreKept() {
        TopStep step = stepOf(0, 100_000);
        for (long value = 200_000; value > 0; value--) {
            Changes.Builder input = new Changes.Builder();
            input.add(new Row(1).set(0, value), 1);
            take(step, input.build());
        }

        assertThat(shown).hasSize(100_000).endsWith(100_000L);
    }

    private static int toggle(NavigableSet<Long> values, long value) {
        return values.remove(value) || !values.add(value) ? -1 : 1;
    }

    private static TopStep stepOf(int offset, int limit) {
        return new TopStep(new Stage.Top(List.of(new Stage.Order(0, ColumnType.BIGINT, false, false)), offset, limit));
    }

    private void take(TopStep step, Changes input) {
        Changes output = step.apply(input, new Scalars(0, List.of()));
        for (int index = 0; index < output.size(); index++) {
            assertThat(toggle(shown, output.row(index).number(0))).isEqualTo(output.sign(index));
        }
    }
}
