package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One large home borrows the other partitions' shares of max_rate, in a fleet too young for its rhythms to tell much. */
class LentShareTest {
    private static final int SMALL_HOMES = 200;
    private static final int LARGE_HOME_PLUGS = 1_000;
    private static final int PARCEL_PLUGS = 55;

    private final Homes homes = new Homes(1, 3);

    @Test
    void aPartitionThatHasLentAllItsShareStillHoldsASecondThatItLacks() {
        homes.apply(
                ", partitions: 10, max_rate: 1080, outage: {below: 0.95, lateness: 1m}",
                Homes.task("t", "SELECT COUNT(*) AS n FROM HOP GROUP BY window_end", ""));
        homes.simulation.runFor(1_200 - homes.simulation.nowMs() % 1000);
        // After these, the stream's count can hardly be under its least.
        for (int second = 0; second < 2; second++) {
            var _ = homes.send(homes.simulation.nowMs(), 1, 1, homes.loads);
            homes.run(1);
        }
        for (int second = 0; second < 10; second++) {
            var _ = homes.send(homes.simulation.nowMs(), 1, SMALL_HOMES, homes.loads);
            runLargeHome(660);
        }
        long missedMs = homes.simulation.nowMs();
        // More than the others can lend while they keep what they usually need.
        IntStream.range(0, 12).forEach(_ -> runLargeHome(770));

        // The second has room for only some of them.
        assertThat(sendSmallHomes(missedMs))
                .hasSize(9)
                .allMatch(verdicts ->
                        verdicts.count(Verdict.SAVED) + verdicts.count(Verdict.OVER_RATE) == verdicts.rows());
    }

    private void runLargeHome(int reporting) {
        long[] plugs = homes.simulation
                .random()
                .longs(0, LARGE_HOME_PLUGS)
                .distinct()
                .limit(reporting)
                .toArray();
        for (int from = 0; from < plugs.length; from += PARCEL_PLUGS) {
            homes.sendPlugs(homes.simulation.nowMs(), Arrays.stream(plugs, from, from + PARCEL_PLUGS));
            homes.simulation.runFor(50);
        }
        homes.simulation.runFor(1_200 - homes.simulation.nowMs() % 1000);
    }

    /** But for those beside the large home, whose partition lacks too little to tell. */
    private List<Verdicts> sendSmallHomes(long timeMs) {
        StreamRoute route = homes.simulation.await(homes.cluster.gateway(0).route("readings"));
        ReadingBatch batch = new ReadingBatch(route.schema(), SMALL_HOMES * Homes.PLUGS);
        for (int key = 0; key < SMALL_HOMES * Homes.PLUGS; key++) {
            int row = batch.addRow();
            batch.longs(0)[row] = timeMs;
            batch.longs(1)[row] = 1L + key / Homes.PLUGS;
            batch.longs(2)[row] = key % Homes.PLUGS;
        }
        ReadingBatch ofLargeHome = new ReadingBatch(route.schema(), 1);
        var _ = ofLargeHome.addRow();
        int large = route.split(ofLargeHome).getFirst().partition();
        return route.split(batch).stream()
                .filter(part -> part.partition() != large)
                .map(part -> homes.cluster
                        .gateway(0)
                        .ingest(route.id(), part.partition(), part.readings().encode()))
                .map(homes.simulation::await)
                .toList();
    }
}
