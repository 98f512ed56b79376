package io.surety.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.Ticks;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AimTest {
    @ParameterizedTest
    @ValueSource(longs = {0, 17, -3_600_011})
    void batchesArriveJustBeforeEachTickWhateverTheSendersClockShows(long skewMs) {
        long wayMs = 20;
        Aim aim = new Aim();
        aim.observe(5_000 + skewMs, 5_000 + wayMs);
        aim.observe(6_000 + skewMs, 6_000 + wayMs + 300);

        List<Long> arrivalsMs = new ArrayList<>();
        for (long nowMs = 7_000; nowMs < 9_000; ) {
            nowMs += aim.untilNextMs(nowMs + skewMs);
            arrivalsMs.add(nowMs + wayMs);
        }

        assertThat(arrivalsMs)
                .contains(7_996L, 8_032L, 8_968L, 8_996L)
                .allMatch(arrivalMs -> (arrivalMs + 4) % 1000 % Ticks.PERIOD_MS == 0);
    }
}
