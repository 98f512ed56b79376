package io.surety.simulation;

import static io.surety.cluster.api.ResultQuery.Rows.ALL;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.cluster.api.ResultQuery;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** What a subscriber is told that has empty results left out. */
class SkippedResultsTest {
    private static final long START = 1_700_000_000;

    private final Homes homes = new Homes(1, 3);

    @ParameterizedTest
    @ValueSource(strings = {"plug", "home", "home, plug"})
    void rowsThatComeOfTimeAloneAreNotSkipped(String keys) {
        homes.windowSeconds = 20;
        String silent = "SELECT %s, MAX(ts) AS seen FROM HOP GROUP BY window_end, %s".formatted(keys, keys)
                + " HAVING MAX(ts) < window_end - INTERVAL '5' SECOND";
        homes.apply(", clock: manual, ahead: 1h", Homes.task("t", silent, ""));
        advanceClock(START);
        homes.send(START * 1000, 0, 60, homes.loads);
        homes.run(1);
        advanceClock(START + 100);
        homes.run(2);

        List<JsonNode> withRows = homes.results("t", START + 1, START + 60).stream()
                .filter(result -> !result.get("rows").isEmpty())
                .toList();
        ResultQuery skipping = new ResultQuery(START + 1, START + 60, ALL, Long.MAX_VALUE, 1, List.of(), true);
        assertThat(withRows).hasSize(15);
        assertThat(Results.read(homes.cluster, 1, "t", skipping)).isEqualTo(withRows);
    }

    private void advanceClock(long second) {
        homes.simulation.await(homes.cluster.gateway(0).advanceClock("readings", second * 1000));
    }
}
