package io.surety.cluster.contract;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.query.manifest.Contract;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeadlinesTest {
    @ParameterizedTest
    @CsvSource({
        // The result can still be on time.
        "6000, 4020, 100",
        "6000, 5600, 100",
        // It is overdue, but no exact answer can come before its close.
        "1000, 4020, 100",
        // A backlog, and one whose input may have stopped for good.
        "6000, 7900, 2000",
        "1000, 7000, 2000",
        "6000, 120000, 5000"
    })
    void inputIsGivenLongerOnlyWhileItWorksOffABacklog(long ceilingMs, long movedAtMs, long patienceMs) {
        Deadlines deadlines = Deadlines.of(0, 5_000, new Contract(0, ceilingMs, null, 0));

        assertThat(deadlines.stalledAtMs(movedAtMs)).isEqualTo(movedAtMs + patienceMs);
    }
}
