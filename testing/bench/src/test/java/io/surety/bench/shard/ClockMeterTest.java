package io.surety.bench.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClockMeterTest {
    private static final List<String> NODES = List.of("a", "b", "c");

    private final Map<String, Long> aheadMs = new HashMap<>(Map.of("a", -130L, "b", -120L, "c", 5_000L));
    private long nowMicros = 1_800_000_000_000_000L;
    private int calls;

    /** Two replies in three are held up on their way back. */
    private final ClockMeter meter = new ClockMeter(
            NODES,
            url -> {
                nowMicros += 1_000;
                long toldMs = nowMicros / 1000 + aheadMs.getOrDefault(url, 0L);
                nowMicros += calls++ % 3 == 1 ? 1_000 : 25_000;
                return toldMs;
            },
            () -> nowMicros);

    @Test
    void itFollowsADriftingClockAndIsNotMisledBySlowRepliesOrOneNode() throws InterruptedException {
        measureAll();
        assertThat(meter.offsetMicros()).isBetween(-121_000L, -119_000L);
        aheadMs.replaceAll((_, ms) -> ms + 300);
        measureAll();
        assertThat(meter.offsetMicros()).isBetween(179_000L, 181_000L);
        assertThat(meter.spreadMicros()).isEqualTo(5_130_000);
    }

    private void measureAll() throws InterruptedException {
        for (String node : NODES) {
            meter.measure(node);
        }
    }
}
