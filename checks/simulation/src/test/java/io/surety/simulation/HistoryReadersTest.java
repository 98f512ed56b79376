package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ResultQuery;
import io.surety.api.Subscription;
import io.surety.protocol.HashRange;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A label is the same at every node, so a node must deliver live results in time, or send its subscribers elsewhere. */
class HistoryReadersTest {
    private static final int HISTORY_SECONDS = 150;

    private final LiveCluster live = new LiveCluster(1, 3);
    private int finishedReads;

    @Test
    void readersOfHistoryDelayNoLiveSubscriber() {
        live.start("t priority: 0");
        long first = live.simulation.nowMs() / 1000;
        live.simulation.runFor((HISTORY_SECONDS + 40) * 1000);
        IntStream.range(0, 3).forEach(node -> live.cluster.machine(node).setLightTaskCostUs(2_000));

        List<Long> delaysMs = live.delaysMs("t", () -> {
            live.simulation.runFor(1_000);
            IntStream.range(0, 300).forEach(_ -> keepReading(first));
            live.simulation.runFor(15_000);
        });

        assertThat(delaysMs).hasSizeGreaterThan(15).allMatch(delayMs -> delayMs < 1_000);
        assertThat(finishedReads).isPositive();
    }

    @Test
    void aNodeWithNoTimeForASubscriberEndsItsSubscription() {
        live.start("high priority: 1", "low priority: 0");
        ResultQuery query = new ResultQuery(null, null, ResultQuery.Rows.ALL, Long.MAX_VALUE, 1, List.of(), false);
        Subscription low = live.simulation.await(live.cluster.gateway(0).subscribe("low", query));
        // Each share needs a view of its own.
        for (int share = 0; share < 200; share++) {
            ResultQuery part = new ResultQuery(
                    null,
                    null,
                    ResultQuery.Rows.ALL,
                    Long.MAX_VALUE,
                    1,
                    List.of(),
                    false,
                    HashRange.ALL.part(share, 200));
            var _ = live.cluster.gateway(0).subscribe("high", part).thenAccept(high -> follow(high, _ -> {}));
        }
        Throwable[] end = {null};
        follow(low, failure -> end[0] = failure);
        live.simulation.runFor(3_000);
        assertThat(end[0]).isNull();

        live.cluster.machine(0).setLightTaskCostUs(20_000);
        live.simulation.runFor(10_000);
        assertThat(end[0]).hasMessageContaining("no time to write these results; go on at another node");
    }

    private void keepReading(long first) {
        long from = first + live.simulation.random().nextInt(HISTORY_SECONDS);
        var _ = live.cluster
                .gateway(0)
                .subscribe("t", Homes.query(from, from + 2, ResultQuery.Rows.ALL))
                .thenAccept(reader -> follow(reader, failure -> {
                    finishedReads += failure == null ? 1 : 0;
                    keepReading(first);
                }));
    }

    private void follow(Subscription subscription, Consumer<Throwable> onEnd) {
        var _ = subscription
                .next()
                .whenComplete((lines, failure) -> live.simulation.schedule(0, () -> {
                    if (failure == null && lines.length > 0) {
                        follow(subscription, onEnd);
                    } else {
                        subscription.close();
                        onEnd.accept(failure);
                    }
                }));
    }
}
