package io.surety.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.surety.api.ClusterStatus;
import io.surety.api.FileSizes;
import io.surety.api.NodeSettings;
import io.surety.api.RecordReport;
import io.surety.api.Redundancy;
import io.surety.api.Refusals;
import io.surety.api.ResultQuery;
import io.surety.platform.sim.SimulatedDisk;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.protocol.bytes.ByteReader;
import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import io.surety.storage.CheckedFile;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The record of contracts, refusals and nodes, through faults. */
class RecordTest {
    private static final long HOUR_END = Simulation.START_MS / 1000 + 3600;
    private static final String MANIFEST = """
            streams:
              s: {columns: {ts: TIMESTAMP, k: BIGINT, v: BIGINT}, time: ts, key: [k], lateness: 1s, clock: %s}
            tasks:
              lasting:
                sql: SELECT MEDIAN(v) AS m FROM HOP(TABLE s, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '5' SECOND) GROUP BY window_end
                contract: {quality: exact, ceiling: 1200ms}
              fleeting:
                sql: SELECT k, SUM(100 / v) AS x FROM HOP(TABLE s, DESCRIPTOR(ts), INTERVAL '2' SECOND, INTERVAL '6' SECOND) GROUP BY window_end, k
                contract: {quality: exact, ceiling: 2s}
                retain: 1s
            """;

    private SimulatedCluster cluster;
    private Simulation simulation;

