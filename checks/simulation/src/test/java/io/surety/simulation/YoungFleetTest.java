package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.simulation.setup.Mode;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class YoungFleetTest {
    /**
     * A fifth of the keys stop in a stream's eleventh second, before any rhythm is proven. Of the keys before that second, 121 in
     * 133 keep a rhythm, so it is short. Once the partitions that lack nothing have closed it, 122 in 136 do: under nine in ten.
     */
    @Test
    @ExpectedToFail(
            value = "a partition that has closed a second answers for it with its newer fleet",
            withExceptions = AssertionError.class)
    void aSecondStaysShortAfterOtherPartitionsCloseIt() {
        assertThat(Scenario.run(Mode.SILENT, 134).describe()).doesNotContain("ShortSecondsAreHeld");
    }
}
