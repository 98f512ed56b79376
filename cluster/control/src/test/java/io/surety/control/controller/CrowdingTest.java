package io.surety.control.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class CrowdingTest {
    private static final Map<String, Integer> EQUAL = Map.of("a", 2, "b", 2, "c", 2, "d", 2);
    private static final Map<String, Integer> MIXED = Map.of("a", 1, "b", 5, "c", 5, "d", 5);

    @Test
    void aNodeIsCrowdedIfItIsBusyAndBusierThanTheRest() {
        assertThat(Crowding.of(busy(0.7, 0.3, 0.2), EQUAL, 3)).containsExactly("a");
        assertThat(Crowding.of(busy(0.3, 0.1, 0.1), EQUAL, 3)).isEmpty();
        assertThat(Crowding.of(busy(0.9, 0.8, 0.8), EQUAL, 3)).isEmpty();
    }

    @Test
    void aSmallNodeIsCrowdedHoweverIdle() {
        assertThat(Crowding.of(busy(0.1, 0.1, 0.1), MIXED, 3)).containsExactly("a");
    }

    @Test
    void aBusyNodeIsUsedRatherThanASmallOne() {
        assertThat(Crowding.of(busy(0.1, 0.6, 0.2), MIXED, 3)).containsExactly("a");
    }

    @Test
    void roomForASplitIsJudgedByTheNodesThatWouldTakeIt() {
        assertThat(Crowding.leavesRoom(busy(0.9, 0.2, 0.2), EQUAL, 3)).isTrue();
        assertThat(Crowding.leavesRoom(busy(0, 0.35, 0.35), MIXED, 3)).isFalse();
    }

    private static Map<String, Double> busy(double a, double b, double others) {
        return Map.of("a", a, "b", b, "c", others, "d", others);
    }
}