    /** Starts shortly before an hour ends, which fixes how many results that hour has. Snapshots are frequent. */
    private void start(long seed, String clock) {
        simulation = new Simulation(seed);
        simulation.runFor(3_450_000);
        cluster = new SimulatedCluster(
                simulation,
                Collections.nCopies(3, ""),
                new FileSizes(FileSizes.DEFAULT.logSegmentBytes(), 2_000, FileSizes.DEFAULT.feeds()),
                NodeSettings.FAN_OUT,
                NodeSettings.FAN_IN);
        simulation.await(cluster.gateway(0)
                .apply(ManifestCompiler.compile(MANIFEST.formatted(clock), new Manifest(List.of(), List.of())), false));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void eachResultIsCountedOnceThroughChangesOfControllerAndAnOutage(long seed) {
        start(seed, "wall");
        for (int change = 0; change < 12; change++) {
            run(1_000 + simulation.random().nextInt(3_000));
            int controller = controller();
            if (change % 2 == 0) {
                cluster.machine(controller).pause(2_500);
                run(3_000);
            } else {
                cluster.machine(controller).powerLoss();
                run(1_500);
                cluster.restart(controller);
            }
            cluster.awaitServing();
        }
        assertThat(simulation.nowMs() / 1000).isLessThan(HOUR_END - 10);
        restartAllAfter(HOUR_END * 1000 + 20_000 - simulation.nowMs());
        run(10_000);
        restartAllAfter(0);

        RecordReport hour = record(HOUR_END - 1, HOUR_END - 1);
        long first = taskStatus("lasting").first();
        Map<String, Long> labels = new TreeMap<>(Map.of("kept", 0L, "degraded", 0L, "delayed", 0L, "failed", 0L));
        Map<String, Long> causes = new TreeMap<>();
        for (JsonNode result : Results.read(
                cluster,
                0,
                "lasting",
                new ResultQuery(first, HOUR_END - 1, ResultQuery.Rows.NONE, Long.MAX_VALUE, 1, List.of(), false))) {
            labels.merge(result.at("/quality/delayed").asBoolean() ? "delayed" : "kept", 1L, Long::sum);
            causes.merge(result.at("/quality/cause").asString(""), 1L, Long::sum);
        }
        assertThat(tally(hour, "lasting").counts()).isEqualTo(labels);
        assertThat(labels.get("delayed")).isGreaterThan(10);
        assertThat(labels.get("kept")).isGreaterThan(10);
        assertThat(tally(hour, "lasting").incidents())
                .allMatch(incident -> causes.containsKey(incident.cause()))
                .anyMatch(incident -> incident.cause()
                        .matches("it was still undecided when n\\d took over as controller at 2027-.*Z"));
        assertThat(sum(tally(hour, "fleeting").counts()))
                .isEqualTo((HOUR_END - taskStatus("fleeting").first()) / 2);
    }

    @Test
    void failuresAndAJumpOfYearsAreCountedToTheLastResult() {
        start(1, "manual");
        long start = 1_000_000_000;
        long seconds = 5 * 365 * 86_400L;
        simulation.await(cluster.gateway(0).advanceClock("s", (start + 2) * 1000));
        send((start + 3) * 1000, 0);
        simulation.await(cluster.gateway(0).advanceClock("s", (start + seconds + 1) * 1000));
        run(8_000);

        assertThat(taskStatus("fleeting").results())
                .isEqualTo(Map.of("kept", seconds / 2 - 3, "degraded", 0L, "delayed", 0L, "failed", 3L));
        assertThat(sum(taskStatus("lasting").results())).isEqualTo(seconds - 1);
        simulation.await(cluster.gateway(0).deleteTask("fleeting"));
        run(5_000);
        assertThat(tally(record(0, HOUR_END), "fleeting").incidents())
                .singleElement()
                .satisfies(incident -> {
                    assertThat(incident.count()).isEqualTo(3);
                    assertThat(incident.cause()).contains("zero");
                });
    }

    @Test
    void everyNodesRefusalsAreAddedUpOnceAndOutliveIt() {
        start(1, "wall");
        long id = simulation.await(cluster.gateway(0).route("s")).id();
        for (int round = 0; round < 3; round++) {
            for (int node = 0; node < 3; node++) {
                cluster.gateway(node)
                        .refusals()
                        .countReadings(id, List.of(new Verdicts.Run(0, 9, Verdict.LATE, "closed")));
                cluster.gateway(node).refusals().countRequest("s", SuretyException.unavailable("no quorum"));
            }
            run(5_000);
            int controller = controller();
            cluster.machine(controller).kill();
            run(5_000);
            cluster.restart(controller);
            cluster.awaitServing();
        }
        run(5_000);

        ClusterStatus.Refused refused = cluster.status(1).streams().getFirst().refused();
        assertThat(refused.readings()).isEqualTo(Map.of("late", 90L));
        assertThat(refused.requests()).isEqualTo(Map.of("unavailable", 9L));
        assertThat(record(0, HOUR_END).streams())
                .flatMap(RecordReport.Tally::incidents)
                .extracting(RecordReport.Incident::count, RecordReport.Incident::cause)
                .containsExactly(tuple(90L, "closed"), tuple(9L, "no quorum"));
    }

    /** Each run but the first ends before any controller has heard from it. */
    @Test
    void refusalsOutliveANodeThatDiesAsItAnswers() {
        start(1, "wall");
        long id = simulation.await(cluster.gateway(0).route("s")).id();
        int node = (controller() + 1) % 3;
        refuseTen(node, id);
        run(5_000);
        for (int round = 0; round < 3; round++) {
            refuseTen(node, id);
            cluster.machine(node).powerLoss();
            run(100);
            cluster.restart(node);
            run(300);
        }
        run(8_000);

        assertThat(cluster.status(0).streams().getFirst().refused().readings()).isEqualTo(Map.of("late", 40L));
    }

    /** Of two runs, the first has its clock ahead or the second has it behind. The disk is copied between them. */
    @ParameterizedTest
    @CsvSource({"3600000, 0", "0, -3600000"})
    void anOldDiskAddsNoRefusalsAfterAWrongClock(long firstSkewMs, long secondSkewMs) {
        start(1, "wall");
        long id = simulation.await(cluster.gateway(0).route("s")).id();
        int node = (controller() + 1) % 3;
        runAndRefuseTen(node, id, firstSkewMs);
        SimulatedDisk.Copy old = cluster.machine(node).disk().copy();
        runAndRefuseTen(node, id, secondSkewMs);
        cluster.machine(node).kill();
        cluster.machine(node).disk().restore(old);
        runAndRefuseTen(node, id, 0);

        assertThat(cluster.status(0).streams().getFirst().refused().readings()).isEqualTo(Map.of("late", 30L));
    }

    private void runAndRefuseTen(int node, long id, long skewMs) {
        cluster.machine(node).kill();
        cluster.machine(node).skewClock(skewMs);
        cluster.restart(node);
        cluster.awaitServing();
        refuseTen(node, id);
        run(8_000);
    }

    @Test
    void refusalsOutliveALongCrashLoop() {
        assertRefusalsOutlive(8);
    }

    @Test
    void refusalsOutliveALongerCrashLoop() {
        assertRefusalsOutlive(12);
    }

    private void assertRefusalsOutlive(int restarts) {
        start(1, "wall");
        long id = simulation.await(cluster.gateway(0).route("s")).id();
        int node = (controller() + 1) % 3;
        run(5_000);
        List<Integer> others = List.of((node + 1) % 3, (node + 2) % 3);
        others.forEach(other -> cluster.machine(other).kill());
        for (int round = 0; round < restarts; round++) {
            cluster.machine(node).powerLoss();
            cluster.restart(node);
            run(300);
            refuseTen(node, id);
        }
        cluster.machine(node).powerLoss();
        IntStream.range(0, 3).forEach(cluster::restart);
        cluster.awaitServing();
        run(8_000);

        // With no controller the node knew of no stream, so they count under no name.
        assertThat(record(0, HOUR_END).streams())
                .extracting(RecordReport.Tally::counts)
                .containsExactly(new TreeMap<>(Map.of("late", 10L * restarts)));

        // Its file keeps none of those runs once the record has them, and they count once.
        SimulatedDisk disk = cluster.machine(node).disk();
        String newest = writeNumberOf(disk.content("refusals")) > writeNumberOf(disk.content("refusals.twin"))
                ? "refusals"
                : "refusals.twin";
        assertThat(disk.size(newest)).isLessThan(40);
        restartAllAfter(0);
        run(8_000);
        assertThat(sum(record(0, HOUR_END).streams().getFirst().counts())).isEqualTo(10L * restarts);
    }

    private static long writeNumberOf(byte[] twin) {
        return new ByteReader(requireNonNull(CheckedFile.unwrap("refusals", 2, 2, twin))
                        .content())
                .getVarint();
    }

    @Test
    void twoInterruptionsWithinAMinuteAreTwoIncidentsEachWithItsOwnTime() {
        start(1, "wall");
        run(10_000);
        for (int round = 0; round < 2; round++) {
            IntStream.range(0, 3).forEach(node -> cluster.machine(node).pause(6_000));
            run(25_000);
        }

        assertThat(tally(record(0, HOUR_END), "lasting").incidents())
                .filteredOn(incident -> incident.count() > 2)
                .hasSize(2)
                .allSatisfy(incident -> assertThat(
                                Instant.parse(incident.cause().replaceAll(".* at ", ""))
                                        .toEpochMilli())
                        .isBetween(incident.untilMs(), incident.fromMs() + 10_000));
    }

    @Test
    void aDeletedTasksLastResultsAndADeletedStreamsLastRefusalsAreCounted() {
        start(1, "manual");
        long id = simulation.await(cluster.gateway(0).route("s")).id();
        long start = 1_000_000_000;
        simulation.await(cluster.gateway(0).advanceClock("s", (start + 1) * 1000));
        run(5_000);
        simulation.await(cluster.gateway(0).advanceClock("s", (start + 101) * 1000));
        Results.read(cluster, 0, "lasting", Homes.query(start + 100, start + 100, ResultQuery.Rows.NONE));
        simulation.await(cluster.gateway(0).deleteTask("lasting"));
        simulation.await(cluster.gateway(0).deleteTask("fleeting"));
        refuseTen(1, id);
        simulation.await(cluster.gateway(0).deleteStream("s"));
        run(5_000);

        assertThat(sum(tally(record(0, HOUR_END), "lasting").counts())).isEqualTo(100);
        assertThat(record(0, HOUR_END).streams())
                .extracting(RecordReport.Tally::name, RecordReport.Tally::counts)
                .containsExactly(tuple("s", Map.of("late", 10L)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStreamThatIsDeletedWhileANodeIsAwayKeepsThatNodesRefusals(boolean killed) {
        start(1, "wall");
        long id = simulation.await(cluster.gateway(0).route("s")).id();
        simulation.await(cluster.gateway(0).deleteTask("lasting"));
        simulation.await(cluster.gateway(0).deleteTask("fleeting"));
        run(5_000);
        int controller = controller();
        int away = (controller + 1) % 3;
        refuseTen(away, id);
        if (killed) {
            cluster.machine(away).kill();
        } else {
            cluster.machine(away).pause(3_000);
        }
        simulation.await(cluster.gateway(controller).deleteStream("s"));

        // No later start counts them again.
        for (int round = 0; round < 3; round++) {
            if (!cluster.machine(away).isUp()) {
                cluster.restart(away);
            }
            run(10_000);
            assertThat(record(0, HOUR_END).streams())
                    .map(stream -> sum(stream.counts()))
                    .containsExactly(10L);
            cluster.machine(away).kill();
        }
    }

    @Test
    void refusalsOutliveTheirNodesDisk() {
        start(1, "wall");
        long id = simulation.await(cluster.gateway(0).route("s")).id();
        run(5_000);
        refuseTen(1, id);
        cluster.machine(1).powerLoss();
        cluster.machine(1).disk().wipe();
        cluster.restart(1);
        run(10_000);

        assertThat(record(0, HOUR_END).streams())
                .map(stream -> sum(stream.counts()))
                .containsExactly(10L);
    }

    @Test
    void theyCountOnceIfPowerFailsEverywhereWithOrWithoutTheirDisk() {
        for (boolean returns : List.of(true, false)) {
            start(1, "wall");
            long id = simulation.await(cluster.gateway(0).route("s")).id();
            run(5_000);
            refuseTen(1, id);
            simulation.runFor(100);
            List.of(0, 1, 2).forEach(node -> cluster.machine(node).powerLoss());
            if (!returns) {
                cluster.machine(1).disk().wipe();
            }
            List.of(0, 1, 2).forEach(cluster::restart);
            run(15_000);

            assertThat(record(0, HOUR_END).streams())
                    .map(stream -> sum(stream.counts()))
                    .containsExactly(10L);
        }
    }

    /** As a server does before it answers. */
    private void refuseTen(int node, long streamId) {
        Refusals refusals = cluster.gateway(node).refusals();
        refusals.countReadings(streamId, List.of(new Verdicts.Run(0, 9, Verdict.LATE, "closed")));
        simulation.await(refusals.saved());
    }

    @Test
    void aNodesAbsenceIsRecordedWithItsTimesAndABlipIsNot() {
        start(1, "wall");
        run(5_000);
        int node = (controller() + 1) % 3;
        cluster.machine(node).pause(600);
        run(5_000);
        long killedAtMs = simulation.nowMs();
        cluster.machine(node).kill();
        run(20_000);
        cluster.restart(node);
        run(8_000);

        assertThat(record(0, HOUR_END).nodeEvents())
                .filteredOn(event -> event.node().equals(cluster.id(node)) && event.atMs() > killedAtMs - 6_000)
                .extracting(RecordReport.NodeEvent::event, event -> (event.atMs() - killedAtMs) / 2_000 * 2)
                .containsExactly(tuple("stopped answering", 0L), tuple("restarted", 20L), tuple("answers again", 20L));
    }

    @Test
    void theLossOfAMajorityIsRecordedOnceThoughNoControllerSawIt() {
        start(1, "wall");
        run(5_000);
        long pausedAtMs = simulation.nowMs();
        cluster.machine(1).pause(10_000);
        cluster.machine(2).pause(10_000);
        run(20_000);

        assertThat(record(0, HOUR_END).nodeEvents())
                .filteredOn(event -> event.event().contains("majority"))
                .extracting(
                        RecordReport.NodeEvent::node,
                        RecordReport.NodeEvent::event,
                        event -> (event.atMs() - pausedAtMs) / 2_000 * 2)
                .containsExactly(
                        tuple("n1", "lost the majority: n2, n3 did not answer", 0L),
                        tuple("n1", "regained the majority", 10L));
    }

    @Test
    void aCauseNamesTheNodesThatWereWaitedFor() {
        LiveCluster live = new LiveCluster(1, 7, Redundancy.ONE);
        live.start("t priority: 0");
        ClusterStatus status = live.status();
        List<String> away = status.streams().getFirst().partitions().stream()
                .map(ClusterStatus.PartitionStatus::replicas)
                .map(replicas -> replicas.stream()
                        .filter(id -> id.compareTo("n3") > 0)
                        .sorted()
                        .limit(2)
                        .toList())
                .filter(replicas -> replicas.size() == 2)
                .findFirst()
                .orElseThrow();
        IntStream.range(0, 7)
                .filter(node -> away.contains(live.cluster.id(node)))
                .forEach(node -> live.cluster.machine(node).pause(6_000));
        live.run(15);

        assertThat(tally(live.simulation.await(live.cluster.gateway(0).record(0, HOUR_END * 1000)), "t")
                        .incidents())
                .extracting(RecordReport.Incident::cause)
                .anyMatch(cause ->
                        cause.matches("waited for .* on n\\d.* while " + String.join(", ", away) + " did not answer"))
                .noneMatch(cause -> cause.matches(".*\\d{10}.*"));
    }

    private void run(long ms) {
        simulation.runFor(ms);
        simulation.requireNoHalt();
    }

    private void restartAllAfter(long ms) {
        IntStream.range(0, 3).forEach(node -> cluster.machine(node).powerLoss());
        run(ms);
        IntStream.range(0, 3).forEach(cluster::restart);
        cluster.awaitServing();
    }

    private void send(long timeMs, long value) {
        StreamRoute route = simulation.await(cluster.gateway(0).route("s"));
        ReadingBatch batch = new ReadingBatch(route.schema(), 1);
        int row = batch.addRow();
        batch.longs(0)[row] = timeMs;
        batch.longs(2)[row] = value;
        int partition = route.split(batch).getFirst().partition();
        assertThat(simulation.await(cluster.gateway(0).ingest(route.id(), partition, batch.encode())))
                .isEqualTo(Verdicts.allSaved(1));
    }

    private int controller() {
        return cluster.indexOf(cluster.status(0).controller());
    }

    private RecordReport record(long first, long last) {
        return simulation.await(cluster.gateway(0).record(first * 1000, last * 1000));
    }

    private ClusterStatus.TaskStatus taskStatus(String name) {
        return cluster.status(0).tasks().stream()
                .filter(task -> task.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    private static RecordReport.Tally tally(RecordReport record, String name) {
        return record.tasks().stream()
                .filter(task -> task.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    private static long sum(Map<String, Long> counts) {
        return counts.values().stream().mapToLong(Long::longValue).sum();
    }
}
