package io.surety.simulation;

import io.surety.api.Gateway;
import io.surety.api.ResultQuery;
import io.surety.backup.Salvage;
import io.surety.platform.sim.SimulatedDisk;
import io.surety.platform.sim.SimulatedMachine;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.reference.TableModel;
import io.surety.sql.ManifestCompiler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Two live streams and two changing tables on a simulated cluster, with all that it has saved of them. */
final class Grid {
    static final int LATENESS_SECONDS = 3;

    private static final int HOMES = 24;
    private static final int FEEDERS = 5;
    private static final String SOURCES = """
            streams:
              readings: {columns: {ts: TIMESTAMP, home: BIGINT, plug: BIGINT, a: BIGINT}, key: [home, plug], TERMS}
              meters: {columns: {ts: TIMESTAMP, feeder: VARCHAR, a: BIGINT}, key: [feeder], TERMS}
            tables:
              homes: {columns: {ts: TIMESTAMP, home: BIGINT, feeder: VARCHAR, fuse: BIGINT}, key: [home], TERMS}
              feeders: {columns: {ts: TIMESTAMP, feeder: VARCHAR, region: VARCHAR}, key: [feeder], TERMS}
            """;

    enum Return {
        SAME_DISKS,
        COPIES,
        DECLARED_COPIES
    }

    final Simulation simulation;
    final Map<String, List<Map<String, Object>>> streams =
            new HashMap<>(Map.of("readings", new ArrayList<>(), "meters", new ArrayList<>()));
    final Map<String, TableModel> tables = Map.of("homes", new TableModel("home"), "feeders", new TableModel("feeder"));

    SimulatedCluster cluster;

    /** Whether each plug reports exactly once in every second. */
    boolean steady;
    /** Whether the tables take no random changes. */
    boolean tablesRest;

    /** As they do once, when the control log goes back. */
    boolean nodesMayExit;

    /** The homes whose readings gather, until they are no longer among these. */
    LongPredicate silent = _ -> false;

    private final RandomGenerator random;
    private final List<Map<String, Object>> unsent = new ArrayList<>();

    Grid(long seed, int nodes) {
        cluster = new SimulatedCluster(seed, nodes);
        simulation = cluster.simulation();
        random = new Random(seed);
    }

    /** @param terms further fields of every stream and table */
    void declare(String terms) {
        apply(SOURCES.replace("TERMS", "time: ts, lateness: " + LATENESS_SECONDS + "s, remember: 20s, " + terms));
    }

    void apply(String manifest) {
        Gateway gateway = cluster.gateway(contact());
        simulation.await(
                gateway.apply(ManifestCompiler.compile(manifest, simulation.await(gateway.manifest())), false));
    }

    /** Sends each second's rows from now on. */
    void goLive() {
        sendAt(simulation.nowMs() - 500);
        simulation.schedule(1_000, this::goLive);
    }

    /** The rows of the second that starts at a time. One feeder has half the homes. */
    void sendAt(long timeMs) {
        LongSupplier time = () -> timeMs + (steady ? 0 : random.nextInt(1_000));
        for (long plug = 0; plug < 2 * HOMES; plug++) {
            if (steady || random.nextInt(20) > 0) {
                unsent.add(Map.of(
                        "ts", time.getAsLong(), "home", plug / 2, "plug", plug % 2, "a", random.nextLong(-50, 200)));
            }
        }
        List<Map<String, Object>> readings = unsent.stream()
                .filter(row -> !silent.test((Long) row.get("home")))
                .toList();
        unsent.removeIf(row -> !silent.test((Long) row.get("home")));
        send("readings", readings);
        send(
                "meters",
                IntStream.range(1, FEEDERS + 1)
                        .mapToObj(feeder -> Map.<String, Object>of(
                                "ts", time.getAsLong(), "feeder", "f" + feeder, "a", random.nextLong(900)))
                        .toList());
        if (!tablesRest) {
            changeTables(time);
        }
    }

