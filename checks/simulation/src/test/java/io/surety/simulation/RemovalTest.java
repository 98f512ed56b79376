package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ClusterStatus;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A removal is refused if any data would be stranded by it, and one that is refused leaves no trace. */
class RemovalTest {
    private static final String REMOVED = "removed";

    private LiveCluster live;
    private SimulatedCluster cluster;

    @Test
    void theSecondOfTwoLostNodesThatShareAPartitionIsReplacedAndNotRemoved() {
        start(5, 0);
        stop(3, 4);

        assertThat(remove(3)).isEqualTo(REMOVED);
        assertThat(remove(4)).contains("could never be rebuilt", "start n5 again", "empty directory");
        live.run(10);
        assertThat(remove(4)).contains("could never be rebuilt");

        cluster.machine(4).disk().wipe();
        cluster.restart(4);
        assertRecovers();
        stop(4);
        assertThat(remove(4)).isEqualTo(REMOVED);
        assertRecovers();
    }

    @Test
    void ofTwoSuchRemovalsAtOnceOnlyOneSucceeds() {
        start(5, 0);
        stop(3, 4);

        List<CompletableFuture<String>> replies = List.of(ask(0, 3), ask(1, 4));

        assertThat(replies.stream().map(live.simulation::await)).containsOnlyOnce(REMOVED);
    }

    /** The map then names three nodes, none of them removed. */
    @Test
    void aRemovedNodeThatIsStillAVoterCountsAsALostCopy() {
        start(3, 0);
        stop(2);
        assertThat(remove(2)).isEqualTo(REMOVED);
        cluster.addNode();
        cluster.addNode();
        while (live.placements().stream().anyMatch(nodes -> nodes.size() < 3 || nodes.contains("n3"))) {
            assertThat(live.simulation.elapsedMs()).isLessThan(60_000);
            live.simulation.runFor(10);
        }
        stop(1);

        assertThat(remove(1)).isNotEqualTo(REMOVED);

        cluster.restart(1);
        assertRecovers();
    }

    @Test
    void removalsThatFailForWantOfAControllerBanNobody() {
        start(5, 2);
        stop(0, 1);

        assertThat(remove(0)).contains("was not removed", "also without n2");
        assertThat(remove(1)).contains("was not removed", "also without n1");

        assertThat(live.status().nodes()).map(ClusterStatus.NodeStatus::state).doesNotContain(REMOVED);
        List.of(0, 1).forEach(cluster::restart);
        assertRecovers();
    }

    @Test
    void aRestartedControlGroupCanRemoveTheNodeThatItWaitsFor() {
        start(3, 0);
        // What is sent through a dead node gets no verdict, and so could not be checked.
        live.silent = true;
        live.run(1);
        stop(0, 1, 2);
        List.of(0, 1).forEach(cluster::restart);
        live.run(5);
        assertThat(live.status().reasons()).anyMatch(reason -> reason.contains("word from n3"));

        assertThat(remove(2)).isEqualTo(REMOVED);

        cluster.addNode();
        assertRecovers();
    }

    @Test
    void aNodeThatOnlyTheAskedOneCannotReachIsNotRemoved() {
        start(3, 0);
        live.simulation
                .network()
                .cut(cluster.machine(0).address(), cluster.machine(2).address());
        live.run(2);

        assertThat(remove(2)).contains("n3 is running");

        live.simulation.network().healAll();
        assertRecovers();
    }

    @Test
    void aDrainedNodeThatHasStoppedIsUnreachableUntilItIsRemoved() {
        start(4, 0);
        live.simulation.await(cluster.gateway(0).drainNode("n4", true));
        live.runUntil("it is drained", 120, () -> live.stateOf(3).equals("drained"));

        stop(3);

        assertThat(live.stateOf(3)).isEqualTo("unreachable");
        assertThat(remove(3)).isEqualTo(REMOVED);
        assertRecovers();
    }

    private void start(int nodes, int contact) {
        live = new LiveCluster(1, nodes);
        cluster = live.cluster;
        live.contact = contact;
        live.streamField = "partitions: " + nodes;
        live.start("t priority: 0");
    }

    private void stop(int... nodes) {
        IntStream.of(nodes).forEach(node -> cluster.machine(node).kill());
        live.simulation.runFor(2_000);
    }

    private String remove(int node) {
        return live.simulation.await(ask(live.contact, node));
    }

    /** Completes with the refusal's detail, if there is one. */
    private CompletableFuture<String> ask(int asked, int node) {
        return cluster.gateway(asked).removeNode(cluster.id(node)).handle((_, failure) -> {
            if (failure == null) {
                return REMOVED;
            }
            var refusal = (SuretyException) (failure instanceof CompletionException ? failure.getCause() : failure);
            return refusal.code() == ErrorCode.CONFLICT
                    ? refusal.detail()
                    : refusal.code().toString();
        });
    }

    private void assertRecovers() {
        live.runUntil(
                "all have caught up",
                90,
                () -> statuses()
                        .allMatch(status ->
                                status.serving() && status.missingReplicas().isEmpty()));
        live.run(10);
        assertThat(live.checkedLabels("t")).allMatch(label -> label.startsWith("exact"));
    }

    private Stream<ClusterStatus> statuses() {
        return IntStream.range(0, cluster.size())
                .filter(node -> cluster.machine(node).isUp())
                .mapToObj(cluster::status);
    }
}
