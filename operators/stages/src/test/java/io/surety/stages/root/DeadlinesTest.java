package io.surety.stages.root;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.query.manifest.Contract;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeadlinesTest {
    private static final long END = 100;

    @Test
    void aSecondOfSlackLeavesTimeForAFailoverBeforeDegrading() {
        assertThat(of(5_000, 6_000)).isEqualTo(new Deadlines(105_000, 105_650, 105_650, 105_900));
    }

    @Test
    void theMarginsStopGrowingWithALongCeiling() {
        assertThat(of(5_000, 60_000)).isEqualTo(new Deadlines(105_000, 159_650, 159_650, 159_900));
    }

    @Test
    void anAnswerBeforeTheCloseIsSoughtEarlyAndDegradedLate() {
        assertThat(of(5_000, 1_000)).isEqualTo(new Deadlines(105_000, 100_300, 100_850, 100_900));
    }

    @Test
    void everyStepComesInOrderBetweenTheFirstChanceAndTheCeiling() {
        for (long latenessMs : new long[] {0, 1, 250, 5_000}) {
            for (long ceilingMs = 1; ceilingMs < 8_000; ceilingMs += 7) {
                Deadlines deadlines = of(latenessMs, ceilingMs);
                long firstChanceMs = ceilingMs <= latenessMs ? END * 1000 : deadlines.closeAtMs();
                assertThat(List.of(
                                firstChanceMs,
                                deadlines.estimateAtMs(),
                                deadlines.degradeAtMs(),
                                deadlines.withholdAtMs(),
                                END * 1000 + ceilingMs))
                        .isSorted();
            }
        }
    }

    private static Deadlines of(long latenessMs, long ceilingMs) {
        return Deadlines.of(END, latenessMs, new Contract(0, ceilingMs, null, 0));
    }
}
