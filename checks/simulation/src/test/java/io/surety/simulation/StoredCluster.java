package io.surety.simulation;

import io.surety.api.Applied;
import io.surety.api.FileSizes;
import io.surety.api.Gateway;
import io.surety.api.NodeSettings;
import io.surety.api.ResultQuery;
import io.surety.platform.Disk;
import io.surety.platform.sim.SimulatedMachine;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.Verdict;
import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import io.surety.storage.SegmentLimits;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Three data directories in a zip file, with the results that the version which wrote them went on to give. Kept archives
 * depend on the readings and the manifest here, so those must not change.
 */
final class StoredCluster {
    static final long FIRST_SECOND = 1_700_000_000;
    static final long STOPPED_AT = FIRST_SECOND + 40;
    static final String RESULTS = "results.txt";
    static final int PLUGS = 24;

    private static final long LAST_SECOND = STOPPED_AT + 35;
    private static final int NODES = 3;

    /** As long as a cold process takes to check the stored plans, while the rest of the node runs. */
    private static final long PLANNING_MS = 3_000;

    /** Small enough that there are snapshots, sealed segments and trimmed logs. */
    private static final FileSizes FILE_SIZES = new FileSizes(20_000, 3_000, new SegmentLimits(1_000, 16, 100));

    private static final String MANIFEST =
            """
            streams:
              readings:
                columns: {ts: TIMESTAMP, home: VARCHAR, plug: BIGINT, load: "DECIMAL(9,3)"}
                time: ts
                key: [home, plug]
                lateness: 2s
                clock: manual
                max_rate: 1000
            tasks:
              outliers:
                sql: >
                  WITH plugs AS (SELECT window_end, home, plug, MEDIAN(load) AS m FROM $hop GROUP BY window_end, home, plug),
                  fleet AS (SELECT window_end, MEDIAN(load) AS fleet FROM $hop GROUP BY window_end)
                  SELECT home, COUNT(*) FILTER (WHERE m > fleet) AS above, COUNT(*) AS plugs
                  FROM plugs JOIN fleet USING (window_end) GROUP BY window_end, home
                contract: {quality: exact, ceiling: 6s, fallback: {rank_error: 0.01}}
              totals:
                sql: SELECT COUNT(*) AS n, SUM(load) AS total, MAX(load) AS most FROM $hop GROUP BY window_end
                contract: {quality: exact, ceiling: 6s}
              top_homes:
                sql: SELECT home, AVG(load) AS mean FROM $hop GROUP BY window_end, home ORDER BY mean DESC LIMIT 3
                contract: {quality: exact, ceiling: 6s}
            """.replace("$hop", "HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '30' SECOND)");

    private final SimulatedCluster cluster =
            new SimulatedCluster(1, NODES, FILE_SIZES, NodeSettings.FAN_OUT, NodeSettings.FAN_IN);
    private final Simulation simulation = cluster.simulation();
    private int crashLoopMs;

    /** Runs a cluster, and saves its disks as a crash would leave them. */
    static void write(Path archive) throws IOException {
        StoredCluster stored = new StoredCluster();
        stored.apply(compile(new Manifest(List.of(), List.of())));
        stored.run(FIRST_SECOND, STOPPED_AT);
        try (FileSystem zip = FileSystems.newFileSystem(archive, Map.of("create", true))) {
            stored.restartAll((machine, disk, node) -> {
                for (String path : machine.disk().paths()) {
                    Path file = zip.getPath(node, path);
                    Files.createDirectories(file.getParent());
                    Files.write(file, Objects.requireNonNull(disk.read(path)));
                }
            });
            Files.write(zip.getPath(RESULTS), stored.finish());
        }
    }

    static StoredCluster open(FileSystem zip) throws IOException {
        return open(zip, 0);
    }

