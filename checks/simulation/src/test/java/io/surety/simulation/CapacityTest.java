package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.api.FileSizes;
import io.surety.api.NodeSettings;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.SuretyException;
import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a cluster cannot hold is refused, with the limit named. No clock starts, so no replica does either. */
class CapacityTest {
    private static final String WINDOW = "TUMBLE(TABLE s0, DESCRIPTOR(ts), INTERVAL '1' SECOND)";
    private static final String SUMS = "SELECT home, SUM(load) FROM " + WINDOW + " GROUP BY window_end, home";

    private SimulatedCluster cluster = clusterOf(List.of("", "", ""));

    @Test
    void theFewestCoresSetALimitButOnlyOnGrowth() {
        apply(streams(1, 400));
        restartWithCores(cluster.id(0).equals(cluster.status(0).controller()) ? 1 : 0, 2);

        assertRefused(streams(1, 401), "401 partitions, and the limit is 256, at 128 for each core");
        apply(streams(1, 400).replace("3s", "2s") + tasks(0, 1, SUMS));
    }

    @Test
    void tooManyPartitionsAreRefusedUntilThereAreMoreNodes() {
        assertRefused(streams(3, 500), "1500 partitions, and the limit is 1024");
        apply(streams(3, 2));
        assertRefused(streams(3, 500), "1500 partitions, and the limit is 1024");

        cluster.addNode();
        cluster.addNode();
        cluster.awaitServing();

        apply(streams(3, 500));
    }

    @Test
    void aDrainThatWouldLeaveTheOthersTooManyPartitionsIsRefused() {
        cluster.addNode();
        int last = cluster.addNode();
        cluster.awaitServing();
        apply(streams(3, 500));

        // Each of the other four would hold 1,125.
        assertThatThrownBy(() -> cluster.simulation().await(cluster.gateway(0).drainNode(cluster.id(last), true)))
                .hasMessageContaining("the limit is 1024");
    }

    @Test
    void theOnlyNodeOfAZoneCountsAsHoldingEverything() {
        cluster = clusterOf(List.of("a", "b", "c", "b", "c", "b", "c"));

        assertRefused(streams(3, 500), "1500 partitions, and the limit is 1024");
        cluster.addNode("a");
        cluster.awaitServing();
        apply(streams(3, 500));
    }

    @Test
    void aNodeThatIsAwayCountsAsHoldingNothingNew() {
        cluster.addNode();
        int last = cluster.addNode();
        cluster.awaitServing();
        cluster.machine(last).kill();
        cluster.simulation().runFor(3_000);

        assertRefused(streams(3, 500), "1125 partitions, and the limit is 1024");
    }

    @Test
    void tooManyKeyedTasksForThePartitionsAreRefused() {
        assertRefused(streams(1, 500) + tasks(0, 20, SUMS), "and the limit is 8192");
    }

    @Test
    void theSmallestHeapSetsALimitButOnlyOnGrowth() {
        apply(streams(1, 400));
        int other = cluster.id(0).equals(cluster.status(0).controller()) ? 1 : 0;
        cluster.machine(other).kill();
        cluster.machine(other).setHeapBytes(192 << 20);
        cluster.restart(other);
        cluster.awaitServing();
        cluster.simulation().runFor(5_000);

        assertRefused(streams(1, 401), "the limit is 64 MiB, a third of the smallest heap");
        apply(streams(1, 400).replace("3s", "4s"));
    }

    @Test
    void aSmallNodeCanBeDrainedAndThenSetsNoLimit() {
        apply(streams(1, 400));
        int small = cluster.addNode();
        cluster.awaitServing();
        cluster.machine(small).kill();
        cluster.machine(small).setHeapBytes(192 << 20);
        cluster.restart(small);
        cluster.awaitServing();
        cluster.simulation().runFor(5_000);

        cluster.simulation().await(cluster.gateway(0).drainNode(cluster.id(small), true));
        apply(streams(1, 401));
    }

    @Test
    void aNodeCanBeReplacedInAClusterWithTooFewCores() {
        apply(streams(1, 300));
        cluster.addNode();
        cluster.awaitServing();
        restartWithCores(1, 2);

        cluster.simulation().await(cluster.gateway(0).drainNode(cluster.id(2), true));
    }

    @Test
    void aPlanThatDoublesAtEachStepIsRefused() {
        assertRefused(streams(1, 2) + tasks(0, 40, doubling(60)), "a query's plan may take 1 MiB");
    }

    @Test
    void plansThatFitOneByOneAreRefusedTogether() {
        assertRefused(streams(1, 2) + tasks(0, 20, doubling(1)), "may take 2 MiB in all");

        apply(streams(1, 2) + tasks(0, 3, doubling(1)));
        assertRefused(tasks(3, 4, doubling(1)), "may take 2 MiB in all");
    }

    @Test
    void tooManyTasksAreRefusedBeforeAnyIsCompiled() {
        assertRefused(streams(1, 2) + tasks(0, 257, "not SQL"), "at most 64 streams and 256 tasks");
    }

    /** Its machines have cores to spare, and so have those of the nodes that may be added. */
    private static SimulatedCluster clusterOf(List<String> zones) {
        Simulation simulation = new Simulation(1);
        IntStream.rangeClosed(1, 8)
                .forEach(node -> simulation.machine("n" + node + ":7402").setCores(16));
        return new SimulatedCluster(simulation, zones, FileSizes.DEFAULT, NodeSettings.FAN_OUT, NodeSettings.FAN_IN);
    }

    private void restartWithCores(int node, int cores) {
        cluster.machine(node).kill();
        cluster.machine(node).setCores(cores);
        cluster.restart(node);
        cluster.awaitServing();
        cluster.simulation().runFor(5_000);
    }

    /** Each column has about 2,000 terms. */
    private static String doubling(int columns) {
        return "WITH t0 AS (SELECT window_end, SUM(load) AS x FROM " + WINDOW + " GROUP BY window_end)"
                + join(0, 10, step -> ", t%d AS (SELECT window_end, x + x AS x FROM t%d)".formatted(step + 1, step), "")
                + " SELECT " + join(0, columns, column -> "x + %d AS c%d".formatted(column, column), ", ")
                + " FROM t10";
    }

    private static String streams(int count, int partitions) {
        String stream = "s%d: {columns: {ts: TIMESTAMP, home: BIGINT, load: BIGINT}, time: ts, key: [home],"
                + " lateness: 3s, clock: manual, partitions: %d}";
        return "streams: {" + join(0, count, index -> stream.formatted(index, partitions), ", ") + "}\n";
    }

    private static String tasks(int first, int count, String sql) {
        return "tasks: {" + join(first, count, index -> Homes.task("t" + index, sql, ""), ", ") + "}\n";
    }

    private static String join(int first, int count, IntFunction<String> item, String separator) {
        return IntStream.range(first, first + count).mapToObj(item).collect(Collectors.joining(separator));
    }

    private Manifest manifest() {
        return cluster.simulation().await(cluster.gateway(0).manifest());
    }

    private void apply(String text) {
        cluster.simulation().await(cluster.gateway(0).apply(ManifestCompiler.compile(text, manifest()), false));
    }

    private void assertRefused(String text, String limit) {
        Manifest before = manifest();
        assertThatThrownBy(() -> apply(text))
                .isInstanceOfSatisfying(
                        SuretyException.class,
                        refusal -> assertThat(refusal.code().httpStatus()).isEqualTo(400))
                .hasMessageContaining(limit);
        assertThat(manifest()).isEqualTo(before);
    }
}
