package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.platform.sim.SimulatedDisk;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** Through more than a cluster survives, each result counts every acknowledged reading, or is labelled. */
class RandomLossesTest {
    private static final int LATENESS_SECONDS = 20;
    /** Damage in a log's last eight writes looks like a loss of power. */
    private static final int WRITES_PAST_DAMAGE = 12;

    private Grid grid;
    private Random random;
    private long first;
    private long nextHome;

    static LongStream seeds() {
        return Seeds.of("losses.seeds", "1-6");
    }

    /** One node is cut off, so that only the damaged logs have the newest readings. */
    @ParameterizedTest
    @MethodSource("seeds")
    void damageAtSeveralNodes(long seed) {
        start(seed, "");
        List<Integer> nodes = new ArrayList<>(List.of(0, 1, 2));
        Collections.shuffle(nodes, random);
        List<Integer> damaged = nodes.subList(0, seed % 3 == 0 ? 1 : 2);
        grid.simulation.network().isolate(grid.cluster.machine(nodes.getLast()).address());
        grid.run(3);
        List<Runnable> flips = new ArrayList<>();
        for (int node : damaged) {
            sendUntilSaved(1 + random.nextInt(3));
            SimulatedDisk disk = grid.cluster.machine(node).disk();
            String log = disk.paths().stream()
                    .filter(path -> path.startsWith("raft/log/"))
                    .max(Comparator.comparingLong(disk::size))
                    .orElseThrow();
            // In the checksum, the length, the version or the stamp of the next frame.
            long position = disk.size(log) + random.nextInt(17);
            flips.add(() -> disk.flipByte(log, position));
        }
        sendUntilSaved(WRITES_PAST_DAMAGE);
        nodes.subList(0, 2).forEach(node -> grid.cluster.machine(node).kill());
        flips.forEach(Runnable::run);
        grid.simulation.network().healAll();
        nodes.subList(0, 2).forEach(grid.cluster::restart);
        grid.run(5);
        long last = now();

        if (damaged.size() > 1 && !grid.cluster.status(damaged.getFirst()).serving()) {
            assertThat(grid.cluster.status(damaged.getFirst()).reasons()).anyMatch(it -> it.contains("Damaged logs"));
            TwoLostNodes.removeBesideAnother(grid, nodes.getLast(), damaged.getLast());
        }
        grid.cluster.awaitServing();

        assertThat(labelledThrough(last, LATENESS_SECONDS + 10) > 0).isEqualTo(damaged.size() > 1);
    }

    /** The senders have had their verdicts from disks that then go back. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aSparseStreamThroughAReturnOfAllDisks(long seed) {
        start(seed, ", outage: {below: 0.95, lateness: 90s}");
        double share = 0.1 + 0.4 * random.nextDouble();
        sendSparsely(random.nextInt(30), share);
        List<SimulatedDisk.Copy> copies = copyAll();
        sendSparsely(2, 0);
        sendUntilSaved(1);
        sendSparsely(1 + random.nextInt(8), share);
        long last = now();
        returnTo(copies);
        sendSparsely(10, share);

        assertThat(labelledThrough(last, 90)).isPositive();
    }

    @Test
    @ExpectedToFail(value = "a second with its usual readings counts as filled", withExceptions = AssertionError.class)
    void evenTheSecondInWhichTheyWereCopied() {
        start(1, ", outage: {below: 0.95, lateness: 90s}");
        grid.simulation.runFor(1_100 - grid.simulation.nowMs() % 1_000);
        sendSparsely(40, 1);
        sendUntilSaved(1);
        List<SimulatedDisk.Copy> copies = copyAll();
        sendUntilSaved(3);
        long last = now();
        returnTo(copies);

        labelledThrough(last, 100);
    }

    private List<SimulatedDisk.Copy> copyAll() {
        return IntStream.range(0, 3)
                .mapToObj(node -> grid.cluster.machine(node).disk().copy())
                .toList();
    }

    private void returnTo(List<SimulatedDisk.Copy> copies) {
        for (int node = 0; node < 3; node++) {
            grid.cluster.machine(node).kill();
            grid.cluster.machine(node).disk().restore(copies.get(node));
        }
        grid.run(1);
        IntStream.range(0, 3).forEach(grid.cluster::restart);
        grid.cluster.awaitServing();
    }

    private void start(long seed, String terms) {
        grid = new Grid(seed, 3);
        random = new Random(seed * 0x9E3779B97F4A7C15L);
        grid.apply("""
                streams:
                  readings: {columns: {ts: TIMESTAMP, home: BIGINT}, key: [home], time: ts, ahead: 2s, lateness: %ds, partitions: %d%s}
                tasks:
                  n:
                    sql: SELECT COUNT(*) AS n FROM TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND) GROUP BY window_end
                    contract: {ceiling: 22s}
                """.formatted(LATENESS_SECONDS, 1 + random.nextInt(3), terms));
        grid.run(5);
        first = now();
    }

    private void sendUntilSaved(int readings) {
        for (int sent = 0; sent < readings; sent++) {
            int before = saved().size();
            sendOne();
            while (saved().size() == before) {
                grid.simulation.runFor(20);
            }
        }
    }

    private void sendSparsely(int seconds, double shareOfSeconds) {
        for (int second = 0; second < seconds; second++) {
            if (random.nextDouble() < shareOfSeconds) {
                sendOne();
            }
            grid.run(1);
        }
    }

    private void sendOne() {
        grid.send("readings", List.of(Map.of("ts", grid.simulation.nowMs(), "home", nextHome++)));
    }

    /** After some seconds, checks the results that have no gap or doubt, and returns how many have one. */
    private int labelledThrough(long last, int seconds) {
        grid.run(seconds);
        Map<Long, Long> truth = new HashMap<>();
        saved().forEach(row -> truth.merge((Long) row.get("ts") / 1000 + 1, 1L, Long::sum));
        List<JsonNode> results = grid.results("n", first, last + 1);
        assertThat(results).hasSize((int) (last + 2 - first));
        int labelled = 0;
        for (JsonNode result : results) {
            if (result.get("quality").has("gap") || result.get("quality").has("doubts")) {
                labelled++;
            } else {
                assertThat(result.at("/rows/0/0").asLong(0))
                        .as("seed %d: %s", grid.simulation.seed(), result)
                        .isEqualTo(truth.getOrDefault(result.get("window_end").asLong(), 0L));
            }
        }
        return labelled;
    }

    private List<Map<String, Object>> saved() {
        return grid.streams.get("readings");
    }

    private long now() {
        return grid.simulation.nowMs() / 1000;
    }
}