    /** @param crashLoopMs power fails in each start, ever later, until one has lasted so long */
    static StoredCluster open(FileSystem zip, int crashLoopMs) throws IOException {
        StoredCluster stored = new StoredCluster();
        stored.crashLoopMs = crashLoopMs;
        stored.restartAll((machine, disk, node) -> {
            machine.disk().wipe();
            Path directory = zip.getPath(node);
            try (Stream<Path> files = Files.walk(directory)) {
                for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
                    stored.simulation.await(
                            disk.replace(directory.relativize(file).toString(), Files.readAllBytes(file)));
                }
            }
        });
        return stored;
    }

    /** The stored manifest, as a node compiles it while the cluster runs {@code current}. */
    static Manifest compile(Manifest current) {
        return ManifestCompiler.compile(MANIFEST, current);
    }

    Applied apply(Manifest manifest) {
        return simulation.await(gateway().apply(manifest, false));
    }

    Manifest manifest() {
        return simulation.await(gateway().manifest());
    }

    /** Sends a second's readings, and returns their verdicts. */
    List<Verdict> send(long second) {
        StreamRoute route = simulation.await(gateway().route("readings"));
        ReadingBatch batch = new ReadingBatch(route.schema(), PLUGS);
        for (int plug = 0; plug < PLUGS; plug++) {
            int row = batch.addRow();
            batch.longs(0)[row] = second * 1000 + plug;
            batch.strings(1)[row] = "høme " + plug / 2;
            batch.longs(2)[row] = plug % 2;
            batch.longs(3)[row] = Math.floorMod(second * (7_919 + plug) * (plug + 1), 90_001L) - 500;
        }
        List<Verdict> all = new ArrayList<>();
        for (ReadingBatch.Part part : route.split(batch)) {
            var verdicts = simulation.await(gateway()
                    .ingest(route.id(), part.partition(), part.readings().encode()));
            for (int row = 0; row < part.readings().size(); row++) {
                all.add(verdicts.of(row));
            }
        }
        return all;
    }

    /** Runs on until the stored readings have expired, and returns every result, from before the stop too. */
    List<String> finish() {
        run(STOPPED_AT, LAST_SECOND);
        ResultQuery all = new ResultQuery(
                FIRST_SECOND + 1, LAST_SECOND - 3, ResultQuery.Rows.ALL, Long.MAX_VALUE, 1, List.of(), false);
        return Stream.of("outliers", "totals", "top_homes")
                .flatMap(task -> Results.read(cluster, 0, task, all).stream())
                .map(StoredCluster::content)
                .toList();
    }

    /** How many of each task's results the record has counted, once it has caught up. */
    List<Long> countedResults() {
        simulation.runFor(5_000);
        return cluster.status(0).tasks().stream()
                .map(task -> task.results().values().stream().reduce(0L, Long::sum))
                .toList();
    }

    private static String content(JsonNode result) {
        return "%s %s %s %s %s"
                .formatted(
                        result.get("task"),
                        result.get("window_end"),
                        result.at("/quality/level"),
                        result.get("globals"),
                        result.get("rows")
                                .valueStream()
                                .sorted(Comparator.comparing(JsonNode::toString))
                                .toList());
    }

    private void run(long from, long until) {
        for (long second = from; second < until; second++) {
            simulation.await(gateway().advanceClock("readings", second * 1000));
            send(second);
            simulation.runFor(1_000);
            simulation.requireNoHalt();
        }
    }

    private Gateway gateway() {
        return cluster.gateway(0);
    }

    private interface DiskVisitor {
        void visit(SimulatedMachine machine, Disk disk, String node) throws IOException;
    }

    private void restartAll(DiskVisitor whileDown) throws IOException {
        for (int node = 0; node < NODES; node++) {
            cluster.machine(node).kill();
        }
        for (int node = 0; node < NODES; node++) {
            SimulatedMachine machine = cluster.machine(node);
            whileDown.visit(machine, machine.boot().disk(), cluster.id(node));
            machine.kill();
        }
        for (int lastsMs = 0; lastsMs < crashLoopMs; lastsMs += 1 + lastsMs / 5) {
            IntStream.range(0, NODES).forEach(cluster::restart);
            simulation.runFor(lastsMs);
            IntStream.range(0, NODES).forEach(node -> cluster.machine(node).powerLoss());
        }
        for (int node = 0; node < NODES; node++) {
            cluster.restart(node);
            cluster.machine(node).stallController(PLANNING_MS);
        }
        cluster.awaitServing();
        // Groups elect their leaders a moment after their nodes serve.
        simulation.runFor(PLANNING_MS + 2_000);
    }
}
