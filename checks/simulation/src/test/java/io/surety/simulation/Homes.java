package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ClusterStatus;
import io.surety.api.Gateway;
import io.surety.api.ResultQuery;
import io.surety.api.Ticket;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import java.util.List;
import java.util.function.LongBinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import tools.jackson.databind.JsonNode;

/** Homes of two plugs that send readings to a simulated cluster, for tests about what subscribers are told. */
final class Homes {
    static final int PLUGS = 2;

    private static final String MANIFEST = """
            streams:
              readings: {columns: {ts: TIMESTAMP, home: BIGINT, plug: BIGINT, load: BIGINT}, time: ts, key: [home, plug], lateness: 3s%s}
            tasks:
              %s
            """;
    private static final String HOP = "HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '%d' SECOND)";

    final SimulatedCluster cluster;
    final Simulation simulation;

    /** How many homes send each second, once {@link #keepSending} is called. */
    int count = 60;

    /** By home and plug. */
    LongBinaryOperator loads;

    int windowSeconds = 10;

    private StreamRoute route;

    Homes(long seed, int nodes) {
        this(new SimulatedCluster(seed, nodes));
    }

    Homes(SimulatedCluster cluster) {
        this.cluster = cluster;
        simulation = cluster.simulation();
        loads = (_, _) -> 1 + simulation.random().nextLong(1_000_000);
    }

    /** A task that is to be exact within a second of the close. In its SQL, HOP stands for the window. */
    static String task(String name, String sql, String moreOfContract) {
        return "%s: {sql: \"%s\", contract: {quality: exact, ceiling: 4s%s}}".formatted(name, sql, moreOfContract);
    }

    void apply(String moreOfStream, String... tasks) {
        apply(false, moreOfStream, tasks);
    }

    void apply(boolean giveUp, String moreOfStream, String... tasks) {
        String manifest = MANIFEST.formatted(moreOfStream, String.join("\n  ", tasks))
                .replace("HOP", HOP.formatted(windowSeconds));
        Gateway gateway = cluster.gateway(0);
        Manifest compiled = ManifestCompiler.compile(manifest, new Manifest(List.of(), List.of()));
        simulation.await(Ticket.renewing(gateway::ticket, ticket -> gateway.apply(compiled, false, giveUp, ticket)));
        route = simulation.await(cluster.gateway(0).route("readings"));
    }

    /** Sends a fifth of the way into every second. */
    void keepSending() {
        simulation.runFor(1_200 - simulation.nowMs() % 1000);
        sendEverySecond();
    }

    /** Sends a reading for each plug of some homes, and returns their slide. */
    long send(long timeMs, long firstHome, int homes, LongBinaryOperator loadOf) {
        ReadingBatch batch = new ReadingBatch(route.schema(), homes * PLUGS);
        addTo(batch, timeMs, firstHome, homes, loadOf);
        send(batch);
        return timeMs / 1000 + 1;
    }

    /** Sends all the homes' readings of a run of seconds at once. */
    void sendSeconds(long first, int seconds) {
        ReadingBatch batch = new ReadingBatch(route.schema(), seconds * count * PLUGS);
        LongStream.range(first, first + seconds).forEach(second -> addTo(batch, second * 1000, 0, count, loads));
        send(batch);
    }

    /** Sends a reading for some plugs of one home, in this order. */
    void sendPlugs(long timeMs, LongStream plugs) {
        ReadingBatch batch = new ReadingBatch(route.schema(), 0);
        plugs.forEach(plug -> addRow(batch, timeMs, 0, plug, loads.applyAsLong(0, plug)));
        send(batch);
    }

    long now() {
        return simulation.nowMs() / 1000;
    }

    void run(int seconds) {
        simulation.runFor(seconds * 1000L);
        simulation.requireNoHalt();
    }

    void pause(List<String> nodes, long ms) {
        nodes.forEach(id -> cluster.machine(cluster.indexOf(id)).pause(ms));
    }

    ClusterStatus.StreamStatus stream() {
        return cluster.status(0).streams().getFirst();
    }

    ClusterStatus.TaskStatus status(String task) {
        return cluster.status(0).tasks().stream()
                .filter(known -> known.name().equals(task))
                .findFirst()
                .orElseThrow();
    }

    static ResultQuery query(long from, long until, ResultQuery.Rows rows, String... key) {
        return new ResultQuery(from, until, rows, Long.MAX_VALUE, 1, List.of(key), false);
    }

    List<JsonNode> results(String task, long from, long until) {
        List<JsonNode> results = Results.read(cluster, 0, task, query(from, until, ResultQuery.Rows.ALL));
        assertThat(results).hasSize((int) (until - from + 1));
        return results;
    }

    private static void addTo(ReadingBatch batch, long timeMs, long firstHome, int homes, LongBinaryOperator loadOf) {
        for (long home = firstHome; home < firstHome + homes; home++) {
            for (long plug = 0; plug < PLUGS; plug++) {
                addRow(batch, timeMs, home, plug, loadOf.applyAsLong(home, plug));
            }
        }
    }

    private static void addRow(ReadingBatch batch, long... cells) {
        int row = batch.addRow();
        IntStream.range(0, cells.length).forEach(column -> batch.longs(column)[row] = cells[column]);
    }

    private void send(ReadingBatch batch) {
        for (ReadingBatch.Part part : route.split(batch)) {
            var _ = cluster.gateway(0)
                    .ingest(route.id(), part.partition(), part.readings().encode());
        }
    }

    private void sendEverySecond() {
        if (count > 0 && cluster.machine(0).isUp()) {
            send(simulation.nowMs(), 0, count, loads);
        }
        simulation.schedule(1_000, this::sendEverySecond);
    }
}
