package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.api.FileSizes;
import io.surety.api.Gateway;
import io.surety.api.ResultQuery;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.NullCodes;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Columns are appended to a live stream. Each plug has a sender of its own, which sends as many of them as its number says. */
class AppendedColumnsTest {
    private static final int HOMES = 30;
    private static final int PLUGS = 3;
    private static final int WINDOW = 40;
    private static final int LOAD = 3;
    private static final int VOLTS = 4;
    private static final int AMPS = 5;
    private static final String ONE = ", volts: BIGINT NULL";
    private static final String TWO = ONE + ", amps: 'DECIMAL(1,0) NULL'";
    private static final String STREAM = """
    streams:
      readings: {columns: {ts: TIMESTAMP, home: BIGINT, plug: BIGINT, load: BIGINT%s}, time: ts, key: [home, plug],
                 lateness: 3s, outage: {below: 0.99, lateness: 1h, keys: %s}, partitions: %d}
    """;

    private final List<long[]> saved = new ArrayList<>();
    private final List<ReadingBatch> sent = new ArrayList<>();
    private final List<ReadingBatch> backlog = new ArrayList<>();
    private final List<Runnable> checks = new ArrayList<>();
    private final Random random = new Random(1);
    private SimulatedCluster cluster;
    private Simulation simulation;
    private StreamRoute route;
    private String heldKeys = "all";
    private int silentHomes;
    private int contact;
    private long second;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void throughACutALostDiskASplitAPowerFailureAndARestore(int victim) {
        contact = (victim + 1) % 3;
        start(victim);
        simulation.network().isolate(cluster.machine(victim).address());
        declare(ONE, 2);
        run(8);
        simulation.network().healAll();
        addTasksOver("volts", VOLTS);
        run(8);

        cluster.awaitServing();
        cluster.machine(victim).kill();
        cluster.machine(victim).disk().wipe();
        declare(TWO, 4);
        run(8);
        cluster.restart(victim);
        run(40);
        assertThat(insist(gateway -> gateway.route("readings")).partitionCount())
                .isEqualTo(4);
        IntStream.range(0, 3).forEach(node -> cluster.machine(node).powerLoss());
        IntStream.range(0, 3).forEach(cluster::restart);
        cluster.awaitServing();
        addTasksOver("amps", AMPS);
        run(20);
        checkAll();

        BackupMachine operator = new BackupMachine(simulation);
        operator.backUp(cluster);
        IntStream.range(0, 3).forEach(node -> cluster.machine(node).kill());
        cluster = operator.restore(3);
        checkAll();
    }

    @Test
    void whileHomesAreSilentAndTheirPartitionsSplit() {
        heldKeys = "silent";
        start(1);
        declare(ONE, 4);
        // The children then take over within the hold, and need their parents' held seconds.
        for (int waited = 0; insist(gateway -> gateway.route("readings")).partitionCount() < 4; waited++) {
            assertThat(waited).isLessThan(60);
            run(1);
        }
        silentHomes = 4;
        run(10);
        declare(TWO, 4);
        addTasksOver("amps", AMPS);
        run(15);
        silentHomes = 0;
        backlog.forEach(this::save);
        run(15);
        checkAll();
    }

    @Test
    void aJoinCarriesTheNulls() {
        start(1);
        apply(
                "tables: {homes: {columns: {since: TIMESTAMP, id: BIGINT, feeder: BIGINT}, time: since, key: [id], lateness: 1s}}");
        declare(ONE, 2);
        addTask(
                "joined",
                "volts",
                VOLTS,
                "home",
                row -> row[1],
                " AS r LEFT JOIN homes FOR SYSTEM_TIME AS OF r.ts AS h ON r.home = h.id");
        assertThatThrownBy(() -> addTask(
                        "on_it",
                        "volts",
                        VOLTS,
                        "home",
                        row -> row[1],
                        " AS r JOIN homes FOR SYSTEM_TIME AS OF r.ts AS h ON r.volts = h.id"))
                .hasMessageContaining("may be null");
        run(10);
        checkAll();
    }

