package io.surety.dataflow.host;

import static io.surety.dataflow.host.SourceWatch.Verdict.FAILED;
import static io.surety.dataflow.host.SourceWatch.Verdict.UNKNOWN;
import static io.surety.dataflow.host.SourceWatch.Verdict.WORKING;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SourceWatchTest {
    private final SourceWatch watch = new SourceWatch();

    @Test
    void aSlowAnswerShowsThatItWorksAndNoAnswerThatItIsStuck() {
        assertThat(watch.sentNone(0, 7_000, true)).isEqualTo(WORKING);
        assertThat(watch.sentNone(7_000, 17_000, true)).isEqualTo(FAILED);
    }

    @Test
    void aRefusalAtOnceShowsNothing() {
        assertThat(watch.sentNone(0, 5, true)).isEqualTo(UNKNOWN);
    }

    @Test
    void onlyAnUnbrokenSilenceOfThreeSecondsIsAFailure() {
        assertThat(watch.sentNone(0, 4_000, false)).isEqualTo(UNKNOWN);
        watch.sentRows();
        assertThat(watch.sentNone(7_500, 8_000, false)).isEqualTo(UNKNOWN);
        assertThat(watch.sentNone(10_900, 10_900, false)).isEqualTo(UNKNOWN);
        assertThat(watch.sentNone(11_100, 11_100, false)).isEqualTo(FAILED);
    }
}
