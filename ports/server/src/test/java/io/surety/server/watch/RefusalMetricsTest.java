package io.surety.server.watch;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.Refusals;
import io.surety.query.manifest.Upstream;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RefusalMetricsTest {
    @Test
    void aQuerysInnerStreamHasNoSeries() {
        Refusals refusals = new Refusals();
        refusals.setStreams(Map.of(1L, "readings", 2L, Upstream.nameOf("shuffled_of_" + Upstream.nameOfQuery(7), "")));

        assertThat(RefusalMetrics.of(refusals).stream()
                        .flatMap(metric -> metric.getDataPoints().stream())
                        .map(point -> point.getLabels().get("stream")))
                .containsOnly("readings", "");
    }
}
