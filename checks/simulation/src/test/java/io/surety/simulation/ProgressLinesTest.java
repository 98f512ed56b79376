package io.surety.simulation;

import static io.surety.api.ResultQuery.Rows.ALL;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.api.Gateway;
import io.surety.api.ResultQuery;
import io.surety.api.Subscription;
import io.surety.protocol.HashRange;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The lines that open and close a reply with {@code progress=true}. */
class ProgressLinesTest {
    private static final long START = 1_700_000_000;

    private final Homes homes = new Homes(1, 3);

    @Test
    void aReplyThatHasReachedUntilSaysSo() {
        long windowEnd = decide("COUNT(*)");
        Subscription reply = subscribe(windowEnd, windowEnd, 1);

        assertThat(next(reply)).contains("\"from\":" + windowEnd);
        assertThat(next(reply)).contains("\"window_end\":" + windowEnd);
        assertThat(next(reply)).contains("\"from\":" + (windowEnd + 1));
        assertThat(next(reply)).isEmpty();
    }

    @Test
    void aReplyNamesItsTaskEvenIfTheQueryFailsAtItsFirstSlide() {
        long windowEnd = decide("10 / (COUNT(*) - COUNT(*))");
        Subscription reply = subscribe(windowEnd, windowEnd, 1);

        assertThat(next(reply)).contains("task_id");
        assertThatThrownBy(() -> next(reply)).hasMessageContaining("window_end " + windowEnd);
    }

    @Test
    void aReplyWhoseNextStepIsPastEveryClockSaysSo() {
        String sql = "SELECT home, COUNT(*) AS n FROM TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '5' SECOND)"
                + " GROUP BY window_end, home";
        homes.apply("", Homes.task("t", sql, ""));
        homes.run(10);
        Subscription reply = subscribe(1, null, Long.MAX_VALUE);

        assertThat(next(reply)).contains("\"from\":1}");
        assertThat(next(reply)).contains("\"from\":" + Long.MAX_VALUE);
        assertThat(next(reply)).isEmpty();
    }

    /** Returns the window_end of a decided result with readings. */
    private long decide(String value) {
        String sql = "SELECT home, " + value + " AS n FROM HOP GROUP BY window_end, home";
        homes.apply(", clock: manual, ahead: 1h", Homes.task("t", sql, ""));
        homes.simulation.await(homes.cluster.gateway(0).advanceClock("readings", START * 1000));
        long windowEnd = homes.send(START * 1000, 0, 1, homes.loads);
        homes.run(1);
        homes.simulation.await(homes.cluster.gateway(0).advanceClock("readings", (START + 100) * 1000));
        homes.run(5);
        return windowEnd;
    }

    private Subscription subscribe(long from, Long until, long step) {
        Gateway gateway = homes.cluster.gateway(0);
        ResultQuery.Tracking tracking = new ResultQuery.Tracking(gateway.clusterId(), null, true);
        ResultQuery query =
                new ResultQuery(from, until, ALL, Long.MAX_VALUE, step, List.of(), false, HashRange.ALL, tracking);
        return homes.simulation.await(gateway.subscribe("t", query));
    }

    private String next(Subscription subscription) {
        return new String(homes.simulation.await(subscription.next()), UTF_8);
    }
}
