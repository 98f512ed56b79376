package io.surety.reference;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.reference.StreamModel.Verdict;
import io.surety.reference.Window.OutlierRow;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StreamModelTest {
    private final StreamModel model = new StreamModel(5_000, 10_000, 60_000);

    @Test
    void verdictsChangeExactlyAtTheirBounds() {
        Reading reading = Reading.of(1, 1, 100_500, 7);
        assertThat(model.offer(reading, 90_499)).isEqualTo(Verdict.FUTURE);
        assertThat(model.offer(reading, 90_500)).isEqualTo(Verdict.SAVED);
        assertThat(model.offer(Reading.of(1, 1, 100_500, 8), 100_000)).isEqualTo(Verdict.CONFLICT);
        assertThat(model.offer(new Reading(List.of(1L, 1L), 100_500, 1, 8), 105_999))
                .isEqualTo(Verdict.SAVED);
        assertThat(model.offer(Reading.of(1, 2, 100_999, 7), 106_000)).isEqualTo(Verdict.LATE);
        assertThat(model.offer(reading, 165_999)).isEqualTo(Verdict.DUPLICATE);
        assertThat(model.offer(reading, 166_000)).isEqualTo(Verdict.LATE);
        assertThat(model.window(101, 1).count()).isEqualTo(2);
        assertThat(model.window(100, 10).median()).isEmpty();
        assertThat(model.window(111, 10).count()).isZero();
    }

    @Test
    void quantilesAndRankErrorsFollowTheirDefinitions() {
        LongStream.rangeClosed(1, 100).forEach(value -> model.save(Reading.of(1, value, 0, value)));
        Window window = model.window(1, 1);
        assertThat(window.median()).hasValue(50);
        assertThat(window.quantile(0)).hasValue(1);
        assertThat(window.quantile(0.07)).hasValue(7);
        assertThat(window.rankError(0.5, 50)).isZero();
        assertThat(window.rankError(0.5, 53)).isEqualTo(0.03);
        assertThat(window.rankError(0.5, 48)).isEqualTo(0.02);
    }

    @Test
    void aPlugIsAboveOnlyIfItsLowerMedianIsStrictlyGreater() {
        List.of(Reading.of(1, 1, 0, 5), Reading.of(1, 1, 1_000, 9), Reading.of(1, 2, 0, 6), Reading.of(2, 1, 1_000, 0))
                .forEach(model::save);
        assertThat(model.window(2, 2).outliers(5))
                .isEqualTo(Map.of(1L, new OutlierRow(1, 2), 2L, new OutlierRow(0, 1)));
    }
}
