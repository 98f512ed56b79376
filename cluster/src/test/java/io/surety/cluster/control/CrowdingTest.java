package io.surety.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class CrowdingTest {
    private static final Map<String, Integer> EQUAL = Map.of("a", 2, "b", 2, "c", 2);

    @Test
    void aNodeIsCrowdedIfItIsBusyAndBusierThanTheRest() {
        assertThat(Crowding.of(Map.of("a", 0.7, "b", 0.3, "c", 0.2), EQUAL)).containsExactly("a");
        assertThat(Crowding.of(Map.of("a", 0.3, "b", 0.1, "c", 0.1), EQUAL)).isEmpty();
        assertThat(Crowding.of(Map.of("a", 0.9, "b", 0.8, "c", 0.8), EQUAL)).isEmpty();
    }

    @Test
    void aSmallNodeIsCrowdedHoweverIdle() {
        assertThat(Crowding.of(Map.of("a", 0.1, "b", 0.1, "c", 0.1), Map.of("a", 1, "b", 5)))
                .containsExactly("a");
    }
}
