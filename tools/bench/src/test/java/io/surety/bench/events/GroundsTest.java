package io.surety.bench.events;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** These run in the machine's own network namespace. */
class GroundsTest {
    @Test
    void theMachinesOwnNetworkIsNotOnOffer() throws InterruptedException {
        assertThat(new Grounds(new Grounds.Plan(3, 1, Duration.ZERO, 0)).has(Kind.Need.NETWORK))
                .isFalse();
    }

    @Test
    void aRoundTripThatCannotBeHadIsRefused() {
        assertThatThrownBy(() -> new Grounds(new Grounds.Plan(3, 3, Duration.ofMillis(2), 0)))
                .hasMessageContaining("needs root");
    }
}
