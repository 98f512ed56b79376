package io.surety.ingest.leader;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReviewPaceTest {
    private static final long NEVER = Long.MAX_VALUE;

    private final ReviewPace pace = new ReviewPace();

    @Test
    void aShortSecondIsLookedAtLessOftenTheMoreKeysItLacks() {
        pace.held(7, true, NEVER, 500, 500, 0);
        assertThat(pace.mayWait(7, false, 0)).isFalse();

        pace.held(7, true, NEVER, 4_000_000, 0, 0);
        assertThat(pace.mayWait(7, false, 1_999)).isTrue();
        assertThat(pace.mayWait(7, false, 2_000)).isFalse();
        assertThat(pace.mayWait(8, true, 1)).isFalse();
    }

    @Test
    void aSecondThatMayCloseIsLookedAtAtOnce() {
        pace.held(7, false, NEVER, 4_000_000, 0, 0);
        assertThat(pace.mayWait(7, true, 1)).isTrue();
        assertThat(pace.mayWait(7, false, 1)).isFalse();

        pace.held(7, false, 300, 4_000_000, 0, 0);
        assertThat(pace.mayWait(7, false, 299)).isTrue();
        assertThat(pace.mayWait(7, false, 300)).isFalse();
    }
}
