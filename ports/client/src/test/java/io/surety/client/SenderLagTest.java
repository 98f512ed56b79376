package io.surety.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SenderLagTest {
    private final SenderLag lag = new SenderLag(0);

    @Test
    void manyShortWaitsAddUpAndAreMadeUpSlowly() {
        for (long nowNs = 0; nowNs < 1_000; nowNs += 100) {
            lag.beginWait(nowNs);
            lag.endWait(nowNs + 80);
        }

        assertThat(lag.ns(1_000)).isEqualTo(700);
        assertThat(lag.ns(2_000)).isEqualTo(200);
        assertThat(lag.ns(3_000)).isZero();
    }

    @Test
    void threadsThatWaitTogetherCountOnce() {
        lag.beginWait(0);
        lag.beginWait(0);
        lag.endWait(50);

        assertThat(lag.ns(100)).isEqualTo(100);
    }
}
