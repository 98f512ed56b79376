package io.surety.server.explain;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.control.catalog.requests.LostHistory;
import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import java.util.List;
import org.junit.jupiter.api.Test;

class LostHistoryTest {
    private static final String MANIFEST =
            """
    streams:
      readings: {columns: {ts: TIMESTAMP, home: BIGINT, plug: BIGINT, load: BIGINT}, time: ts, key: [home, plug], lateness: 3s, retain: %s}
    tasks:
      fleet: {sql: "SELECT MEDIAN(load) FROM HOP '24' HOUR) GROUP BY window_end", contract: {ceiling: 9s}}
      fleet_2h: {sql: "SELECT MEDIAN(load) FROM HOP '2' HOUR) GROUP BY window_end", contract: {ceiling: 9s}}
      homes: {sql: "SELECT home, SUM(load) FROM HOP '1' HOUR) GROUP BY window_end, home", contract: {ceiling: 9s}}
      plugs: {sql: "SELECT plug, SUM(load) FROM HOP '3' HOUR) GROUP BY window_end, plug", contract: {ceiling: 9s}}
    """.replace("HOP", "HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL");

    @Test
    void withoutRetainATaskTakesAlongWhatNoOtherKeeps() {
        Manifest manifest = retaining("0s");
        assertThat(LostHistory.of("fleet", manifest))
                .containsExactly("the history of readings that is older than 2h, back to 1d");
        assertThat(LostHistory.of("homes", manifest))
                .containsExactly("the history of readings that is older than 10m, back to 1h");
        assertThat(LostHistory.of("plugs", manifest))
                .containsExactly("the history derived from readings that is older than 1h, back to 3h");
        assertThat(LostHistory.of("fleet_2h", manifest)).isEmpty();
        assertThat(LostHistory.of("unknown", manifest)).isEmpty();
    }

    @Test
    void whatAStreamRetainsStays() {
        Manifest manifest = retaining("3h");
        assertThat(LostHistory.of("fleet", manifest))
                .containsExactly("the history of readings that is older than 3h, back to 1d");
        assertThat(LostHistory.of("homes", manifest)).isEmpty();
        assertThat(LostHistory.of("plugs", manifest)).isEmpty();
    }

    private static Manifest retaining(String retain) {
        return ManifestCompiler.compile(MANIFEST.formatted(retain), new Manifest(List.of(), List.of()));
    }
}
