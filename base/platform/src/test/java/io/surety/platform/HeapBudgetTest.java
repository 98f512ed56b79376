package io.surety.platform;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.platform.HeapBudget.Use;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeapBudgetTest {
    /** Its limit is 1,000. */
    private final HeapBudget budget = new HeapBudget(2_000);

    private final List<String> evicted = new ArrayList<>();
    private final HeapBudget.Claim first = budget.claim(Use.TASKS, () -> evicted.add("first"));
    private final HeapBudget.Claim second = budget.claim(Use.SUBSCRIBERS, () -> evicted.add("second"));

    @Test
    void amongEqualsTheLargerGivesWay() {
        assertThat(first.hold(700, 0)).isTrue();
        assertThat(second.hold(400, 0)).isTrue();
        assertThat(evicted).containsExactly("first");
        assertThat(first.hold(700, 0)).isFalse();
    }

    @Test
    void theLowerPriorityGivesWayThoughItIsSmaller() {
        assertThat(second.hold(400, 0)).isTrue();
        assertThat(first.hold(700, 1)).isTrue();
        assertThat(evicted).containsExactly("second");
        assertThat(second.hold(400, 0)).isFalse();
    }

    @Test
    void nobodyWaitsForAWeakerClaimPastTheOverdraft() {
        assertThat(second.hold(400, 0)).isTrue();
        assertThat(first.hold(900, 1)).isFalse();
    }

    @Test
    void aTinyTaskOutlivesAStrongerOneThatCouldNeverFit() {
        assertThat(second.hold(10, 0)).isTrue();
        assertThat(first.hold(1_100, 1)).isFalse();
        assertThat(second.hold(10, 0)).isTrue();
        assertThat(evicted).isEmpty();
    }

    @Test
    void whatIsReleasedOrChangesPriorityCountsOnce() {
        assertThat(first.hold(900, 0)).isTrue();
        assertThat(first.hold(900, 2)).isTrue();
        first.release();
        assertThat(second.hold(1_000, 0)).isTrue();
        assertThat(budget.usedBytes()).isEqualTo(1_000);
    }

    @Test
    void tasksCannotStarveIngest() {
        assertThat(first.hold(1_000, Integer.MAX_VALUE)).isTrue();
        assertThat(budget.room(Use.READINGS)).isEqualTo(350);
        budget.charge(Use.READINGS, 350);
        assertThat(evicted).containsExactly("first");
        budget.charge(Use.REQUESTS, 10);
        assertThat(evicted).hasSize(1);
    }

    @Test
    void aFloodTakesWhatIsFreeAndEvictsNothing() {
        assertThat(first.hold(400, 0)).isTrue();
        budget.charge(Use.READINGS, budget.room(Use.READINGS));
        assertThat(budget.usedBytes(Use.READINGS)).isEqualTo(500);
        assertThat(budget.room(Use.READINGS)).isZero();
        assertThat(budget.room(Use.REQUESTS)).isEqualTo(100);
        assertThat(first.hold(480, 0)).isTrue();
    }

    @Test
    void readingsKeepWhatTheyHadButGainNothingByAskingAgain() {
        assertThat(first.hold(400, 0)).isTrue();
        budget.keepForReadings(1_000);
        budget.keepForReadings(1_000);
        assertThat(first.hold(900, 0)).isTrue();
        assertThat(budget.room(Use.READINGS)).isEqualTo(500);
    }

    @Test
    void somethingNewMayDisplaceOnlyLowerPriorities() {
        assertThat(first.hold(800, 0)).isTrue();
        assertThat(budget.admits(100, 0)).isTrue();
        assertThat(budget.admits(200, 0)).isFalse();
        assertThat(budget.admits(200, 1)).isTrue();
    }
}
