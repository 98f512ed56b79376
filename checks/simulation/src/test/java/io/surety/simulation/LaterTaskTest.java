package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.Applied;
import io.surety.api.ClusterStatus;
import io.surety.api.Gateway;
import io.surety.api.ResultQuery;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.sql.ManifestCompiler;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A task is added to a stream that holds all of its ten minutes of readings, beside one with a short window. */
class LaterTaskTest {
    private static final long START = 1_700_000_000;

    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);
    private final Simulation simulation = cluster.simulation();

    @BeforeEach
    void fill() {
        apply("streams: {meters: {columns: {ts: TIMESTAMP, meter: BIGINT, load: BIGINT}, time: ts, key: [meter],"
                + " lateness: 1s, ahead: 1h, remember: 1d, clock: manual, partitions: 1}}");
        simulation.await(gateway().advanceClock("meters", START * 1000));
        addMedian("short", "load", 10);
        StreamRoute route = simulation.await(gateway().route("meters"));
        ReadingBatch batch = new ReadingBatch(route.schema(), 600);
        for (long second = START; second < START + 600; second++) {
            int row = batch.addRow();
            batch.longs(0)[row] = second * 1000;
            batch.longs(2)[row] = second - START;
        }
        simulation.await(gateway().ingest(route.id(), 0, batch.encode()));
        simulation.await(gateway().advanceClock("meters", (START + 601) * 1000));
        simulation.runFor(20_000);
    }

    @Test
    void itStartsAtTheFirstSlide() {
        assertThat(addMedian("long", "load + 1", 300)).isEqualTo(START);
    }

    @Test
    void itStartsAtTheFirstSlideThoughItSharesItsCounts() {
        assertThat(addMedian("long", "load", 300)).isEqualTo(START);

        assertThat(median("long", START + 300)).isEqualTo(149);
        assertThat(median("long", START + 600)).isEqualTo(449);
        assertThat(median("short", START + 600)).isEqualTo(594);
    }

    @Test
    void eitherOfTwoSetsOfCountsCanGoWithItsTask() {
        addMedian("long", "load", 300);
        simulation.await(gateway().deleteTask("short"));
        simulation.runFor(20_000);
        addMedian("short", "load", 10);
        simulation.await(gateway().deleteTask("long"));
        simulation.await(gateway().advanceClock("meters", (START + 606) * 1000));

        assertThat(median("short", START + 10)).isEqualTo(4);
        assertThat(median("short", START + 605)).isEqualTo(597);
        assertThat(cluster.status(0).streams().getFirst().valueRanges().stream()
                        .map(ClusterStatus.RangeStatus::measure)
                        .distinct())
                .hasSize(1);
    }

    /** Each task's 30 sets of counts take 6 MiB on a node, where the limit is 32. */
    @Test
    void withNoRoomForMoreCountsItSharesAndStartsLater() {
        for (int node = 0; node < cluster.size(); node++) {
            cluster.machine(node).kill();
            cluster.machine(node).setHeapBytes(96 << 20);
            cluster.restart(node);
        }
        cluster.awaitServing();
        String medians =
                IntStream.range(0, 30).mapToObj(step -> "load + " + step).collect(Collectors.joining("), MEDIAN("));
        List<Long> starts = new ArrayList<>();
        for (int task = 0; task < 7; task++) {
            starts.add(addMedian("t" + task, medians, 10));
            simulation.runFor(10_000);
        }

        assertThat(starts.get(1)).isEqualTo(START);
        assertThat(starts.getLast()).isGreaterThan(START);
        assertThat(cluster.status(0).streams().getFirst().valueRanges()).hasSizeLessThan((32 << 10) / 67);
    }

    /** Every step is made slow, so that the workers cannot keep up with a backfill. */
    @Test
    void neitherSetOfCountsDelaysAHigherPriority() {
        String medians =
                IntStream.range(1, 9).mapToObj(step -> "load + " + step).collect(Collectors.joining("), MEDIAN("));
        addMedian("first", medians, 10);
        simulation.runFor(20_000);
        assertThat(addMedian("later", medians, 10)).isEqualTo(START);
        Homes homes = new Homes(cluster);
        homes.count = 1;
        homes.apply(
                ", partitions: 1",
                Homes.task("urgent", "SELECT MEDIAN(load) AS m FROM HOP GROUP BY window_end", ", priority: 10"));
        homes.keepSending();
        homes.run(10);

        long from = homes.now();
        for (int node = 0; node < cluster.size(); node++) {
            cluster.machine(node).setLightTaskCostUs(5_000);
            cluster.machine(node).setTaskCostUs(20_000);
        }
        for (int second = 1; second <= 30; second++) {
            var _ = gateway().advanceClock("meters", (START + 601 + 20L * second) * 1000);
            homes.run(1);
        }

        assertThat(homes.results("urgent", from, from + 20))
                .noneMatch(result -> result.at("/quality/delayed").asBoolean());
    }

    private long median(String task, long windowEnd) {
        return Results.read(cluster, 1, task, Homes.query(windowEnd, windowEnd, ResultQuery.Rows.ALL))
                .getFirst()
                .at("/rows/0/0")
                .asLong();
    }

    /** Returns its first window_end. */
    private Long addMedian(String name, String of, int seconds) {
        String sql = ("SELECT MEDIAN(%s) FROM HOP(TABLE meters, DESCRIPTOR(ts), INTERVAL '1' SECOND,"
                        + " INTERVAL '%d' SECOND(3)) GROUP BY window_end")
                .formatted(of, seconds);
        return apply("tasks: {%s: {sql: \"%s\", contract: {ceiling: 3s}}}".formatted(name, sql))
                .tasks()
                .getFirst()
                .fromSlide();
    }

    private Applied apply(String manifest) {
        return simulation.await(gateway()
                .apply(
                        ManifestCompiler.compile(
                                manifest, simulation.await(gateway().manifest())),
                        false));
    }

    private Gateway gateway() {
        return cluster.gateway(0);
    }
}