    @Test
    void otherChangesAndOtherValuesAreRefused() {
        start(1);
        declare(TWO, 2);
        run(1);
        for (String columns : List.of(
                ONE, ", amps: 'DECIMAL(1,0) NULL'" + ONE, TWO.replace("1,0", "2,0"), TWO.replace(" NULL", ""))) {
            Manifest other =
                    ManifestCompiler.compile(STREAM.formatted(columns, heldKeys, 2), insist(Gateway::manifest));
            assertThatThrownBy(() -> simulation.await(cluster.gateway(0).apply(other, false)))
                    .hasStackTraceContaining("cannot change");
        }

        ReadingBatch withValues =
                ReadingBatch.decode(route.schema(), sent.getFirst().encode());
        Arrays.fill(withValues.longs(VOLTS), 0);
        assertThat(send(withValues)).containsOnly(Verdict.CONFLICT);
        ReadingBatch tooLarge = batchOf(2, 0, HOMES);
        Arrays.setAll(tooLarge.longs(AMPS), row -> row % 2 == 0 ? 10 : -10);
        assertThat(send(tooLarge)).containsOnly(Verdict.INVALID);

        List<Column> three = new ArrayList<>(route.schema().nullable());
        three.add(new Column("unknown", ColumnType.BIGINT));
        byte[] tooWide = new ReadingBatch(route.schema().withNullable(three), 0).encode();
        assertThatThrownBy(() -> simulation.await(cluster.gateway(0).ingest(route.id(), 0, tooWide)))
                .hasStackTraceContaining("more columns than the stream");
    }

    private void start(long seed) {
        cluster = new SimulatedCluster(seed, 3, new FileSizes(20_000, 5_000, FileSizes.DEFAULT.feeds()));
        simulation = cluster.simulation();
        declare("", 2);
        second = simulation.nowMs() / 1000;
        addTasksOver("load", LOAD);
        run(15);
    }

    private void declare(String moreColumns, int partitions) {
        apply(STREAM.formatted(moreColumns, heldKeys, partitions));
        route = insist(gateway -> gateway.route("readings"));
    }

    private void apply(String text) {
        Manifest manifest = ManifestCompiler.compile(text, insist(Gateway::manifest));
        insist(gateway -> gateway.apply(manifest, false));
    }

    /** They run at the partitions, across them, and at the value ranges. */
    private void addTasksOver(String name, int column) {
        addTask(name + "_by_home", name, column, "home", row -> row[1], "");
        addTask(name + "_by_plug", name, column, "plug", row -> row[2], "");
        addTask(name + "_of_all", name, column, "0", _ -> 0, "");
    }

