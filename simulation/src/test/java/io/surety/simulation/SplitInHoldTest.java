package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SplitInHoldTest {
    private final LiveCluster live = new LiveCluster(1, 3);

    @Test
    @ExpectedToFail("a child's share of the rows is unknown until its parent's last slide has closed")
    void rowsAreStillWithheldWhenAHoldBeginsAtASplitsHandover() {
        String task = "outliers fallback: {rank_error: 0.45, min_coverage: 0.5}";
        live.streamField = "outage: {below: 0.95, lateness: 15m}\n    max_rate: 120";
        live.start(task);
        live.streamField += "\n    partitions: 7";
        live.apply(task);
        live.runUntil("the split", 60, () -> !live.actions("split").isEmpty());
        live.deadPartition = Integer.parseInt(live.actions("split").getFirst().split(" ", -1)[2]);
        live.run(30);
        assertThat(live.status().tasks().getFirst().lagSeconds()).isLessThanOrEqualTo(1);
    }
}
