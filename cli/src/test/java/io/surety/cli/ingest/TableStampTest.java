package io.surety.cli.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class TableStampTest {
    private final AtomicLong clockMs = new AtomicLong();

    @Test
    void aLoadDoesNotEndBeforeItsRowsTakeEffect() {
        try (TableStamp stamp = new TableStamp(() -> clockMs.getAndAdd(10), 50, 5000)) {
            assertThat(stamp.timeMs(false)).isEqualTo(50);
        }
        assertThat(clockMs).hasValueGreaterThan(50);
    }

    @Test
    void onlyAPipesRowsGetANewTimeAndOnlyBeforeTheyWouldBeLate() {
        try (TableStamp stamp = new TableStamp(clockMs::get, 0, 5000)) {
            clockMs.set(2000);
            assertThat(stamp.timeMs(true)).isZero();
            clockMs.set(25_000);
            assertThat(stamp.timeMs(false)).isZero();
            assertThat(stamp.timeMs(true)).isEqualTo(25_000);
        }
    }
}
