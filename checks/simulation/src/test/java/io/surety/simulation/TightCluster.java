package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.Gateway;
import io.surety.platform.HeapBudget;
import io.surety.platform.sim.SimulatedDisk;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.Verdict;
import io.surety.sql.ManifestCompiler;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Three nodes with little heap or disk. A small live task of priority 10 must come through whatever is done to the stream
 * meters and the table models, whose clocks are manual.
 */
final class TightCluster {
    static final long START = 1_699_999_200;

    private static final String SOURCES = """
    streams:
      meters: {columns: {ts: TIMESTAMP, meter: BIGINT, model: BIGINT, load: BIGINT}, key: [meter, model], partitions: %d, TERMS}
    tables:
      models: {columns: {ts: TIMESTAMP, id: BIGINT, maker: VARCHAR, note: VARCHAR}, key: [id], partitions: 1, TERMS}
    """.replace("TERMS", "time: ts, lateness: 1s, clock: manual");

    final Homes homes;
    private final long firstLive;

    TightCluster(long seed, long heapBytes, int partitions) {
        homes = new Homes(seed, 3);
        restartAll(heapBytes);
        homes.apply(
                ", partitions: 1",
                Homes.task("vital", "SELECT plug, COUNT(*) AS n FROM HOP GROUP BY window_end, plug", ", priority: 10"));
        setPartitions(partitions);
        advance("meters", 0);
        homes.keepSending();
        firstLive = homes.now() + homes.windowSeconds;
    }

    void setPartitions(int partitions) {
        apply(SOURCES.replace("%d", Integer.toString(partitions)));
    }

    static String hop(String source, int seconds) {
        return "HOP(TABLE %s, DESCRIPTOR(%s), INTERVAL '1' SECOND, INTERVAL '%d' SECOND(4))"
                .formatted(
                        source, source.equals("meters") || source.equals("readings") ? "ts" : "window_time", seconds);
    }

    void addTask(String name, String sql, int priority) {
        apply("tasks: {%s: {sql: \"%s\", contract: {ceiling: 5s, priority: %d}}}".formatted(name, sql, priority));
    }

    void apply(String manifest) {
        homes.simulation.await(gateway()
                .apply(
                        ManifestCompiler.compile(
                                manifest, homes.simulation.await(gateway().manifest())),
                        false));
    }

    void advance(String source, long second) {
        homes.simulation.await(gateway().advanceClock(source, (START + second) * 1000));
    }

    /** Saves a row for each of some keys. A meter's model has its own number, and other values are random. */
    void send(String source, long second, long firstKey, int keys) {
        send(source, second, firstKey, keys, false);
    }

    void delete(String table, long second, long firstKey, int keys) {
        send(table, second, firstKey, keys, true);
    }

    private void send(String source, long second, long firstKey, int keys, boolean deletes) {
        StreamRoute route = homes.simulation.await(gateway().route(source));
        RandomGenerator random = homes.simulation.random();
        ReadingBatch batch = new ReadingBatch(route.schema(), 0);
        for (long key = firstKey; key < firstKey + keys; key++) {
            int row = batch.addRow();
            batch.longs(0)[row] = (START + second) * 1000;
            batch.longs(1)[row] = key;
            if (deletes) {
                batch.setNull(row, 2);
                batch.setNull(row, 3);
            } else if (route.schema().ofTable()) {
                byte[] note = new byte[120];
                random.nextBytes(note);
                batch.strings(2)[row] = "maker " + key % 2;
                batch.strings(3)[row] = HexFormat.of().formatHex(note);
            } else {
                batch.longs(2)[row] = key;
                batch.longs(3)[row] = random.nextLong(1L << 48);
            }
            if (batch.size() == 1_000 || key == firstKey + keys - 1) {
                for (ReadingBatch.Part part : route.split(batch)) {
                    assertThat(homes.simulation
                                    .await(gateway()
                                            .ingest(
                                                    route.id(),
                                                    part.partition(),
                                                    part.readings().encode()))
                                    .count(Verdict.SAVED))
                            .isEqualTo(part.readings().size());
                }
                batch = new ReadingBatch(route.schema(), 0);
            }
        }
    }

    /** Runs on, and requires that every node stays within its budget. */
    void run(int seconds) {
        for (int second = 0; second < seconds; second++) {
            homes.run(1);
            for (int node = 0; node < 3; node++) {
                HeapBudget heap = homes.cluster.gateway(node).heap();
                assertThat(heap.usedBytes()).isLessThan(mostBytes());
            }
        }
    }

    /** The budget, with what may pass it for a moment. */
    long mostBytes() {
        return gateway().heap().limitBytes() * 115 / 100;
    }

    void forEachDisk(Consumer<SimulatedDisk> action) {
        IntStream.range(0, 3)
                .forEach(node -> action.accept(homes.cluster.machine(node).disk()));
    }

    void restartAll(long heapBytes) {
        for (int node = 0; node < 3; node++) {
            homes.cluster.machine(node).kill();
            homes.cluster.machine(node).setHeapBytes(heapBytes);
            homes.cluster.restart(node);
        }
        homes.cluster.awaitServing();
    }

    JsonNode rowsAt(String task, long second) {
        assertThat(homes.status(task).newest()).as("%s", homes.status(task)).isGreaterThanOrEqualTo(START + second);
        return homes.results(task, START + second, START + second).getFirst().get("rows");
    }

    /** Returns the live task's results, none of which may be late. */
    List<JsonNode> vitalResults() {
        assertThat(homes.status("vital").state())
                .as("%s", homes.status("vital"))
                .isEqualTo("running");
        List<JsonNode> results = homes.results("vital", firstLive, homes.now() - 5);
        assertThat(results).noneMatch(result -> result.at("/quality/delayed").asBoolean());
        return results;
    }

    void assertWaits(String task, String... words) {
        assertThat(homes.status(task).waitingFor()).contains(words);
        assertThat(homes.status(task).state()).isEqualTo("waiting");
    }

    Gateway gateway() {
        return homes.cluster.gateway(0);
    }
}