    private void addTask(
            String task, String name, int column, String group, ToLongFunction<long[]> groupOf, String join) {
        boolean folded = group.equals("plug");
        String sql =
                "SELECT %s, COUNT(*), COUNT($), COUNT(*) FILTER (WHERE $ IS NULL), SUM($), %s($) FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '%d' SECOND)%s GROUP BY window_end%s"
                        .formatted(
                                group, folded ? "MIN" : "MEDIAN", WINDOW, join, group.equals("0") ? "" : ", " + group)
                        .replace("$", name);
        apply("tasks:\n  " + Homes.task(task, sql, ""));
        long from = simulation.nowMs() / 1000;
        checks.add(() -> {
            List<JsonNode> results =
                    Results.read(cluster, contact, task, Homes.query(from, second, ResultQuery.Rows.ALL));
            assertThat(results).isNotEmpty().hasSize((int) (second - from + 1));
            for (JsonNode result : results) {
                long endMs = result.get("window_end").asLong() * 1000;
                assertThat(result.get("slide_readings").asLong())
                        .as("%s at %d", task, endMs)
                        .isEqualTo(saved.stream()
                                .filter(row -> row[0] == endMs - 1000)
                                .count());
                List<String> rows = new ArrayList<>();
                saved.stream()
                        .filter(row -> row[0] < endMs && row[0] >= endMs - WINDOW * 1000L)
                        .collect(Collectors.groupingBy(groupOf::applyAsLong))
                        .forEach((key, all) -> {
                            long[] values = all.stream()
                                    .mapToLong(row -> row[column])
                                    .filter(value -> value != NullCodes.NULL)
                                    .sorted()
                                    .toArray();
                            rows.add("[%d,%d,%d,%d,%s]"
                                    .formatted(
                                            key,
                                            all.size(),
                                            values.length,
                                            all.size() - values.length,
                                            values.length == 0
                                                    ? "null,null"
                                                    : Arrays.stream(values).sum() + ","
                                                            + values[folded ? 0 : (values.length - 1) / 2]));
                        });
                assertThat(result.get("rows").valueStream().map(JsonNode::toString))
                        .as("%s at %d", task, endMs)
                        .containsExactlyInAnyOrderElementsOf(rows);
            }
        });
    }

    private void checkAll() {
        checks.forEach(Runnable::run);
        sent.forEach(batch -> assertThat(send(batch)).containsOnly(Verdict.DUPLICATE));
        simulation.requireNoHalt();
    }

    /** Sends every second that is due, and so many more. */
    private void run(int seconds) {
        for (long end = simulation.nowMs() / 1000 + seconds; second <= end; second++) {
            simulation.runFor(Math.max(0, second * 1000 - simulation.nowMs()));
            for (int plug = 0; plug < PLUGS; plug++) {
                save(batchOf(plug, silentHomes, HOMES));
                if (silentHomes > 0) {
                    backlog.add(batchOf(plug, 0, silentHomes));
                }
            }
        }
    }

    private ReadingBatch batchOf(int plug, int fromHome, int toHome) {
        StreamSchema schema = route.schema()
                .withNullable(route.schema().nullable().stream().limit(plug).toList());
        ReadingBatch batch = new ReadingBatch(schema, 0);
        for (int home = fromHome; home < toHome; home++) {
            int row = batch.addRow();
            batch.longs(0)[row] = second * 1000;
            batch.longs(1)[row] = home;
            batch.longs(2)[row] = plug;
            for (int column = LOAD; column < schema.columns().size(); column++) {
                if (column == LOAD || (home % 5 > 0 && random.nextInt(4) > 0)) {
                    batch.longs(column)[row] = random.nextInt(-9, 10);
                }
            }
        }
        return batch;
    }

    private void save(ReadingBatch batch) {
        assertThat(send(batch)).noneMatch(Verdict::refused);
        sent.add(batch);
        int width = batch.schema().columns().size();
        IntStream.range(0, batch.size())
                .forEach(row -> saved.add(IntStream.rangeClosed(0, AMPS)
                        .mapToLong(column -> column < width ? batch.longs(column)[row] : NullCodes.NULL)
                        .toArray()));
    }

    private Set<Verdict> send(ReadingBatch batch) {
        Set<Verdict> verdicts = EnumSet.noneOf(Verdict.class);
        for (ReadingBatch.Part part : route.split(batch)) {
            insist(gateway -> gateway.ingest(
                            route.id(), part.partition(), part.readings().encode()))
                    .runs()
                    .forEach(run -> verdicts.add(run.verdict()));
        }
        return verdicts;
    }

    private <T> T insist(Function<Gateway, CompletableFuture<T>> call) {
        for (int tries = 0; ; tries++) {
            CompletableFuture<T> reply = call.apply(cluster.gateway(contact));
            if (tries == 50 || simulation.await(reply.handle((_, failure) -> failure == null))) {
                return simulation.await(reply);
            }
            simulation.runFor(200);
        }
    }
}
