package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.FileSizes;
import io.surety.api.ResultQuery;
import io.surety.backup.BackupIndex;
import io.surety.platform.sim.SimulatedMachine;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import io.surety.storage.SegmentLimits;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A backlog of several times the heap comes in the order that lets no second close until the end. */
class SpillTest {
    private static final int METERS = 4_000;
    private static final int SILENT_SECONDS = 200;
    private static final int SLICES = 4;
    private static final String MANIFEST = """
            streams:
              meters:
                columns: {ts: TIMESTAMP, meter: BIGINT, load: BIGINT, noise: BIGINT}
                time: ts
                key: [meter]
                lateness: 3s
                outage: {below: 0.95, lateness: 1h}
                partitions: 1
            tasks:
              total:
                sql: SELECT COUNT(*), SUM(load) FROM TUMBLE(TABLE meters, DESCRIPTOR(ts), INTERVAL '1' SECOND) GROUP BY window_end
                contract: {ceiling: 5s}
            """;

    private final SimulatedCluster cluster =
            new SimulatedCluster(1, 3, new FileSizes(1 << 20, 100_000, SegmentLimits.DEFAULT));
    private final Simulation simulation = cluster.simulation();
    private long first;

    @BeforeEach
    void fallSilent() {
        for (int node = 0; node < 3; node++) {
            cluster.machine(node).setHeapBytes(24 << 20);
        }
        restartAll();
        Manifest manifest = ManifestCompiler.compile(MANIFEST, new Manifest(List.of(), List.of()));
        simulation.await(cluster.gateway(0).apply(manifest, false));
        first = simulation.nowMs() / 1000;
        for (int second = 0; second < 12; second++) {
            send(first++, 0, METERS);
            simulation.runFor(1_000);
        }
        simulation.runFor(SILENT_SECONDS * 1000L);
    }

    @Test
    void eachNodeLosesItsDiskInTurn() {
        for (int slice = 0; slice < 3; slice++) {
            sendSlice(slice);
            assertThat(spillFiles(slice)).isNotEmpty();
            cluster.machine(slice).powerLoss();
            cluster.machine(slice).disk().wipe();
            cluster.restart(slice);
            cluster.awaitServing();
        }
        sendSlice(3);
        assertEverySecondIsWhole();
    }

    @Test
    void aColumnIsAppendedWhileReadingsAreSpilled() {
        sendSlice(0);
        sendSlice(1);
        assertThat(spillFiles(0)).isNotEmpty();
        String wider = MANIFEST.replace("noise: BIGINT", "noise: BIGINT, volts: BIGINT NULL");
        simulation.await(cluster.gateway(0)
                .apply(ManifestCompiler.compile(wider, new Manifest(List.of(), List.of())), false));
        sendSlice(2);
        restartAll();
        for (long slide = first; slide < first + SILENT_SECONDS; slide++) {
            assertThat(send(slide, 0, METERS * 3 / 4).count(Verdict.DUPLICATE)).isEqualTo(METERS * 3 / 4);
        }
        sendSlice(3);
        assertEverySecondIsWhole();
    }

    @Test
    void everyCopyIsDamagedSomewhereAndThePowerFails() {
        sendSlice(0);
        sendSlice(1);
        for (int node = 0; node < 3; node++) {
            String path = spillFiles(node).getFirst();
            cluster.machine(node)
                    .disk()
                    .flipByte(path, cluster.machine(node).disk().size(path) * (node + 1) / 4);
        }
        restartAll();
        for (long slide = first; slide < first + SILENT_SECONDS; slide++) {
            assertThat(send(slide, 0, METERS / 2).count(Verdict.DUPLICATE)).isEqualTo(METERS / 2);
        }
        sendSlice(2);
        sendSlice(3);
        assertEverySecondIsWhole();
    }

