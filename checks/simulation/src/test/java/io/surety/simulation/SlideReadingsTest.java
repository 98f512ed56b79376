package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlideReadingsTest {
    private static final String FLEET = "SELECT window_end, MEDIAN(NULLIF(plug, 0)) AS m FROM HOP GROUP BY window_end";
    private static final String WITH = "WITH fleet AS (" + FLEET
            + "), homes AS (SELECT window_end, home, MEDIAN(load) AS own FROM HOP GROUP BY window_end, home) ";
    private static final List<String> QUERIES = List.of(
            FLEET,
            FLEET + " HAVING MEDIAN(NULLIF(plug, 0)) > 0",
            FLEET.replace(" FROM", ", MAX(load) FROM"),
            WITH + "SELECT home, own > m FROM homes JOIN fleet USING (window_end)",
            WITH + "SELECT home FROM homes JOIN fleet USING (window_end) WHERE own > m",
            WITH + "SELECT home, own - m FROM homes LEFT JOIN fleet USING (window_end)");

    @Test
    void readingsCountThoughAGlobalAggregateSkipsThemAsNull() {
        Homes homes = new Homes(1, 3);
        homes.apply(
                "",
                IntStream.range(0, QUERIES.size())
                        .mapToObj(index -> Homes.task("t" + index, QUERIES.get(index), ""))
                        .toArray(String[]::new));
        homes.keepSending();
        long end = homes.now() + 3;
        assertThat(IntStream.range(0, QUERIES.size())
                        .map(index -> homes.results("t" + index, end, end)
                                .getFirst()
                                .get("slide_readings")
                                .asInt()))
                .containsOnly(homes.count * Homes.PLUGS);
    }
}
