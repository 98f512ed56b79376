package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.Verdict;
import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A live task beside another stream, whose senders offer more than the workers can take. */
class NeighboursTest {
    private static final String NEIGHBOUR = """
            streams:
              other: {columns: {ts: TIMESTAMP, home: BIGINT, load: BIGINT}, time: ts, key: [home], lateness: 3s, clock: %s}
            tasks:
              neighbour:
                sql: SELECT COUNT(*) AS n FROM TUMBLE(TABLE other, DESCRIPTOR(ts), INTERVAL '1' SECOND) GROUP BY window_end
                contract: {quality: exact, ceiling: 4s}
            """;
    private static final int SENDERS = 24;
    private static final int HOMES_A_SEND = 24;
    private static final int STEP_US = 2_000;

    private final LiveCluster live = new LiveCluster(1, 3);
    private StreamRoute route;
    private boolean manual;
    private long startMs;
    private long nextHome;
    private int saved;

    @ParameterizedTest
    @CsvSource({"10, wall", "10, manual", "0, manual"})
    void aLoudNeighbourOfLowerRankMakesNoResultLate(int priority, String clock) {
        live.start("main priority: " + priority);
        setSliceCost(60_000);
        startNeighbour(clock);
        live.run(15);

        assertThat(live.checkedLabels("main")).containsOnly("exact");
        assertThat(live.refused()).isZero();
    }

    /** Its results come near their ceiling, but it leaves a third of the time to the backfill. */
    @Test
    void aBackfillTakesNoSpareReplicaOfAHigherPriority() {
        live.start("main priority: 10, fallback: {rank_error: 0.1}");
        setSliceCost(100_000);
        startNeighbour("manual");
        live.run(15);
        assertThat(live.actions("left main")).isEmpty();

        live.cluster.machine(2).kill();
        assertThat(live.delaysMs("main", () -> live.run(8)))
                .hasSizeGreaterThan(7)
                .allMatch(delayMs -> delayMs < 1_500);
    }

    @Test
    void aBackfillDoesNotKeepSpareReplicasFromComingBack() {
        live.start("main priority: 10, fallback: {rank_error: 0.1}");
        setSliceCost(200_000);
        live.runUntil("main gives way", 30, () -> !live.actions("left main").isEmpty());
        startNeighbour("manual");
        setSliceCost(10_000);

        live.runUntil(
                "main is restored", 30, () -> !live.actions("restored main").isEmpty());
        live.runUntil(
                "its replicas have loaded", 30, () -> live.status().reasons().isEmpty());
    }

    @Test
    void aHigherPriorityThatNeverFitsStillLetsTheNeighbourSave() {
        live.start("main priority: 10");
        setSliceCost(200_000);
        startNeighbour("manual");
        live.run(10);
        int before = saved;
        live.run(5);

        assertThat(saved).isGreaterThan(before);
    }

    private void startNeighbour(String clock) {
        Manifest manifest = ManifestCompiler.compile(NEIGHBOUR.formatted(clock), new Manifest(List.of(), List.of()));
        live.simulation.await(live.cluster.gateway(0).apply(manifest, false));
        manual = clock.equals("manual");
        startMs = live.simulation.nowMs();
        if (manual) {
            live.simulation.await(live.cluster.gateway(0).advanceClock("other", startMs));
        }
        route = live.simulation.await(live.cluster.gateway(0).route("other"));
        IntStream.range(0, SENDERS).forEach(_ -> keepSending());
    }

    private void keepSending() {
        ReadingBatch batch = new ReadingBatch(route.schema(), HOMES_A_SEND);
        for (int home = 0; home < HOMES_A_SEND; home++) {
            int row = batch.addRow();
            batch.longs(0)[row] = manual ? startMs : live.simulation.nowMs();
            batch.longs(1)[row] = nextHome++;
        }
        var sends = route.split(batch).stream()
                .map(part -> live.cluster
                        .gateway(0)
                        .ingest(route.id(), part.partition(), part.readings().encode())
                        .thenAccept(verdicts -> saved += verdicts.count(Verdict.SAVED)))
                .toArray(CompletableFuture<?>[]::new);
        var _ = CompletableFuture.allOf(sends).whenComplete((_, _) -> live.simulation.schedule(1, this::keepSending));
    }

    private void setSliceCost(int us) {
        for (int node = 0; node < live.cluster.size(); node++) {
            live.cluster.machine(node).setTaskCostUs(us);
            live.cluster.machine(node).setLightTaskCostUs(STEP_US);
        }
    }
}
