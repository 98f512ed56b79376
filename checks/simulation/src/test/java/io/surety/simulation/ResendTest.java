package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.platform.sim.Simulation;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdicts;
import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ResendTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, 5);
    private final Simulation simulation = cluster.simulation();

    private StreamRoute start() {
        Manifest manifest = ManifestCompiler.compile("""
                streams:
                  s: {columns: {ts: TIMESTAMP, id: BIGINT, w: BIGINT}, time: ts, key: [id], lateness: 0s, remember: 0s, ahead: 1s, partitions: 1}
                """, new Manifest(List.of(), List.of()));
        simulation.await(cluster.gateway(0).apply(manifest, false));
        simulation.runFor(3_900 - simulation.nowMs() % 1000);
        return simulation.await(cluster.gateway(0).route("s"));
    }

    @Test
    void aNodesOwnResendThatOutlastsTheStreamsMemoryIsUnknown() {
        StreamRoute route = start();
        int leader = route.nodes().indexOf(route.partitions().getFirst().leader());
        ReadingBatch batch = new ReadingBatch(route.schema(), 1);
        batch.longs(0)[batch.addRow()] = simulation.nowMs();
        simulation
                .network()
                .cut(cluster.machine(leader).address(), cluster.machine(4).address());
        CompletableFuture<Verdicts> answer = cluster.gateway(4).ingest(route.id(), 0, batch.encode());
        simulation.runFor(5_000);
        assertThat(answer).isCompletedExceptionally();
        assertThat(((SuretyException) answer.exceptionNow()).code()).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void whatANodeReadsAfterAPauseMayHaveBeenSentBeforeIt() {
        long id = start().id();
        long pausedAtMs = simulation.nowMs();
        cluster.machine(4).pause(5_000);
        simulation.runFor(5_500);
        assertThat(cluster.gateway(4).streams().clockBeforePauseMs(id)).isLessThanOrEqualTo(pausedAtMs);
        assertThat(cluster.gateway(4).streams().clockMs(id)).isGreaterThan(pausedAtMs + 5_000);
        simulation.runFor(2_500);
        assertThat(cluster.gateway(4).streams().clockBeforePauseMs(id)).isGreaterThan(pausedAtMs + 7_500);
    }
}
