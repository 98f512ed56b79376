package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.api.Applied;
import io.surety.api.Gateway;
import io.surety.api.ResultQuery;
import io.surety.api.ResultsGoneException;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The SQL whose meaning depends on the cluster too: global aggregates, and where windows end. */
class SqlOnClusterTest {
    /** A multiple of 1,000. */
    private static final long T = 1_700_000_000;

    private static final int HOMES = 12;
    private static final String SECOND = "TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND)";
    private static final String SHIFTED =
            "HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '10' SECOND, INTERVAL '20' SECOND, INTERVAL '-3' SECOND)";
    private static final String HOME_AND_FLEET = """
            SELECT n, total, TIMESTAMPDIFF(SECOND, oldest, window_end) AS age
            FROM (SELECT window_end, COUNT(*) AS n, MIN(ts) AS oldest FROM $W WHERE home = 0 GROUP BY window_end, home)
            JOIN (SELECT window_end, SUM(load) AS total FROM $W GROUP BY window_end) USING (window_end)""".replace("$W", SHIFTED).replace('\n', ' ');

    private final SimulatedCluster cluster = new SimulatedCluster(5, 3);
    private final Simulation simulation = cluster.simulation();
    private final Manifest stream = ManifestCompiler.compile("""
            streams:
              readings:
                columns: {ts: TIMESTAMP, home: BIGINT, plug: VARCHAR, load: BIGINT}
                time: ts
                key: [home, plug]
                lateness: 1s
                remember: 10s
                clock: manual
            """, new Manifest(List.of(), List.of()));

    @BeforeEach
    void createStream() {
        cluster.awaitServing();
        simulation.await(gateway().apply(stream, false));
    }

    @Test
    void globalAggregatesHoldAtTheEndsOfTheRange() {
        apply(
                "wide",
                "SELECT AVG(load), SUM(CAST(load AS DOUBLE)), PERCENTILE_DISC(1) WITHIN GROUP (ORDER BY load DESC) FROM "
                        + SECOND + " GROUP BY window_end",
                "1h");
        send(T, Long.MIN_VALUE, Long.MIN_VALUE);
        advance(T + 2);

        assertThat(read("wide", T + 1, T + 1, 1))
                .containsExactly("1 [[-9.223372036854776E18,-1.8446744073709552E19,-9223372036854775808]]");
    }

    @Test
    void aValueThatManyPartitionsHoldIsCountedOnceUntilItExpires() {
        apply(
                "distinct",
                "SELECT COUNT(DISTINCT load), COUNT(DISTINCT home), COUNT(DISTINCT plug), COUNT(*), AVG(load * 0.1) FROM"
                        + " HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '2' SECOND) GROUP BY window_end",
                "1h");
        send(T, 1, 1, 1, 1, 1, 1);
        send(T + 1, 1, 4, 4);
        advance(T + 5);

        assertThat(read("distinct", T + 1, T + 4, 1))
                .containsExactly("1 [[1,6,2,6,0.1]]", "2 [[2,6,2,9,0.16666666666666666]]", "3 [[2,3,2,3,0.3]]", "4 []");
    }

    @Test
    void offsetWindowsEndAtTheirOffset() {
        apply("shifted", HOME_AND_FLEET, "1h");
        replay(T, T + 40);
        advance(T + 60);

        assertThat(read("shifted", T, T + 59, 1))
                .containsExactly(
                        "7 [[7,84,7]]",
                        "17 [[17,204,17]]",
                        "27 [[20,240,20]]",
                        "37 [[20,240,20]]",
                        "47 [[13,156,20]]",
                        "57 [[3,36,20]]");
        assertThat(read("shifted", T + 17, T + 59, 20))
                .extracting(line -> line.substring(0, 2))
                .containsExactly("17", "37", "57");
        assertThat(read("shifted", T, T + 59, 20))
                .as("steps from between two windows' ends")
                .containsExactly("7 [[7,84,7]]", "27 [[20,240,20]]", "47 [[13,156,20]]");
    }

    @Test
    void anOffsetTaskWarmsUpAndIsRetainedByItsOwnWindows() {
        replay(T, T + 1);
        replay(T + 400, T + 420);
        simulation.runFor(10_000);
        advance(T + 500);
        simulation.runFor(10_000);
        String longWindows = HOME_AND_FLEET.replace("'20' SECOND", "'100' SECOND(3)");

        // Readings are kept for the 10 s of remember and a margin of 60 s, so from T + 429 on.
        assertThat(apply("late", longWindows, "30s").fromSlide()).isEqualTo(T + 537);
        assertThat(cluster.status(0).tasks().getFirst().state()).isEqualTo("warming_up");

        replay(T + 500, T + 540);
        assertThat(read("late", T, T + 537, 1)).containsExactly("537 [[37,444,37]]");

        replay(T + 800, T + 820);
        simulation.runFor(60_000);
        assertThatThrownBy(() -> read("late", T + 537, T + 817, 1))
                .isInstanceOfSatisfying(
                        ResultsGoneException.class,
                        gone -> assertThat(gone.oldest()).isEqualTo(T + 787));
        assertThat(read("late", T + 787, T + 817, 1))
                .containsExactly("787 []", "797 []", "807 [[7,84,7]]", "817 [[17,204,17]]");
    }

    private Applied.Change apply(String name, String sql, String retain) {
        String text = "tasks: {%s: {sql: \"%s\", contract: {ceiling: 6s}, retain: %s}}".formatted(name, sql, retain);
        return simulation
                .await(gateway().apply(ManifestCompiler.compile(text, stream), false))
                .tasks()
                .getFirst();
    }

    /** Every home reports a load of 1 each second. */
    private void replay(long from, long until) {
        long[] loads = new long[HOMES];
        Arrays.fill(loads, 1);
        for (long second = from; second < until; second++) {
            send(second, loads);
        }
    }

    /** One reading from each of the first homes. */
    private void send(long second, long... loads) {
        advance(second);
        StreamRoute route = simulation.await(gateway().route("readings"));
        ReadingBatch batch = new ReadingBatch(route.schema(), loads.length);
        for (int home = 0; home < loads.length; home++) {
            int row = batch.addRow();
            batch.longs(0)[row] = second * 1000;
            batch.longs(1)[row] = home;
            batch.strings(2)[row] = home % 2 == 0 ? "oven" : "lamp";
            batch.longs(3)[row] = loads[home];
        }
        for (ReadingBatch.Part part : route.split(batch)) {
            simulation.await(gateway()
                    .ingest(route.id(), part.partition(), part.readings().encode()));
        }
    }

    private void advance(long second) {
        simulation.await(gateway().advanceClock("readings", second * 1000));
    }

    /** Each result's seconds past T, and its rows. */
    private List<String> read(String task, long from, long until, long step) {
        ResultQuery query = new ResultQuery(from, until, ResultQuery.Rows.ALL, Long.MAX_VALUE, step, List.of(), false);
        return Results.read(cluster, 1, task, query).stream()
                .map(result -> (result.get("window_end").asLong() - T) + " " + result.get("rows"))
                .toList();
    }

    private Gateway gateway() {
        return cluster.gateway(0);
    }
}
