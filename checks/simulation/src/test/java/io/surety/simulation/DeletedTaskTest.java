package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ResultQuery;
import io.surety.api.Subscription;
import io.surety.control.ControlCalls;
import io.surety.platform.sim.SimulatedNetwork;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DeletedTaskTest {
    @Test
    void aSubscriptionThatItsTasksDeletionOvertakesIsRefusedWith404() {
        LiveCluster live = new LiveCluster(1, 3);
        live.start("doomed priority: 0");
        int controller = live.cluster.indexOf(live.status().controller());
        int node = (controller + 1) % 3;
        SimulatedNetwork network = live.simulation.network();
        String address = live.cluster.machine(node).address();
        ResultQuery newest = new ResultQuery(null, null, ResultQuery.Rows.ALL, 1, 1, List.of(), false);
        live.simulation.await(live.cluster.gateway(node).subscribe("doomed", newest));

        // The node finds the task, and then asks the controller for its newest result. That question is lost until the
        // deletion is answered.
        CompletableFuture<Subscription> overtaken = live.cluster.gateway(node).subscribe("doomed", newest);
        boolean[] asked = {false};
        network.eavesdrop((to, message) -> {
            if (new String(message, StandardCharsets.ISO_8859_1).contains(ControlCalls.DECIDED.name())) {
                asked[0] = true;
                network.cut(address, to);
                live.simulation.schedule(0, network::healAll);
            }
        });
        assertThat(live.simulation.runUntil(() -> asked[0], 1_000)).isTrue();
        live.simulation.await(live.cluster.gateway(controller).deleteTask("doomed"));
        assertThat(overtaken).isNotDone();
        network.eavesdrop((_, _) -> {});
        CompletableFuture<Subscription> later = live.cluster.gateway(node).subscribe("doomed", newest);
        live.run(3);

        assertThat(refusalOf(later).code()).isEqualTo(ErrorCode.NOT_FOUND);
        assertThat(refusalOf(overtaken).code()).isEqualTo(ErrorCode.NOT_FOUND);
        assertThat(refusalOf(overtaken).detail()).isEqualTo("the task doomed was deleted");
    }

    @Test
    void aNodeThatMissedADeletionDoesNotServeTheTask() {
        LiveCluster live = new LiveCluster(1, 3);
        live.start("doomed priority: 0");
        int node = live.cluster.id(0).equals(live.status().controller()) ? 1 : 0;
        live.simulation.network().isolate(live.cluster.machine(node).address());
        var _ = live.cluster.gateway(1 - node).deleteTask("doomed");
        live.simulation.runFor(200);
        live.simulation.network().healAll();

        ResultQuery oldest = new ResultQuery(0L, null, ResultQuery.Rows.ALL, 1, 1, List.of(), false);
        CompletableFuture<Subscription> asked = live.cluster.gateway(node).subscribe("doomed", oldest);
        live.run(3);

        assertThat(refusalOf(asked).code()).isEqualTo(ErrorCode.NOT_FOUND);
    }

    private static SuretyException refusalOf(CompletableFuture<Subscription> reply) {
        assertThat(reply).isCompletedExceptionally();
        return (SuretyException) reply.exceptionNow();
    }
}
