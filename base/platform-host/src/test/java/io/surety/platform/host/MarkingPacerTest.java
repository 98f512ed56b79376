package io.surety.platform.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MarkingPacerTest {
    private final MarkingPacer pacer = new MarkingPacer(4000L << 20);

    @Test
    void aMarkingLeavesRoomForTheYoungGenerationWithinLimits() {
        double youngBytes = 128 << 20;

        assertThat(MarkingPacer.freePercent(576L << 20, youngBytes)).isEqualTo(25);
        assertThat(MarkingPacer.freePercent(0, youngBytes)).isEqualTo(60);
        assertThat(MarkingPacer.freePercent(8L << 30, youngBytes)).isEqualTo(25);
    }

    @Test
    void marksAfterAFifthMoreThanWasLeftByTheLastMarking() {
        assertThat(dueAt(700, 720, 500, 600, 601, 610, 500, 600, 601)).containsExactly(700, 601, 601);
    }

    @Test
    void marksAtAnyGrowthOnceHalfTheHeapIsLive() {
        assertThat(dueAt(2100, 2100, 2101, 2050, 2051)).containsExactly(2100, 2101, 2051);
    }

    @Test
    void marksOnceAMinuteWithNoGrowth() {
        assertThat(dueAt(IntStream.range(0, 1300).map(_ -> 10).toArray())).hasSize(2);
    }

    @Test
    void letsTheMixedCollectionsOfTheLastMarkingRun() {
        pacer.marked(100);

        assertThat(pacer.isDue(2100L << 20, 104)).isFalse();
        assertThat(pacer.isDue(2100L << 20, 105)).isTrue();
    }

    private int[] dueAt(int... megabytes) {
        return IntStream.of(megabytes)
                .filter(size -> pacer.isDue((long) size << 20, 0))
                .toArray();
    }
}
