package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ResultQuery;
import io.surety.api.Subscription;
import io.surety.platform.Disk;
import io.surety.platform.sim.SimulatedMachine;
import io.surety.query.Json;
import io.surety.storage.CheckedFile;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Tasks share windows, and one that loads or is stuck must not hold up the others. */
class TaskIsolationTest {
    private static final String SUMS = "SELECT home, SUM(load) AS s FROM HOP GROUP BY window_end, home";

    @Test
    void aNewMedianDoesNotDelayASumOfTheSameWindow() {
        Homes homes = new Homes(1, 3);
        homes.windowSeconds = 36_000;
        homes.count = 1;
        // Every step is made slow, so that loading takes seconds. A result's own steps then take most of one.
        String sum = Homes.task("total", "SELECT SUM(load) AS s FROM HOP GROUP BY window_end", "")
                .replace("ceiling: 4s", "ceiling: 5s");
        homes.apply(", partitions: 1, ahead: 12h, clock: manual", sum);
        backfill(homes, homes.now() - homes.windowSeconds - 5, homes.windowSeconds);
        homes.apply(", partitions: 1, ahead: 12h, clock: wall", sum);
        homes.keepSending();
        homes.run(10);

        long from = homes.now();
        IntStream.range(0, 3).forEach(node -> homes.cluster.machine(node).setLightTaskCostUs(30_000));
        homes.apply(
                ", partitions: 1, ahead: 12h, clock: wall",
                sum,
                Homes.task("middle", "SELECT MEDIAN(load) AS m FROM HOP GROUP BY window_end", ""));
        // Any longer, and machines this slow would fall behind with no loading at all.
        homes.run(5);
        IntStream.range(0, 3).forEach(node -> homes.cluster.machine(node).setLightTaskCostUs(0));
        homes.run(10);

        assertThat(homes.results("total", from - 2, from + 10))
                .noneMatch(result -> result.at("/quality/delayed").asBoolean());
        assertThat(homes.status("middle").newest()).isGreaterThan(from);
    }

    @Test
    void manyWeakMediansDelayNeitherAStrongTaskNorIngest() {
        Homes homes = new Homes(1, 3);
        homes.count = 6;
        List<String> tasks = new ArrayList<>(List.of(Homes.task("strong", SUMS, ", priority: 10")));
        for (int filter = 0; filter < 30; filter++) {
            tasks.add(Homes.task(
                    "weak" + filter,
                    "SELECT MEDIAN(load) AS m FROM HOP WHERE load > " + filter + " GROUP BY window_end",
                    ""));
        }
        homes.apply(", partitions: 2", tasks.toArray(String[]::new));
        homes.keepSending();
        homes.run(8);
        long from = homes.now();
        IntStream.range(0, 3).forEach(node -> homes.cluster.machine(node).setLightTaskCostUs(2_000));
        homes.run(15);
        long weakLag = homes.status("weak29").lagSeconds();
        IntStream.range(0, 3).forEach(node -> homes.cluster.machine(node).setLightTaskCostUs(0));

        assertThat(weakLag).as("seconds that a weak task is behind").isGreaterThan(1);
        assertThat(homes.results("strong", from, from + 10))
                .allMatch(result -> !result.at("/quality/delayed").asBoolean()
                        && result.at("/slide_readings").asInt() == homes.count * Homes.PLUGS);
    }

    @Test
    void readersOfHistoryDoNotDelayALiveSubscriber() {
        Homes homes = new Homes(1, 3);
        homes.count = 2;
        homes.apply(", partitions: 1", Homes.task("sums", SUMS, ""));
        homes.keepSending();
        long first = homes.now() + 1;
        homes.run(450);
        Subscription live = homes.simulation.await(homes.cluster
                .gateway(0)
                .subscribe("sums", Homes.query(homes.now(), Long.MAX_VALUE >> 32, ResultQuery.Rows.ALL)));
        homes.simulation.await(live.next());
        homes.cluster.machine(0).setLightTaskCostUs(2_000);
        IntStream.range(0, 100).forEach(reader -> rereadForEver(homes, first + 4L * reader));

        for (int result = 0; result < 5; result++) {
            JsonNode line = Json.MAPPER.readTree(homes.simulation.await(live.next()));

            assertThat(homes.simulation.nowMs() - line.at("/decided_at").asDouble() * 1000)
                    .isLessThan(100);
        }
    }

