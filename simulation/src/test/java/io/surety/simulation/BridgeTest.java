package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two pairs of nodes lose each other, and a fifth reaches both. Every node has a majority, so results must go on. */
class BridgeTest {
    private static final int CUT_SECONDS = 15;

    @ParameterizedTest
    @CsvSource({"0,3,1,2", "1,2,0,3", "0,1,2,4", "2,4,0,1", "0,3,1,4", "4,0,2,3", "3,4,1,2", "1,0,2,3"})
    void resultsReachASubscriberAtOneEnd(int contact, int partner, int far, int farPartner) {
        LiveCluster live = new LiveCluster(1, 5);
        live.contact = contact;
        live.start("t priority: 0");

        List<Long> delaysMs = live.delaysMs("t", () -> {
            for (int here : List.of(contact, partner)) {
                for (int there : List.of(far, farPartner)) {
                    live.simulation.network().cut(address(live, here), address(live, there));
                    live.simulation.network().cut(address(live, there), address(live, here));
                }
            }
            live.simulation.runFor(CUT_SECONDS * 1000);
        });

        assertThat(delaysMs).hasSizeGreaterThanOrEqualTo(CUT_SECONDS).allMatch(delayMs -> delayMs < 2_000);
        assertThat(live.checkedLabels("t")).allMatch(label -> label.startsWith("exact"));
    }

    private static String address(LiveCluster live, int node) {
        return live.cluster.machine(node).address();
    }
}
