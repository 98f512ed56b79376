package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.cluster.services.PartitionCalls;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Tasks come and go beside one that runs throughout. The loads are 0 to 119 in every second. */
class StableRootsTest {
    private static final String RUNNING =
            Homes.task("running", "SELECT home, SUM(load) AS s FROM HOP GROUP BY window_end, home", "");

    private final Homes homes = new Homes(1, 3);
    private int questions;

    @BeforeEach
    void start() {
        homes.loads = (home, plug) -> 2 * home + plug;
        homes.apply("", RUNNING, percentile(50));
        homes.keepSending();
        homes.run(20);
    }

    /** A root that starts has to ask every partition how far its rows are. */
    @Test
    void theRunningRootAsksNothingAgain() {
        homes.simulation.network().eavesdrop((_, message) -> {
            if (new String(message, StandardCharsets.ISO_8859_1).contains(PartitionCalls.ROWS_REACHED.name())) {
                questions++;
            }
        });
        homes.run(10);
        int whenQuiet = questions;
        long untilMs = homes.simulation.nowMs() + 10_000;
        for (int percent = 1; percent <= 5; percent++) {
            homes.apply("", percentile(percent));
            homes.simulation.await(homes.cluster.gateway(0).deleteTask("p" + percent));
        }
        homes.simulation.runFor(untilMs - homes.simulation.nowMs());

        assertThat(whenQuiet).isPositive();
        assertThat(questions - whenQuiet).isEqualTo(whenQuiet);
    }

    @Test
    void aTaskThatJoinsASearchGetsItsOwnQuantileAtAnyMomentOfTheSecond() {
        long from = homes.now();
        for (int percent = 5; percent < 50; percent += 5) {
            homes.simulation.runFor(1_000 - homes.simulation.nowMs() % 1000 + percent - 20);
            homes.apply("", percentile(percent));
        }
        homes.run(10);
        long until = homes.now() - 5;

        for (int percent = 5; percent <= 50; percent += 5) {
            long first = Math.max(from, homes.status("p" + percent).first());
            for (JsonNode result : homes.results("p" + percent, first, until)) {
                assertThat(result.at("/rows/0/0").asLong()).isEqualTo(percent * 120L / 100 - 1);
                assertThat(result.at("/quality/delayed").asBoolean()).isFalse();
            }
        }
    }

    private static String percentile(int percent) {
        return Homes.task(
                "p" + percent,
                "SELECT PERCENTILE_DISC(0.%02d) WITHIN GROUP (ORDER BY load) AS p FROM HOP GROUP BY window_end"
                        .formatted(percent),
                "");
    }
}