    private void changeTables(LongSupplier time) {
        send(
                "homes",
                Stream.generate(() -> change(
                                time.getAsLong(),
                                "home",
                                random.nextLong(HOMES),
                                Map.of(
                                        "feeder",
                                        "f" + (random.nextBoolean() ? 1 : random.nextInt(FEEDERS)),
                                        "fuse",
                                        random.nextLong(3))))
                        .limit(random.nextInt(8))
                        .toList());
        send(
                "feeders",
                Stream.generate(() -> change(
                                time.getAsLong(),
                                "feeder",
                                "f" + random.nextInt(FEEDERS),
                                Map.of("region", "r" + random.nextInt(2))))
                        .limit(random.nextInt(2))
                        .toList());
    }

    /** Gives every key of both tables a new row. */
    void rewriteTables() {
        long nowMs = simulation.nowMs();
        send(
                "homes",
                LongStream.range(0, HOMES)
                        .mapToObj(home -> Map.<String, Object>of("ts", nowMs, "home", home, "feeder", "f1", "fuse", 1L))
                        .toList());
        send(
                "feeders",
                IntStream.range(0, FEEDERS)
                        .mapToObj(feeder -> Map.<String, Object>of("ts", nowMs, "feeder", "f" + feeder, "region", "r0"))
                        .toList());
    }

    void confirm(String... names) {
        for (String name : names) {
            Gateway gateway = cluster.gateway(contact());
            simulation.await(gateway.confirmTable(name, simulation.await(gateway.ticket())));
        }
    }

    /** Sets manual clocks to an epoch second. */
    void advance(long second, String... names) {
        for (String name : names) {
            simulation.await(cluster.gateway(contact()).advanceClock(name, second * 1000));
        }
    }

    void run(int seconds) {
        simulation.runFor(seconds * 1_000L);
        simulation.requireNoHalt();
    }

    /** Pauses a node, kills it, cuts its power or also wipes its disk, by a kind from 0 to 3, and brings it back. */
    void upset(int node, int kind, int seconds) {
        SimulatedMachine machine = cluster.machine(node);
        switch (kind) {
            case 0 -> machine.pause(seconds * 1_000L);
            case 1 -> machine.kill();
            default -> machine.powerLoss();
        }
        if (kind == 3) {
            machine.disk().wipe();
        }
        run(seconds);
        if (!machine.isUp()) {
            cluster.restart(node);
        }
        run(4);
        cluster.awaitServing();
    }

    /** Kills every node, and starts them all after a while, on their disks as they are or as they were that long before. */
    void stopAll(int seconds, Return how) {
        List<SimulatedMachine> machines =
                IntStream.range(0, cluster.size()).mapToObj(cluster::machine).toList();
        List<SimulatedDisk.Copy> copies =
                machines.stream().map(machine -> machine.disk().copy()).toList();
        run(how == Return.SAME_DISKS ? 0 : seconds);
        machines.forEach(SimulatedMachine::kill);
        run(how == Return.SAME_DISKS ? seconds : 0);
        for (int node = 0; node < machines.size(); node++) {
            if (how != Return.SAME_DISKS) {
                machines.get(node).disk().restore(copies.get(node));
            }
            if (how == Return.DECLARED_COPIES) {
                machines.get(node).disk().breakSeal();
            }
            cluster.restart(node);
        }
        cluster.awaitServing();
    }

    /** Backs the cluster up, and after a while replaces it by three nodes that are restored from that. */
    void restore(int afterSeconds) {
        BackupMachine operator = new BackupMachine(simulation);
        operator.backUp(cluster);
        run(afterSeconds);
        moveTo(operator.restore(3));
    }

    /** Replaces the cluster by three nodes that are restored from copies of its directories. */
    void salvage() {
        List<Salvage.Copy> copies = new ArrayList<>();
        for (int node = 0; node < cluster.size(); node++) {
            SimulatedMachine shelf = simulation.machine("copy" + node + ":1");
            shelf.disk().restore(cluster.machine(node).disk().copy());
            copies.add(new Salvage.Copy("copy" + node, shelf.boot().disk()));
        }
        BackupMachine operator = new BackupMachine(simulation);
        operator.salvage(copies);
        moveTo(operator.restore(3));
    }

