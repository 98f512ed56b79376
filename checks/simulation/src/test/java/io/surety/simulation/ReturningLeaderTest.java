package io.surety.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.FileSizes;
import io.surety.protocol.StreamRoute;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;

/** A partition's leader is away for minutes, and the network keeps its history from it when it returns. */
class ReturningLeaderTest {
    /** The log is kept short, so that it is sent a snapshot, and must copy its blocks. */
    private final LiveCluster live =
            new LiveCluster(new SimulatedCluster(1, 3, new FileSizes(20_000, 5_000, FileSizes.DEFAULT.feeds())));

    @Test
    void lateReadingsAreJudgedIfItWasRestarted() {
        requireVerdictsAfter(node -> live.cluster.machine(node).kill(), live.cluster::restart);
    }

    @Test
    void andIfItWasCutOff() {
        requireVerdictsAfter(
                node -> live.simulation
                        .network()
                        .isolate(live.cluster.machine(node).address()),
                _ -> live.simulation.network().healAll());
    }

    private void requireVerdictsAfter(IntConsumer leave, IntConsumer comeBack) {
        live.streamField = "partitions: 1\n    retain: 1h";
        live.start("t priority: 0");
        int leader = live.cluster.indexOf(live.partitions().getFirst().leader());
        live.contact = (leader + 1) % 3;
        leave.accept(leader);
        live.run(90);
        comeBack.accept(leader);
        live.simulation.network().lose(message -> new String(message, ISO_8859_1).contains("feed.copy"));
        live.run(20);

        StreamRoute route =
                live.simulation.await(live.cluster.gateway(live.contact).route("readings"));
        var verdicts = live.resendSome(route);
        live.run(2);
        assertThat(verdicts).isCompleted();
    }
}