    /** An empty checkpoint passes its checksum, and throws when it is read. */
    @Test
    void anOperatorThatThrowsEndsNeitherItsNodeNorAnotherTask() {
        Homes homes = new Homes(1, 3);
        homes.count = 2;
        homes.apply(", partitions: 1", Homes.task("a", SUMS, ""), Homes.task("b", SUMS, ""));
        homes.keepSending();
        homes.run(5);
        for (int node = 0; node < 3; node++) {
            SimulatedMachine machine = homes.cluster.machine(node);
            machine.outliveDefects();
            machine.kill();
            Disk disk = machine.boot().disk();
            String rows = disk.list("feeds").stream()
                    .filter(name -> name.startsWith("rows-"))
                    .sorted()
                    .findFirst()
                    .orElseThrow();
            homes.simulation.await(CheckedFile.write(disk, "feeds/" + rows + "/operators", 1, new byte[0]));
            machine.kill();
            homes.cluster.restart(node);
            homes.run(3);
        }
        long from = homes.now();
        homes.run(10);

        assertThat(IntStream.range(0, 3))
                .allMatch(node -> homes.cluster.machine(node).isUp());
        assertThat(homes.results("b", from, from + 4))
                .allMatch(result -> result.at("/rows").size() == homes.count);
        assertThat(homes.results("a", from, from + 4))
                .allMatch(result -> result.at("/rows").size() == homes.count);
    }

    @Test
    void aTaskThatIsStuckForHoursHoldsUpNoOtherAndThenMakesEveryResult() {
        Homes homes = new Homes(1, 12);
        homes.count = 1;
        homes.apply(
                ", ahead: 3h, clock: manual, partitions: 1",
                Homes.task("healthy", "SELECT COUNT(*) AS n FROM HOP GROUP BY window_end", ""),
                Homes.task("stuck", "SELECT COUNT(*) AS n FROM HOP WHERE load > 0 GROUP BY window_end", ""));
        long start = 1_700_000_000;
        homes.simulation.await(homes.cluster.gateway(0).advanceClock("readings", start * 1000));
        homes.run(2);
        homes.pause(homes.stream().valueRanges().getLast().replicas(), 12_000);

        long end = backfill(homes, start, 10_000);
        assertThat(homes.status("stuck").newest())
                .satisfiesAnyOf(
                        newest -> assertThat(newest).isNull(),
                        newest -> assertThat(newest).isLessThanOrEqualTo(start));
        assertThat(homes.status("healthy").newest()).isEqualTo(end);

        homes.run(20);
        assertThat(homes.results("stuck", start + homes.windowSeconds, end))
                .allMatch(result -> result.at("/globals/n").asInt() == homes.windowSeconds * Homes.PLUGS);
    }

    /** Reads a few results from a slide, again and again. */
    private static void rereadForEver(Homes homes, long from) {
        var _ = homes.cluster
                .gateway(0)
                .subscribe("sums", Homes.query(from, from + 10, ResultQuery.Rows.ALL))
                .thenCompose(reading -> reading.next().whenComplete((_, _) -> reading.close()))
                .whenComplete((_, _) -> homes.simulation.schedule(1, () -> rereadForEver(homes, from)));
    }

    /** Fills and closes so many seconds, and returns the last slide. */
    private static long backfill(Homes homes, long start, int seconds) {
        homes.simulation.await(homes.cluster.gateway(0).advanceClock("readings", start * 1000));
        homes.sendSeconds(start, seconds);
        homes.run(1);
        homes.simulation.await(homes.cluster.gateway(0).advanceClock("readings", (start + seconds + 3) * 1000));
        homes.run(4);
        return start + seconds;
    }
}
