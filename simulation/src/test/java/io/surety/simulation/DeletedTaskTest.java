package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.cluster.api.ResultQuery;
import io.surety.cluster.api.Subscription;
import io.surety.platform.sim.NetworkConditions;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DeletedTaskTest {
    @Test
    void aSubscriptionThatItsTasksDeletionOvertakesIsRefusedWith404() {
        LiveCluster live = new LiveCluster(1, 3);
        live.start("doomed priority: 0");
        // The node finds the task, and then asks the controller for its newest result, which takes a while.
        live.simulation.network().setConditions(new NetworkConditions(10_000, 20_000, 0, 0, 0));
        int node = live.cluster.id(0).equals(live.status().controller()) ? 1 : 0;
        List<CompletableFuture<Subscription>> asked = new ArrayList<>();
        ResultQuery newest = new ResultQuery(null, null, ResultQuery.Rows.ALL, 1, 1, List.of(), false);
        for (int attempt = 0; attempt < 100; attempt++) {
            if (attempt == 40) {
                var _ = live.cluster.gateway(1 - node).deleteTask("doomed");
            }
            asked.add(live.cluster.gateway(node).subscribe("doomed", newest));
            live.simulation.runFor(5);
        }
        live.run(3);

        assertThat(asked.getFirst()).isCompleted();
        assertThat(asked.getLast()).isCompletedExceptionally();
        assertThat(asked)
                .filteredOn(CompletableFuture::isCompletedExceptionally)
                .map(reply -> (SuretyException) reply.exceptionNow())
                .allMatch(refusal -> refusal.code() == ErrorCode.NOT_FOUND)
                .anyMatch(refusal -> refusal.detail().equals("the task doomed was deleted"));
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

        assertThat(asked).isCompletedExceptionally();
        assertThat(((SuretyException) asked.exceptionNow()).code()).isEqualTo(ErrorCode.NOT_FOUND);
    }
}
