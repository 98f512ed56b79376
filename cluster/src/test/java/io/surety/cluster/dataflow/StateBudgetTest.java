package io.surety.cluster.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StateBudgetTest {
    private final StateBudget budget = new StateBudget(3_000);
    private final StateBudget.Claim first = budget.new Claim();
    private final StateBudget.Claim second = budget.new Claim();

    @Test
    void amongEqualsTheLargerGivesWay() {
        assertThat(first.hold(700, 0)).isTrue();
        assertThat(second.hold(400, 0)).isTrue();
        assertThat(first.hold(700, 0)).isFalse();
    }

    @Test
    void theLowerPriorityGivesWayThoughItIsSmaller() {
        assertThat(second.hold(400, 0)).isTrue();
        assertThat(first.hold(700, 1)).isTrue();
        assertThat(second.hold(400, 0)).isFalse();
    }

    @Test
    void nobodyWaitsForAWeakerClaimPastTheOverdraft() {
        assertThat(second.hold(400, 0)).isTrue();
        assertThat(first.hold(900, 1)).isFalse();
    }

    @Test
    void aTinyTaskOutlivesAStrongerOneThatCouldNeverFit() {
        assertThat(first.hold(1_100, 1)).isFalse();
        assertThat(second.hold(10, 0)).isTrue();
    }

    @Test
    void whatIsReleasedOrChangesPriorityCountsOnce() {
        assertThat(first.hold(900, 0)).isTrue();
        assertThat(first.hold(900, 2)).isTrue();
        first.release();
        assertThat(second.hold(1_000, 0)).isTrue();
    }
}
