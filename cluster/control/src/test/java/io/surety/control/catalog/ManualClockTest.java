package io.surety.control.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ClockMove;
import io.surety.query.Json;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ManualClockTest {
    @ParameterizedTest
    @ValueSource(longs = {0, -5_000, 1_800_000_000_000L})
    void itIsReadFromEveryStoredForm(long nowMs) {
        ManualClock old = Json.MAPPER.readValue(Long.toString(nowMs), ManualClock.class);
        assertThat(old).isEqualTo(ManualClock.at(nowMs));

        ManualClock sealed = old.movedBy(new ClockMove(null, 7L, null)).noting(new ClockMove.Progress(1, 2), 7, true);
        assertThat(Json.MAPPER.readValue(Json.MAPPER.writeValueAsBytes(sealed), ManualClock.class))
                .isEqualTo(sealed);
    }
}
