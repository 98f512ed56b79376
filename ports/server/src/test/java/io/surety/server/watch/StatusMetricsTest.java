package io.surety.server.watch;

import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.surety.api.Achieved;
import io.surety.api.ClusterStatus;
import io.surety.api.ClusterStatus.TaskStatus;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatusMetricsTest {
    @ParameterizedTest
    @CsvSource({"0, 1", "59, 1", "61, 0", "86000, 0"})
    void aLateResultCountsForAMinuteAfterItCame(long secondsLater, double delayed) {
        long windowEnd = 86_400;
        Achieved late = new Achieved(1, 0, 0, 1, 0, 0, 0, 0, 1, 6000, 90_000, 90_000, "a pause");
        TaskStatus daily = new TaskStatus("t", "running", null, windowEnd, windowEnd, 0, "a window", late);
        ClusterStatus status = StatusLogTest.status(List.of(), List.of(daily), List.of());

        assertThat(StatusMetrics.of(status, (windowEnd + 90 + secondsLater) * 1000).stream()
                        .filter(metric -> metric.getMetadata().getName().equals("surety_task_recent_results"))
                        .flatMap(metric -> ((GaugeSnapshot) metric).getDataPoints().stream())
                        .filter(point -> "delayed".equals(point.getLabels().get("label")))
                        .map(GaugeSnapshot.GaugeDataPointSnapshot::getValue))
                .containsExactly(delayed);
    }
}