    /** Its stored snapshot may still name spills whose pages have come back since. */
    @Test
    void theOnlyDiskThatIsLeftRestartsJustAfterTheHold() {
        IntStream.range(0, SLICES).forEach(this::sendSlice);
        assertEverySecondIsWhole();
        simulation.runFor(3_000);
        IntStream.range(0, 3).mapToObj(cluster::machine).forEach(SimulatedMachine::powerLoss);
        cluster.machine(1).disk().wipe();
        cluster.machine(2).disk().wipe();
        List.of(0, 1).forEach(cluster::restart);
        simulation.runFor(3_000);
        simulation.await(cluster.gateway(0).removeNode(cluster.id(2)));
        assertEverySecondIsWhole();
    }

    /** The hold ends, and its spills are needed no more, before the backup has copied them. */
    @Test
    void aBackupHasTheSpilledReadings() {
        IntStream.range(0, SLICES).forEach(this::sendSlice);
        BackupMachine operator = new BackupMachine(simulation);
        operator.at("cut", 1, () -> operator.machine.pause(12_000));
        CompletableFuture<BackupIndex> backup = operator.startBackup(cluster);
        for (int batch = 0; batch < 200; batch++) {
            simulation.runFor(20);
            send(simulation.nowMs() / 1000, 0, METERS);
        }

        assertThat(simulation.await(backup, 400_000).items())
                .anyMatch(item -> item.path().contains("/spills/"));
        assertEverySecondIsWhole(operator.restore(3));
    }

    private void assertEverySecondIsWhole() {
        assertEverySecondIsWhole(cluster);
    }

    private void assertEverySecondIsWhole(SimulatedCluster cluster) {
        cluster.awaitServing();
        long last = first + SILENT_SECONDS - 1;
        List<JsonNode> results = Results.read(
                cluster,
                0,
                "total",
                new ResultQuery(first, last, ResultQuery.Rows.ALL, Long.MAX_VALUE, 1, List.of(), false));
        assertThat(results).hasSize(SILENT_SECONDS);
        for (JsonNode result : results) {
            long slide = result.get("window_end").asLong();
            assertThat(result.at("/rows/0/0").asLong()).isEqualTo(METERS);
            assertThat(result.at("/rows/0/1").asLong())
                    .isEqualTo(LongStream.range(0, METERS)
                            .map(meter -> loadOf(slide, meter))
                            .sum());
        }
    }

    private List<String> spillFiles(int node) {
        return cluster.machine(node).disk().paths().stream()
                .filter(path -> path.contains("/spills/"))
                .toList();
    }

    private void restartAll() {
        IntStream.range(0, 3).mapToObj(cluster::machine).forEach(SimulatedMachine::powerLoss);
        IntStream.range(0, 3).forEach(cluster::restart);
        cluster.awaitServing();
    }

    private void sendSlice(int slice) {
        for (long slide = first + SILENT_SECONDS - 1; slide >= first; slide--) {
            Verdicts verdicts = send(slide, METERS * slice / SLICES, METERS * (slice + 1) / SLICES);
            assertThat(verdicts.count(Verdict.SAVED) + verdicts.count(Verdict.DUPLICATE))
                    .isEqualTo(METERS / SLICES);
        }
    }

    /** Sends again for some seconds, as long as it gets no verdicts. */
    private Verdicts send(long slide, int fromMeter, int toMeter) {
        StreamRoute route = simulation.await(cluster.gateway(0).route("meters"));
        ReadingBatch batch = new ReadingBatch(route.schema(), toMeter - fromMeter);
        for (long meter = fromMeter; meter < toMeter; meter++) {
            int row = batch.addRow();
            batch.longs(0)[row] = slide * 1000 - 1;
            batch.longs(1)[row] = meter;
            batch.longs(2)[row] = loadOf(slide, meter);
            batch.longs(3)[row] = loadOf(meter, slide);
        }
        for (int tries = 0; ; tries++) {
            CompletableFuture<Verdicts> reply = cluster.gateway(0).ingest(route.id(), 0, batch.encode());
            if (tries == 50 || simulation.await(reply.handle((_, failure) -> failure == null))) {
                return simulation.await(reply);
            }
            simulation.runFor(200);
        }
    }

    private static long loadOf(long slide, long meter) {
        return new SplittableRandom(slide * METERS + meter).nextLong(1L << 48);
    }
}
