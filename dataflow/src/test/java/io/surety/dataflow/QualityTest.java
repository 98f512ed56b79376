package io.surety.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.HashRange;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QualityTest {
    private static final FailedSlides EARLY = new FailedSlides(3, 5, "overflow");
    private static final FailedSlides LATE = new FailedSlides(5, 8, "overflow");

    @Test
    void aFoldIsAsBadAsItsWorstInputInEveryWay() {
        HashRange keys = HashRange.ALL.part(1, 4);
        Quality folded = Stream.of(
                        Quality.exact(9, List.of(EARLY)),
                        new Quality(12, 0.01, List.of(), List.of()),
                        new Quality(10, 0, List.of(keys), List.of()))
                .reduce(Quality.PERFECT, Quality::and);

        assertThat(folded).isEqualTo(new Quality(9, 0.01, List.of(keys), List.of(EARLY)));
    }

    @Test
    void aSourcesFailuresJoinUpAndAreForgottenOnceDecided() {
        Quality both = Quality.exact(5, List.of(EARLY)).then(Quality.exact(9, List.of(LATE)));

        assertThat(both.after(7)).isEqualTo(Quality.exact(9, List.of(new FailedSlides(3, 8, "overflow"))));
        assertThat(both.after(10)).isEqualTo(Quality.exact(10));
    }
}
