package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ResultQuery;
import io.surety.api.Subscription;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A node falls silent within 2 s of losing the majority, whatever it was in the middle of. */
class CutOffTest {
    private static final int NODE = 3;
    private static final long LIMIT_MS = 2_000;

    private final LiveCluster live = new LiveCluster(1, 5);
    private final Simulation simulation = live.simulation;

    /** Two nodes of five are no majority, but can still commit in the partitions that they share. */
    @Test
    void aVerdictThatWaitedForASlowDiskIsNotGiven() {
        live.start("t priority: 0");
        StreamRoute route = simulation.await(live.cluster.gateway(NODE).route("readings"));
        live.cluster.machine(NODE + 1).disk().hangForces(LIMIT_MS + 300);
        for (int inner : List.of(NODE, NODE + 1)) {
            for (int outer = 0; outer < NODE; outer++) {
                simulation.network().cut(address(inner), address(outer));
                simulation.network().cut(address(outer), address(inner));
            }
        }
        List<CompletableFuture<?>> replies = new ArrayList<>(send(route));
        simulation.runFor(LIMIT_MS);
        assertThat(replies).anyMatch(reply -> reply.state() != Future.State.SUCCESS);
        replies.removeIf(CompletableFuture::isDone);
        simulation.runFor(15_000);

        assertThat(replies).allMatch(CompletableFuture::isCompletedExceptionally);
    }

    @Test
    void aSubscriptionEndsThoughTheWorkersAreStuck() {
        live.start("t priority: 0");
        CompletableFuture<byte[]> line = awaitAFutureResult();
        simulation.runFor(500);
        assertThat(line).isNotDone();

        IntStream.range(0, 2).forEach(worker -> live.cluster.machine(NODE).stallWorker(worker, 10_000));
        simulation.network().isolate(address(NODE));
        simulation.runFor(LIMIT_MS);

        assertThat(line).isCompletedExceptionally();
    }

    /** It keeps a majority through the other two nodes, and always reaches its own copy of the results, which is stale. */
    @Test
    void aSubscriptionEndsAtAControlNodeThatIsCutFromTheOtherTwo() {
        live.start("t priority: 0");
        int node = live.cluster.id(0).equals(live.status().controller()) ? 1 : 0;
        long slide = simulation.nowMs() / 1000 + 1;
        CompletableFuture<byte[]> line = live.cluster
                .gateway(node)
                .subscribe("t", Homes.query(slide, slide, ResultQuery.Rows.ALL))
                .thenCompose(Subscription::next);
        simulation.runFor(500);
        for (int other : List.of(1 - node, 2)) {
            simulation.network().cut(address(node), address(other));
            simulation.network().cut(address(other), address(node));
        }
        simulation.runFor(20_000);

        assertThat(line).isDone();
    }

    private CompletableFuture<byte[]> awaitAFutureResult() {
        long slide = simulation.nowMs() / 1000 + 600;
        return live.cluster
                .gateway(NODE)
                .subscribe("t", Homes.query(slide, slide, ResultQuery.Rows.ALL))
                .thenCompose(Subscription::next);
    }

    private List<? extends CompletableFuture<?>> send(StreamRoute route) {
        ReadingBatch batch = new ReadingBatch(route.schema(), 40);
        for (int home = 0; home < 40; home++) {
            int row = batch.addRow();
            batch.longs(0)[row] = simulation.nowMs();
            batch.longs(1)[row] = home;
        }
        return route.split(batch).stream()
                .map(part -> live.cluster
                        .gateway(NODE)
                        .ingest(route.id(), part.partition(), part.readings().encode()))
                .toList();
    }

    private String address(int node) {
        return live.cluster.machine(node).address();
    }
}
