package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.Gateway;
import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A task on a derived stream closes its seconds when one on the stream itself does. */
class DerivedLatenessTest {
    private static final long START = 1_700_000_000;
    private static final String STREAM = """
            streams:
              readings: {columns: {ts: TIMESTAMP, home: BIGINT, plug: BIGINT, a: BIGINT}, time: ts, key: [home, plug], %s}
            tasks:
            """;
    private static final String TASK = """
              by_KEY:
                sql: SELECT KEY, SUM(a) AS s FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '5' SECOND) GROUP BY window_end, KEY
                contract: {ceiling: 2h}
            """;
    private static final String BY_HOME = TASK.replace("KEY", "home");
    private static final String BOTH = BY_HOME + TASK.replace("KEY", "plug");

    private final Grid grid = new Grid(1, 3);

    @Test
    void afterGoingLiveWithAClockThatWasNeverSet() {
        grid.apply(STREAM.formatted("clock: manual, lateness: 1h") + BOTH);
        grid.apply(STREAM.formatted("clock: wall, lateness: 2s") + BOTH);

        assertThatBothKeepUp();
    }

    @Test
    void whenItIsAddedWithALongerLateness() {
        grid.apply(STREAM.formatted("clock: manual, lateness: 2s") + BY_HOME);
        grid.simulation.await(grid.cluster.gateway(0).advanceClock("readings", START * 1000));
        grid.apply(STREAM.formatted("clock: manual, lateness: 1h") + BOTH);
        grid.simulation.await(grid.cluster.gateway(0).advanceClock("readings", (START + 100) * 1000));

        assertThatBothKeepUp();
    }

    @Test
    void afterGoingLiveWithNoWaitForTheOldAhead() {
        long now = grid.simulation.nowMs() / 1000;
        grid.apply(STREAM.formatted("clock: manual, lateness: 2s, ahead: 1d") + BOTH);
        grid.simulation.await(grid.cluster.gateway(0).advanceClock("readings", (now - 100) * 1000));

        assertThat(change("clock: wall, lateness: 5s")).isLessThan(now + 20);
        assertThatBothKeepUp();
    }

    @Test
    void whenASecondFarAheadIsOverTheNewRateAndPutsAChangeOff() {
        grid.apply(STREAM.formatted("clock: manual, lateness: 2s, ahead: 1d") + BOTH);
        grid.simulation.await(grid.cluster.gateway(0).advanceClock("readings", START * 1000));
        grid.send("readings", List.of(Map.of("ts", (START + 500) * 1000, "home", 1L, "plug", 1L, "a", 1L)));
        grid.send("readings", List.of(Map.of("ts", (START + 500) * 1000, "home", 1L, "plug", 2L, "a", 1L)));

        assertThat(change("clock: manual, lateness: 1h, ahead: 1d, max_rate: 1"))
                .isEqualTo(START + 502);
        grid.simulation.await(grid.cluster.gateway(0).advanceClock("readings", (START + 100) * 1000));
        assertThatBothKeepUp();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"lateness: 1h, max_rate: 500", "lateness: 1s, max_rate: 100", "lateness: 2s, max_rate: 900"})
    void newTermsDoNotWaitForOneReadingFarAhead(String terms) {
        grid.apply(STREAM.formatted("clock: manual, lateness: 2s, ahead: 1d, max_rate: 500") + BOTH);
        grid.simulation.await(grid.cluster.gateway(0).advanceClock("readings", START * 1000));
        grid.send("readings", List.of(Map.of("ts", (START + 80_000) * 1000, "home", 1L, "plug", 1L, "a", 1L)));

        assertThat(change("clock: manual, ahead: 1d, " + terms)).isLessThan(START + 20);
        grid.simulation.await(grid.cluster.gateway(0).advanceClock("readings", (START + 100) * 1000));
        assertThatBothKeepUp();
    }

    /** Returns the first slide of the new terms. */
    private Long change(String terms) {
        Gateway node = grid.cluster.gateway(0);
        Manifest manifest =
                ManifestCompiler.compile(STREAM.formatted(terms) + BOTH, grid.simulation.await(node.manifest()));
        return grid.simulation
                .await(node.apply(manifest, false))
                .streams()
                .getFirst()
                .fromSlide();
    }

    private void assertThatBothKeepUp() {
        grid.run(20);
        long plain = newest("by_home");
        grid.run(5);

        assertThat(newest("by_plug")).as("by_plug, with by_home at %d", plain).isGreaterThanOrEqualTo(plain);
    }

    private Long newest(String name) {
        return grid.cluster.status(0).tasks().stream()
                .filter(task -> task.name().equals(name))
                .findFirst()
                .orElseThrow()
                .newest();
    }
}
