package io.surety.simulation;

import static io.surety.simulation.TightCluster.hop;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A second that is large for the heap goes from one step to the next in pages, since nothing on its way is charged. */
class LargeSharesTest {
    private static final int METERS = 20_000;

    @ParameterizedTest
    @CsvSource({"false, 2, 0", "false, 2, 1", "false, 2, 2", "true, 20, 0", "true, 20, 1"})
    void eachRowCountsOnceThoughANodeFailsBetweenPages(boolean toAJoin, int pagesBefore, int failing) {
        TightCluster tight = new TightCluster(1, 256 << 20, 2);
        tight.advance("models", 0);
        tight.send("models", 0, 0, METERS);
        tight.advance("models", 1_000);
        String joined = hop("meters", 1) + " AS m JOIN models FOR SYSTEM_TIME AS OF m.ts ON model = id";
        tight.addTask(
                "noted",
                "SELECT maker, note, COUNT(*) AS one, MEDIAN(load) AS w FROM " + joined
                        + " GROUP BY window_end, maker, note",
                0);
        tight.addTask(
                "reader",
                toAJoin
                        ? "SELECT COUNT(*) AS n FROM noted a JOIN noted b ON a.window_end = b.window_end AND a.maker = b.maker AND a.note = b.note WHERE a.one = 1 GROUP BY a.window_end"
                        : "SELECT SUM(one) AS n FROM noted GROUP BY window_end",
                0);
        // A node asks itself before a cold one, which the network would not show.
        tight.homes.run(70);
        AtomicInteger pages = new AtomicInteger();
        tight.homes.simulation.network().eavesdrop((_, message) -> {
            if (new String(message, StandardCharsets.ISO_8859_1).contains("partition.share-page")) {
                pages.incrementAndGet();
            }
        });
        tight.send("meters", 0, 0, METERS);
        tight.advance("meters", 2);
        assertThat(tight.homes.simulation.runUntil(() -> pages.get() >= pagesBefore, 5_000))
                .isTrue();

        tight.homes.cluster.machine(failing).kill();
        tight.homes.run(3);
        tight.homes.cluster.restart(failing);
        tight.homes.run(15);
        assertThat(tight.rowsAt("reader", 1).at("/0/0").asLong()).isEqualTo(METERS);
    }
}
