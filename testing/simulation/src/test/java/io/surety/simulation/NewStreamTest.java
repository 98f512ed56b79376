package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.Applied;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NewStreamTest {
    /** The disks are busy for 2.2 s, as with opening so many partitions' files. */
    @Test
    void aLargeStreamIsOnTimeFromItsFirstResultAndHasStartedWhenItIsApplied() {
        LiveCluster live = new LiveCluster(1, 4);
        live.simulation.runFor(1_500 - live.simulation.nowMs() % 1000);
        CompletableFuture<Applied> applied =
                live.cluster.gateway(0).apply(LiveCluster.manifest("partitions: 192", "strict priority: 0"), false);
        live.simulation.schedule(
                15,
                () -> IntStream.range(0, 4)
                        .forEach(node -> live.cluster.machine(node).disk().hangForces(2_200)));
        long first = live.simulation.await(applied).tasks().getFirst().fromSlide();

        assertThat(live.simulation.nowMs()).isGreaterThanOrEqualTo((first - 1 + 3) * 1000);
        live.run(3);
        assertThat(live.results("strict", first, first + 1))
                .noneMatch(result -> result.at("/quality/delayed").asBoolean());
    }
}