    void moveTo(SimulatedCluster restored) {
        SimulatedCluster old = cluster;
        cluster = restored;
        IntStream.range(0, old.size()).forEach(node -> old.machine(node).kill());
    }

    List<JsonNode> results(String task, long from, long through) {
        return Results.read(
                cluster,
                contact(),
                task,
                new ResultQuery(from, through, ResultQuery.Rows.ALL, Long.MAX_VALUE, 1, List.of(), false));
    }

    /** As the models have them. Only a column called d is a DOUBLE. */
    static List<Map<String, Object>> rowsOf(JsonNode result) {
        List<Map<String, Object>> rows = new ArrayList<>();
        for (JsonNode cells : result.get("rows")) {
            Map<String, Object> row = new HashMap<>();
            for (int column = 0; column < cells.size(); column++) {
                String name = result.get("columns").get(column).asString();
                JsonNode cell = cells.get(column);
                if (!cell.isNull() && !name.equals("window_end")) {
                    row.put(
                            name,
                            cell.isString()
                                    ? cell.asString()
                                    : name.equals("d") ? (Object) cell.asDouble() : (Object) cell.asLong());
                }
            }
            rows.add(row);
        }
        return rows;
    }

    int contact() {
        if (!nodesMayExit) {
            simulation.requireNoHalt();
        }
        int node = random.nextInt(cluster.size());
        return cluster.machine(node).isUp() ? node : contact();
    }

    private boolean isStopped() {
        return IntStream.range(0, cluster.size())
                .noneMatch(node -> cluster.machine(node).isUp());
    }

    /** Some values are null, and now and then all. */
    private Map<String, Object> change(long timeMs, String keyColumn, Object key, Map<String, Object> values) {
        Map<String, Object> row = new TreeMap<>(values);
        row.keySet().removeIf(_ -> random.nextInt(4) == 0);
        row.putAll(Map.of("ts", timeMs, keyColumn, key));
        return row;
    }

    /** Tries one node after another until each row has a verdict. */
    void send(String name, List<Map<String, Object>> rows) {
        if (rows.isEmpty()) {
            return;
        }
        if (isStopped()) {
            simulation.schedule(700, () -> send(name, rows));
            return;
        }
        Set<Map<String, Object>> unanswered = new LinkedHashSet<>(rows);
        Gateway gateway = cluster.gateway(contact());
        var _ = gateway.route(name)
                .thenAccept(route -> route.split(batchOf(route.schema(), rows)).forEach(part -> {
                    var _ = gateway.ingest(
                                    route.id(),
                                    part.partition(),
                                    part.readings().encode())
                            .thenAccept(verdicts -> {
                                for (int index = 0; index < part.sourceRows().length; index++) {
                                    Map<String, Object> row = rows.get(part.sourceRows()[index]);
                                    if (unanswered.remove(row)
                                            && !verdicts.of(index).refused()) {
                                        save(name, row);
                                    }
                                }
                            });
                }));
        simulation.schedule(700, () -> {
            List<Map<String, Object>> again = List.copyOf(unanswered);
            unanswered.clear();
            send(name, again);
        });
    }

    private void save(String name, Map<String, Object> row) {
        TableModel table = tables.get(name);
        if (table == null) {
            streams.get(name).add(row);
        } else {
            Map<String, Object> values = new HashMap<>(row);
            table.save((Long) values.remove("ts"), values.remove(table.keyColumn()), values);
        }
    }

    private static ReadingBatch batchOf(StreamSchema schema, List<Map<String, Object>> rows) {
        ReadingBatch batch = new ReadingBatch(schema, rows.size());
        for (Map<String, Object> values : rows) {
            int row = batch.addRow();
            for (int column = 0; column < schema.columns().size(); column++) {
                switch (values.get(schema.columns().get(column).name())) {
                    case String text -> batch.strings(column)[row] = text;
                    case Long number -> batch.longs(column)[row] = number;
                    case null, default -> batch.setNull(row, column);
                }
            }
        }
        return batch;
    }
}
